package catalog

import (
	"maps"
	"slices"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Shelve takes in the records of this origin's store, which say what it holds.
func (c *Catalog) Shelve(records []store.Record) {
	held := map[string]store.Record{}
	for _, record := range records {
		held[record.Name] = record
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !maps.EqualFunc(c.held, held, func(a, b store.Record) bool { return a.Digest == b.Digest && a.Unfinished == b.Unfinished }) {
		c.announce()
	}
	c.held = held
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
	for key, record := range c.held {
		switch name, known := c.state.Names[key]; {
		case known && name.means(record):
		case known || c.state.isTag(key):
			conflicting = append(conflicting, record)
		default:
			proposed = append(proposed, record)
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
	for _, record := range c.state.liveRecords() {
		if c.holds(Name{Record: record}) {
			held = append(held, record)
		} else {
			unheld = append(unheld, record)
		}
	}
	return held, unheld
}

// Spared is Live for the removed images that gc would keep, which every origin must therefore have.
func (c *Catalog) Spared() (held, unheld []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	hosts, roots := c.hosts(), c.state.roots(nil, 0)
	for _, key := range c.state.Trash {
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

// Uses lists the digests that disks stand on, sorted.
func (c *Catalog) Uses() []piece.Name {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return SortedDigests(slices.Collect(maps.Keys(users(c.hosts()))))
}

// Plan says what the store may free, given the removed names whose records it cannot read.
// A dry run also counts the names in assume as freed.
func (c *Catalog) Plan(unreadable, assume []string) store.Plan {
	plan := store.Plan{Free: slices.Clone(assume), Keep: c.Uses(), Named: func() []store.Record { _, unheld := c.Live(); return unheld }}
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
