package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// A mark is a receipt as members show it to one another, with History.Dated.
const markFormat = "%q %d %d %q %d"

// Mark names the farm's latest change, or is "" if it has no ID.
func (c *Catalog) Mark() string {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if c.state.Farm == "" {
		return ""
	}
	h := &c.state.History
	return fmt.Sprintf(markFormat, c.state.Farm, h.Pardons, h.Last.Number, h.Last.ID, h.Dated)
}

// ReceiptOf reads a Mark. A pardon does not cover what another copy of the log has done since, as when the farm has gone on
// while its restore was tried out elsewhere. Such a receipt outranks that pardon.
func (c *Catalog) ReceiptOf(mark string) (r Receipt) {
	var dated uint64
	_, _ = fmt.Sscanf(mark, markFormat, &r.Farm, &r.Pardons, &r.Number, &r.ID, &dated) // "" is the zero receipt
	c.mu.RLock()
	defer c.mu.RUnlock()
	if h := &c.state.History; r.Pardons < h.Pardons && dated > h.Pardons && h.misses(r.Point) {
		r.Pardons = dated
	}
	return r
}

// HoldsChange reports whether the catalogue has the change that a Mark names, whatever has been pardoned.
func (c *Catalog) HoldsChange(mark string) bool {
	point := c.ReceiptOf(mark).Point
	c.mu.RLock()
	defer c.mu.RUnlock()
	return !c.state.History.misses(point)
}

// LacksChange is Lacks for a Mark.
func (c *Catalog) LacksChange(mark string) bool { return c.Lacks(c.ReceiptOf(mark)) }

// Pardons rises each time that the operator accepts a loss.
func (c *Catalog) Pardons() uint64 { return c.Receipt().Pardons }

// Beyond describes the names, removals and tags that this catalogue has, and another has not.
func (c *Catalog) Beyond(other *Catalog) string {
	const most = 100
	other.mu.RLock()
	theirs := other.state.clone()
	other.mu.RUnlock()
	c.mu.RLock()
	defer c.mu.RUnlock()
	var changes []string
	for _, key := range sortedKeys(c.state.Tags) {
		last := c.state.Tags[key].last()
		switch {
		case slices.ContainsFunc(theirs.Tags[key], func(m Move) bool { return m.Number == last.Number && m.Image == last.Image }):
		case last.Image == "":
			changes = append(changes, "untag "+key)
		default:
			changes = append(changes, "tag "+last.Image+" "+key)
		}
	}
	for _, key := range sortedKeys(c.state.Names) {
		if name, known := c.state.Names[key], theirs.Names[key]; name.live() && name.Record.Digest != known.Record.Digest {
			changes = append(changes, "publish "+key)
		} else if !name.live() && known.live() {
			changes = append(changes, "rm "+key)
		}
	}
	if len(changes) > most {
		changes = append(changes[:most], fmt.Sprintf("and %d more", len(changes)-most))
	}
	return strings.Join(changes, ", ")
}

// LacksUnawares is Lacks, unless the log already tells of a loss whose pardon will cover this one.
func (c *Catalog) LacksUnawares(r Receipt) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	lost := c.state.History.Lost
	return c.state.lacks(r) && (lost == nil || r.Pardons > lost.Pardons)
}
