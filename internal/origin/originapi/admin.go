package originapi

import (
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/store"
)

// The paths that operators' commands use.
const (
	PathList      = "/list"       // ListQuery -> catalog.Inventory
	PathLookUp    = "/lookup"     // a name or a tag -> store.Record; "not found" only if the word can be bound
	PathUsage     = "/usage"      // a name -> Usage
	PathWho       = "/who"        // Who -> []KnownHost
	PathMayForget = "/may-forget" // Forgetting -> nothing; fails if the member runs, or if force would split the farm
	PathForget    = "/forget"     // Forgetting -> Forgotten
	PathReplace   = "/replace"    // nothing -> nothing; the member that is asked takes the vote of the machine that had its address
)

// Who picks hosts: those with an address or an ID or, if that is "", those that have been silent for some of the farm's running time.
type Who struct {
	Name      string        `json:"name,omitempty"`
	SilentFor time.Duration `json:"silent_for,omitempty"`
}

// KnownHost is a data folder that an origin knows.
type KnownHost struct {
	ID      string   `json:"id"`
	Addr    string   `json:"addr"`
	Version uint64   `json:"version"` // of its latest statement
	Up      bool     `json:"up"`
	Images  []string `json:"images"` // that its VMs stood on, when it last spoke
}

// Forgetting names what is gone for good. An origin takes it out of its roster and, if it is a member, out of the log.
type Forgetting struct {
	Addr  string `json:"addr"`
	Force bool   `json:"force,omitempty"` // the operator's word that the members which do not answer are off
	// Running has the members that have answered the command.
	Running []string `json:"running,omitempty"`
	// Checked means that every origin has just been asked PathMayForget. No member is forgotten without it.
	Checked bool `json:"checked,omitempty"`
}

// Forgotten says what the origins knew an address as.
type Forgotten struct {
	Host   bool `json:"host"`
	Origin bool `json:"origin"` // or a witness
	// HistoryLost says that the farm refuses names, tags and changes until the operator accepts their loss.
	HistoryLost bool `json:"history_lost,omitempty"`
}

// Usage is what an origin finds in an image's index.
type Usage struct {
	store.Usage
	Parts []index.Part `json:"parts,omitempty"`
}
