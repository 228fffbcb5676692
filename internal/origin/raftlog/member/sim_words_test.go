//go:build !race

package member_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/origin/raftlog/member"
)

// counters is a state machine in which a command, "word id", adds one to a word's version.
type counters struct {
	Versions map[string]int
	Trail    []byte // a checksum of the commands up to each
	refused  map[string]bool
	farm     *farm
}

func (c *counters) Apply(_ uint64, command []byte) []byte {
	if c.refused[string(command)] {
		c.farm.fail("a refused change was made: %s", command)
	}
	word, _, _ := strings.Cut(string(command), " ")
	c.Versions[word]++
	c.Trail = binary.BigEndian.AppendUint32(c.Trail, crc32.ChecksumIEEE(append([]byte(c.Mark()), command...)))
	return strconv.AppendInt(nil, int64(c.Versions[word]), 10)
}

func (c *counters) Snapshot() []byte {
	data, _ := json.Marshal(c)
	return data
}

func (c *counters) Restore(snapshot []byte) error {
	c.Versions, c.Trail = map[string]int{}, nil
	return json.Unmarshal(snapshot, c)
}

func (c *counters) Changes() uint64 { return uint64(len(c.Versions)) }

func (c *counters) Format() int { return format }

func (c *counters) Pardons() uint64 { return uint64(c.Versions["pardon"]) }

func (c *counters) Mark() string {
	mark := binary.BigEndian.AppendUint32([]byte{byte(c.Pardons())}, uint32(len(c.Trail)))
	return string(append(mark, c.Trail[max(0, len(c.Trail)-4):]...))
}

func (c *counters) HoldsChange(mark string) bool {
	if mark == "" {
		return true
	}
	end := int(binary.BigEndian.Uint32([]byte(mark[1:])))
	return end <= len(c.Trail) && bytes.HasSuffix(c.Trail[:end], []byte(mark[5:]))
}

func (c *counters) LacksChange(mark string) bool {
	return mark != "" && (uint64(mark[0]) > c.Pardons() || uint64(mark[0]) == c.Pardons() && !c.HoldsChange(mark))
}

// registers checks reads and changes of some words for linearizability. Since all members apply the same commands, versions give the only
// possible order. So it is enough that no operation sees an earlier version than one that had been seen when it began.
type registers map[string]int

// begin returns the function that ends an operation. A change must make a later version.
func (r registers) begin(f *farm, word string) func(version int, changed bool) {
	least, began := r[word], f.now
	return func(version int, changed bool) {
		if version < least || changed && version == least {
			f.fail("not linearizable: %s had version %d at %v, and then %d", word, least, began, version)
		}
		r[word] = max(r[word], version)
	}
}

// words is the workload on counters.
type words struct {
	*farm
	registers registers
	refused   map[string]bool
	commands  int
	stopped   bool // the farm refuses its clients, as when a host has shown a loss
}

func newWords() workload { return &words{registers: registers{}, refused: map[string]bool{}} }

func (w *words) start(m *machine) member.Machine { return &counters{refused: w.refused, farm: m.farm} }

func (w *words) blank() member.Machine { return &counters{} }

func (w *words) seed(*machine) []byte { return nil }

func (w *words) found(previous []byte, _ map[string][]byte) ([]byte, error) {
	if previous == nil {
		return []byte("{}"), nil
	}
	return previous, nil
}

func (w *words) begin(f *farm) {
	w.farm = f
	f.often(60*ms, func() {
		if !w.stopped {
			w.get(oneOf(f, f.machines...), oneOf(f, "x", "y"), func() {})
		}
	})
	f.often(oneOf(f, 150*ms, time.Second), func() {
		if w.stopped {
			return
		}
		word := oneOf(f, "x", "y")
		w.set(oneOf(f, f.machines...), word, func() { f.after(0, func() { w.get(oneOf(f, f.machines...), word, func() {}) }) })
	})
}

func (w *words) get(m *machine, word string, then func()) {
	end := w.registers.begin(w.farm, word)
	m.read(func(command []byte) bool { return strings.HasPrefix(string(command), word) }, 2*time.Second, func(ok bool) {
		if ok {
			w.counts["reads"]++
			end(m.state.(*counters).Versions[word], false)
			then()
		}
	})
}

func (w *words) set(m *machine, word string, then func()) {
	w.commands++
	end, command := w.registers.begin(w.farm, word), fmt.Sprint(word, " ", w.commands)
	m.propose([]byte(command), 2*time.Second, func(result []byte, err error) {
		switch {
		case errors.Is(err, member.ErrNoMajority):
			w.counts["refused changes"]++
			w.refused[command] = true
			for _, applied := range w.applied {
				if applied == command {
					w.fail("a refused change was made: %s", command)
				}
			}
		case err != nil:
			w.counts["unknown outcomes"]++
		default:
			w.counts["changes"]++
			version, _ := strconv.Atoi(string(result))
			end(version, true)
			then()
		}
	})
}

func (w *words) forgot(*machine, string) {}

func (w *words) judge() {
	for _, m := range w.machines {
		served := false
		w.set(m, "x", func() { w.get(m, "y", func() { served = true }) })
		if !w.runUntil(5*time.Second, func() bool { return served }) {
			w.fail("stuck: %s serves nothing", m.name)
		}
	}
}

func TestStormsBreakNoPromise(t *testing.T) {
	expectNoFailure(t, newWords, "reads", "changes", "refused changes", "unknown outcomes", "old disks", "empty disks", "power cuts",
		"torn saves", "disk faults", "forgettings", "replacements by the operator")
}

type reckless struct{ workload }

func (r reckless) begin(f *farm) {
	f.reckless = true
	r.workload.begin(f)
}

func TestStormsThatRollBackEveryCopyLeaveAWorkingFarm(t *testing.T) {
	expectNoFailure(t, func() workload { return reckless{newWords()} }, "old disks")
}

// The spent vote and the fencing need rarer timing than a storm has, so they have scripts.
func TestStormsNeedEachRule(t *testing.T) {
	for name, without := range map[string]member.Without{
		"waking": {Waking: true}, "every voter": {EveryVoter: true}, "confirming": {Confirming: true},
		"pending check": {PendingCheck: true}, "saving": {Saving: true},
	} {
		t.Run(name, func(t *testing.T) { expectFailure(t, without, newWords) })
	}
}
