package records

import (
	"fmt"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/stamp"
	"swarmboot/internal/platform/vfs"
)

// stampNote has when the stamp was named, and the fence's ticks and boot. The boot is empty if it is hidden.
const stampNote = "%d %d %s"

// Stamp tells an overlay's folder from a copy of it. It gets a new name whenever the node starts or stops, so a restore must make it
// anew, even if it overwrites files in place.
type Stamp struct {
	Copied bool
	// Fence is when a copy of unknown age was first served, if that was since the host started.
	Fence process.Moment

	found *stamp.Stamp
}

// FindStamp reads the stamp of an overlay's folder. One that has none does not count as a copy, since 0.5.0 made none.
func FindStamp(dir string) (*Stamp, error) {
	found, err := stamp.Find(vfs.OS, dir)
	if err != nil {
		return nil, err
	}
	s := &Stamp{Copied: found.Copied, found: found}
	for _, note := range found.Notes {
		var fence process.Moment
		_, _ = fmt.Sscanf(note, stampNote, new(int64), &fence.Ticks, &fence.Boot) // a fence with no boot raises nothing
		s.RaiseFence(fence)
	}
	return s, nil
}

// RaiseFence moves the fence up to a moment of this boot. Renew saves it.
func (s *Stamp) RaiseFence(to process.Moment) {
	if to.Boot != "" && to.Boot == process.Boot() && to.Ticks > s.Fence.Ticks {
		s.Fence = to
	}
}

// Renew leaves the folder with one true stamp, under a new name. It syncs nothing, since no guest outlives a power loss.
func (s *Stamp) Renew() error {
	return s.found.Renew(stamp.File, fmt.Sprintf(stampNote, time.Now().UnixNano(), s.Fence.Ticks, process.Boot()))
}
