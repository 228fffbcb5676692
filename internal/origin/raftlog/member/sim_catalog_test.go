//go:build !race

package member_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog/member"
)

const tagName = "latest"

// names is the workload on the real catalogue. It does with the log what package origin does, and the first two machines are origins.
// Operators publish, roll back, remove and sweep, while model hosts attach.
type names struct {
	*farm
	trashRules
	origins   map[*process]*origin
	registers registers
	migrated  bool                  // the origins' stores have an older release's catalogue
	digests   map[string]piece.Name // of each name that has been seen bound
	moves     map[int]string        // the image of each of the tag's moves that has been seen
	refused   map[string]bool       // the IDs of the commands that must never be made
	serial    int
	hosts     []*host
	freed     map[string]bool
	retired   bool // the hosts attach no more
}

// origin is what package origin keeps for one run.
type origin struct {
	*catalog.Catalog
	reporting bool
}

func newNames(rules trashRules) func() workload {
	return func() workload {
		return &names{
			trashRules: rules, origins: map[*process]*origin{}, registers: registers{}, digests: map[string]piece.Name{},
			moves: map[int]string{}, refused: map[string]bool{}, freed: map[string]bool{},
		}
	}
}

func (m *machine) witness() bool { return m != m.machines[0] && m != m.machines[1] }

func (n *names) anyOrigin() *machine { return n.machines[n.rand.IntN(2)] }

// watched shows the workload each command, when any member applies it.
type watched struct {
	*catalog.Catalog
	names *names
}

func (w watched) Apply(index uint64, entry []byte) []byte {
	judge := w.names.watchConditional(w.Catalog, entry)
	result := w.Catalog.Apply(index, entry)
	judge(result)
	if id := catalog.IDOf(entry); w.names.refused[id] {
		w.names.fail("a refused change was made: %s", entry)
	}
	for _, name := range outcomeOf(result).Swept.Freed {
		w.names.free(name)
	}
	return result
}

func outcomeOf(result []byte) (outcome catalog.Outcome) {
	if err := json.Unmarshal(result, &outcome); err != nil {
		panic(err)
	}
	return outcome
}

func (n *names) start(m *machine) member.Machine {
	o := &origin{Catalog: catalog.New(func() time.Time { return time.Unix(0, 0).Add(n.now) })}
	n.origins[m.process] = o
	return watched{o.Catalog, n}
}

func (n *names) blank() member.Machine { return catalog.New(time.Now) }

func recordOf(name string) store.Record {
	return store.Record{Name: name, Digest: piece.Sum([]byte(name))}
}

// seed gives both origins the image old-1, and a host whose disk stands on it. The first has also old-2, and has moved the tag there.
func (n *names) seed(m *machine) []byte {
	if !n.migrated || m.witness() {
		return catalog.Seed{Witness: m.witness()}.Encode()
	}
	type object = map[string]any
	images, moves := object{}, []object{}
	for i, name := range []string{"old-1", "old-2"}[:2-slices.Index(n.machines, m)] {
		record := recordOf(name)
		record.Seq = uint64(i + 1)
		images[name] = object{"seq": record.Seq, "records": []store.Record{record}}
		moves = append(moves, object{"number": i + 1, "image": name, "id": name, "after": []string{"old-1"}[:i]})
	}
	seed, err := json.Marshal(object{"farm": "older", "older": object{
		"names": images, "tags": object{tagName: moves}, "hosts": object{"OLDERHOSTAAAAAAA": object{"uses": []piece.Name{recordOf("old-1").Digest}}},
	}})
	if err != nil {
		panic(err)
	}
	return seed
}

func (n *names) found(previous []byte, seeds map[string][]byte) ([]byte, error) {
	return catalog.Found(previous, seeds)
}

func (n *names) begin(f *farm) {
	n.farm, n.migrated = f, f.rand.IntN(2) == 0
	if n.migrated {
		f.counts["migrations"]++
		n.registers[tagName], n.moves[2], n.digests["old-1"], n.digests["old-2"] = 2, "old-2", recordOf("old-1").Digest, recordOf("old-2").Digest
	}
	f.often(150*ms, func() { n.readTag(oneOf(f, f.machines...), func() {}) })
	f.often(1500*ms, func() { n.publish(n.anyOrigin(), func() {}) })
	f.often(4*time.Second, func() {
		n.change(n.anyOrigin(), catalog.Command{Tag: &catalog.Tagging{Tag: tagName, Image: catalog.Ref{Name: n.recentName()}}}, func() {})
	})
	f.often(1500*ms, func() {
		n.change(n.anyOrigin(), catalog.Command{Remove: &catalog.Removal{Names: []string{n.recentName()}}}, func() {})
	})
	f.often(3*time.Second, n.moveConditionally)
	f.often(2*time.Second, n.sweep)
	for _, m := range f.machines {
		f.often(500*ms, func() { m.in(m.process, func() { n.report(m, func() {}) }) })
	}
	n.beginHosts()
}

