package originapi

// Ask is a request from an origin to one host, over its check-in. One with only a number is a roll call.
type Ask struct {
	Number uint64 `json:"number"`
}

// Reply answers an Ask. When it arrives, the origin has a statement that the host made after the Ask.
type Reply struct {
	Number uint64 `json:"number"`
}
