//go:build !race

package member_test

import (
	"cmp"
	"container/heap"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/origin/raftlog/member"
)

var trace = flag.Bool("trace", false, "print what happens in the simulation")

const (
	ms          = time.Millisecond
	callTimeout = 3 * time.Second
	never       = 1000 * time.Hour
	format      = 3 // the first in which seats have holders
)

// A farm is some machines, their disks and their network, in simulated time. All chance comes from its seed.
// It runs in one goroutine, so the race detector, which makes it five times slower, leaves it out.
type farm struct {
	rand    *rand.Rand
	without member.Without
	timeout time.Duration
	app     application

	now      time.Duration
	events   events
	machines []*machine
	cut      map[[2]*machine]int // how many faults keep the first from reaching the second
	slow     map[[2]*machine]time.Duration
	logTime  time.Duration // that a whole log takes to send
	late     float64       // the chance that a packet is held up for seconds
	// intercept may take over the delivery of a request.
	intercept func(from, to *machine, request *member.Request, deliver func()) bool
	afterSave func(m *machine)

	// reckless lets several members lose state at once. No promise holds then, but the farm must not crash or get stuck.
	reckless bool
	restored bool // every member has been put on a backup

	applied map[uint64]string // the command at each index
	counts  map[string]int
	named   int    // see fresh
	wrong   string // the first violation
}

// An application is what runs on the log.
type application interface {
	// start returns the state machine of a new run.
	start(m *machine) member.Machine
	blank() member.Machine
	seed(m *machine) []byte
	found(previous []byte, seeds map[string][]byte) ([]byte, error)
}

// A machine answers at its name, in either case.
type machine struct {
	*farm
	name    string
	peers   []string
	leadsTo *machine // where its name leads instead, if anywhere
	holder  member.Holder
	*process

	disk      member.Log
	backups   []member.Log
	isNew     bool // it has had an empty disk, so it may need the operator's word
	lostState bool // and has not yet woken and saved
	saveTime  time.Duration
	diskFails bool
	hungUntil time.Duration
	off       bool // it does not restart by itself
}

// A process is one run on a machine.
type process struct {
	*member.Member
	state       member.Machine
	pausedUntil time.Duration
	connections map[string]*machine // by address; each outlasts a change of the name
	saving      *member.Log
	waiters     []func() (done bool)
}

func newFarm(seed uint64, size int, app application) *farm {
	f := &farm{
		rand: rand.New(rand.NewPCG(seed, uint64(size))), timeout: 5 * time.Second, app: app,
		cut: map[[2]*machine]int{}, slow: map[[2]*machine]time.Duration{}, applied: map[uint64]string{}, counts: map[string]int{},
	}
	names := strings.Split("abcde"[:size], "")
	for _, name := range names {
		f.machines = append(f.machines, f.newMachine(name, names))
	}
	return f
}

func (f *farm) newMachine(name string, peers []string) *machine {
	return &machine{farm: f, name: name, peers: peers, saveTime: 2 * ms, holder: member.Holder{Folder: f.fresh(), Socket: f.fresh()}}
}

// fresh returns a name for a new folder, or for the socket of a machine that has been switched on.
func (f *farm) fresh() string {
	f.named++
	return strconv.Itoa(f.named)
}

// replaceIfAsked is an operator who knows that the old machine is off, and runs the command if a member names it.
func (m *machine) replaceIfAsked() {
	asks := func(other *machine) bool {
		return other.process != nil && strings.Contains(fmt.Sprint(other.Status().Problem), "swarmboot replace "+m.Status().Self)
	}
	m.in(m.process, func() {
		if slices.ContainsFunc(m.machines, asks) {
			m.say("%s gets the operator's word", m.name)
			m.counts["replacements by the operator"]++
			_ = m.Replace()
		}
	})
}

type event struct {
	at     time.Duration
	serial int
	do     func()
}

type events struct {
	queue  []event
	serial int
}

func (e *events) Len() int      { return len(e.queue) }
func (e *events) Swap(i, j int) { e.queue[i], e.queue[j] = e.queue[j], e.queue[i] }
func (e *events) Push(x any)    { e.queue = append(e.queue, x.(event)) }

func (e *events) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(e.queue[i].at, e.queue[j].at), cmp.Compare(e.queue[i].serial, e.queue[j].serial)) < 0
}

func (e *events) Pop() any {
	last := e.queue[len(e.queue)-1]
	e.queue = e.queue[:len(e.queue)-1]
	return last
}

func (f *farm) after(d time.Duration, do func()) {
	f.events.serial++
	heap.Push(&f.events, event{f.now + d, f.events.serial, do})
}

// often repeats something at random gaps of up to a limit.
func (f *farm) often(limit time.Duration, do func()) {
	f.after(f.upTo(limit), func() {
		do()
		f.often(limit, do)
	})
}

func (f *farm) upTo(limit time.Duration) time.Duration {
	return time.Duration(f.rand.Int64N(int64(limit)))
}

func oneOf[T any](f *farm, choices ...T) T { return choices[f.rand.IntN(len(choices))] }

