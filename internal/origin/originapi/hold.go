package originapi

import (
	"slices"
	"time"

	"swarmboot/internal/image/piece"
)

// PathHold takes a Hold, and answers with the image's store.Record. Both stay open, and meanwhile gc spares the image.
// A client that has done ends its request. If the request breaks off instead, the hold lapses only after some time.
const PathHold = "/hold"

// A Hold keeps an image from gc, for a client that reads it and is no host.
type Hold struct {
	Name string `json:"name"`
	// Publishing names the image that the client builds on this one. If that publish is unfinished, its base may have been removed.
	Publishing string `json:"publishing,omitempty"`
	// Again is set once the client has begun to read, after which the image may have been removed too.
	Again bool `json:"again,omitempty"`
}

// A Reader is a key that holds an image.
type Reader struct {
	Image  string     `json:"image"`
	Digest piece.Name `json:"digest"`
	Key    string     `json:"key"`
	From   string     `json:"from"` // the address of its latest request
	// DataOnly means that the key holds so many images that retention may remove this one's name.
	DataOnly bool `json:"data_only,omitempty"`
	// Silence is how long ago its last request broke off, or 0 while one is open.
	Silence time.Duration `json:"silence_ns,omitempty"`
}

// Reading lists the digests that some readers hold, leaving out those that have been silent for longer than a grace.
func Reading(readers []Reader, grace time.Duration) (digests []piece.Name) {
	for _, reader := range readers {
		if reader.Silence <= grace && !slices.Contains(digests, reader.Digest) {
			digests = append(digests, reader.Digest)
		}
	}
	return digests
}
