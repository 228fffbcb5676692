package catalog

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Shelve takes in the records of this origin's store, which say what it holds.
func (c *Catalog) Shelve(records []store.Record) {
	c.ShelveChanges(store.RecordChanges{Whole: true, Records: records})
}

// ShelveChanges is Shelve for what has changed since.
func (c *Catalog) ShelveChanges(changes store.RecordChanges) {
	if !changes.Whole && len(changes.Records)+len(changes.Gone) == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	gone, changed := changes.Gone, false
	if changes.Whole {
		unlisted := maps.Clone(c.held)
		for _, record := range changes.Records {
			delete(unlisted, record.Name)
		}
		gone = slices.Collect(maps.Keys(unlisted))
	}
	for _, key := range gone {
		_, was := c.held[key]
		changed = changed || was
		delete(c.held, key)
		c.compare(key)
	}
	for _, record := range changes.Records {
		old, was := c.held[record.Name]
		changed = changed || !was || old.Digest != record.Digest || old.Unfinished != record.Unfinished
		c.held[record.Name] = record
		c.compare(record.Name)
	}
	if changed {
		c.announce()
	}
}

// means reports whether a record in a store is of the image that has its name. One whose digest is lost may be any.
func (n Name) means(record store.Record) bool {
	return n.Record.Name == record.Name && (n.Record.Digest == record.Digest || n.Record.Digest == piece.Name{})
}

// holds reports whether the store has the record of a name's image. The caller holds mu.
func (c *Catalog) holds(name Name) bool {
	record, held := c.held[name.Record.Name]
	return held && name.means(record)
}

// Holds reports whether this origin has the data of an image, removed or not.
func (c *Catalog) Holds(name string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.holds(c.state.Names[name])
}

// HoldsDigest reports whether the store has a record with a name and a digest, whatever the log says of it.
func (c *Catalog) HoldsDigest(name string, digest piece.Name) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.held[name].Digest == digest
}

// Strays lists the store's records that the log does not have, the oldest first. Those in proposed have names that are free, and
// those in conflicting have names that mean something else.
func (c *Catalog) Strays() (proposed, conflicting []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for key := range c.strays {
		if _, known := c.state.Names[key]; known || c.state.isTag(key) {
			conflicting = append(conflicting, c.held[key])
		} else {
			proposed = append(proposed, c.held[key])
		}
	}
	slices.SortFunc(proposed, store.OldestFirst)
	slices.SortFunc(conflicting, store.OldestFirst)
	return proposed, conflicting
}

// Removed lists the removed names, sorted. The store has a tombstone for each.
func (c *Catalog) Removed() (names []string) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for key, name := range c.state.Names {
		if !name.live() {
			names = append(names, key)
		}
	}
	slices.Sort(names)
	return names
}

// Live sorts the images that are not removed by whether the store has their records. Each list has the oldest first.
func (c *Catalog) Live() (held, unheld []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	held = make([]store.Record, 0, len(c.live))
	for _, record := range c.live {
		if c.unheld[record.Name] {
			unheld = append(unheld, record)
		} else {
			held = append(held, record)
		}
	}
	return held, unheld
}

// Newest lists at most so many of the live releases that the store has, or of its commits. The oldest is first.
func (c *Catalog) Newest(commits bool, most int) (records []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for i := len(c.live) - 1; i >= 0 && len(records) < most; i-- {
		if record := &c.live[i]; record.Commit == commits && !c.unheld[record.Name] {
			records = append(records, *record)
		}
	}
	slices.Reverse(records)
	return records
}

// Releases lists all live releases that the store has, the oldest first.
func (c *Catalog) Releases() []store.Record { return c.Newest(false, math.MaxInt) }

// Spared is Live for the removed images that gc would keep, which every origin must therefore have.
func (c *Catalog) Spared() (held, unheld []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.sparedAmong(c.state.Trash)
}

