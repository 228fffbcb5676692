package catalog

import (
	"slices"
	"time"

	"swarmboot/internal/image/store"
)

// This file has what orders a tag's moves beside its history: the moves that publishes have promised, and the repeats.

// Promise is a move that a publish makes in its last entry. It counts as made at the first.
type Promise struct {
	Tag      string `json:"tag"`
	Decision uint64 `json:"decision"`       // the first entry's number in the History
	Warm     bool   `json:"warm,omitempty"` // it also waits until the hosts are warm
}

// Turn is what the commands on a tag have made void, also those that moved nothing.
type Turn struct {
	// Commands is the last decision that promised, moved or confirmed the tag. A command that began before it is void.
	Commands uint64 `json:"commands,omitempty"`
	// Promises is the place of the last repeat. The origins keep no promise from before it.
	Promises uint64 `json:"promises,omitempty"`
	// Newest is Move.Newest for an operator's last repeat.
	Newest uint64 `json:"newest,omitempty"`
	// Unanswered is the decision of a rollback that named no image, and whose operator may not have its result.
	Unanswered uint64 `json:"unanswered,omitempty"`
	// UndoUntil is the farm's Clock until which gc spares the tag's images, although it has been deleted.
	UndoUntil time.Duration `json:"undo_until,omitempty"`
}

// turn changes a tag's Turn. The rules of 0.5.0 keep none.
func (s *State) turn(tag string, change func(*Turn)) {
	if s.upgraded() {
		turn := s.Turns[tag]
		change(&turn)
		s.Turns[tag] = turn
	}
}

// voidCommands keeps the commands that are on their way from moving a tag.
func (s *State) voidCommands(tag string) {
	s.turn(tag, func(t *Turn) { t.Commands = s.History.Decided })
}

// repeat gives a move to where the tag is its place in the order, and none in the history.
func (s *State) repeat(tag string, move Move) {
	s.voidCommands(tag)
	s.turn(tag, func(t *Turn) { t.Promises, t.Newest = max(t.Promises, move.Decision), max(t.Newest, move.Newest) })
}

// overtaken reports whether a tag has been promised, moved or confirmed since a command began.
func (s *State) overtaken(c Command, tag string) bool {
	if s.Tags[tag].movedAfter(c.Began) || s.Turns[tag].Commands > c.Began {
		return true
	}
	for _, name := range s.openNames() {
		if slices.ContainsFunc(name.promises(), func(p Promise) bool { return p.Tag == tag && p.Decision > c.Began }) {
			return true
		}
	}
	return false
}

// promises adds those that were made under the rules of 0.5.0, which only Pending has.
func (n Name) promises() []Promise {
	promises := slices.Clip(n.Promises)
	if n.Pending != nil {
		for _, tag := range n.Pending.Tags {
			if !slices.ContainsFunc(n.Promises, func(p Promise) bool { return p.Tag == tag }) {
				promises = append(promises, Promise{Tag: tag, Decision: n.Pending.Decision})
			}
		}
	}
	return promises
}

// promise adds to an image's promises, and drops those that they replace, or that can no longer move their tag.
func (s *State) promise(image string, tags []string, warm bool) {
	if !s.upgraded() {
		return
	}
	name := s.Names[image]
	promises := slices.DeleteFunc(slices.Clone(name.Promises), func(p Promise) bool { return slices.Contains(tags, p.Tag) })
	for _, tag := range tags {
		s.voidCommands(tag)
		promises = append(promises, Promise{tag, s.History.Decided, warm})
	}
	name.Promises = slices.DeleteFunc(promises, func(p Promise) bool { return !s.awaitsTag(name, p.Tag) })
	s.setName(image, name)
}

// awaitsTag reports whether a publish of an image would move a tag to it, if that ended now.
func (s *State) awaitsTag(n Name, tag string) bool {
	return n.live() && !s.movedSince(tag, n.Record) && s.checkTag(tag, n.Record.Name) == nil
}

func (s *State) awaitsAnyTag(n Name) bool {
	return slices.ContainsFunc(n.promises(), func(p Promise) bool { return s.awaitsTag(n, p.Tag) })
}

// stands reports whether a promise is kept even if its publisher is gone. Unlike one that runs, that yields to every later command.
func (s *State) stands(n Name, p Promise) bool {
	return !s.Tags[p.Tag].movedAfter(p.Decision) && s.Turns[p.Tag].Promises <= p.Decision && s.awaitsTag(n, p.Tag)
}

func (s *State) due(n Name, warm bool) (tags []string) {
	for _, p := range n.promises() {
		if p.Warm == warm && s.stands(n, p) {
			tags = append(tags, p.Tag)
		}
	}
	return tags
}

// isPromised reports whether a publish may yet move a tag, if only one that still runs.
func (s *State) isPromised(tag string) bool {
	for _, name := range s.openNames() {
		if slices.ContainsFunc(name.promises(), func(p Promise) bool { return p.Tag == tag }) && s.awaitsTag(name, tag) {
			return true
		}
	}
	return false
}

// heir returns the newest image whose promise of a tag stands, or the zero Name.
func (s *State) heir(tag string) (heir Name) {
	for _, name := range s.openNames() {
		stands := slices.ContainsFunc(name.promises(), func(p Promise) bool { return p.Tag == tag && s.stands(name, p) })
		if stands && (heir.Record.Name == "" || store.OldestFirst(heir.Record, name.Record) < 0) {
			heir = name
		}
	}
	return heir
}

// Outdated reports whether each tag that waits for an image to be warm is also due to a newer one that is safe.
func (c *Catalog) Outdated(name string) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return !slices.ContainsFunc(c.state.due(c.state.Names[name], true), func(tag string) bool {
		heir := c.state.heir(tag)
		return heir.Record.Name == name || heir.Pending != nil
	})
}

// Due lists the tags that the origins must move to an image if its publishers are gone: those that wait for warm hosts, or the others.
func (c *Catalog) Due(name string, warm bool) []string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.state.due(c.state.Names[name], warm)
}

// Warming lists the safe images that this origin holds, and whose tags wait for warm hosts.
func (c *Catalog) Warming() (records []store.Record) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, name := range c.state.openNames() {
		if name.Pending == nil && len(c.state.due(name, true)) > 0 && c.holds(name) {
			records = append(records, name.Record)
		}
	}
	return records
}
