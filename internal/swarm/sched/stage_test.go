package sched

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/wire"
)

// stage is the World of one scheduler: scripted peers, a clock of whole milliseconds, and a transcript.
type stage struct {
	sched       *Scheduler
	now, wakeAt time.Duration
	start       time.Duration // of the transcript's clock
	due         map[time.Duration][]func()

	actors     map[string]*actor
	refs       map[string][]piece.Ref // by the name of a piece, or of a set of them
	names      map[piece.Name]string
	stored     map[piece.Name]bool
	congested  bool
	starvation time.Duration
	lossy      bool // TCP retransmits on every link

	shown map[string]bool // by the first word of a line
	lines []line
}

// actor is a scripted peer. It is also the Client of its own link to the scheduler.
type actor struct {
	*stage
	addr       string
	does       string
	delay      time.Duration // of every answer
	takes      time.Duration // added for a piece
	says       time.Duration // in its pongs: an origin's queue, or the age of a host's way
	hops       grid.Rank     // of that way
	holder     string
	link       int // counts dials and hang-ups; answers on an earlier link are lost
	owes       []piece.Name
	connecting bool // a silent peer's dial, which ends when the peer does anything else
}

// line is one thing that the scheduler did, to any number of pieces.
type line struct {
	at     time.Duration
	text   string
	pieces []string
}

func (s *stage) note(name piece.Name, format string, args ...any) {
	l := line{at: s.now - s.start, text: fmt.Sprintf(format, args...)}
	if word, _, _ := strings.Cut(l.text, " "); !s.shown[word] {
		return
	}
	i := slices.IndexFunc(s.lines, func(other line) bool { return other.at == l.at && other.text == l.text })
	if i < 0 {
		i, s.lines = len(s.lines), append(s.lines, l)
	}
	if name != (piece.Name{}) {
		s.lines[i].pieces = append(s.lines[i].pieces, s.names[name])
	}
}

func (s *stage) transcript() string {
	var out strings.Builder
	for _, l := range s.lines {
		fmt.Fprintf(&out, "%5d ms  %s", l.at.Milliseconds(), l.text)
		if n := len(l.pieces); n > 4 {
			fmt.Fprintf(&out, ": %d pieces, %s to %s", n, l.pieces[0], l.pieces[n-1])
		} else if n > 0 {
			fmt.Fprintf(&out, ": %s", strings.Join(l.pieces, " "))
		}
		out.WriteString("\n")
	}
	return out.String()
}

// run lets time pass. A frozen host sees what came due only afterwards, and its timer first.
func (s *stage) run(span time.Duration, frozen bool) {
	for end := s.now + span; s.now < end; {
		missed := s.due[s.now]
		delete(s.due, s.now)
		s.now += time.Millisecond
		if s.due[s.now] = append(missed, s.due[s.now]...); frozen {
			continue
		}
		if s.now >= s.wakeAt {
			s.sched.Tick()
		}
		for _, event := range s.due[s.now] {
			event()
		}
		delete(s.due, s.now)
	}
}

func (s *stage) actor(addr string) *actor {
	if s.actors[addr] == nil {
		s.actors[addr] = &actor{stage: s, addr: addr, does: "serves", delay: time.Millisecond}
	}
	return s.actors[addr]
}

func (s *stage) Now() time.Duration                               { return s.now }
func (s *stage) WakeAt(at time.Duration)                          { s.wakeAt = at }
func (s *stage) Has(name piece.Name) bool                         { return s.stored[name] }
func (s *stage) Keep(name piece.Name, _ []byte, _ Reason, _ bool) { s.stored[name] = true }
func (s *stage) Congested() bool                                  { return s.congested }
func (s *stage) Starvation() time.Duration                        { return s.starvation }
func (s *stage) Durable(int) []piece.Name                         { return nil }

func (s *stage) Acknowledged(addr string, _ time.Duration) bool {
	return s.actor(addr).does != "silent" && !s.lossy
}

func (s *stage) HangUp(addr string) {
	s.note(piece.Name{}, "hang up on %s", addr)
	s.actor(addr).link++
}

func (s *stage) Dial(addr string, _ bool) {
	s.note(piece.Name{}, "dial %s", addr)
	a := s.actor(addr)
	a.link++
	a.owes, a.connecting = nil, true
	a.connect()
}

// connect ends a dial, or a link to a peer that has gone down.
func (a *actor) connect() {
	switch {
	case a.does == "down" && a.sched.peers.byAddr[a.addr] != nil:
		a.link++
		a.after(a.delay, func() { a.sched.LinkDown(a.addr) })
	case a.connecting && a.does != "silent" && a.does != "down":
		a.connecting = false
		a.answer(a.delay, wire.Message{Kind: wire.Hello})
	}
}

func (a *actor) after(delay time.Duration, event func()) {
	link := a.link
	a.due[a.now+delay] = append(a.due[a.now+delay], func() {
		if a.link == link {
			event()
		}
	})
}

func (a *actor) answer(delay time.Duration, m wire.Message) {
	a.after(delay, func() { a.sched.Received(a.addr, &m) })
}

