//go:build !race

package member_test

import (
	"slices"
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
		"a disk from before a restore": returnAfterRestore, "a newer copy": findNewerCopy,
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(*firstSeed, *seeds, func(seed uint64) bool {
				w := newWords().(*words)
				w.begin(newFarm(seed, []int{2, 3, 3, 5}[seed%4], w))
				w.restartAll()
				for range 3 {
					order := w.rand.Perm(len(w.machines))
					upheave(w, w.machines[order[0]], w.machines[order[1]])
					w.calm()
					w.judge()
				}
				if w.wrong != "" {
					t.Errorf("-first %d -seeds 1 -trace: %.1500s", seed, w.wrong)
				}
				return true
			})
		})
	}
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
	twin := &machine{farm: w.farm, name: old.name, peers: old.peers, saveTime: old.saveTime, disk: oneOf(w.farm, member.Log{}, old.disk)}
	w.machines[slices.Index(w.machines, old)] = twin
	twin.start()
	for range w.rand.IntN(100) {
		w.get(old, "x", func() {})
		w.runFor(100 * ms)
	}
	old.crash(never)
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
