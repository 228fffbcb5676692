package catalog

import (
	"iter"
	"maps"
	"slices"
)

// hearing is a host that is calling this origin, or whose last call has yet to reach the log.
type hearing struct {
	Heard
	calls int // check-ins and lookups in progress
}

// Arrive notes that a host has begun a check-in or a lookup, and so can attach any image until Leave. It returns ErrCloned if the
// caller lacks its ID's secret, or if another folder has spoken under the ID. That one keeps it. If the two speak to origins that are
// apart, the log finds it out later, and neither keeps it.
func (c *Catalog) Arrive(caller Caller) error { return c.note(caller, 1) }

// Restate takes a new statement from a host that has arrived. It fails as Arrive does.
func (c *Catalog) Restate(caller Caller) error { return c.note(caller, 0) }

func (c *Catalog) note(caller Caller, calls int) error {
	proven := caller.proven()
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.heard[caller.ID]
	if row := c.state.Hosts[caller.ID]; !proven || row.Forked || !caller.agrees(row.Statement) || !caller.agrees(h.Statement) {
		return ErrCloned
	}
	if caller.Version >= h.Statement.Version {
		h.Statement, h.Formers = caller.Statement, caller.Formers
	}
	h.calls, h.Present, h.Recalled = h.calls+calls, true, false
	c.heard[caller.ID] = h
	for _, word := range caller.LastWords {
		c.takeLastWord(word)
	}
	return nil
}

// Leave ends a call that Arrive accepted. given is the Seq of any image that the host was given by another member's word.
func (c *Catalog) Leave(id string, given uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.heard[id]
	h.calls--
	h.Present, h.Horizon = h.calls > 0, max(h.Horizon, c.state.Seq, given)
	c.heard[id] = h
}

// Recall takes in what this origin had heard, and may not have logged, before it restarted.
func (c *Catalog) Recall(statements map[string]Statement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, statement := range statements {
		c.recall(id, statement)
	}
}

func (c *Catalog) recall(id string, statement Statement) {
	h, calling := c.heard[id]
	if !calling {
		h.Statement = statement
	}
	h.Recalled = !h.Present
	if !c.state.upgraded() {
		h.Horizon = max(h.Horizon, c.state.Seq)
	}
	c.heard[id] = h
}

// carryHostsTo keeps the hosts of a log that has made no change, and so gives way to any farm's. The caller holds mu.
func (c *Catalog) carryHostsTo(next *State) {
	if c.state.Farm != "" {
		return
	}
	for id, host := range c.state.Hosts {
		if _, known := next.Hosts[id]; !known {
			c.recall(id, host.Statement)
		}
	}
}

// Unlogged reports whether a host has called, and a restart would leave the log unaware of what it may have attached.
func (c *Catalog) Unlogged(id string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	_, heard := c.heard[id]
	return heard && !c.state.Hosts[id].Present
}

// News returns what this origin must propose, as a Command's Hear, or nil.
func (c *Catalog) News() (news News) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for id, h := range c.heard {
		row := c.state.Hosts[id]
		if h.Present && row.Present && row.Version >= h.Statement.Version {
			continue
		}
		if news == nil {
			news = News{}
		}
		news[id] = h.Heard
	}
	return news
}

// Logged drops the hosts that have left, once the log has some News.
func (c *Catalog) Logged(news News) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, logged := range news {
		h := c.heard[id]
		if !h.Present && !logged.Present && h.Horizon == logged.Horizon && h.Statement.Version == logged.Statement.Version {
			delete(c.heard, id)
		}
	}
}

// Host returns what this origin knows of a host, if anything.
func (c *Catalog) Host(id string) Host {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.host(id)
}

func (c *Catalog) host(id string) Host {
	if h, calling := c.heard[id]; calling {
		return c.state.merge(c.state.Hosts[id], h.Heard)
	}
	return c.state.Hosts[id]
}

// Hosts returns all that this origin knows of the hosts, by ID.
func (c *Catalog) Hosts() map[string]Host {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return maps.Collect(c.hosts())
}

// KnowsHosts reports whether Hosts has any.
func (c *Catalog) KnowsHosts() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.state.Hosts)+len(c.heard) > 0
}

// hosts is Hosts without the copy. The caller holds mu while it ranges.
func (c *Catalog) hosts() iter.Seq2[string, Host] {
	return func(yield func(string, Host) bool) {
		clock := c.clock()
		for id, h := range c.heard {
			host := c.state.merge(c.state.Hosts[id], h.Heard)
			host.LastHeard = clock
			if !yield(id, host) {
				return
			}
		}
		for id, host := range c.state.Hosts {
			if _, calling := c.heard[id]; !calling && !yield(id, host) {
				return
			}
		}
	}
}

// Heeding reports whether some hosts have all heeded the whole trash.
func (c *Catalog) Heeding(ids []string) bool {
	c.mu.RLock()
	var last uint64
	if trash := c.state.Trash; len(trash) > 0 {
		last = c.state.Names[trash[len(trash)-1]].Removal
	}
	c.mu.RUnlock()
	return !slices.ContainsFunc(ids, func(id string) bool { return c.Host(id).Removals < last })
}
