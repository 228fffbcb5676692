package member

import (
	"fmt"
	"slices"
)

// When every member is restored from a backup, the log has two histories, and Raft's terms and indexes say nothing of which is right.
// This file chooses by the users' changes, and never lets the only copy of one be overwritten.

// adopt takes the log from a reply, if it is better than its own, or is the running farm's and of another history.
func (m *Member) adopt(log *Log, from *report) {
	mine, theirs := m.head(), from.Head
	if log == nil || mine.foreign(theirs) || theirs.compare(mine) <= 0 && !m.straysFrom(from) || m.torn() {
		return
	}
	if mine.Era == theirs.Era {
		log.Term = max(log.Term, mine.Term)
	}
	var nextBase frozen
	if log.passes(mine) {
		log.Commit, nextBase = max(log.Commit, mine.Commit.Index), m.nextBase
		log.Rebase(m.log.Base) // With an older base, a crash in the middle of the save would lose entries.
	} else if mine.Era.Log == theirs.Era.Log {
		offered, outranked := m.weigh(*log)
		if outranked {
			m.reinstate(offered, from)
			return
		}
	}
	backup := m.backupAfterTaking(from)
	m.failure = m.supplant(*log)
	if m.failure != nil {
		return
	}
	m.withheldUntil, m.backup, m.nextBase = 0, backup, nextBase
	m.compact() // A tail brings no later base, and it may follow the log for days without waking.
	m.updateLinks()
	if mine.Era != theirs.Era {
		m.config.Logger.Info("took the log from another member", "log", theirs.Era.Log, "epoch", theirs.Era.Epoch, "index", theirs.Last.Index)
		m.callAll()
	}
}

// supplant takes another member's log, and has its own set aside if that has changes which the other has not.
func (m *Member) supplant(log Log) error {
	own, mark := m.log, m.head().Mark
	if err := m.take(log); err != nil {
		return err
	}
	m.changed(true)
	if !m.config.Machine.HoldsChange(mark) {
		m.displaced, m.displacedAt = append(m.displaced, own), m.version
		m.config.Shown(mark)
	}
	return nil
}

// weigh returns the state of another log, and reports whether that lacks changes of this one's, while it has none of its own but
// those whose loss the operator has accepted.
func (m *Member) weigh(log Log) (_ State, outranked bool) {
	other := m.config.NewMachine()
	state, err := log.replay(other)
	if err != nil || !other.LacksChange(m.head().Mark) || m.lacks(other.Mark()) {
		return state, false
	}
	state.Machine = other.Snapshot()
	return state, true
}

// lacks reports whether its log lacks another member's change, with no pardon.
func (m *Member) lacks(mark string) bool {
	lacks := m.config.Machine.LacksChange(mark)
	if lacks {
		m.config.Shown(mark)
	}
	return lacks
}

// reinstate begins an era from its own log, to which a log that it outranks gives way. The seats are those of the farm that is running,
// if one is, or from which the operator has forgotten a member. It first takes any longer log of its own history.
func (m *Member) reinstate(offered State, from *report) {
	forgotten := func(addr string) bool { _, is := offered.Forgotten[addr]; return is }
	unheard := slices.ContainsFunc(m.possibleSeats(), func(seat Seat) bool {
		excused := (from.awake() || forgotten(seat.Addr)) && m.tried(seat.Addr)
		return seat.Voter && m.links[seat.Addr] != nil && m.reportFrom(seat.Addr) == nil && !excused
	})
	behind := slices.ContainsFunc(m.betterLogs(), func(a answer) bool { return m.log.passes(a.From.Head) && a.From.Run != from.Run })
	if unheard || behind || m.lacksAny() {
		return
	}
	m.commitTo(m.log.lastIndex()) // Any of these entries may have been committed.
	base := m.snapshot()
	if from.awake() || slices.ContainsFunc(base.addrs(), forgotten) {
		base.Seats, base.Holders, base.Away, base.Forgotten = offered.Seats, offered.Holders, offered.Away, offered.Forgotten
	}
	if m.config.Inherit != nil {
		base.Machine, m.failure = m.config.Inherit(base.Machine, offered.Machine, forgotten)
		if m.failure != nil {
			return
		}
	}
	base.Point, base.Chain = Point{max(m.log.Term, from.Head.Term) + 1, max(base.Index, from.Head.Last.Index) + 1}, 0
	base.Era = Era{base.Era.Log, max(base.Era.Epoch, offered.Era.Epoch) + 1, m.config.Rand.Uint64(), base.Index}
	check(m.take(Log{Base: base, Term: base.Term, Commit: base.Index}))
	m.config.Logger.Warn("another member's log lacks changes, so the farm goes on from this one's", "epoch", base.Era.Epoch)
	m.changed(true)
	m.callAll()
}

// lacksAny reports whether some member that answers has a change that its log lacks.
func (m *Member) lacksAny() bool {
	return slices.ContainsFunc(m.answers(), func(a answer) bool { return a.From.Head.Era.Log == m.state.Era.Log && m.lacks(a.From.Head.Mark) })
}

// strays reports whether its log, though no other is better, is of another history than some member's. It must not wake on that.
func (m *Member) strays() bool {
	return m.lacksAny() || slices.ContainsFunc(m.answers(), func(a answer) bool { return m.straysFrom(&a.From) })
}

// straysFrom reports whether it is waking on a log that is no worse than an awake member's, and of another history.
func (m *Member) straysFrom(other *report) bool {
	theirs := other.Head
	if m.seated != nil || !other.awake() || theirs.Era != m.state.Era || theirs.Lone || theirs.compare(m.head()) > 0 {
		return false
	}
	return !m.log.passes(theirs) && (theirs.Commit.Index >= m.log.Base.Index || m.lacks(theirs.Mark)) || m.aheadOfAll()
}

// aheadOfAll reports whether the other voters are all awake, and all lack an entry that it had committed before it asked them.
func (m *Member) aheadOfAll() bool {
	commit, voters := m.state.Point, m.state.voters()
	if len(voters) <= 2 && (commit.Index == m.log.Base.Index || m.log.after(commit.Index - 1)[0].changesVoters()) {
		return false // A voter that has left by this entry may have saved it.
	}
	return !slices.ContainsFunc(voters, func(id uint64) bool {
		addr := m.state.Seats[id].Addr
		l := m.links[addr]
		if l == nil || l.reply == nil || l.asked != commit {
			return !m.isSelf(addr)
		}
		theirs := l.reply.From.Head
		return !l.reply.From.awake() || theirs.Era != m.state.Era || theirs.Last.Index >= commit.Index && theirs.Last.Term >= commit.Term
	})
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

// checkCopies fails if a founder has another copy of this lone log, which has been changed apart. Each has been a farm of its own,
// so only the operator can say which to give up.
func (m *Member) checkCopies(founders []answer) error {
	for _, a := range founders {
		if theirs := a.From.Head; theirs.Lone && theirs.Era.Log == m.state.Era.Log && m.lacks(theirs.Mark) {
			return fmt.Errorf("two copies of one store have been changed apart, and the one at %s has changes that the other lacks. "+
				"`swarmboot tags --origins ADDRESS` shows each. Stop the origin whose changes you give up, move log.json and state.json "+
				"out of its store, and start it", a.addr)
		}
	}
	return nil
}
