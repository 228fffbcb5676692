package catalog

import (
	"iter"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// This file has what is derived from the names, so that everyday work does not grow with their number. None of it is saved.

// setName is the only way in which State.Names changes.
func (s *State) setName(key string, name Name) {
	if _, touched := s.former[key]; !touched {
		s.former[key] = s.Names[key]
	}
	was, date := s.Names[key], name.Record.Published
	switch {
	case s.latest == nil:
	case name.live() && !date.Before(*s.latest):
		s.latest = &date
	case was.live() && was.Record.Published.Equal(*s.latest):
		s.latest = nil
	}
	s.Names[key] = name
	s.noteOpen(key)
}

// latestDate is the latest at which a live image was published.
func (s *State) latestDate() time.Time {
	if s.latest == nil {
		var latest time.Time
		for _, name := range s.Names {
			if name.live() && name.Record.Published.After(latest) {
				latest = name.Record.Published
			}
		}
		s.latest = &latest
	}
	return *s.latest
}

func (s *State) noteOpen(key string) {
	if name := s.Names[key]; name.Pending != nil || len(name.Promises) > 0 {
		s.open[key] = true
	} else {
		delete(s.open, key)
	}
}

// openNames yields the names whose publishes have not ended, or have promised a tag.
func (s *State) openNames() iter.Seq2[string, Name] {
	return func(yield func(string, Name) bool) {
		for key := range s.open {
			if !yield(key, s.Names[key]) {
				return
			}
		}
	}
}

// views compare the state's names with the store's records. Catalog.mu guards them, and they are up to date whenever it is free.
type views struct {
	live   []store.Record  // State.liveRecords
	unheld map[string]bool // the names that are not freed, and that the store has no record of
	strays map[string]bool // the store's records that the log does not have
	// named has the names of each digest. It is nil until Catalog.NamesOf needs it, as only a farm with teams does.
	named map[piece.Name][]string
}

// reindex follows the replacement of the state, or of all records.
func (c *Catalog) reindex() {
	c.views = views{c.state.liveRecords(), map[string]bool{}, map[string]bool{}, nil}
	for key := range c.state.Names {
		c.compare(key)
	}
	for key := range c.held {
		c.compare(key)
	}
	clear(c.state.former)
}

// followNames follows a command.
func (c *Catalog) followNames() {
	const mostShifts = 64 // each may move the whole list, so for more it is quicker to sort it anew
	former := c.state.former
	if len(former) > mostShifts {
		c.state.former = map[string]Name{}
		c.reindex()
		return
	}
	for key, was := range former {
		if i, listed := slices.BinarySearchFunc(c.live, was.Record, store.OldestFirst); listed && was.live() {
			c.live = slices.Delete(c.live, i, i+1)
		}
		if name := c.state.Names[key]; name.live() {
			i, _ := slices.BinarySearchFunc(c.live, name.Record, store.OldestFirst)
			c.live = slices.Insert(c.live, i, name.Record)
		}
		c.compare(key)
	}
	clear(former)
}

func (c *Catalog) compare(key string) {
	name, known := c.state.Names[key]
	_, recorded := c.held[key]
	held := known && c.holds(name)
	c.noteDigests(key)
	setMember(c.unheld, key, known && !held && !name.Freed)
	setMember(c.strays, key, recorded && !held)
}

func setMember(set map[string]bool, key string, member bool) {
	if member {
		set[key] = true
	} else {
		delete(set, key)
	}
}

func setOf(keys []string) map[string]bool {
	set := make(map[string]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// liveAmong lists those of some sets' names that are live, the oldest first. The caller holds mu.
func (c *Catalog) liveAmong(sets ...map[string]bool) (records []store.Record) {
	keys := map[string]bool{}
	for _, set := range sets {
		maps.Copy(keys, set)
	}
	for key := range keys {
		if name, known := c.state.Names[key]; known && name.live() {
			records = append(records, name.Record)
		}
	}
	slices.SortFunc(records, store.OldestFirst)
	return records
}