// sparedAmong is Spared for some names in the trash. The caller holds mu.
func (c *Catalog) sparedAmong(trash []string) (held, unheld []store.Record) {
	if len(trash) == 0 {
		return nil, nil
	}
	hosts, roots := c.hosts(), c.state.roots(nil, 0)
	for _, key := range trash {
		switch name := c.state.Names[key]; {
		case c.state.graceLeft(name, DefaultGrace) <= 0 && !isClaimed(hosts, name) && !roots.reads(name):
		case c.holds(name):
			held = append(held, c.held[key])
		case name.Record.Digest != piece.Name{}:
			unheld = append(unheld, name.Record)
		}
	}
	return held, unheld
}

// Lacking lists the images of Live and of Spared that the store has no record of. Each list has the oldest first.
func (c *Catalog) Lacking() (live, spared []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, spared = c.sparedAmong(c.trashAmong(maps.Keys(c.unheld)))
	return c.liveAmong(c.unheld), spared
}

// Holding lists those of some names that the store has, and that are live or spared. The live ones keep their order, and come first.
func (c *Catalog) Holding(names []string) (records []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, key := range names {
		if name, known := c.state.Names[key]; known && name.live() && c.holds(name) {
			records = append(records, name.Record)
		}
	}
	spared, _ := c.sparedAmong(c.trashAmong(slices.Values(names)))
	slices.Reverse(spared)
	return append(records, spared...)
}

// trashAmong lists those of some names that are in the trash, in the order of their removal. The caller holds mu.
func (c *Catalog) trashAmong(names iter.Seq[string]) (trash []string) {
	for key := range names {
		if name := c.state.Names[key]; !name.live() && !name.Freed {
			trash = append(trash, key)
		}
	}
	slices.SortFunc(trash, func(a, b string) int { return cmp.Compare(c.state.Names[a].Removal, c.state.Names[b].Removal) })
	return trash
}

// Uses lists the digests that disks stand on, sorted.
func (c *Catalog) Uses() []piece.Name {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return SortedDigests(slices.Collect(maps.Keys(users(c.hosts()))))
}

// staying lists the live images, and the digests in the trash, except for some names. It includes those that the store seems to hold,
// since a record's file may have gone since the last look.
func (c *Catalog) staying(except []string) []store.Record {
	goes := map[string]bool{}
	for _, key := range except {
		goes[key] = true
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	records := slices.DeleteFunc(slices.Clone(c.live), func(record store.Record) bool { return goes[record.Name] })
	for _, key := range c.state.Trash {
		if digest := c.state.Names[key].Record.Digest; digest != (piece.Name{}) && !goes[key] {
			records = append(records, store.Record{Digest: digest})
		}
	}
	return records
}

// Plan says what the store may free, given the removed names whose records it cannot read.
// A dry run also counts the names in assume as freed.
func (c *Catalog) Plan(unreadable, assume []string) store.Plan {
	plan := store.Plan{Free: slices.Clone(assume), Keep: c.Uses(), Named: func() []store.Record { return c.staying(assume) }}
	plan.IsFinal = func(name string, digest piece.Name) bool {
		c.mu.RLock()
		defer c.mu.RUnlock()
		known, bound := c.state.Names[name]
		return bound && known.Record.Digest == digest
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	for key := range c.held {
		if name := c.state.Names[key]; name.Freed && c.holds(name) {
			plan.Free = append(plan.Free, key)
		}
	}
	for key, name := range c.state.Names {
		if name.Pending != nil && (name.Freed || slices.Contains(assume, key)) && !c.holds(name) {
			plan.Retire = append(plan.Retire, name.Record.Digest)
		}
	}
	for _, key := range unreadable {
		if name := c.state.Names[key]; name.Freed {
			plan.Free, plan.Retire = append(plan.Free, key), append(plan.Retire, name.Record.Digest)
		} else if name.Record.Digest != (piece.Name{}) { // the log's digest keeps the pieces
			plan.Unrecord = append(plan.Unrecord, key)
		}
	}
	for _, key := range c.state.Trash {
		if name := c.state.Names[key]; !c.holds(name) && name.Record.Digest != (piece.Name{}) && !slices.Contains(assume, key) {
			plan.Keep = append(plan.Keep, name.Record.Digest)
		}
	}
	return plan
}