var (
	urgencies = []string{"demand", "soon", "bulk", "idle"}
	modes     = []string{"routed", "held", "insist"}
)

func (s *stage) Send(addr string, m *wire.Message) {
	a, name := s.actor(addr), m.Name
	switch m.Kind {
	case wire.Ask:
		if f := s.sched.fetches[name]; f != nil && f.sweep.asked > 0 && !s.shown["sweep"] { // it finds nothing
			if slices.ContainsFunc(s.sched.peers.origins, func(p *peer) bool { return s.actor(p.addr).does == "serves" }) {
				s.lines = append(s.lines, line{at: s.now - s.start, text: "a sweep asks " + addr + ", although an origin serves"})
			}
			if a.does != "silent" && a.does != "paused" && a.does != "down" {
				a.answer(time.Millisecond, wire.Message{Kind: wire.Refuse, Name: name})
			}
			return
		}
		how := strings.TrimSuffix(urgencies[m.Urgency]+", "+modes[m.Mode], ", routed")
		if s.shown["guests"] {
			how += fmt.Sprint(", guest ", s.guest(m.Guest))
		}
		s.note(name, "ask %s (%s)", addr, how)
		a.asked(m.Name, m.Mode, m.Time)
	case wire.Promote:
		s.note(name, "promote at %s (%s)", addr, urgencies[m.Urgency])
	case wire.Cancel:
		if name == (piece.Name{}) {
			s.note(name, "test the path to %s", addr)
			return
		}
		s.note(name, "cancel at %s", addr)
		a.settle(name)
	case wire.Complain:
		s.note(name, "complain to %s", addr)
	case wire.Subscribe:
		s.note(name, "subscribe to %s", addr)
	case wire.Ping:
		s.note(name, "ping %s", addr)
		pong := wire.Message{Kind: wire.Pong, Rank: a.hops, Time: a.says}
		if a.does == "relays" {
			pong.Size = uint32(len(a.owes))
		}
		if a.does != "silent" && a.does != "paused" && a.does != "down" {
			a.answer(a.delay, pong)
		}
	default:
	}
}

// guest names this host's guests by their numbers.
func (s *stage) guest(label wire.Guest) string {
	if own := label - s.sched.firstGuest; own < 100 {
		return fmt.Sprint(own, " of ", self)
	}
	return fmt.Sprint(label)
}

// filler stands for every piece's bytes.
var filler [piece.MaxStored]byte

func (a *actor) asked(name piece.Name, mode wire.Mode, waited time.Duration) {
	switch {
	case waited > 0 && waited < copyWeight*a.says:
		a.answer(a.delay, wire.Message{Kind: wire.Refuse, Name: name, Time: a.says})
	case a.does == "refuses" || a.does == "redirects" && mode != wire.Insist:
		a.answer(a.delay, wire.Message{Kind: wire.Refuse, Name: name, Addr: strings.Replace(a.holder, "*", a.names[name], 1)})
	case a.does == "lies":
		a.after(a.delay, func() { a.sched.Forged(a.addr, name) })
	case a.does == "serves" || a.does == "redirects" || a.does == "relays":
		m := wire.Message{Kind: wire.Piece, Name: name, Time: a.takes, Data: filler[:a.refs[a.names[name]][0].Size]}
		if a.does == "relays" {
			m.Origin = a.takes
		}
		a.owes = append(a.owes, name)
		a.after(a.delay+a.takes, func() {
			if a.settle(name) || a.takes == 0 { // then it was on the wire when it was cancelled
				a.sched.Received(a.addr, &m)
			}
		})
	}
}

func (a *actor) settle(name piece.Name) (owed bool) {
	owed = slices.Contains(a.owes, name)
	a.owes = slices.DeleteFunc(a.owes, func(other piece.Name) bool { return other == name })
	return owed
}

func (a *actor) Addr() string { return a.addr }

func (a *actor) Upload(ref piece.Ref, urgency piece.Urgency, guest wire.Guest, _ []byte, _, _ time.Duration) {
	if a.shown["guests"] {
		a.note(ref.Name, "send to %s (%s, guest %s)", a.addr, urgencies[urgency], a.guest(guest))
	} else {
		a.note(ref.Name, "send to %s (%s)", a.addr, urgencies[urgency])
	}
}

func (a *actor) Send(m *wire.Message) {
	switch m.Kind {
	case wire.Refuse:
		a.note(m.Name, "refuse %s, naming %s", a.addr, cmp.Or(m.Addr, "nobody"))
	case wire.Pong:
		way := ""
		if m.Rank != 0 {
			way = fmt.Sprintf(", hops %d, heard %d ms ago", m.Rank, m.Time.Milliseconds())
		}
		a.note(m.Name, "answer %s's ping: relaying %d%s", a.addr, m.Size, way)
	default:
	}
}

// read is a Reader.
type read struct {
	*stage
	name piece.Name
}

func (r read) Deliver(_ []byte, forOrigin time.Duration) {
	r.note(r.name, "deliver")
	r.note(r.name, "blame the origins for %d ms", min(forOrigin, r.now-r.start).Milliseconds())
}

func (r read) Fail() { r.note(r.name, "fail") }
