//go:build !race

package member_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/test/slow"
)

// An upheaval is what an operator or a name server does to a farm under load, given two of its members.
type upheaval func(w *words, a, b *machine)

func TestUpheavalsBreakNoPromise(t *testing.T) {
	slow.Test(t)
	for name, upheave := range map[string]upheaval{
		"a moving address": moveAddress, "twin processes": replaceWhileRunning,
		"a replacement behind a cut": replaceBehindCut, "a disk from before a restore": returnAfterRestore, "a newer copy": findNewerCopy,
		"a move that the old machine returns from": moveAndReturn,
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(*firstSeed, *seeds, func(seed uint64) bool {
				if wrong := runUpheavals(seed, member.Without{}, upheave); wrong != "" {
					t.Errorf("-first %d -seeds 1 -trace: %.1500s", seed, wrong)
				}
				return true
			})
		})
	}
}

// Seed 0 has two members, and seed 1 three.
func TestAReplacementBehindACutNeedsHolders(t *testing.T) {
	for first := range uint64(2) {
		broken := false
		for seed := first; seed < 100 && !broken; seed += 4 {
			broken = strings.HasPrefix(runUpheavals(seed, member.Without{Holders: true}, replaceBehindCut), "not linearizable")
		}
		if !broken {
			t.Errorf("no farm of %d gave an old answer", 2+first)
		}
	}
}

// runUpheavals returns what went wrong, or "".
func runUpheavals(seed uint64, without member.Without, upheave upheaval) string {
	w := newWords().(*words)
	w.begin(newFarm(seed, []int{2, 3, 3, 5}[seed%4], w))
	w.without = without
	w.restartAll()
	for range 3 {
		order := w.rand.Perm(len(w.machines))
		upheave(w, w.machines[order[0]], w.machines[order[1]])
		w.calm()
		w.judge()
	}
	return w.wrong
}

func (w *words) calm() {
	w.runFor(100 * ms)
	w.settle(time.Minute, w.machines...)
	w.runFor(w.upTo(oneOf(w.farm, 300*ms, 4*time.Second)))
}

func (w *words) restartAll() {
	for _, m := range w.machines {
		m.crash(never)
		w.after(w.upTo(50*ms), m.start)
	}
	w.calm()
}

func (w *words) mustSet(m *machine, word string) {
	for made, tries := false, 0; !made && w.wrong == ""; tries++ {
		w.set(m, word, func() { made = true })
		if !w.runUntil(3*time.Second, func() bool { return made }) && tries > 5 {
			w.fail("stuck: %s cannot set %s", m.name, word)
		}
	}
}

// moveAddress has a dead member's name lead to a live one, which may also return on an old disk.
func moveAddress(w *words, live, dead *machine) {
	backup := live.disk
	w.mustSet(live, "x")
	w.runFor(100 * ms)
	dead.crash(never)
	dead.leadsTo = live
	if w.rand.IntN(2) == 0 {
		live.crash(ms)
		live.disk = backup
	}
	w.runFor(w.upTo(12 * time.Second))
	dead.leadsTo = nil
	dead.start()
}

// replaceWhileRunning gives a member's name to a new machine. The old one runs on, with its connections and some clients.
func replaceWhileRunning(w *words, old, _ *machine) {
	twin := w.twinOf(old)
	if w.rand.IntN(2) == 0 { // an exact clone, which only the members that reach both can tell apart
		twin.disk, twin.holder.Folder = old.disk, old.holder.Folder
	}
	w.runBoth(old, twin)
}

// replaceBehindCut does so while the old one is cut off from the other members, which have perhaps lost all votes but two (N1544, N2606).
// The cut may end before the old one is off, and the others may restart meanwhile.
func replaceBehindCut(w *words, old, other *machine) {
	var away []*machine
	if w.rand.IntN(2) == 0 {
		away = slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == old || m == other })
	}
	for _, m := range away {
		m.crash(never)
		w.runFor(oneOf(w.farm, 7*time.Second, 7*time.Second, 5*time.Second+w.upTo(300*ms)))
	}
	twin := w.twinOf(old)
	w.isolate(old, oneOf(w.farm, never, w.upTo(10*time.Second)))
	w.after(w.upTo(20*time.Second), func() { other.crash(ms) })
	w.runBoth(old, twin)
	for _, m := range away {
		m.start()
	}
}

// moveAndReturn stops a member, whose resigning may be cut short, and copies its store for a new machine. The old one starts again all
// the same, and is cut off at some moment on its way back. Any other member but one may be away (N2801).
func moveAndReturn(w *words, old, other *machine) {
	away := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == old || m == other })
	for _, m := range away {
		m.crash(never)
		w.runFor(7 * time.Second)
	}
	old.stop(w.upTo(oneOf(w.farm, 20*ms, time.Second)), never)
	copied := old.disk
	old.start()
	w.runFor(w.upTo(oneOf(w.farm, 20*ms, 100*ms, time.Second)))
	twin := w.twinOf(old)
	twin.disk = oneOf(w.farm, copied, member.Log{})
	w.isolate(old, oneOf(w.farm, never, w.upTo(10*time.Second)))
	w.after(w.upTo(5*time.Second), func() { other.crash(ms) })
	w.runBoth(old, twin)
	for _, m := range away {
		m.start()
	}
}

// twinOf returns a new machine with a member's name, and an empty disk or a copy.
func (w *words) twinOf(old *machine) *machine {
	twin := w.newMachine(old.name, old.peers)
	twin.disk = oneOf(w.farm, member.Log{}, old.disk)
	w.machines[slices.Index(w.machines, old)] = twin
	return twin
}

// runBoth has clients read from the old machine until the operator switches it off, and says so if asked.
func (w *words) runBoth(old, twin *machine) {
	twin.start()
	for range w.rand.IntN(100) {
		w.get(old, "x", func() {})
		w.runFor(100 * ms)
	}
	old.off = true
	old.crash(never)
	w.often(time.Second, func() {
		if slices.Contains(w.machines, twin) {
			twin.replaceIfAsked()
		}
	})
}

// restore takes a backup, lets the farm go on, and puts that backup on one member and nothing on the others.
// It returns the disk that another had before.
func (w *words) restore(first, other *machine) (before member.Log) {
	backup := first.disk
	for range w.rand.IntN(5) { // Each raises the term.
		w.restartAll()
	}
	w.stopped = true
	w.runFor(3 * time.Second)
	before = other.disk
	for _, m := range w.machines {
		m.crash(never)
		m.disk = member.Log{}
	}
	first.disk, w.restored = backup, true
	w.restartAll()
	return before
}

// returnAfterRestore brings back a disk of the lost history, once the restored farm has made changes.
func returnAfterRestore(w *words, first, returning *machine) {
	before, pardoned := w.restore(first, returning), w.rand.IntN(3) > 0
	clear(w.registers)
	if pardoned {
		w.mustSet(first, "pardon")
	}
	w.stopped = false
	w.mustSet(first, "x")
	w.calm()
	returning.crash(ms)
	returning.disk = before
	if pardoned && w.rand.IntN(2) == 0 { // Otherwise nothing would tell which of the two histories is the farm's.
		w.restartAll()
	}
}

// findNewerCopy brings back such a disk while the restored farm still refuses changes. Nothing is lost then.
func findNewerCopy(w *words, first, returning *machine) {
	before := w.restore(first, returning)
	returning.crash(ms)
	returning.disk = before
	w.calm()
	w.stopped = false
}
