package member

import (
	"slices"
	"time"
)

// waking is a member's state on its way to a seat.
type waking struct {
	wakes      int
	superseded bool // see Status
	sleptAt    time.Duration
	forcing    string // the address that the operator has said is off, until a new epoch leaves it out
	// withheldUntil is the version that must be durable before others may take a log that it has founded.
	withheldUntil uint64
	foundAt       time.Duration // when it may try a founding again
	failure       error         // why it last failed to take or found a log
}

// sleep leaves Raft, and begins a session in which no earlier reply counts.
func (m *Member) sleep() {
	m.seated, m.held, m.sleptAt = nil, nil, m.now
	clear(m.admitted)
	m.gate = gate{Session: m.config.Rand.Uint64()}
	for _, l := range m.links {
		*l = link{sending: l.sending}
	}
	m.updateLinks()
}

// leftAlone reports whether the other voter of a pair has committed its own removal, and left Raft without saying so.
// This member then learns of the commit by waking.
func (m *Member) leftAlone(from *report) bool {
	commit := from.Head.Commit
	return m.inPair() && !from.awake() && from.Head.Era == m.state.Era && commit.Index > m.state.Index && m.log.at(commit.Index) == commit &&
		slices.ContainsFunc(m.uncommitted()[:commit.Index-m.state.Index], func(e Entry) bool { return e.changesVoters() && e.Change.Seat == nil })
}

// torn reports whether the members that answer are of two farms, and this one has no reason to prefer either.
func (m *Member) torn() bool {
	answers := m.answers()
	return !m.head().firm() && slices.ContainsFunc(answers, func(a answer) bool {
		return slices.ContainsFunc(answers, func(b answer) bool { return a.From.Head.foreign(b.From.Head) })
	})
}

// betterLogs returns the answers of members whose logs should replace its own.
func (m *Member) betterLogs() []answer {
	mine := m.head()
	return slices.DeleteFunc(m.answers(), func(a answer) bool { return mine.foreign(a.From.Head) || a.From.Head.compare(mine) <= 0 })
}

// considerLogs gives way to a better era, founds a log, or wakes, if the latest replies allow it.
func (m *Member) considerLogs() {
	better := m.betterLogs()
	switch {
	case m.seated == nil && m.forcing != "":
		m.considerForcing(better)
	case m.seated == nil && len(better) > 0:
	case len(better) > 0:
		if i := slices.IndexFunc(better, func(a answer) bool { return a.From.Head.Era != m.state.Era || m.state.lone() }); i >= 0 {
			m.config.Logger.Warn("giving way to another member's log", "member", better[i].addr)
			m.peers, m.superseded = including(m.peers, better[i].addr), m.superseded || m.state.lone()
			m.sleep()
		}
	case !m.log.exists() || m.state.lone():
		m.considerFounding()
	case m.seated == nil:
		m.considerWaking()
	}
}

// ownSeat returns the ID of the seat in which it may wake, or 0.
func (m *Member) ownSeat() uint64 {
	if m.barredFrom() != 0 {
		return 0
	}
	return m.seatAtOwnAddr()
}

// seatAtOwnAddr returns the ID of the latest seat that has one of its addresses, or 0.
func (m *Member) seatAtOwnAddr() uint64 {
	for _, id := range slices.Backward(m.state.ids()) {
		if m.state.lone() || m.isSelf(m.state.Seats[id].Addr) {
			return id
		}
	}
	return 0
}

// wantsSeat reports whether it has called every member, and found itself in no seat.
func (m *Member) wantsSeat() bool {
	unsure := m.home == "" && len(m.addrs) < len(m.reached)
	return m.log.exists() && !unsure && m.ownSeat() == 0 && !slices.ContainsFunc(m.state.addrs(), func(addr string) bool { return !m.tried(addr) })
}

// silentVoters returns the other voters, before and after each uncommitted entry, that have not shown a log of this era.
func (m *Member) silentVoters() (silent []string) {
	for _, seat := range m.possibleSeats() {
		if r := m.reportFrom(seat.Addr); seat.Voter && !m.isSelf(seat.Addr) && (r == nil || r.Head.Era != m.state.Era) {
			silent = including(silent, seat.Addr)
		}
	}
	return silent
}

// considerWaking starts Raft once every other voter has shown a log that is no better than its own.
func (m *Member) considerWaking() {
	term := m.log.Term
	for _, a := range m.answers() {
		if theirs := a.From.Head; theirs.Era == m.state.Era {
			term = max(term, theirs.Term)
			if m.log.passes(theirs) {
				m.commitTo(theirs.Commit.Index)
			}
		}
	}
	silent, without := len(m.silentVoters()), m.config.Without
	excused := without.Waking && m.wakes == 0 || without.EveryVoter && 2*silent < len(m.state.voters())
	// If every voter has been rolled back, a member that is no voter in this log may still have a later one.
	listening := m.now < m.sleptAt+recently && slices.ContainsFunc(m.order, func(addr string) bool { return !m.tried(addr) })
	if m.ownSeat() == 0 || (silent > 0 || listening) && !excused || m.hasRival() || m.strays() || len(m.displaced) > 0 {
		return
	}
	if m.pairHasSavedAll() {
		m.commitTo(m.log.lastIndex())
	}
	if term > m.log.Term {
		m.log.Term = term
		m.changed(true)
	}
	m.spreadBackup()
	m.wake()
}

// pairHasSavedAll reports whether both voters of a pair are waking, and have saved the same log. Any later leader will commit all of it,
// so it counts as committed now, and no tag waits for an election that a full disk would prevent.
func (m *Member) pairHasSavedAll() bool {
	mine := m.report()
	return len(m.state.Seats) == 2 && !slices.ContainsFunc(m.uncommitted(), Entry.changesSeats) &&
		!slices.ContainsFunc(m.state.ids(), func(id uint64) bool {
			r := m.reportFrom(m.state.Seats[id].Addr)
			if m.isSelf(m.state.Seats[id].Addr) {
				r = &mine
			}
			return r == nil || !m.mayHold(id, r.claim) || r.awake() || !r.Saved || r.Head.Last != mine.Head.Last
		})
}