// runUntil reports whether a condition came to hold in time.
func (f *farm) runUntil(limit time.Duration, holds func() bool) bool {
	defer func() {
		if p := recover(); p != nil {
			f.fail("panic: %v", p)
		}
	}()
	for end := f.now + limit; f.wrong == "" && !holds(); {
		if f.events.Len() == 0 || f.events.queue[0].at > end {
			f.now = end
			return false
		}
		e := heap.Pop(&f.events).(event)
		f.now = e.at
		e.do()
	}
	return f.wrong == ""
}

func (f *farm) runFor(d time.Duration) { f.runUntil(d, func() bool { return false }) }

func (f *farm) fail(format string, args ...any) {
	f.say(format, args...)
	if !f.reckless || strings.HasPrefix(format, "panic") || strings.HasPrefix(format, "stuck") {
		f.wrong = cmp.Or(f.wrong, fmt.Sprintf(format, args...))
	}
}

func (f *farm) say(format string, args ...any) {
	if *trace {
		fmt.Printf("%8.3f %s\n", f.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// witnessed checks that no two members apply different commands at one index.
type witnessed struct {
	member.Machine
	*farm
}

func (w witnessed) Apply(index uint64, command []byte) []byte {
	if first, seen := w.applied[index]; !seen {
		w.say("entry %d is %.300s", index, command)
	} else if first != string(command) && !w.restored {
		w.fail("two histories: entry %d is %s and %s", index, first, command)
	}
	w.applied[index] = string(command)
	return w.Machine.Apply(index, command)
}

func (m *machine) start() {
	if m.process != nil || m.off {
		return
	}
	logger := slog.New(slog.DiscardHandler)
	if *trace {
		logger = slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Duration(m.name, m.now.Round(ms))
			}
			return a
		}}))
	}
	m.say("%s starts", m.name)
	p := &process{connections: map[string]*machine{}}
	m.process = p
	p.state = m.app.start(m)
	var err error
	p.Member, err = member.Start(member.Config{
		Peers: m.peers, Machine: witnessed{p.state, m.farm}, Seed: func() []byte { return m.app.seed(m) }, Found: m.app.found,
		Format: format, Holder: m.holder, NewMachine: m.app.blank, Shown: func(string) {},
		Logger: logger, Rand: m.rand, Now: func() time.Time { return time.Unix(0, int64(m.now)) }, Tail: 10, Timeout: m.timeout, Without: m.without,
	}, m.disk, nil)
	if err != nil {
		panic(err)
	}
	var tick func()
	tick = func() {
		m.in(p, func() {
			p.Tick()
			m.after(p.Interval()+m.upTo(2*ms), tick)
		})
	}
	tick()
}

// in runs something in a process once it is not paused, unless it has ended.
func (m *machine) in(p *process, do func()) {
	if m.process != p || p == nil {
		return
	}
	if p.pausedUntil > m.now {
		m.after(p.pausedUntil-m.now+m.upTo(ms), func() { m.in(p, do) })
		return
	}
	do()
	m.flush()
	waiters := p.waiters
	p.waiters = nil
	p.waiters = append(slices.DeleteFunc(waiters, func(done func() bool) bool { return done() }), p.waiters...)
}

func (m *machine) flush() {
	work := m.Flush()
	for _, request := range work.Calls {
		m.call(request)
	}
	if work.Save != nil && len(work.SetAside) > 0 {
		m.counts["logs set aside"]++
		if !m.restored {
			m.fail("%s has set its log aside, although no change was lost", m.name)
		}
	}
	if work.Save != nil {
		m.save(work.Save)
	}
	if m.lostState && m.saving == nil && !m.diskFails && m.disk.Base.Seats != nil && m.Status().Awake && m.Status().Problem == nil {
		m.say("%s is sound again", m.name)
		m.lostState = false
	}
}

func (m *machine) save(log *member.Log) {
	p := m.process
	p.saving = log
	var end func()
	end = func() {
		if m.hungUntil > m.now {
			m.after(m.hungUntil-m.now, end)
			return
		}
		m.in(p, func() {
			if m.diskFails {
				m.tear()
				p.saving = nil
				p.Saved(errors.New("the disk is full"))
				return
			}
			m.disk, p.saving, m.backups = *log, nil, append(m.backups, *log)
			p.Saved(nil)
			if m.afterSave != nil {
				m.afterSave(m)
			}
		})
	}
	m.after(m.saveTime/2+m.upTo(m.saveTime), end)
}

// tear leaves what an unfinished save may: the old log, the new one, or the new base with what follows it in the old log.
func (m *machine) tear() {
	if m.saving == nil {
		return
	}
	switch base := m.saving.Base; m.rand.IntN(4) {
	case 0:
		m.disk = *m.saving
	case 1:
		m.counts["torn saves"]++
		m.disk.Backup, m.disk.Emptied = cmp.Or(m.saving.Backup, m.disk.Backup), m.saving.Emptied || m.disk.Emptied
		if !m.disk.Rebase(base) {
			m.disk = member.Log{Base: base, Term: max(base.Term, m.disk.Term), Commit: base.Index, Backup: m.disk.Backup, Emptied: m.disk.Emptied}
		}
	}
}

