package member

import (
	"fmt"
	"slices"
	"strings"
)

// A seat is found by its address, and an address can move. This file keeps one process from having two seats, and two from sharing one.

// identity is who this member is, and who it takes the others to be.
type identity struct {
	reached []string // the addresses that have led to it, in its own calls too
	addrs   []string // those of them that are no other member's
	home    string   // that of the seat in which it last woke
	claim   claim
	// admitted has, by address, the run that it last let wake or heeded there. Any other has missed what that run has acknowledged.
	// Holders cannot replace this, since a seat may change hands before the log says so, and an exact clone has its original's.
	admitted map[string]string
}

func (m *Member) isSelf(addr string) bool { return slices.Contains(m.addrs, addr) }

// reachedAt notes that an address has led to this process.
func (m *Member) reachedAt(addr string) {
	if !slices.Contains(m.reached, addr) {
		m.reached = including(m.reached, addr)
		m.chooseAddrs()
		m.callAll()
	}
}

// missedAt notes that another member's address no longer leads to this process.
func (m *Member) missedAt(addr string) {
	if i := slices.Index(m.reached, addr); i >= 0 && !m.isSelf(addr) {
		m.reached = slices.Delete(slices.Clone(m.reached), i, i+1)
	}
}

// chooseAddrs disowns the other members' addresses. If several lead here before it has woken, it cannot know which is its own.
func (m *Member) chooseAddrs() {
	m.addrs = m.reached
	if len(m.reached) < 2 {
		return
	}
	members := m.state.addrs()
	claimed := slices.DeleteFunc(slices.Clone(m.reached), func(addr string) bool { return !slices.Contains(members, addr) })
	if len(claimed) < 2 {
		return
	}
	m.addrs = slices.DeleteFunc(slices.Clone(m.reached), func(addr string) bool { return addr != m.home && slices.Contains(claimed, addr) })
}

// rivalled reports whether another run has a member's address. The one that answers there goes first, so a replacement waits until
// the process that it replaces is off.
func (m *Member) rivalled(from *report) bool {
	addr := m.claimOf(from)
	if m.ousted(from) {
		return true
	} else if run := m.admitted[addr]; from.awake() && run != "" {
		return run != from.Run
	}
	answering := m.reportFrom(addr)
	return answering != nil && answering.Run != from.Run
}

// claimOf returns the address of the seat that a member has or will take in this era, or "".
func (m *Member) claimOf(from *report) string {
	if from.awake() && from.Head.Era != m.state.Era || m.config.Without.Fencing {
		return ""
	}
	return m.state.spelling(from.Addrs, "")
}

// admit lets a caller have its address, unless it has a rival.
func (m *Member) admit(from *report) {
	if !m.state.Seats[m.ownSeat()].Voter { // Others wake without asking it.
		clear(m.admitted)
		return
	}
	if addr := m.claimOf(from); addr != "" && !m.rivalled(from) {
		m.admitted[addr] = from.Run
	}
}

func (m *Member) hasRival() bool {
	return slices.ContainsFunc(m.answers(), func(a answer) bool { return a.Rivalled })
}

func (m *Member) identityProblem() error {
	if misled := slices.DeleteFunc(slices.Clone(m.reached), m.isSelf); len(misled) > 0 {
		return fmt.Errorf("calls to %s reach this origin, which can stand for only one member: make each address lead to its own machine, or forget it",
			strings.Join(misled, " and "))
	} else if m.seated == nil && m.hasRival() {
		return fmt.Errorf("the other members still reach another process at %s: stop that one", m.state.spelling(m.addrs, "this origin's address"))
	}
	return nil
}
