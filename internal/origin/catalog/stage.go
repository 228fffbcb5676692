package catalog

import (
	"fmt"
	"slices"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

// Stage is how far an image's publish has got.
type Stage string

// The stages, in order.
const (
	Bootable Stage = "bootable"
	Safe     Stage = "safe"
)

// Pending is what remains of the publish of an image that is only bootable. It never changes.
type Pending struct {
	Rereaders int      `json:"rereaders"`          // how many origins must read the image if its publisher does not finish
	Tags      []string `json:"tags,omitempty"`     // that move once it is safe
	Decision  uint64   `json:"decision"`           // the binding's number in the History
	Base      string   `json:"base,omitempty"`     // see Binding
	Uploaded  bool     `json:"uploaded,omitempty"` // likewise
}

func (n Name) stage() Stage {
	if n.Pending != nil {
		return Bootable
	}
	return Safe
}

// checkSafe fails for an image that may have no tag yet.
func (s *State) checkSafe(name string) error {
	if s.Names[name].Pending != nil {
		return retry.Later(fmt.Errorf("image %s is bootable, and can get a tag only once it is safe: wait for that, or repeat its publish", name))
	}
	return nil
}

// Pending returns nil unless a name is live and only bootable.
func (c *Catalog) Pending(name string) *Pending {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if n := c.state.Names[name]; n.live() {
		return n.Pending
	}
	return nil
}

// Unfinished lists the live images that are only bootable, that a tag is due to, or that this origin's store has no record of.
// The oldest is first.
func (c *Catalog) Unfinished() []store.Record {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.DeleteFunc(c.liveAmong(c.state.open, c.unheld), func(r store.Record) bool {
		name := c.state.Names[r.Name]
		return name.Pending == nil && c.holds(name) && len(c.state.due(name, false)) == 0
	})
}
