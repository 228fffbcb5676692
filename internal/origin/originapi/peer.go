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
	PathStock   = "/stock"   // StockQuery -> Stock
	PathPieces  = "/pieces"  // []piece.Name -> those that the origin has, see AppendPiece
	PathBoots   = "/boots"   // a digest -> []profile.Summary
	PathBoot    = "/boot"    // Boot without Data -> Boot
)

// StockQuery narrows a Stock. The zero value asks for all of it, and an origin of 0.6.0 always gives that.
type StockQuery struct {
	// Only limits Stock.Images to the names in Wanted, which has the most wanted first.
	Only   bool     `json:"only,omitempty"`
	Wanted []string `json:"wanted,omitempty"`
	// Since limits Stock.Profiles to those that have changed after an earlier reply, if that was of the same run.
	Since      Cursor `json:"since,omitzero"`
	NoProfiles bool   `json:"no_profiles,omitempty"`
}

// A Cursor is a place among the changes to an origin's profiles.
type Cursor struct {
	Run    string `json:"run"`
	Change uint64 `json:"change"`
}

// Stock is what can be copied from an origin.
type Stock struct {
	Farm   catalog.FarmID `json:"farm,omitempty"`
	Images []store.Record `json:"images"` // removed ones too; the most wanted first
	// Reread names the bootable images whose publishers are gone, and whose every piece this origin has since read from its device.
	Reread []string `json:"reread,omitempty"`
	// Profiles has, for each digest with boots, a number that changes when they do. It has 0 for one that has lost its boots.
	Profiles map[piece.Name]uint64 `json:"profiles,omitempty"`
	Cursor   Cursor                `json:"cursor,omitzero"`
}

// Confirmation passes a lookup to another member.
type Confirmation struct {
	Name    string          `json:"name"`
	Receipt catalog.Receipt `json:"receipt,omitzero"` // the host's
	Mark    string          `json:"mark,omitempty"`   // that of the asking member's catalogue
}
