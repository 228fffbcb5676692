package check

import (
	"slices"
	"strings"
)

// tags checks that each attach of a tag got a move that no other had replaced before the attach began.
func (c *checker) tags() {
	moves := slices.DeleteFunc(slices.Clone(c.Commands), func(cmd Command) bool { return cmd.Verb != "tag" })
	for _, attach := range c.Commands {
		if attach.Verb != "attach" || attach.Tag == "" || attach.Exit != exitDone {
			continue
		}
		c.Judged["attaches by tag"]++
		standing := func(move Command) bool {
			return move.Tag == attach.Tag && move.Name == attach.Got && move.Start < attach.End &&
				!slices.ContainsFunc(moves, func(later Command) bool { return replaces(later, move) && c.binds(later, attach) })
		}
		if !slices.ContainsFunc(moves, standing) {
			c.violate(FixedNames, "attach on %s at %v got %s, to which %s no longer pointed; faults: %v",
				attach.Host, attach.Span, attach.Got, attach.Tag, c.faultsIn(attach.Span))
		}
	}
}

// replaces takes it that a move which failed may yet take effect at any time.
func replaces(later, move Command) bool {
	return later.Tag == move.Tag && later.Exit == exitDone && move.Exit == exitDone && move.End < later.Start
}

// binds reports whether an attach had to know of a move. One that missed an origin is lost with the
// other's disk, and may be missed by an attach that says so.
func (c *checker) binds(move, attach Command) bool {
	lostDisk := func(f Fault) bool { return strings.HasSuffix(f.Kind, " disk") && failed([]Fault{f}, c.Origins...) > 0 }
	return move.End < attach.Start && (move.Copies == len(c.Origins) ||
		!attach.Unsure && !slices.ContainsFunc(c.faultsIn(Span{move.Start, attach.End}), lostDisk))
}
