package check

import (
	"slices"
	"strings"
	"time"
)

// name is the outline of one name's history. Times are never if the event did not happen.
type name struct {
	digest    string
	bound     Span          // when it may have been bound
	confirmed time.Duration // a publish or a commit had succeeded
	tagged    time.Duration // an attach of a tag had got it
	scarce    bool          // it may have been bound while an origin lacked its pieces
	doomed    time.Duration // a command that may have removed it had begun
	removed   time.Duration // a removal had succeeded
}

// exists reports whether the image must exist throughout a span.
func (n *name) exists(s Span) bool { return n != nil && n.confirmed < s.Start && s.End < n.doomed }

// safe is exists, but also takes a tag's word for it, as when the origins have finished for a dead publisher.
func (n *name) safe(s Span) bool { return min(n.confirmed, n.tagged) < s.Start && s.End < n.doomed }

// outlines covers every name that some command may have bound.
func (c *checker) outlines() map[string]*name {
	names := map[string]*name{}
	for _, cmd := range c.Commands {
		if !cmd.binds() || !cmd.mayBeMade() {
			continue
		}
		if names[cmd.Name] == nil {
			names[cmd.Name] = &name{bound: Span{never, never}, confirmed: never, tagged: never, doomed: never, removed: never}
		}
		n := names[cmd.Name]
		n.bound.Start, n.scarce = min(n.bound.Start, cmd.Start), n.scarce || cmd.OneOrigin && cmd.Copies < len(c.Origins)
		if cmd.Exit == exitDone {
			n.confirmed = min(n.confirmed, cmd.End)
			n.bound.End = n.confirmed
		}
	}
	for _, cmd := range c.Commands {
		if n := names[cmd.Got]; n != nil && cmd.Tag != "" {
			n.tagged = min(n.tagged, cmd.End)
		}
		for text, n := range names {
			if cmd.removes(text) {
				c.Judged["removals by "+cmd.Verb]++
				n.doomed, n.removed = min(n.doomed, cmd.Start), min(n.removed, cmd.End)
			} else if n.doomed > cmd.Start && mayRemove(names, cmd, text) {
				n.doomed = cmd.Start
			}
		}
	}
	return names
}

// mayRemove reports whether a command whose outcome is unknown could have removed a name.
func mayRemove(names map[string]*name, cmd Command, text string) bool {
	return cmd.Unknown && (cmd.Verb == "rm" && cmd.Name == text || cmd.Verb == "gc" && collectable(names, cmd, text))
}

// collectable reports whether a gc may have found enough images that are newer than one.
func collectable(names map[string]*name, gc Command, text string) bool {
	n, newer := names[text], 0
	if n == nil || !strings.HasPrefix(text, gc.Prefix) || n.bound.Start > gc.End {
		return false
	}
	for otherText, other := range names {
		if other != n && strings.HasPrefix(otherText, gc.Prefix) && other.bound.End > n.bound.Start && other.bound.Start < gc.End {
			newer++
		}
	}
	return newer >= gc.KeepLast
}

// meaning is a name's state. It goes from free to live to removed, and never back.
type meaning struct {
	content string // "" while it is free
	removed bool
}

func (m meaning) free() bool { return m == meaning{} }
func (m meaning) live() bool { return !m.free() && !m.removed }

// names checks that the commands on each name are linearizable, and that all give it one digest. A command that failed has no
// step that changes anything, so a change that it made all the same shows in the next command that sees it.
func (c *checker) names() {
	steps := map[string][]step[meaning]{}
	for _, cmd := range c.Commands {
		text := cmd.image()
		if s, tells := c.nameStep(cmd); tells && text != "" {
			steps[text] = addStep(steps[text], s)
		}
		if cmd.Exit == exitDone && cmd.Digest != "" && c.byName[text] != nil {
			c.bound(text, cmd.Digest, cmd.Verb, cmd.Span)
		}
		if cmd.Verb == "attach" && cmd.Tag == "" {
			c.unconfirmed(cmd)
		}
		for text := range c.byName {
			if cmd.Verb == "gc" && (cmd.removes(text) || mayRemove(c.byName, cmd, text)) {
				steps[text] = addStep(steps[text], removal(cmd, !cmd.removes(text)))
			}
		}
	}
	for text, steps := range steps {
		linearize(c, text, steps)
	}
}

