package originapi

import (
	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
)

// Ask is a request from an origin to one host, over its check-in. One with only a number is a roll call.
type Ask struct {
	Number uint64     `json:"number"`
	Drain  *Drain     `json:"drain,omitempty"`
	Plan   *piece.Ref `json:"plan,omitempty"` // asks how much of its hot set the host holds
}

// Reply answers an Ask. When it arrives, the origin has a statement that the host made after the Ask.
type Reply struct {
	Number  uint64           `json:"number"`
	Drained Drained          `json:"drained,omitzero"`
	Hot     *HotSet          `json:"hot,omitempty"`
	Refusal *catalog.Refusal `json:"refusal,omitempty"`
}
