package member

import (
	"slices"
	"time"
)

const (
	maxWakingPause = 200 * time.Millisecond // between a waking member's calls to one address
	idlePause      = time.Second            // between an awake member's, if it has nothing to send
	maxQueue       = 256                    // notes that wait for one address
)

// network is what a member knows of addresses, its own included.
type network struct {
	peers   []string // Config.Peers, and any member to which it has given way in this run
	links   map[string]*link
	order   []string // the links' addresses, with the peers first
	called  []string // at which others have reached it
	gate    gate
	wakers  []uint64 // the latest sessions for which the gate has changed
	foreign struct { // the last call from another farm's member
		addrs []string
		until time.Duration
	}
}

// link is the traffic to one address. It has at most one call under way, so replies come in order.
type link struct {
	reply    *Reply // the latest in this session, or nil if the last call failed
	tried    bool   // a call has ended in this session
	asked    Point  // what this member had committed before the call that reply ended
	outdated bool   // the member that answers is refused
	seeded   bool   // reply has the seed
	queue    []note
	sending  *Request
	sentAt   time.Duration
	due      time.Duration
	pause    time.Duration
}

func (m *Member) addLink(addr string) {
	if addr != "" && m.links[addr] == nil && !m.isSelf(addr) {
		m.links[addr], m.order = &link{}, append(m.order, addr)
	}
}

// named returns the addresses that the peers and the log name, which may repeat.
func (m *Member) named() []string {
	seats := m.possibleSeats()
	named := append(make([]string, 0, len(m.peers)+len(seats)), m.peers...)
	for _, seat := range seats {
		named = append(named, seat.Addr)
	}
	return append(named, m.state.Away...)
}

// possibleSeats returns the seats, and those that uncommitted entries would add.
func (m *Member) possibleSeats() []Seat {
	seats := m.state.seatList()
	for _, entry := range m.uncommitted() {
		if entry.Change != nil && entry.Change.Seat != nil {
			seats = append(seats, *entry.Change.Seat)
		}
	}
	return seats
}

// updateLinks keeps a link to each named address, and to any other for as long as it answers.
func (m *Member) updateLinks() {
	named := m.named()
	for _, addr := range named {
		m.addLink(addr)
	}
	m.order = slices.DeleteFunc(m.order, func(addr string) bool {
		l := m.links[addr]
		if l.sending == nil && (m.isSelf(addr) || l.tried && l.reply == nil && !slices.Contains(named, addr)) {
			delete(m.links, addr)
		}
		return m.links[addr] == nil
	})
}

// tried reports whether a call to an address that has had a link has ended in this session.
func (m *Member) tried(addr string) bool { return m.links[addr] == nil || m.links[addr].tried }

// answer is another member's latest reply, and where it was reached.
type answer struct {
	addr string
	*Reply
}

// answers returns one answer for each address that replies. A member with two addresses has two.
func (m *Member) answers() (all []answer) {
	for _, addr := range m.order {
		if l := m.links[addr]; l.reply != nil {
			all = append(all, answer{addr, l.reply})
		}
	}
	return all
}

// reportFrom returns the latest report of the member at an address, even if it was reached at another, or nil.
func (m *Member) reportFrom(addr string) *report {
	if l := m.links[addr]; l != nil && l.reply != nil {
		return &l.reply.From
	}
	for _, a := range m.answers() {
		if slices.Contains(a.From.Addrs, addr) {
			return &a.From
		}
	}
	return nil
}

// send queues a note for a seat. It prefers an address that answers, and the spelling of its own peers.
func (m *Member) send(to uint64, n note) {
	if to == m.id {
		m.receive(m.id, n)
		return
	}
	addr := m.state.Seats[to].Addr
	for _, a := range m.answers() {
		if a.From.ID == to && a.From.Head.Era == m.state.Era {
			addr = a.addr
			break
		}
	}
	m.addLink(addr)
	if l := m.links[addr]; l != nil && len(l.queue) < maxQueue {
		l.queue = append(l.queue, n)
	}
}

// callAll has every address called without delay.
func (m *Member) callAll() {
	for _, l := range m.links {
		l.due, l.pause = 0, 0
	}
}

func (m *Member) dueCalls() (calls []*Request) {
	m.updateLinks()
	for _, addr := range m.order {
		l := m.links[addr]
		if l.sending != nil || len(l.queue) == 0 && m.now < l.due {
			continue
		}
		l.sending = &Request{From: m.report(), To: addr, Notes: l.queue, WantSeed: !m.log.exists() || m.state.lone() || m.forcing != ""}
		l.sending.TakesTail = m.seated == nil
		if l.reply != nil {
			l.sending.Gate, l.sending.WantLog = l.reply.From.Gate, m.straysFrom(&l.reply.From)
			if m.rivalled(&l.reply.From) {
				l.sending.Notes = nil
			}
		}
		longest := idlePause
		if m.seated == nil {
			longest = maxWakingPause
		}
		l.pause = min(max(2*l.pause, wakingTick), longest)
		l.queue, l.sentAt, l.due = nil, m.now, m.now+l.pause
		calls = append(calls, l.sending)
	}
	return calls
}

