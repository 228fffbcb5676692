package catalog

import (
	"errors"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/store"
)

// Retention removes the old images that nothing needs.
type Retention struct {
	KeepLast int    `json:"keep_last"`        // how many of the newest releases stay, and how many of the newest commits
	Prefix   string `json:"prefix,omitempty"` // only names that start with this count
	// OlderThan, unless it is 0, also keeps the images that were published less than this before Command.At.
	OlderThan time.Duration `json:"older_than,omitempty"`
	// KeepTagged is how many of the images that each tag last pointed at stay, so that it can be rolled back.
	KeepTagged int `json:"keep_tagged,omitempty"`
	// Heard has the sorted IDs of the hosts that have just said what they use. Any other may have attached an image unheard.
	Heard []string `json:"heard,omitempty"`
	// Newest is the highest Seq that every origin knew then, and Lacking has the images up to there that none holds.
	// Only an image that can boot replaces an older one.
	Newest  uint64   `json:"newest,omitempty"`
	Lacking []string `json:"lacking,omitempty"`
}

// Retired sorts the old images.
type Retired struct {
	Removed   []string `json:"removed"`
	InUse     []string `json:"in_use"` // a VM stands on each
	Tagged    []string `json:"tagged"`
	WasTagged []string `json:"was_tagged,omitempty"` // a tag may be rolled back to each
	Unheard   []Spare  `json:"unheard,omitempty"`    // each may have a VM on a host that has not answered
}

func (s *State) retire(c Command, rule Retention) (old Retired, err error) {
	if rule.KeepLast < 1 && rule.OlderThan <= 0 {
		return old, errors.New("at least one image must be kept")
	}
	old = Retired{InUse: []string{}, Tagged: []string{}}
	tags, wasTagged := s.tagsByImage(), map[string]bool{}
	for _, moves := range s.Tags {
		for _, image := range moves.earlier(rule.KeepTagged) {
			wasTagged[image] = true
		}
	}
	var unneeded []string
	for _, record := range s.replaced(rule) {
		if rule.OlderThan > 0 && c.At.Sub(record.Published) < rule.OlderThan {
			continue
		}
		spares := spares(s.Hosts, s.Names[record.Name])
		inUse := slices.ContainsFunc(spares, func(s Spare) bool { return s.InUse })
		unheard := slices.DeleteFunc(spares, func(spare Spare) bool { return listed(rule.Heard, spare.ID) && !s.Hosts[spare.ID].unsure() })
		switch {
		case inUse:
			old.InUse = append(old.InUse, record.Name)
		case len(tags[record.Name]) > 0 || s.awaitsAnyTag(s.Names[record.Name]):
			old.Tagged = append(old.Tagged, record.Name)
		case wasTagged[record.Name]:
			old.WasTagged = append(old.WasTagged, record.Name)
		case len(unheard) > 0:
			old.Unheard = append(old.Unheard, unheard...)
		default:
			unneeded = append(unneeded, record.Name)
		}
	}
	old.Removed, err = s.remove(c, Removal{Names: unneeded})
	return old, err
}

// replaced lists the images that have enough newer ones that are safe, the oldest first. Commits are counted apart, so that debug disks push
// no release out.
func (s *State) replaced(rule Retention) (old []store.Record) {
	newer := map[bool]int{}
	for _, record := range slices.Backward(s.liveRecords()) {
		switch {
		case !strings.HasPrefix(record.Name, rule.Prefix) || record.Seq > rule.Newest:
		case newer[record.Commit] >= rule.KeepLast:
			old = append(old, record)
		case !slices.Contains(rule.Lacking, record.Name) && s.Names[record.Name].stage() == Safe:
			newer[record.Commit]++
		}
	}
	slices.Reverse(old)
	return old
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
