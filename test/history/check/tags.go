package check

import (
	"regexp"
	"slices"
	"time"
)

// keptByTag finds the tag in a refusal of rm.
var keptByTag = regexp.MustCompile(`has the tag (\S+): ` + tagged)

// pointer is a tag's state.
type pointer struct {
	image string // "" if it has none
	// since is the latest start of any move that has succeeded. A command that had ended by then can no longer take effect.
	since time.Duration
	// goneBy, unless it is zero, is when another move must have replaced this one.
	goneBy time.Duration
}

// tags checks that each tag is a linearizable register.
func (c *checker) tags() {
	steps := map[string][]step[pointer]{}
	for _, cmd := range c.Commands {
		switch keeper := keptByTag.FindStringSubmatch(cmd.Error); {
		case cmd.Verb == "rm" && keeper != nil:
			steps[keeper[1]] = append(steps[keeper[1]], sees(cmd, func(p pointer) bool { return p.image == cmd.Name }))
		case cmd.Tag == "":
		case cmd.Verb == "attach" && cmd.says(wasRemoved):
			c.violate(FixedNames, "%v said that a tag's image is removed", cmd)
		case cmd.Verb == "attach" && (cmd.Exit == exitDone || cmd.says(notFound)):
			c.Judged["attaches by tag"]++
			if cmd.Unsure {
				c.violate(FixedNames, "%v gave a tag unconfirmed", cmd)
			}
			steps[cmd.Tag] = append(steps[cmd.Tag], sees(cmd, func(p pointer) bool { return p.image == cmd.Got }))
		case cmd.Stayed:
			steps[cmd.Tag] = append(steps[cmd.Tag], c.passingMove(cmd)...)
		case cmd.Verb != "attach" && cmd.mayBeMade():
			steps[cmd.Tag] = append(steps[cmd.Tag], c.move(cmd))
		}
	}
	for tag, steps := range steps {
		linearize(c, tag, steps)
	}
}

// move is the step of tag, untag or `publish --tag`. One whose outcome is unknown may take effect after its command has ended,
// but not after a later move has succeeded.
func (c *checker) move(cmd Command) step[pointer] {
	if cmd.Unknown {
		c.Judged["moves of tags with an unknown outcome"]++
		return step[pointer]{Command: cmd, until: c.voidFrom(cmd), optional: true, apply: func(p pointer) (pointer, bool) {
			return pointer{image: cmd.Name, since: p.since}, p.since <= cmd.End
		}}
	}
	c.Judged["moves of tags"]++
	var since time.Duration
	if !c.repeats(cmd) {
		since = cmd.Start
	}
	return step[pointer]{Command: cmd, until: cmd.End, apply: func(p pointer) (pointer, bool) {
		return pointer{image: cmd.Name, since: max(p.since, since)}, cmd.Verb == "publish" || p.image == cmd.Was
	}}
}

// passingMove gives the steps of a publish that ended with its tag elsewhere. The tag moves when the image becomes safe, which another
// publish or the origins may bring about first. So it may have pointed at the image during the publish, but only until a further move.
func (c *checker) passingMove(publish Command) []step[pointer] {
	if n := c.byName[publish.Name]; min(n.confirmed, n.tagged) < publish.Start {
		return nil
	}
	end := publish
	end.Start = publish.End
	return []step[pointer]{
		{Command: publish, until: publish.End - 1, optional: true, apply: func(p pointer) (pointer, bool) {
			return pointer{image: publish.Name, since: p.since, goneBy: publish.End}, true
		}},
		sees(end, func(p pointer) bool { return p.goneBy != publish.End }),
	}
}

// voidFrom is when the first move after an unknown one had succeeded. It only shortens the search.
func (c *checker) voidFrom(unknown Command) time.Duration {
	void := never
	for _, later := range c.Commands {
		if later.Tag == unknown.Tag && later.Verb != "attach" && later.Exit == exitDone && later.Start > unknown.End && later.End < void && !c.repeats(later) {
			void = later.End
		}
	}
	return void
}

// repeats reports whether a publish may have found its image bound by another, in which case it moves no tag.
func (c *checker) repeats(cmd Command) bool {
	return cmd.Verb == "publish" && slices.ContainsFunc(c.Commands, func(other Command) bool {
		return other.Verb == "publish" && other.Name == cmd.Name && other.Span != cmd.Span && other.Start < cmd.End && other.mayBeMade()
	})
}
