package check

import (
	"slices"
	"strings"
	"time"
)

// recoveryTime is enough, once a fault has ended, for a member to vote again, and for a host to reach an origin and save the
// removals that it hears of.
const recoveryTime = 5 * time.Second

// faultsNear returns the faults that were active in a span, or from which the farm may still have been recovering.
func (c *checker) faultsNear(s Span) []Fault { return c.faultsIn(Span{s.Start - recoveryTime, s.End}) }

func (c *checker) members() []string { return slices.Concat(c.Origins, c.Witnesses) }

// builderFailed is in the error of a publish whose builder did not exit with 0.
const builderFailed = "ended with status"

// availability checks that each command got an answer, unless the farm lacked what that command needs.
// Whether the answer was right is for the rules on names and tags.
func (c *checker) availability() {
	for _, cmd := range c.Commands {
		rule, owed := c.owed(cmd)
		if cmd.Verb == "attach" && c.byName[cmd.Name].exists(cmd.Span) {
			c.Judged["attaches of existing images"]++
		}
		if owed && rule != "" {
			c.Judged[rule]++
		}
		switch {
		case cmd.BuilderKilled && cmd.mayBeMade():
			c.violate(FixedNames, "%v may have given a name to an unfinished file", cmd)
		case cmd.BuilderKilled && cmd.says(builderFailed):
			c.Judged["publishes whose builder was killed"]++
		case cmd.Verb == "verify" && cmd.Exit == exitDone:
			c.broughtEarlyUploads(cmd)
		case cmd.Exit == exitDone || slices.ContainsFunc([]string{notFound, wasRemoved, taken, tagged}, cmd.says):
		case cmd.Exit == exitRetry && strings.Contains(cmd.Error, overtaken) && c.byName[cmd.Name] != nil && c.byName[cmd.Name].doomed < cmd.End:
			c.Judged["publishes overtaken by a removal"]++
		case BlamesRoom(cmd.Error):
			c.outOfRoom(cmd)
		case cmd.Signalled && (cmd.Unknown || cmd.Exit == exitRetry):
			c.Judged["commands cut off by a signal"]++
		case cmd.Verb == "gc" && cmd.says(damaged) && len(cmd.Removed) == 0 && slices.ContainsFunc(c.faultsIn(cmd.Span), c.damagesStore):
			c.Judged["gcs refused by a damaged store"]++
		case owed || cmd.Exit != exitRetry:
			c.violate(KeptImages, "%v failed; faults then or just before: %v; burdens: %v", cmd, c.faultsNear(cmd.Span), during(c.Burdens, cmd.Span))
		}
	}
}

// broughtEarlyUploads checks that a verify which passed has copied all that the other origin had of each early image.
func (c *checker) broughtEarlyUploads(verify Command) {
	for _, cmd := range c.Commands {
		if !cmd.Early || cmd.Start >= verify.Start {
			continue
		}
		c.Judged["verifies during an early upload"]++
		if slices.ContainsFunc(c.Repairs, func(r Repair) bool { return r.overlaps(verify.Span) && slices.Contains(r.Neglected, cmd.Name) }) {
			c.violate(KeptImages, "%v left out pieces of %s that the other origin had", verify, cmd.Name)
		}
	}
}

func (c *checker) damagesStore(f Fault) bool {
	return f.Kind == DamagedDisk && failed([]Fault{f}, c.Origins...) > 0
}

// owed reports whether a command had to get an answer. If a member was down all the same, it also names the rule.
func (c *checker) owed(cmd Command) (rule string, owed bool) {
	faults := c.faultsNear(cmd.Span)
	down := 0
	for _, member := range c.members() { // one that cannot save cannot vote
		if failed(faults, member) > 0 || c.full(Span{cmd.Start - recoveryTime, cmd.End}, member) {
			down++
		}
	}
	whole := down == 0
	majority := whole || down == 1 && len(c.Witnesses) > 0
	if failed(faults, cmd.Host) > 0 || failed(faults, c.Origins...) > 0 && (c.mayLackPieces(cmd) || c.mayBeArriving(cmd)) {
		return "", false
	}
	switch {
	case cmd.Verb == "verify":
		return "", true
	case cmd.Verb == "backup":
		return "backups of a sound farm", whole
	case cmd.Verb == "attach" && cmd.StaleOK && c.byName[cmd.Name].exists(cmd.Span):
		rule, owed = "attaches that may be stale, with a member down", failed(faults, c.Origins...) < len(c.Origins)
	case cmd.Verb == "attach":
		rule, owed = "confirmed attaches with a member down", majority || down == 1 && !c.mayBeCutOff(cmd, faults)
	case cmd.Verb == "tag" && c.byName[cmd.Name] != nil && c.byName[cmd.Name].confirmed > cmd.Start:
		return "", false // the origins may still be finishing its publish
	case cmd.Verb == "tag" || cmd.Verb == "untag" || cmd.Verb == "rm" || cmd.OneOrigin:
		rule, owed = "changes with a member down", majority
	case cmd.binds() || cmd.Verb == "gc":
		rule, owed = "changes with a member down", majority && failed(faults, c.Origins...) == 0 && !c.full(cmd.Span, c.Origins...)
	}
	if failed(c.faultsIn(cmd.Span), c.members()...) == 0 {
		rule = ""
	}
	return rule, owed
}

// mayLackPieces reports whether a command needs an image that only one origin may have had.
func (c *checker) mayLackPieces(cmd Command) bool {
	scarce := func(name string) bool { return c.byName[name] != nil && c.byName[name].scarce }
	if cmd.Verb == "attach" && cmd.Tag != "" {
		return slices.ContainsFunc(c.Commands, func(move Command) bool { return move.Tag == cmd.Tag && move.Start < cmd.End && scarce(move.Name) })
	}
	return (cmd.Verb == "attach" || cmd.Verb == "tag") && scarce(cmd.Name)
}

// mayBeArriving reports whether an attach names an image whose publish had begun and had yet to succeed.
// The origin that is left need not offer that image.
func (c *checker) mayBeArriving(attach Command) bool {
	n := c.byName[attach.Name]
	return attach.Verb == "attach" && attach.Tag == "" && n != nil && n.bound.Start < attach.End && attach.Start < n.confirmed
}

// mayBeCutOff reports whether a change to an attach's word may have been under way when a fault began.
// The survivor of a pair cannot know what became of that.
func (c *checker) mayBeCutOff(attach Command, faults []Fault) bool {
	const told = 500 * time.Millisecond // the leader has said by then that an entry is committed
	return slices.ContainsFunc(c.Commands, func(change Command) bool {
		touches := change.Verb == "gc" || attach.Tag != "" && change.Tag == attach.Tag || attach.Name != "" && change.Name == attach.Name
		return touches && change.Verb != "attach" && change.Start < attach.End && (change.mayBeMade() || len(change.Removed) > 0) &&
			(len(faults) == 0 || slices.ContainsFunc(faults, func(f Fault) bool { return f.Start < change.End+told }))
	})
}

// outOfRoom checks that only a command that adds something blames a disk, and only one that was full.
func (c *checker) outOfRoom(cmd Command) {
	c.Judged["commands refused on a full disk"]++
	adds := slices.Contains([]string{"publish", "commit", "attach", "tag"}, cmd.Verb)
	if adds && c.full(cmd.Span, slices.Concat(c.Origins, []string{cmd.Host})...) || c.neverHadRoom(cmd.Span) {
		return
	}
	c.violate(KeptImages, "%v failed; burdens: %v", cmd, during(c.Burdens, cmd.Span))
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
