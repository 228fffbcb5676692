package member

import (
	"errors"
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
	m.gate = gate{Session: m.config.Rand.Uint64()}
	for _, l := range m.links {
		*l = link{sending: l.sending}
	}
	m.updateLinks()
}

// adopt takes the log in a reply, if it is better than its own.
func (m *Member) adopt(reply *Reply) {
	log, mine, theirs := reply.Log, m.head(), reply.From.Head
	reply.Log = nil
	if log == nil || mine.foreign(theirs) || theirs.compare(mine) <= 0 || m.torn() {
		return
	}
	if mine.Era == theirs.Era {
		log.Term = max(log.Term, mine.Term)
		log.Rebase(m.log.Base) // With an older base, a crash in the middle of the save would lose entries.
	}
	m.failure = m.take(*log)
	if m.failure != nil {
		return
	}
	m.changed(true)
	m.withheldUntil = 0
	m.updateLinks()
	if mine.Era != theirs.Era {
		m.config.Logger.Info("took the log from another member", "log", theirs.Era.Log, "epoch", theirs.Era.Epoch, "index", theirs.Last.Index)
		m.callAll()
	}
}

// hasOtherHistory reports whether a reply contradicts what this member had committed before the call, and comes from its leader or
// denies its seat. That takes a rollback of every voter while this member was away.
func (m *Member) hasOtherHistory(mine head, reply *Reply) bool {
	theirs := reply.From.Head
	if reply.Unseated {
		return theirs.Commit.Index <= mine.Commit.Index || theirs.Commit.Term < mine.Commit.Term
	}
	leads := reply.From.awake() && reply.From.ID == m.leader && theirs.Era == mine.Era && theirs.Term == m.log.Term && mine.Term == m.log.Term
	return leads && (theirs.Last.Index < mine.Commit.Index || theirs.Commit.Index == mine.Commit.Index && theirs.Chain != mine.Chain)
}

func (m *Member) discardLog() {
	m.damage = errors.New("this origin's log has changes that the others have lost, as when they are restored from backups")
	m.config.Logger.Error("taking the other members' log instead of its own", "err", m.damage)
	m.log, m.state = Log{}, State{}
	m.sleep()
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

// ownSeat returns the ID of the latest seat that has one of its addresses, or 0.
func (m *Member) ownSeat() uint64 {
	for _, id := range slices.Backward(m.state.ids()) {
		if m.state.lone() || m.isSelf(m.state.Seats[id].Addr) {
			return id
		}
	}
	return 0
}

// wantsSeat reports whether it has called every member, and found itself in no seat.
func (m *Member) wantsSeat() bool {
	return m.log.exists() && m.ownSeat() == 0 && !slices.ContainsFunc(m.state.addrs(), func(addr string) bool { return !m.tried(addr) })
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
			if m.log.at(theirs.Commit.Index) == theirs.Commit {
				m.commitTo(theirs.Commit.Index)
			}
		}
	}
	silent, without := len(m.silentVoters()), m.config.Without
	excused := without.Waking && m.wakes == 0 || without.EveryVoter && 2*silent < len(m.state.voters())
	// If every voter has been rolled back, a member that is no voter in this log may still have a later one.
	listening := m.now < m.sleptAt+recently && slices.ContainsFunc(m.order, func(addr string) bool { return !m.tried(addr) })
	if m.ownSeat() == 0 || (silent > 0 || listening) && !excused {
		return
	}
	if m.pairHasSavedAll() {
		m.commitTo(m.log.lastIndex())
	}
	if term > m.log.Term {
		m.log.Term = term
		m.changed(true)
	}
	m.wake()
}

// pairHasSavedAll reports whether both voters of a pair are waking, and have saved the same log. Any later leader will commit all of it,
// so it counts as committed now, and no tag waits for an election that a full disk would prevent.
func (m *Member) pairHasSavedAll() bool {
	mine := m.report()
	return len(m.state.Seats) == 2 && !slices.ContainsFunc(m.uncommitted(), Entry.changesSeats) &&
		!slices.ContainsFunc(m.state.seatList(), func(seat Seat) bool {
			r := m.reportFrom(seat.Addr)
			if m.isSelf(seat.Addr) {
				r = &mine
			}
			return r == nil || r.awake() || !r.Saved || r.Head.Last != mine.Head.Last
		})
}