func (n *names) recentName() string {
	if n.migrated && n.rand.IntN(10) == 0 {
		return oneOf(n.farm, "old-1", "old-2")
	}
	return fmt.Sprint("rc-", n.serial-n.rand.IntN(6))
}

// submit is Origin.propose.
func (n *names) submit(m *machine, command catalog.Command, done func(catalog.Outcome, error)) {
	command.Tick = n.origins[m.process].Tick()
	m.propose(command.Encode(), 3*time.Second, func(result []byte, err error) {
		if err != nil {
			done(catalog.Outcome{}, err)
		} else {
			done(outcomeOf(result), nil)
		}
	})
}

// report is Origin.report. It calls then if it succeeds.
func (n *names) report(m *machine, then func()) {
	o, status := n.origins[m.process], m.Status()
	if !status.Awake {
		return
	}
	if p := m.process; o.reporting {
		m.after(100*ms, func() { m.in(p, func() { n.report(m, then) }) })
		return
	}
	var commands []catalog.Command
	if o.Summary().Members[status.Self].Run != status.Run {
		commands = append(commands, catalog.Command{Wake: &catalog.Waking{Addr: status.Self, Member: catalog.Member{Run: status.Run, Witness: m.witness()}, Beside: status.Answering}})
	}
	news := o.News()
	if news != nil {
		commands = append(commands, catalog.Command{Hear: news})
	}
	var next func(catalog.Outcome, error)
	next = func(_ catalog.Outcome, err error) {
		o.reporting = err == nil && len(commands) > 0
		if o.reporting {
			command := commands[0]
			commands = commands[1:]
			n.submit(m, command, next)
		} else if err == nil {
			o.Logged(news)
			then()
		}
	}
	next(catalog.Outcome{}, nil)
}

// publish sometimes tries to give a name other bytes.
func (n *names) publish(m *machine, then func()) {
	n.serial++
	record := recordOf(fmt.Sprint("rc-", n.serial))
	if n.rand.IntN(5) == 0 {
		record.Name = n.recentName()
	}
	n.change(m, catalog.Command{Bind: &catalog.Binding{Record: record, Tags: []string{tagName}}}, then)
}

// change is an operator's command. One whose outcome is unknown is sent once more.
func (n *names) change(m *machine, command catalog.Command, then func()) {
	end, repeated := n.registers.begin(n.farm, tagName), false
	var done func(catalog.Outcome, error)
	done = func(outcome catalog.Outcome, err error) {
		switch {
		case errors.Is(err, member.ErrUnknown) && !repeated:
			repeated, m = true, n.anyOrigin()
			m.in(m.process, func() { n.submit(m, command, done) })
		case err != nil:
			n.refused[command.ID] = !repeated
		case outcome.Refusal == nil:
			n.counts["changes"]++
			if command.Bind != nil {
				n.sawBound(outcome.Image)
			}
			if len(outcome.Tagged) > 0 && !outcome.Tagged[0].Stayed && !outcome.Tagged[0].Repeat {
				end(n.moveOf(m, command.ID, outcome.Tagged[0].Image.Name), true)
			}
			then()
		}
	}
	m.read(nil, 3*time.Second, func(ok bool) {
		if ok {
			command.ID, command.Began = fmt.Sprintf("%016x", n.rand.Uint64()), n.origins[m.process].Summary().Decided
			n.submit(m, command, done)
		}
	})
}

func (n *names) sawBound(record store.Record) {
	if digest, seen := n.digests[record.Name]; seen && digest != record.Digest {
		n.fail("wrong: %s has had two digests", record.Name)
	}
	n.digests[record.Name] = record.Digest
}

func (n *names) stateOf(m *machine) (state catalog.State) {
	if err := json.Unmarshal(m.state.Snapshot(), &state); err != nil {
		panic(err)
	}
	return state
}

// moveOf returns the number of the move that a command has made.
func (n *names) moveOf(m *machine, id, image string) int {
	state := n.stateOf(m)
	recent := state.History.Recent
	decision := state.History.Decided - uint64(len(recent)-1-slices.IndexFunc(recent, func(d catalog.Decision) bool { return d.ID == id }))
	for _, move := range state.Tags[tagName] {
		if move.Decision == decision && move.Image == image {
			n.sawMove(move)
			return move.Number
		}
	}
	n.fail("wrong: command %s has not moved the tag to %s", id, image)
	return 0
}

func (n *names) sawMove(move catalog.Move) {
	if image, seen := n.moves[move.Number]; seen && image != move.Image {
		n.fail("two histories: move %d is to %s and to %s", move.Number, image, move.Image)
	}
	n.moves[move.Number] = move.Image
}

