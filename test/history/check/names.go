package check

import (
	"slices"
	"time"
)

// memoryWait is how long attach waits for the origins before it trusts the host's memory.
const memoryWait = 500 * time.Millisecond

// name is the history of one image's name. Times are never if the event did not happen.
type name struct {
	digest, content string
	publishes       Span          // from the first attempt's start to the end of the one that succeeded
	confirmed       time.Duration // a publish had succeeded
	doomed          time.Duration // a command that may have removed it had begun
	removed         time.Duration // a removal had succeeded
}

// exists reports whether the image must exist throughout a span.
func (n *name) exists(s Span) bool { return n.confirmed < s.Start && s.End < n.doomed }

func (c *checker) names() {
	for _, cmd := range c.Commands {
		n := c.byName[cmd.Name]
		switch {
		case cmd.Verb == "publish" && cmd.Exit == exitDone:
			c.Judged["publishes confirmed"]++
			c.bound(n, cmd.Name, cmd.Digest, "publish", cmd.Span)
			if n.content != "" && n.content != cmd.Content {
				c.violate(FixedNames, "publish at %v took other bytes for %s", cmd.Span, cmd.Name)
			}
			n.content = cmd.Content
			if n.removed < cmd.Start {
				c.violate(FixedNames, "publish at %v brought back the removed name %s", cmd.Span, cmd.Name)
			}
		case cmd.Verb == "publish" && cmd.Exit != exitRetry:
			c.Judged["publishes refused"]++
		case cmd.Verb == "attach" && n != nil:
			c.attach(n, cmd)
		case cmd.Verb == "verify" && cmd.Exit != exitDone:
			c.violate(KeptImages, "%s at %v failed: %s", cmd.Verb, cmd.Span, cmd.Error)
		}
	}
	for _, store := range c.Stores {
		c.store(store)
	}
}

func (c *checker) histories() map[string]*name {
	names := map[string]*name{}
	for _, cmd := range c.Commands {
		if cmd.Verb != "publish" {
			continue
		}
		if names[cmd.Name] == nil {
			names[cmd.Name] = &name{publishes: cmd.Span, confirmed: never, doomed: never, removed: never}
		}
		if n := names[cmd.Name]; n.confirmed == never {
			if n.publishes.End = cmd.End; cmd.Exit == exitDone {
				n.confirmed = cmd.End
			}
		}
	}
	for _, cmd := range c.Commands {
		if cmd.Verb != "rm" && cmd.Verb != "gc" {
			continue
		}
		for text, n := range names {
			named := cmd.Name == text || slices.Contains(cmd.Removed, text)
			collectable := cmd.Verb == "gc" && n.doomed > cmd.Start && (named || cmd.Exit != exitDone) && newer(names, n, cmd.End) >= cmd.KeepLast
			if cmd.Verb == "rm" && named || collectable { // a gc that failed may have removed any old image
				n.doomed = min(n.doomed, cmd.Start)
			}
			if named && cmd.Exit == exitDone {
				c.Judged["removals by "+cmd.Verb]++
				n.removed = min(n.removed, cmd.End)
			}
		}
	}
	return names
}

// newer counts the images that may have been newer than n at some time.
func newer(names map[string]*name, n *name, at time.Duration) (count int) {
	for _, other := range names {
		if other != n && other.publishes.End > n.publishes.Start && other.publishes.Start < at {
			count++
		}
	}
	return count
}

func (c *checker) bound(n *name, text, digest, by string, at Span) {
	if n.digest != "" && n.digest != digest {
		c.violate(FixedNames, "%s at %v gave %s the digest %s, after %s", by, at, text, digest, n.digest)
	}
	n.digest = digest
}

func (c *checker) attach(n *name, cmd Command) {
	faults := c.faultsIn(cmd.Span)
	if n.exists(cmd.Span) {
		c.Judged["attaches of existing images"]++
		if cmd.Exit != exitDone && (cmd.Exit != exitRetry || len(faults) == 0) {
			c.violate(KeptImages, "attach of %s on %s at %v failed: %s; faults: %v", cmd.Name, cmd.Host, cmd.Span, cmd.Error, faults)
		}
	}
	if cmd.Exit == exitDone {
		c.bound(n, cmd.Name, cmd.Digest, "attach", cmd.Span)
	}
	if n.removed < cmd.Start && !c.fromMemory(cmd.Host, cmd.Span) {
		if c.Judged["attaches of removed images"]++; cmd.Exit == exitDone {
			c.violate(FixedNames, "attach on %s at %v found the removed name %s; faults: %v", cmd.Host, cmd.Span, cmd.Name, faults)
		}
	}
}

// fromMemory reports whether an attach may have had no origin's answer.
func (c *checker) fromMemory(host string, attach Span) bool {
	faults := c.faultsIn(attach)
	return attach.took() >= memoryWait || failed(faults, host) > 0 || failed(faults, c.Origins...) == len(c.Origins)
}

func (c *checker) store(store Store) {
	for text, n := range c.byName {
		digest, whole := store.Whole[text]
		if whole {
			c.bound(n, text, digest, store.Origin, store.Span)
		}
		if whole && n.removed < store.Start {
			c.violate(FixedNames, "%s had the removed name %s at %v", store.Origin, text, store.Span)
		}
		if n.exists(store.Span) {
			if c.Judged["images sought in a store"]++; !whole {
				c.violate(KeptImages, "%s lacked %s at %v; faults: %v", store.Origin, text, store.Span, c.faultsIn(store.Span))
			}
		}
	}
}
