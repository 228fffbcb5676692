package originapi

import (
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// The paths that origins use among themselves.
const (
	PathRaft    = "/council" // a message of package raftlog -> its reply
	PathConfirm = "/confirm" // Confirmation -> Answer, without a plan
	PathStock   = "/stock"   // -> Stock
	PathPieces  = "/pieces"  // []piece.Name -> those that the origin has, see AppendPiece
	PathBoots   = "/boots"   // a digest -> []profile.Summary
	PathBoot    = "/boot"    // Boot without Data -> Boot
)

// Stock is what can be copied from an origin.
type Stock struct {
	Farm   catalog.FarmID `json:"farm,omitempty"`
	Images []store.Record `json:"images"` // removed ones too; the most wanted first
	// Reread names the bootable images whose publishers are gone, and whose every piece this origin has since read from its device.
	Reread []string `json:"reread,omitempty"`
	// Profiles has, for each digest with boots, a number that changes when they do.
	Profiles map[piece.Name]uint64 `json:"profiles,omitempty"`
}

// Confirmation passes a lookup to another member.
type Confirmation struct {
	Name    string          `json:"name"`
	Receipt catalog.Receipt `json:"receipt,omitzero"` // the host's
	Mark    string          `json:"mark,omitempty"`   // that of the asking member's catalogue
}