// lookUp is Origin.lookUpConfirmed, checked against the tag's moves. It gives a zero record if it fails.
func (n *names) lookUp(m *machine, word string, done func(store.Record)) {
	if m.process == nil {
		return
	}
	o, end := n.origins[m.process], n.registers.begin(n.farm, tagName)
	m.read(o.Touching(word), 2*time.Second, func(ok bool) {
		record, err := o.LookUp(word)
		if ok && word == tagName {
			n.counts["reads"]++
			end(n.lastMove(o, record.Name), false)
		}
		if !ok || err != nil {
			record = store.Record{}
		} else {
			n.sawBound(record)
		}
		done(record)
	})
}

// lastMove returns the number of the tag's last move, which must be to an image.
func (n *names) lastMove(o *origin, image string) int {
	moves := o.Inventory().Tags[tagName]
	if len(moves) == 0 {
		return 0
	}
	last := moves[len(moves)-1]
	n.sawMove(last)
	n.sawMove(catalog.Move{Number: last.Number, Image: image})
	return last.Number
}

func (n *names) readTag(m *machine, then func()) {
	n.lookUp(m, tagName, func(record store.Record) {
		if record.Name != "" {
			then()
		}
	})
}

// sweep is gc. Each origin takes in the removals, and then reports its hosts.
func (n *names) sweep() {
	sweep := catalog.Sweep{Removals: math.MaxUint64, Grace: grace}
	if n.noGrace {
		sweep.Grace = 0
	}
	asked := slices.DeleteFunc(slices.Clone(n.machines[:2]), func(m *machine) bool { return m.process == nil })
	for _, m := range asked {
		answer := func() {
			sweep.Runs = append(sweep.Runs, m.Status().Run)
			if len(sweep.Runs) == len(asked) {
				n.submit(m, catalog.Command{Sweep: &sweep}, func(catalog.Outcome, error) {})
			}
		}
		m.read(nil, 3*time.Second, func(ok bool) {
			if ok {
				sweep.Removals = min(sweep.Removals, n.origins[m.process].Summary().Removals)
				n.report(m, answer)
			}
		})
	}
}

// forgot is the end of Origin.forgetMember. An origin that is left alone has no address, so it forgets its own too.
func (n *names) forgot(asked *machine, addr string) {
	gone := []string{addr}
	if asked.Status().Self == "" {
		gone = slices.Sorted(maps.Keys(n.origins[asked.process].Summary().Members))
	}
	for _, addr := range gone {
		n.submit(asked, catalog.Command{ForgetMember: addr}, func(catalog.Outcome, error) {})
	}
}

// judge checks that the farm serves, that it has kept what the older release had, and that it frees what nothing needs.
func (n *names) judge() {
	n.retireHosts()
	for _, m := range n.machines {
		served := false
		for try := 0; try < 10 && !served; try++ {
			n.publish(n.machines[0], func() { n.readTag(m, func() { served = true }) })
			n.runUntil(time.Second, func() bool { return served })
		}
		if !served {
			n.fail("stuck: %s serves nothing", m.name)
		}
	}
	before := n.stateOf(n.machines[0])
	if n.migrated && (before.Names["old-1"].Record.Digest != n.digests["old-1"] || before.Names["old-2"].Record.Digest != n.digests["old-2"]) {
		n.fail("wrong: the migration has lost an image")
	}
	n.forgetSilentHosts(before)
	kept := func() []string {
		return slices.DeleteFunc(slices.Clone(before.Trash), func(name string) bool { return n.freed[name] })
	}
	for end := n.now + 3*grace; len(kept()) > 0 && n.now < end && n.wrong == ""; {
		n.runFor(time.Second)
	}
	if after := n.stateOf(n.machines[0]); len(kept()) > 0 {
		n.fail("stuck: %v are never freed, with the members %v and the hosts %v", kept(), after.Members, slices.Collect(maps.Keys(after.Hosts)))
	}
}

func TestTheCatalogueKeepsItsPromisesInStorms(t *testing.T) {
	expectNoFailure(t, newNames(trashRules{}), "reads", "changes", "migrations", "attaches", "attaches from memory", "host restarts",
		"host copies", "images freed", "old disks", "empty disks", "forgettings",
		"moves undone", "conditions met", "conditions failed", "repeats recognised")
}

func TestTheCatalogueNeedsEachRule(t *testing.T) {
	for name, off := range map[string]struct {
		member.Without
		trashRules
	}{
		"confirming":     {Without: member.Without{Confirming: true}},
		"pending check":  {Without: member.Without{PendingCheck: true}},
		"waking":         {Without: member.Without{Waking: true}},
		"grace":          {trashRules: trashRules{noGrace: true}},
		"noting lookups": {trashRules: trashRules{noArrival: true}},
		"heeding":        {trashRules: trashRules{noHeeding: true}},
	} {
		t.Run(name, func(t *testing.T) { expectFailure(t, off.Without, newNames(off.trashRules)) })
	}
}
