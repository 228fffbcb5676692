package originclient

import (
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Image is a published image and its prefetch plan. A node stores it.
type Image struct {
	store.Record
	Plan piece.Ref `json:"plan"` // zero if there is none
	Tag  string    `json:"-"`    // the tag that led to it, if any
	// Unsure means that no origin could confirm the name, so it may have been removed, and any Tag may have moved.
	// Only Recall gives a tag so.
	Unsure bool       `json:"-"`
	Parts  PartsKnown `json:"parts,omitempty"`
}

// PartsKnown says whether an image has parts. Only its root page lists them.
type PartsKnown string

// What can be known.
const (
	NoParts      PartsKnown = ""
	SomeParts    PartsKnown = "some"    // or the origin could not tell in time
	UnknownParts PartsKnown = "unknown" // no origin has been asked
)
