package member

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// One voter of a pair confirms reads alone, so no other process may have its vote while it runs, and a cut looks like its death.
// This file therefore ties each seat to a holder. See journal/seats-have-holders.md.

// holdersFormat is the first Machine.Format in which every member keeps State.Holders.
const holdersFormat = 3

// A Holder names two things that only one process at a time can have. So a process that has either has outlived the one in the seat.
type Holder struct {
	Folder string `json:"folder"`           // random, and new in a folder that is emptied or copied
	Socket string `json:"socket,omitempty"` // the listening address, in one network namespace and one boot of one kernel; "" if unknown
}

func (h Holder) outlives(other Holder) bool {
	return h.Folder == other.Folder || h.Socket != "" && h.Socket == other.Socket
}

// A claim is a process's right to a seat.
type claim struct {
	Holder Holder `json:"holder,omitzero"` // zero once it has resigned
	// Replaces is the holder that the operator has said is off, or the one as which it has resigned.
	Replaces Holder `json:"replaces,omitzero"`
}

// possibleHolders returns a seat's holder, which is zero if the seat is open to any process, and those that uncommitted entries would give it.
func (m *Member) possibleHolders(id uint64) []Holder {
	holders := []Holder{m.state.Holders[id]}
	for _, entry := range m.uncommitted() {
		if entry.Change == nil {
			continue
		} else if holder, changes := entry.Change.Holders[id]; changes {
			holders = append(holders, holder)
		}
	}
	return holders
}

// mayHold reports whether a process may sit in a seat.
func (m *Member) mayHold(id uint64, c claim) bool {
	return m.config.Without.Holders || slices.ContainsFunc(m.possibleHolders(id), func(h Holder) bool {
		return h == Holder{} || h == c.Replaces || c.Holder.outlives(h)
	})
}

// holdsSeat reports whether the log names this process as its seat's holder, and no other. Only then can no other take the seat unasked.
func (m *Member) holdsSeat() bool {
	return m.config.Machine.Format() < holdersFormat || m.state.lone() ||
		!slices.ContainsFunc(m.possibleHolders(m.id), func(h Holder) bool { return h != m.claim.Holder || h == Holder{} })
}

// ousted reports whether a caller sits in a seat that has gone to another holder, by an entry that it has yet to apply.
func (m *Member) ousted(from *report) bool {
	return from.awake() && from.Head.Era == m.state.Era && from.Head.Commit.Index < m.state.Index && !m.mayHold(from.ID, from.claim)
}

// holdersChange has the leader record the holder of each seat whose process the log does not name, or is nil.
func (m *Member) holdersChange() *SeatChange {
	holders := map[uint64]Holder{}
	for _, id := range m.state.ids() {
		c := m.claim
		if r := m.reportFrom(m.state.Seats[id].Addr); id != m.id {
			if r == nil || r.ID != id || !m.heeds(r) {
				continue
			}
			c = r.claim
		}
		if c.Holder != m.state.Holders[id] && m.mayHold(id, c) {
			holders[id] = c.Holder
		}
	}
	if len(holders) == 0 || m.state.lone() {
		return nil
	}
	return m.withHolders(nil, holders)
}

// withHolders adds holders to a change, which may be nil, unless some member could drop them.
func (m *Member) withHolders(change *SeatChange, holders map[uint64]Holder) *SeatChange {
	if m.config.Machine.Format() < holdersFormat {
		return change
	} else if change == nil {
		change = &SeatChange{}
	}
	change.Holders = holders
	return change
}

func (s *State) applyHolders(change *SeatChange) {
	s.Holders = merged(s.Holders, change.Holders)
	maps.DeleteFunc(s.Holders, func(id uint64, h Holder) bool { _, seated := s.Seats[id]; return !seated || h == Holder{} })
}

// barredFrom returns the ID of the seat that has this process's address and another holder, or 0.
func (m *Member) barredFrom() uint64 {
	if id := m.seatAtOwnAddr(); id != 0 && !m.mayHold(id, m.claim) {
		return id
	}
	return 0
}

// othersCanUnseat reports whether the farm will give a barred member a new seat by itself.
func (m *Member) othersCanUnseat(barred uint64) bool {
	return !m.state.Seats[barred].Voter || m.state.majority(func(id uint64) bool {
		r := m.reportFrom(m.state.Seats[id].Addr)
		return id != barred && r != nil && m.mayHold(id, r.claim)
	})
}

// Replace is the operator's word that the process which held the seat at this one's address is off. It is kept only in memory, so
// call it until it returns nil, which it does once the log names this process. The error says what is awaited.
func (m *Member) Replace() error {
	if id := m.barredFrom(); id != 0 {
		m.config.Logger.Warn("taking the vote of another machine, which the operator says is off", "addr", m.state.Seats[id].Addr)
		m.claim.Replaces = m.state.Holders[id]
		m.sleep()
	}
	switch {
	case m.seated == nil:
		return m.problem()
	case !m.state.Seats[m.id].Voter:
		return errNoVoteYet
	case !m.holdsSeat():
		return m.NoMajority()
	}
	return nil
}

// spendWord ends the operator's word once it has been used, since the old holder may one day get a seat again.
func (m *Member) spendWord() {
	if m.claim.Replaces != (Holder{}) && m.holdsSeat() {
		m.claim.Replaces = Holder{}
	}
}

// NeedsResigning reports whether a new machine would need the operator to take this member's seat, and the other voter could record
// that it need not.
func (m *Member) NeedsResigning() bool {
	return m.seated != nil && m.inPair() && m.config.Machine.Format() >= holdersFormat && m.otherVoter(func(r *report) bool { return r.awake() })
}

// Resign is for a process that is about to stop. It never reads alone again, and has the leader open its seat to any process. That
// includes its own next run, which reads alone only once the log names it again. Resign reports whether both voters know of that.
func (m *Member) Resign() (done bool) {
	if !m.NeedsResigning() {
		return true
	} else if m.holdsSeat() {
		m.claim = claim{Replaces: m.claim.Holder}
		m.callAll()
	}
	return m.claim.Holder == Holder{} && m.state.Holders[m.id] == Holder{} &&
		(m.leader != m.id || m.otherVoter(func(r *report) bool { return r.Head.Commit.Index >= m.state.Index }))
}

// otherVoter reports whether another voter answers, and passes a test.
func (m *Member) otherVoter(test func(*report) bool) bool {
	return slices.ContainsFunc(m.state.voters(), func(id uint64) bool {
		r := m.reportOf(m.state.Seats[id].Addr)
		return id != m.id && r != nil && test(r)
	})
}

var errNoVoteYet = errors.New("this member has no vote until it has caught up with the log")

// notTheHolder describes a member that may not take the seat at its address.
func notTheHolder(addr string) error {
	return fmt.Errorf("%s is on a new machine or disk, and the old one may still have its vote: make sure that the old one is off, "+
		"and run `swarmboot replace %s`", addr, addr)
}