// stop has the process resign, for at most some time, and then ends it.
func (m *machine) stop(patience, down time.Duration) {
	p, end := m.process, m.now+patience
	for done := p == nil; !done && m.process == p && m.now < end && m.wrong == ""; m.runFor(2 * ms) {
		m.in(p, func() { done = p.Resign() })
	}
	m.crash(down)
}

// crash ends the process, which starts again after some time.
func (m *machine) crash(down time.Duration) {
	if m.process != nil {
		m.say("%s crashes", m.name)
		m.counts["crashes"]++
		m.tear()
		m.process = nil
		m.after(down, m.start)
	}
}

// carry takes a packet from one machine to another, unless it is lost.
func (f *farm) carry(from, to *machine, arrive func()) {
	delay := ms/10 + f.upTo(2*ms) + f.slow[[2]*machine{from, to}]
	if f.rand.Float64() < f.late {
		delay += f.upTo(5 * time.Second)
	}
	if from == to || f.cut[[2]*machine{from, to}] == 0 {
		f.after(delay, arrive)
	}
}

func (m *machine) call(request *member.Request) {
	p, ended := m.process, false
	end := func(reply *member.Reply) {
		if !ended {
			ended = true
			m.in(p, func() {
				misled := p.Replied(request, reply)
				if misled || reply == nil {
					delete(p.connections, request.To)
				}
			})
		}
	}
	m.after(callTimeout, func() { end(nil) })
	named := m.machines[strings.ToLower(request.To)[0]-'a']
	to := cmp.Or(p.connections[request.To], named.leadsTo, named)
	p.connections[request.To] = to
	deliver := func() {
		if to.process == nil {
			m.carry(to, m, func() { end(nil) })
		}
		to.in(to.process, func() {
			to.Serve(request)
			to.flush()
			reply := to.Answer(request)
			if reply.Log != nil {
				m.counts["whole logs"]++
			}
			if reply.Log != nil && m.logTime > 0 {
				m.after(m.logTime, func() { end(reply) })
				return
			}
			m.carry(to, m, func() { end(reply) })
		})
	}
	if m.intercept == nil || !m.intercept(m, to, request, deliver) {
		m.carry(m, to, deliver)
	}
}

func (f *farm) sever(from, to *machine, d time.Duration) {
	f.cut[[2]*machine{from, to}]++
	f.after(d, func() { f.cut[[2]*machine{from, to}] = max(0, f.cut[[2]*machine{from, to}]-1) })
}

func (f *farm) isolate(m *machine, d time.Duration) {
	for _, other := range f.machines {
		f.sever(m, other, d)
		f.sever(other, m, d)
	}
}

// read is Log.Read. Like propose, it does not call done if the process ends first.
func (m *machine) read(touches func([]byte) bool, limit time.Duration, done func(ok bool)) {
	p, read, deadline := m.process, member.NewRead(touches), m.now+limit
	poll := func() bool {
		confirmed, _ := p.Confirm(read)
		if confirmed || m.now > deadline {
			done(confirmed)
			return true
		}
		return false
	}
	m.in(p, func() {
		if !poll() {
			p.waiters = append(p.waiters, poll)
		}
	})
}

func (m *machine) propose(command []byte, limit time.Duration, done func(result []byte, err error)) {
	p := m.process
	m.in(p, func() { m.await(p.Propose(command), limit, done) })
}

func (m *machine) await(proposal *member.Proposal, limit time.Duration, done func(result []byte, err error)) {
	p, deadline := m.process, m.now+limit
	p.waiters = append(p.waiters, func() bool {
		if m.now > deadline {
			p.Abandon(proposal)
		}
		select {
		case <-proposal.Done:
			done(proposal.Result, proposal.Err)
			return true
		default:
			return false
		}
	})
}

// settled reports whether these machines are awake, have no problem, and are the only seats.
func settled(machines ...*machine) bool {
	return !slices.ContainsFunc(machines, func(m *machine) bool {
		if m.process == nil {
			return true
		}
		status := m.Status()
		return !status.Awake || status.Problem != nil || len(status.Seats) != len(machines) ||
			slices.ContainsFunc(status.Seats, func(seat member.Seat) bool { return !seat.Voter })
	})
}

// settle waits for that. It looks only now and then, since a status is slow to make.
func (f *farm) settle(limit time.Duration, machines ...*machine) bool {
	for end := f.now + limit; f.wrong == "" && f.now < end; f.runFor(20 * ms) {
		if settled(machines...) {
			return true
		}
	}
	var statuses []string
	for _, m := range f.machines {
		if m.process != nil {
			statuses = append(statuses, fmt.Sprintf("%s has %+v", m.name, m.Status()))
		}
	}
	f.fail("stuck: %s", strings.Join(statuses, "\n"))
	return false
}
