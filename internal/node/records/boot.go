package records

import (
	"path/filepath"
	"time"

	"swarmboot/internal/platform/statefile"
)

func (s *VMs) bootFile(vm, disk string) string {
	if disk == "" {
		return filepath.Join(s.dir, vm, "boot.json")
	}
	return filepath.Join(s.dir, vm, "boot-"+disk+".json")
}

// Phase says whether a boot's time can still grow.
type Phase string

// A boot's phases.
const (
	Reading Phase = "reading"
	Lull    Phase = "lull" // it counts as done, but may go on
	Over    Phase = "over"
)

// Boot is how far a guest's boot has come, so that it is still timed after a restart of the node.
type Boot struct {
	Phase  Phase         `json:"phase"`
	Took   time.Duration `json:"took_ns"` // up to the last lull
	Pieces int           `json:"pieces"`  // read by then
	Copy   bool          `json:"copy,omitempty"`
}

// SavedBoot is a boot, and what it takes to go on with it.
type SavedBoot struct {
	Boot
	Resumed time.Time `json:"resumed,omitzero"` // as in the record of the guest that it belongs to
	Read    []int64   `json:"read,omitempty"`   // the offsets of the pieces read, in ascending order, until it is over
}

// LoadBoot returns what SaveBoot saved, or else a boot that has had no lull.
func (s *VMs) LoadBoot(vm, disk string) SavedBoot {
	boot, err := statefile.Read[SavedBoot](s.disk, s.bootFile(vm, disk), version)
	if err != nil {
		return SavedBoot{Boot: Boot{Phase: Reading}}
	}
	return boot
}

// SaveBoot may overlap with any call but the VM's Remove.
func (s *VMs) SaveBoot(vm, disk string, boot SavedBoot) error {
	return statefile.Write(s.disk, s.bootFile(vm, disk), version, boot)
}