// addStep keeps only the earliest of the optional steps that do the same. That one may happen whenever the others may.
func addStep(steps []step[meaning], s step[meaning]) []step[meaning] {
	i := slices.IndexFunc(steps, func(other step[meaning]) bool { return s.optional && other.optional && other.Content == s.Content })
	if i < 0 {
		return append(steps, s)
	}
	steps[i].Start = min(steps[i].Start, s.Start)
	return steps
}

// nameStep returns what a command did to its image's name or saw of it, if it tells anything.
func (c *checker) nameStep(cmd Command) (_ step[meaning], tells bool) {
	switch {
	case cmd.binds() && cmd.mayBeMade():
		c.Judged[map[bool]string{false: "publishes confirmed", true: "publishes with an unknown outcome"}[cmd.Unknown]]++
		return alters(cmd, cmd.Unknown, func(m meaning) (meaning, bool) {
			bound := meaning{content: cmd.Content}
			return bound, m.free() || m == bound
		}), true
	case cmd.Verb == "rm" && cmd.mayBeMade():
		return removal(cmd, cmd.Unknown), true
	case cmd.says(taken):
		c.Judged["publishes refused"]++
		return sees(cmd, func(m meaning) bool { return m.live() && m.content != cmd.Content }), true
	case cmd.says(wasRemoved):
		c.Judged["refusals of removed names"]++
		return sees(cmd, func(m meaning) bool { return m.removed }), true
	case cmd.says(notFound):
		c.Judged["names not found"]++
		return sees(cmd, meaning.free), true
	case cmd.Exit == exitDone && cmd.Unsure && cmd.StaleOK:
		c.Judged["unconfirmed attaches"]++
		return sees(cmd, func(m meaning) bool { return !m.free() }), true
	default:
		return sees(cmd, meaning.live), cmd.Exit == exitDone && (cmd.Verb == "attach" || cmd.Verb == "tag")
	}
}

func removal(cmd Command, optional bool) step[meaning] {
	return alters(cmd, optional, func(m meaning) (meaning, bool) { return meaning{removed: true}, !m.free() })
}

// alters is a step that was made during its command or, if it is optional, at any later time or never.
func alters(cmd Command, optional bool, apply func(meaning) (meaning, bool)) step[meaning] {
	if optional {
		return step[meaning]{Command: cmd, apply: apply, until: never, optional: true}
	}
	return step[meaning]{Command: cmd, apply: apply, until: cmd.End}
}

func (c *checker) bound(text, digest, by string, at Span) {
	n := c.byName[text]
	if n.digest != "" && n.digest != digest {
		c.violate(FixedNames, "%s at %v gave %s the digest %s, after %s", by, at, text, digest, n.digest)
	}
	n.digest = digest
}

// confirmWait is the least time for which an attach with --stale-ok waits to be confirmed.
const confirmWait = 300 * time.Millisecond

// unconfirmed checks that an attach went without confirmation only if it had --stale-ok, and had waited for one or could get none.
// Even then it must refuse a name whose removal its host has had time to hear of.
func (c *checker) unconfirmed(attach Command) {
	n := c.byName[attach.Name]
	removed := n != nil && n.removed < attach.Start
	if removed {
		c.Judged["attaches of removed images"]++
	}
	switch faults := c.faultsNear(attach.Span); {
	case !attach.Unsure:
	case !attach.StaleOK:
		c.violate(FixedNames, "%v gave a name unconfirmed", attach)
	case attach.took() < confirmWait && len(faults) == 0:
		c.violate(FixedNames, "%v did not wait to be confirmed", attach)
	case removed && c.inTouch(attach.Host, Span{n.removed, attach.Start}):
		c.violate(FixedNames, "%v found a name whose removal its host should have heard of; faults: %v", attach, faults)
	}
}

// inTouch reports whether a host and enough members to confirm a lookup were sound for recoveryTime on end, within a span.
func (c *checker) inTouch(host string, s Span) bool {
	soundFrom := func(start time.Duration) bool {
		faults := c.faultsIn(Span{start + 1, start + recoveryTime})
		return start+recoveryTime <= s.End && !c.isolated(faults, host) && failed(faults, c.members()...) <= 1
	}
	return soundFrom(s.Start) || slices.ContainsFunc(c.faultsIn(s), func(f Fault) bool { return soundFrom(f.End) })
}