func including(list []string, addr string) []string {
	if slices.Contains(list, addr) {
		return list
	}
	return append(slices.Clip(list), addr)
}

// Serve takes a request. Call Flush, and then Answer.
func (m *Member) Serve(request *Request) {
	from := &request.From
	m.reachedAt(request.To)
	if from.Run == m.run || !m.isSelf(request.To) {
		return
	}
	if m.head().foreign(from.Head) {
		m.foreign.addrs, m.foreign.until = from.Addrs, m.now+3*idlePause
		return
	}
	m.called = including(m.called, request.To)
	m.callBack(from)
	m.admit(from)
	if !from.awake() && !slices.Contains(m.wakers, from.Gate.Session) {
		const remembered = 32
		m.wakers = append(m.wakers[max(0, len(m.wakers)-remembered):], from.Gate.Session)
		m.gate.Count++
	}
	if m.heeds(from) && (request.Gate == m.gate || m.config.Without.Fencing) {
		m.heardFrom(from)
		m.noticeRestart(from)
		m.heedBackup(from)
		for _, n := range request.Notes {
			m.receive(from.ID, n)
		}
	}
}

// heeds reports whether both members have seats in one era, as far as this one knows.
func (m *Member) heeds(from *report) bool {
	return m.seated != nil && from.awake() && from.ID != m.id && from.Head.Era == m.state.Era && !m.state.unseated(from.ID) && !m.rivalled(from)
}

// callBack calls a caller that is new, or has changed. Only replies are trusted, since a request may be of any age.
func (m *Member) callBack(from *report) {
	known := false
	for _, a := range m.answers() {
		if last := &a.From; last.Run == from.Run {
			known = true
			if last.ID != from.ID || last.Head.Era != from.Head.Era || last.WantsSeat != from.WantsSeat || last.claim != from.claim ||
				!slices.Equal(last.Missing, from.Missing) {
				m.links[a.addr].due = 0
			}
		}
	}
	if known {
		return
	}
	for _, addr := range from.Addrs {
		m.addLink(addr)
	}
	for addr, l := range m.links {
		// Two members that cannot reach each other's addresses must not keep each other calling.
		if slices.Contains(from.Addrs, addr) || !slices.Contains(m.wakers, from.Gate.Session) && !from.awake() {
			l.due = 0
		}
	}
}

// Answer returns the reply to a request that has been served.
func (m *Member) Answer(request *Request) *Reply {
	from, reply := &request.From, &Reply{From: m.report()}
	if mine := reply.From.Head; from.Run != m.run && m.isSelf(request.To) && !mine.foreign(from.Head) {
		reply.Resend = m.heeds(from) && request.Gate != m.gate && !m.config.Without.Fencing
		reply.Unseated = from.Head.Era == mine.Era && m.state.unseated(from.ID)
		reply.Forgotten, reply.Rivalled = m.state.keepsOut(from.Run), m.rivalled(from)
		if !from.awake() && !mine.Lone && !m.withholding() && (mine.compare(from.Head) > 0 || request.WantLog) {
			m.enclose(request, reply)
		}
		if request.WantSeed {
			reply.Seed = m.seed
		}
	}
	return reply
}

// Replied ends a call. The reply is nil if the call failed. It reports whether the address has led to the wrong member,
// so that the connection must not be used again.
func (m *Member) Replied(request *Request, reply *Reply) (misled bool) {
	l := m.links[request.To]
	l.sending = nil
	if request.From.Gate.Session != m.gate.Session {
		return false
	}
	misled = reply != nil && !slices.Contains(reply.From.Addrs, request.To)
	if reply == nil || reply.From.Run != m.run {
		m.missedAt(request.To)
	}
	l.outdated = reply != nil && m.Refuses(reply.From.Format) != nil
	if reply != nil && (misled || reply.From.Run == m.run || l.outdated) {
		reply = nil
	}
	l.reply, l.tried, l.seeded, l.asked = reply, true, request.WantSeed, request.From.Head.Commit
	switch {
	case reply == nil:
	case m.seated == nil:
		m.adopt(m.enclosed(request, reply), &reply.From)
	case m.hasOtherHistory(request.From.Head, reply), m.leftAlone(&reply.From),
		(reply.Unseated || reply.Rivalled && m.state.Seats[m.seatOf(request.To)].Voter) && request.From.ID == m.id:
		m.sleep()
	case reply.Resend:
		l.queue = append(slices.Clip(request.Notes), l.queue...)
	}
	return misled
}
