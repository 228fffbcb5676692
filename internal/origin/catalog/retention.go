package catalog

import (
	"errors"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Retention removes the old images that nothing needs.
type Retention struct {
	KeepLast int    `json:"keep_last"`        // how many of the newest releases stay, and how many of the newest commits
	Prefix   string `json:"prefix,omitempty"` // only names that start with this count
	// OlderThan, unless it is 0, also keeps the images that were published less than this before Command.At.
	OlderThan time.Duration `json:"older_than,omitempty"`
	// Now is the earliest date of the origins and the command. It takes the place of a later Command.At.
	Now time.Time `json:"now,omitzero"`
	// KeepTagged is how many of the images that each tag last pointed at stay, so that it can be rolled back.
	KeepTagged int `json:"keep_tagged,omitempty"`
	// Heard has the sorted IDs of the hosts that have just said what they use. Any other may have attached an image unheard.
	Heard []string `json:"heard,omitempty"`
	// Newest is the highest Seq that every origin knew then, and Lacking has the images up to there that none holds.
	// Only an image that can boot replaces an older one.
	Newest  uint64   `json:"newest,omitempty"`
	Lacking []string `json:"lacking,omitempty"`
	// Reading has the digests that clients held then.
	Reading []piece.Name `json:"reading,omitempty"`
}

// Retired sorts the old images.
type Retired struct {
	Removed   []string `json:"removed"`
	InUse     []string `json:"in_use"` // a VM stands on each
	Tagged    []string `json:"tagged"`
	WasTagged []string `json:"was_tagged,omitempty"` // a tag may be rolled back to each
	Unheard   []Spare  `json:"unheard,omitempty"`    // each may have a VM on a host that has not answered
	Read      []string `json:"read,omitempty"`       // an export, a standalone run or an unfinished publish reads each
}

func (s *State) retire(c Command, rule Retention) (old Retired, err error) {
	if rule.KeepLast < 1 && rule.OlderThan <= 0 {
		return old, errors.New("at least one image must be kept")
	}
	old = Retired{InUse: []string{}, Tagged: []string{}}
	roots := s.roots(rule.Reading, rule.KeepTagged)
	now := c.At
	if s.upgraded() && !rule.Now.IsZero() && rule.Now.Before(now) {
		now = rule.Now
	}
	var unneeded []string
	for _, record := range s.replaced(rule) {
		if rule.OlderThan > 0 && s.age(record, now) < rule.OlderThan {
			continue
		}
		spares := spares(s.Hosts, s.Names[record.Name])
		inUse := slices.ContainsFunc(spares, func(s Spare) bool { return s.InUse })
		unheard := slices.DeleteFunc(spares, func(spare Spare) bool { return listed(rule.Heard, spare.ID) && !s.Hosts[spare.ID].unsure() })
		switch {
		case inUse:
			old.InUse = append(old.InUse, record.Name)
		case roots.tagged[record.Name]:
			old.Tagged = append(old.Tagged, record.Name)
		case roots.wasTagged[record.Name]:
			old.WasTagged = append(old.WasTagged, record.Name)
		case roots.reads(s.Names[record.Name]):
			old.Read = append(old.Read, record.Name)
		case len(unheard) > 0:
			old.Unheard = append(old.Unheard, unheard...)
		default:
			unneeded = append(unneeded, record.Name)
		}
	}
	old.Removed, err = s.remove(c, Removal{Names: unneeded})
	return old, err
}

// mayRetire is false only if a retention spares a name whatever is applied before it. So it goes only by what never changes, the
// images' names, numbers and dates, and counts every later image as one that may replace this one.
func (c *Catalog) mayRetire(command Command, word string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	rule := command.Retire
	image, err := c.state.image(word)
	if err != nil || c.state.Seq < rule.Newest {
		return true
	} else if !strings.HasPrefix(word, rule.Prefix) || rule.OlderThan > 0 && command.At.Sub(image.Published) < rule.OlderThan {
		return false
	}
	later := 0
	for name, other := range c.state.Names {
		if name != word && strings.HasPrefix(name, rule.Prefix) && other.Record.Seq >= image.Seq && other.Record.Seq <= rule.Newest {
			later++
		}
	}
	return later >= rule.KeepLast
}

// replaced lists the images that have enough newer ones that are safe, the oldest first. Commits are counted apart, so that debug disks push
// no release out.
func (s *State) replaced(rule Retention) (old []store.Record) {
	newer := map[bool][]Name{}
	for _, record := range slices.Backward(s.liveRecords()) {
		switch name := s.Names[record.Name]; {
		case !strings.HasPrefix(record.Name, rule.Prefix) || record.Seq > rule.Newest:
		case name.supersededBy(newer[record.Commit], rule.KeepLast):
			old = append(old, record)
		case !slices.Contains(rule.Lacking, record.Name) && name.stage() == Safe && !s.isAside(record):
			newer[record.Commit] = append(newer[record.Commit], name)
		}
	}
	slices.Reverse(old)
	return old
}

// isAside reports whether an image has lost its name to another. Nobody has released it, so it replaces none.
func (s *State) isAside(record store.Record) bool {
	return s.upgraded() && strings.HasSuffix(record.Name, Aside(store.Record{Digest: record.Digest}).Name)
}

// supersededBy reports whether enough of the images that were bound after this one are surely newer.
func (n Name) supersededBy(later []Name, enough int) bool {
	for i := 0; i < len(later) && enough > 0; i++ {
		if later[i].supersedes(n) {
			enough--
		}
	}
	return enough <= 0
}

// liveRecords lists the images that are not removed, the oldest first.
func (s *State) liveRecords() (records []store.Record) {
	for _, name := range s.Names {
		if name.live() {
			records = append(records, name.Record)
		}
	}
	slices.SortFunc(records, store.OldestFirst)
	return records
}
