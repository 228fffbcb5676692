package originapi

import (
	"time"

	"swarmboot/internal/origin/catalog"
)

// The paths that gc uses.
const (
	PathRoll    = "/roll"    // -> Roll
	PathTry     = "/try"     // []catalog.Command -> []catalog.Outcome, with nothing changed
	PathCollect = "/collect" // Collection -> store.Report
)

// Roll is an origin's word that it has asked its hosts what they use, and that the log has all that it has heard.
type Roll struct {
	catalog.Summary           // from before it asked
	Run             string    `json:"run"`
	Up              []string  `json:"up"`      // the IDs of the hosts that are checked in
	Heard           []string  `json:"heard"`   // those of them that answered
	Lacking         []string  `json:"lacking"` // the live images that it does not hold
	Now             time.Time `json:"now,omitzero"`
	Readers         []Reader  `json:"readers,omitempty"`
}

// Collection asks an origin to free what the log has freed.
type Collection struct {
	DryRun bool     `json:"dry_run,omitempty"`
	Assume []string `json:"assume,omitempty"` // names that a dry run takes as freed
	Strict bool     `json:"strict,omitempty"` // see store.Plan
}
