package check

import (
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// memoryWait is how long attach waits for the origins before it trusts the host's memory.
	memoryWait = 500 * time.Millisecond
	// hearingTime is enough for a host to reach an origin again, and to save the removals that it hears of.
	hearingTime = 5 * time.Second
)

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
		case BlamesRoom(cmd.Error):
			c.outOfRoom(cmd)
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
		case cmd.Verb == "gc" && cmd.Exit == exitDone:
			c.spared(cmd)
			c.freed(cmd)
		case cmd.Verb == "commit" && cmd.Exit != exitDone && (cmd.Exit != exitRetry || len(c.faultsIn(Span{cmd.Start - hearingTime, cmd.End})) == 0):
			c.violate(KeptImages, "commit of %s at %v failed: %s; faults: %v", cmd.Name, cmd.Span, cmd.Error, c.faultsIn(cmd.Span))
		case cmd.Verb == "verify" && cmd.Exit != exitDone && !c.seeksForUnknownHosts(cmd):
			c.violate(KeptImages, "%s at %v failed: %s", cmd.Verb, cmd.Span, cmd.Error)
		}
	}
	for _, store := range c.Stores {
		c.store(store)
	}
}

var unrepairedRemoved = regexp.MustCompile(`^(?:swarmboot: )?cannot repair (\S+), which is removed`)

// seeksForUnknownHosts reports whether a verify failed only over removed images that no VM stood on, and that no gc had freed.
// Nothing copies those to a new disk, and yet a host that only a lost disk knew could stand on one.
func (c *checker) seeksForUnknownHosts(verify Command) bool {
	sought := 0
	for line := range strings.Lines(verify.Error) {
		if strings.HasPrefix(line, "origin ") { // why one supplied nothing
			continue
		}
		image := unrepairedRemoved.FindStringSubmatch(line)
		if image == nil ||
			slices.ContainsFunc(c.Disks, func(d *Disk) bool { return d.Image == image[1] && d.stood(verify.Span) }) ||
			slices.ContainsFunc(c.Commands, func(gc Command) bool { return gc.End < verify.Start && slices.Contains(gc.Freed, image[1]) }) {
			return false
		}
		sought++
	}
	return verify.UnknownHosts && sought > 0
}

// outOfRoom checks that only a command that adds something blames a disk, and only one that was full.
func (c *checker) outOfRoom(cmd Command) {
	c.Judged["commands refused on a full disk"]++
	adds := slices.Contains([]string{"publish", "commit", "attach", "tag"}, cmd.Verb)
	if adds && c.full(cmd.Span, slices.Concat(c.Origins, []string{cmd.Host})...) || c.neverHadRoom(cmd.Span) {
		return
	}
	c.violate(KeptImages, "%s at %v failed: %s; burdens: %v", cmd.Verb, cmd.Span, cmd.Error, during(c.Burdens, cmd.Span))
}

// neverHadRoom reports whether an origin's disk, in a span, had been full since before the origin served from it.
// Such an origin has no reserve, and cannot record even a removal.
func (c *checker) neverHadRoom(s Span) bool {
	for _, burden := range during(c.Burdens, s) {
		wipes := during(c.Wipes, Span{burden.Start, min(s.End, burden.End)})
		if burden.Kind == FullDisk && failed(wipes, burden.Machines...) > 0 {
			return true
		}
	}
	return false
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
			n.publishes.End = cmd.End
			if cmd.Exit == exitDone {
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
			collectable := cmd.Verb == "gc" && n.doomed > cmd.Start && (named || cmd.Exit != exitDone) &&
				strings.HasPrefix(text, cmd.Prefix) && newer(names, n, cmd) >= cmd.KeepLast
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

// newer counts the images that may have been newer than n for a gc.
func newer(names map[string]*name, n *name, gc Command) (count int) {
	for text, other := range names {
		if other != n && strings.HasPrefix(text, gc.Prefix) && other.publishes.End > n.publishes.Start && other.publishes.Start < gc.End {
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
	if n.removed < cmd.Start && (!cmd.Unsure || !c.fromMemory(cmd.Host, cmd.Span) || c.inTouch(cmd.Host, Span{n.removed, cmd.Start})) {
		c.Judged["attaches of removed images"]++
		if cmd.Exit == exitDone {
			c.violate(FixedNames, "attach on %s at %v found the removed name %s; faults: %v", cmd.Host, cmd.Span, cmd.Name, faults)
		}
	}
}

// fromMemory reports whether an attach may have had no origin's answer.
func (c *checker) fromMemory(host string, attach Span) bool {
	return attach.took() >= memoryWait || c.isolated(c.faultsIn(attach), host)
}

// inTouch reports whether a host and some origin were both sound for hearingTime on end, within a span.
func (c *checker) inTouch(host string, s Span) bool {
	soundFrom := func(start time.Duration) bool {
		return start+hearingTime <= s.End && !c.isolated(c.faultsIn(Span{start + 1, start + hearingTime}), host)
	}
	return soundFrom(s.Start) || slices.ContainsFunc(c.faultsIn(s), func(f Fault) bool { return soundFrom(f.End) })
}

// spared checks that a gc removed the name of no image that a VM stood on throughout. A hold that
// was taken during a fault may have reached one origin only, which may since have lost its disk.
func (c *checker) spared(gc Command) {
	for _, d := range c.Disks {
		if len(d.Ops) == 0 || d.Attached.End > gc.Start || d.Ops[len(d.Ops)-1].End < gc.End || len(c.faultsIn(d.Attached)) > 0 {
			continue
		}
		c.Judged["VMs that met a gc"]++
		if slices.Contains(gc.Removed, d.Image) {
			c.violate(KeptImages, "gc at %v removed %s from under %s", gc.Span, d.Image, d.VM)
		}
	}
}

// freed checks that a gc took no data from under a VM. Nothing excuses that.
func (c *checker) freed(gc Command) {
	for _, d := range c.Disks {
		n := c.byName[d.Image]
		if n == nil || n.doomed > gc.End || !d.stood(gc.Span) {
			continue
		}
		c.Judged["VMs on removed images that met a gc"]++
		if slices.Contains(gc.Freed, d.Image) {
			c.violate(KeptImages, "gc at %v freed %s under %s; faults: %v", gc.Span, d.Image, d.VM, c.faultsIn(gc.Span))
		}
	}
}

// replaced checks that an origin which passed `images --check` has every VM's image, even if that was removed.
func (c *checker) replaced(store Store) {
	for _, d := range c.Disks {
		if store.Whole[d.Image] != "" || !d.stood(store.Span) {
			continue
		}
		c.Judged["removed images sought in a replaced store"]++
		if !slices.Contains(store.Spared, d.Image) {
			c.violate(KeptImages, "%s passed the check at %v without %s, on which %s stood", store.Origin, store.Span, d.Image, d.VM)
		}
	}
}

func (c *checker) store(store Store) {
	if store.Replaceable {
		c.replaced(store)
	}
	for text, n := range c.byName {
		digest, whole := store.Whole[text]
		if whole {
			c.bound(n, text, digest, store.Origin, store.Span)
		}
		if whole && n.removed < store.Start {
			c.violate(FixedNames, "%s had the removed name %s at %v", store.Origin, text, store.Span)
		}
		if n.exists(store.Span) {
			c.Judged["images sought in a store"]++
			if !whole {
				c.violate(KeptImages, "%s lacked %s at %v; faults: %v", store.Origin, text, store.Span, c.faultsIn(store.Span))
			}
		}
	}
}
