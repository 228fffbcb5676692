package originapi

import (
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
)

// The paths with which every command that changes the farm begins.
const (
	PathIdentify = "/identify" // Purpose -> Identity
	PathMeet     = "/meet"     // Occasion -> catalog.Summary, once a majority has confirmed it; fails if a change would
)

// Purpose is what an origin must know of a command before it begins.
type Purpose struct {
	// Freeing lets the log spend the store's whole reserve for a while, since the command leads to room on a full disk.
	Freeing bool `json:"freeing,omitempty"`
}

// Identity is who answers at an address.
type Identity struct {
	Run     string         `json:"run"`            // new for each process
	Self    string         `json:"self,omitempty"` // its address among the members
	Farm    catalog.FarmID `json:"farm,omitempty"`
	Witness bool           `json:"witness,omitempty"`
	Origins int            `json:"origins,omitempty"` // how many its farm has
	Waking  bool           `json:"waking,omitempty"`  // it has yet to enter a log, and so makes no change
	// ShutOut has the revocations of keys that members have used. A command keeps none, and must not send images to such an origin.
	ShutOut []keys.Revocation `json:"shut_out,omitempty"`
	// Restored is the time of the backup that its log is from, until another member or the operator vouches for that.
	Restored time.Time `json:"restored,omitzero"`
	// Emptied says that there was no backup, and that Restored is when a majority of the members were seen to have lost their logs.
	Emptied bool `json:"emptied,omitempty"`
}

// An Occasion says why a command meets the farm.
type Occasion struct {
	// Preliminary means that the command will meet it again before any change. So origins that have just started need not wait for their hosts.
	Preliminary bool `json:"preliminary,omitempty"`
}

// PathChange takes a catalog.Command, and answers with its catalog.Outcome once the log has it.
const PathChange = "/change"
