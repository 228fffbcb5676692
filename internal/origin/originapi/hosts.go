package originapi

// PathHosts takes a HostsQuery, and answers with a dashboard.Fleet.
const PathHosts = "/hosts"

// HostsQuery asks an origin for its hosts.
type HostsQuery struct {
	Image string `json:"image,omitempty"` // also ask each how much of this image's hot set it holds; a tag will do
}

// HotSet is how much a host's cache has of the pieces that most boots of an image read. Its sizes are as stored.
type HotSet struct {
	Bytes     int64   `json:"bytes"`
	HeldBytes int64   `json:"held_bytes"`
	Fraction  float64 `json:"fraction"`
}
