package member

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const cannotSave = " cannot save its log, so make room on its disk or mend it: "

// Status is what a member knows of the log and its members.
type Status struct {
	Run           string   // new for each process
	Self          string   // its address, as the log or its peers have it; "" if it is lone, or does not know yet
	Addrs         []string // all that are known to lead to it
	HasLog, Awake bool
	Leader        string // the leader's address; "" if none is known, or it is lone
	Seats         []Seat
	Away          []string // the members that have lost their seats
	Voteless      []string // those that answer, and have no vote or have yet to wake
	Answering     []string // the runs of those that answer
	Forgotten     []string
	Awaited       []string // whom it waits for, to wake or to found
	Wakes         int      // how often it has woken in this run
	Superseded    bool     // in this run, it has given up a lone log for a better one
	StartedBlank  bool     // this run began with no log that it could read
	AllCurrent    bool     // every member knows its Config.Format
	Problem       error    // what is wrong, and the cure
}

// Status returns the member's.
func (m *Member) Status() Status {
	status := Status{
		Run: m.run, Addrs: slices.Clone(m.addrs), HasLog: m.log.exists(), Awake: m.seated != nil, Seats: m.state.seatList(), Awaited: m.awaited(), Wakes: m.wakes, Problem: m.problem(),
		Superseded: m.superseded, StartedBlank: m.startedBlank,
		AllCurrent: m.allCurrent(), Away: m.state.Away, Forgotten: slices.Collect(maps.Keys(m.state.Forgotten)),
	}
	if id := m.ownSeat(); id != 0 {
		status.Self = m.state.Seats[id].Addr
	} else {
		status.Self = m.state.spelling(m.addrs, cmp.Or(m.ownAddr(), cmp.Or(m.addrs...)))
	}
	for _, a := range m.answers() {
		status.Answering = append(status.Answering, a.From.Run)
	}
	status.Voteless = slices.DeleteFunc(m.state.addrs(), func(addr string) bool {
		if r := m.reportFrom(addr); r != nil {
			return m.state.Seats[r.ID].Voter
		}
		return !m.isSelf(addr) || m.seated != nil && m.state.Seats[m.id].Voter
	})
	if m.seated != nil {
		status.Leader = m.state.Seats[m.leader].Addr
	}
	return status
}

// AlwaysAlone reports whether its log tells of no other member, present or forgotten.
func (m *Member) AlwaysAlone() bool { return m.state.lone() && len(m.state.Forgotten) == 0 }

func (m *Member) awaited() []string {
	switch {
	case m.seated != nil:
		return nil
	case !m.log.exists() || m.state.lone():
		return m.awaitedFounders()
	}
	return slices.Sorted(slices.Values(m.silentVoters()))
}

func (m *Member) problem() error {
	switch stranger := cmp.Or(m.foreignProblem(), m.identityProblem(), m.formatProblem()); {
	case stranger != nil:
		return stranger
	case m.seated == nil:
		return m.wakingProblem()
	case m.diskTrouble() != nil:
		return m.diskProblem()
	case m.failure != nil:
		return fmt.Errorf("cannot give the farm another member: %w", m.failure)
	case !m.state.lone() && (m.leader == 0 || !m.state.majority(m.maySave)):
		return m.NoMajority()
	case !m.state.Seats[m.id].Voter:
		return errNoVoteYet
	}
	return nil
}

func (m *Member) maySave(id uint64) bool {
	r := m.reportFrom(m.state.Seats[id].Addr)
	return r == nil || r.Disk == ""
}

func (m *Member) diskProblem() error {
	return fmt.Errorf("this origin%s%w", cannotSave, m.diskTrouble())
}

func (m *Member) foreignProblem() error {
	const cure = "take it out of peers, or start one of the two on an empty store"
	mine := m.head()
	for _, a := range m.answers() {
		if mine.foreign(a.From.Head) {
			return fmt.Errorf("%s is a member of another farm: %s", a.addr, cure)
		}
	}
	if m.now < m.foreign.until {
		return fmt.Errorf("a member of another farm, at %s, lists this origin: %s", cmp.Or(cmp.Or(m.foreign.addrs...), "an unknown address"), cure)
	}
	if m.torn() {
		return errors.New("this origin's peers are members of different farms: list only one farm's")
	}
	return nil
}

func (m *Member) wakingProblem() error {
	for _, a := range m.answers() {
		if a.From.Failure != "" {
			return fmt.Errorf("%s cannot go on with this origin: %s", a.addr, a.From.Failure)
		}
	}
	switch awaited := m.awaited(); {
	case m.failure != nil:
		return m.failure
	case m.withholding() && m.diskTrouble() != nil:
		return m.diskProblem()
	case slices.ContainsFunc(m.answers(), func(a answer) bool { return a.Forgotten }):
		return errors.New("this origin has been forgotten: stop it, or restart it to rejoin the farm")
	case m.damage != nil && len(awaited) == 0:
		return fmt.Errorf("%w; no other member has the log, so restore the store from a backup, or list the farm's other members in peers", m.damage)
	case len(m.addrs) == 0 && !slices.ContainsFunc(awaited, func(addr string) bool { return m.reportFrom(addr) == nil }):
		return errors.New("no member knows this origin's address: add it to peers")
	case len(awaited) > 0:
		return fmt.Errorf("waiting for %s, which may know of later changes: start it, even on an empty store, or if it is off for good, run `swarmboot forget --force %s`. "+
			"An empty store or --force gives up any change which only the silent members have",
			strings.Join(awaited, " and "), awaited[0])
	case m.barredFrom() != 0 && !m.othersCanUnseat(m.barredFrom()):
		return notTheHolder(m.state.Seats[m.barredFrom()].Addr)
	case m.damagedFounder():
		return errors.New("another member's log is damaged, and none has a copy: restore its store from a backup")
	}
	return errors.New("waiting for the other members to give this origin a seat")
}

// NoMajority returns ErrNoMajority, with the cause.
func (m *Member) NoMajority() error { return fmt.Errorf("%w: %w", ErrNoMajority, m.obstacle()) }

// obstacle says why the log may be unable to answer.
func (m *Member) obstacle() error {
	if m.seated == nil {
		return m.problem()
	}
	var causes []string
	for _, id := range m.state.voters() {
		addr := m.state.Seats[id].Addr
		switch r, l := m.reportFrom(addr), m.links[addr]; {
		case id == m.id:
		case r == nil || l != nil && l.sending != nil && m.now-l.sentAt > recently:
			causes = append(causes, addr+" does not answer, so start it")
		case !r.awake() && r.Head.Era == m.state.Era && !m.mayHold(id, r.claim):
			causes = append(causes, notTheHolder(addr).Error())
		case r.Disk != "":
			causes = append(causes, addr+cannotSave+r.Disk)
		case m.outcomes[id].Number+1 >= m.probes && m.outcomes[id].Failure != "":
			causes = append(causes, addr+cannotSave+m.outcomes[id].Failure)
		case !r.awake():
			causes = append(causes, addr+" is still catching up")
		}
	}
	switch {
	case m.diskTrouble() != nil && len(causes) > 0:
		return fmt.Errorf("%s; %w", strings.Join(causes, "; "), m.diskProblem())
	case m.diskTrouble() != nil:
		return m.diskProblem()
	case len(causes) > 0:
		return errors.New(strings.Join(causes, "; "))
	case m.leader == 0:
		return errors.New("they are choosing a leader, so try again")
	}
	return errors.New("a member or its disk is slow, so try again")
}
