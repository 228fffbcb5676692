package member

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// missingPeers returns the peers that are silent, or whose logs it must not found over.
func (m *Member) missingPeers() []string {
	mine := m.head()
	return slices.DeleteFunc(slices.Clone(m.peers), func(addr string) bool {
		r := m.reportFrom(addr)
		return m.isSelf(addr) || r != nil && !mine.foreign(r.Head) && r.Head.compare(mine) <= 0
	})
}

// excused reports whether a founding need not wait for an address.
func (m *Member) excused(addr string) bool {
	return m.isSelf(addr) || !m.awaits(addr) && m.tried(addr)
}

// awaits reports whether a lone origin that starts with this peer waits for it. A disk on which the peer is forgotten may be from
// before its return, and no other voter can show that. So while the operator still lists the peer, only their word in this run excuses it.
func (m *Member) awaits(peer string) bool {
	_, forgotten := m.state.Forgotten[peer]
	return (!forgotten || m.startedAlone && slices.Contains(m.config.Peers, peer)) && !m.isSelf(peer)
}

// withholding reports whether it has just given seats to others, and a crash would make it a lone origin again.
// Until that is saved it shows nobody the log, so it is still the only member that knows anything.
func (m *Member) withholding() bool { return m.durable < m.withheldUntil }

// founders returns one answer for each member that is ready to be given a seat in a new era.
func (m *Member) founders() (ready []answer) {
	mine := m.head()
	for _, a := range m.answers() {
		r := &a.From
		waits := r.awake() || len(m.unmet(r)) > 0
		repeated := slices.ContainsFunc(ready, func(b answer) bool { return b.From.Run == r.Run })
		if m.links[a.addr].seeded && !mine.foreign(r.Head) && !repeated && (m.forcing != "" || !waits && !m.state.keepsOut(r.Run)) {
			ready = append(ready, a)
		}
	}
	return ready
}

// awaitedFounders returns the peers without which a member that has no log, or a lone origin's, does not go on.
func (m *Member) awaitedFounders() (awaited []string) {
	founders := m.founders()
	var indirect []string // the peers that answer but are not ready, or else those for which they wait
	for _, addr := range m.peers {
		switch r := m.reportFrom(addr); {
		case m.excused(addr):
		case r == nil:
			awaited = including(awaited, addr)
		case !slices.ContainsFunc(founders, func(a answer) bool { return a.From.Run == r.Run }):
			indirect = including(indirect, cmp.Or(cmp.Or(m.unmet(r)...), addr))
		}
	}
	if len(awaited) == 0 {
		return indirect
	}
	return awaited
}

// unmet returns the peers that another member is missing, and this one cannot vouch for.
func (m *Member) unmet(r *report) []string {
	return slices.DeleteFunc(slices.Clone(r.Missing), func(addr string) bool { return m.excused(addr) || m.reportFrom(addr) != nil })
}

// considerFounding is for a member that has no log or a lone origin's, and knows of none better.
// Among members with equal logs, one that is awake founds, and otherwise the one with the lowest run.
func (m *Member) considerFounding() {
	founders, mine := m.founders(), m.head()
	if m.seated == nil {
		goesFirst := func(a answer) bool {
			return a.From.Head.compare(mine) == 0 && (a.From.awake() || a.From.Run < m.run)
		}
		if len(m.awaitedFounders()) > 0 || slices.ContainsFunc(m.answers(), goesFirst) {
			return
		}
	}
	switch {
	case len(founders) > 0 || !m.log.exists():
		m.found(founders, nil)
	case m.seated == nil:
		m.wake()
	default:
		m.failure = nil
	}
}

// Force has the member begin a new epoch with those that answer, on the operator's word that addr and the silent ones are off.
func (m *Member) Force(addr string) error {
	if _, forgotten := m.state.Forgotten[addr]; forgotten && m.seated != nil && m.seatOf(addr) == 0 {
		return nil
	}
	if !slices.Contains(m.named(), addr) && m.seatOf(addr) == 0 && !slices.Contains(m.Status().Awaited, addr) {
		return fmt.Errorf("%s is neither a member of this farm nor among this origin's peers", addr)
	}
	if !m.log.exists() && m.damage != nil {
		return m.problem()
	}
	m.forcing, m.failure, m.foundAt, m.startedAlone = addr, nil, 0, false
	m.sleep()
	return nil
}

func (m *Member) considerForcing(better []answer) {
	if slices.ContainsFunc(m.order, func(addr string) bool { return !m.tried(addr) }) {
		return
	}
	goesOn := m.state.majority(func(id uint64) bool {
		r := m.reportFrom(m.state.Seats[id].Addr)
		return r != nil && r.awake() && r.Head.Era == m.state.Era
	})
	if goesOn || len(better) > 0 { // The others need no new epoch, and one would lose their changes.
		m.forcing = ""
		return
	}
	forget := m.forgetting(m.forcing)
	founders := slices.DeleteFunc(m.founders(), func(a answer) bool { return a.From.Run == forget[m.forcing] })
	for _, addr := range m.order {
		if m.reportFrom(addr) == nil {
			forget[addr] = ""
		}
	}
	if m.found(founders, forget) || m.failure != nil {
		m.forcing = ""
	}
}

// mayHaveBeenOutvoted reports whether the silent voters could have made a change that the others lack, before or after any uncommitted
// entry. They may have had the help of one that has yet to wake, since its disk may be old or emptied.
func (m *Member) mayHaveBeenOutvoted() bool {
	if m.state.lone() { // Its log may be from before the peers that it has been waiting for joined.
		return m.wakes == 0
	}
	silent := m.silentVoters()
	return m.anySeating(func(trial *State) bool {
		isSilent := func(id uint64) bool { return slices.Contains(silent, trial.Seats[id].Addr) }
		return trial.majority(isSilent) || slices.ContainsFunc(trial.voters(), func(helper uint64) bool {
			return !m.hasWoken(trial.Seats[helper].Addr) && trial.majority(func(id uint64) bool { return id == helper || isSilent(id) })
		})
	})
}

// anySeating reports whether the seats pass a test, before or after any uncommitted entry. The trial has only seats.
func (m *Member) anySeating(test func(trial *State) bool) bool {
	trial := State{Seats: m.state.Seats}
	for _, entry := range m.uncommitted() {
		if entry.Change == nil {
			continue
		} else if test(&trial) {
			return true
		}
		trial.Seats = maps.Clone(trial.Seats)
		if change := entry.Change; change.Seat != nil {
			trial.Seats[change.ID] = *change.Seat
		} else {
			delete(trial.Seats, change.ID)
		}
	}
	return test(&trial)
}

// hasWoken reports whether the member at an address is known to have caught up since it started.
func (m *Member) hasWoken(addr string) bool {
	if m.isSelf(addr) {
		return m.wakes > 0
	}
	r := m.reportFrom(addr)
	return r != nil && r.awake()
}

// ownAddr returns an address at which others have reached it, by preference one that its peers list too.
func (m *Member) ownAddr() string {
	for _, addr := range slices.Concat(m.peers, m.called) {
		if slices.Contains(m.called, addr) && m.isSelf(addr) {
			return addr
		}
	}
	return ""
}

// damagedFounder reports whether some member had a log that it cannot read, while none has been found.
func (m *Member) damagedFounder() bool {
	return !m.log.exists() && (m.damage != nil || slices.ContainsFunc(m.answers(), func(a answer) bool { return a.From.Damaged }))
}

// found begins a new era, with a vote for itself and each of the others. It then wakes in that era as in any other.
func (m *Member) found(others []answer, forget map[string]string) bool {
	self := ""
	if len(others) > 0 {
		self = m.state.spelling(m.addrs, m.ownAddr())
	}
	if len(others) > 0 && self == "" || m.damagedFounder() || len(others) > 0 && m.now < m.foundAt {
		return false
	}
	outvoted := forget != nil && m.mayHaveBeenOutvoted()
	if m.seated == nil { // Any of these entries may have been committed.
		m.commitTo(m.log.lastIndex())
	}
	base := State{
		Era: m.state.Era, Point: Point{m.log.Term + 1, m.log.lastIndex() + uint64(len(others)) + 1}, Commands: m.state.Commands,
		Seats: map[uint64]Seat{1: {self, true}}, Forgotten: merged(m.state.Forgotten, forget),
	}
	base.Away = slices.DeleteFunc(m.state.addrs(), func(addr string) bool { return addr == "" || m.isSelf(addr) })
	seeds := map[string][]byte{self: m.seed}
	for i, a := range others {
		addr := m.state.spelling(a.From.Addrs, a.addr)
		base.Seats[uint64(i+2)], seeds[addr] = Seat{addr, true}, a.Seed
		for _, alias := range a.From.Addrs {
			delete(base.Forgotten, alias)
		}
	}
	base.tidyAway()
	if m.log.exists() {
		base.Machine = m.config.Machine.Snapshot()
	} else {
		base.Era.Log = fmt.Sprintf("%016x", m.config.Rand.Uint64())
	}
	base.Era.Epoch, base.Era.Draw, base.Era.Start = base.Era.Epoch+1, m.config.Rand.Uint64(), base.Index
	couldGoOnAlone := m.state.lone() && len(others) > 0 && !slices.ContainsFunc(m.config.Peers, m.awaits)
	err := m.checkCopies(others)
	if err == nil && (!m.log.exists() || m.state.lone() && len(others) > 0) {
		base.Machine, err = m.config.Found(base.Machine, seeds)
	}
	if err == nil && outvoted && m.config.Outvoted != nil {
		base.Machine, err = m.config.Outvoted(base.Machine)
	}
	if err == nil {
		err = m.take(Log{Base: base, Term: base.Term, Commit: base.Index})
	}
	m.failure = err
	if err != nil {
		m.foundAt = m.now + idlePause
		return false
	}
	m.config.Logger.Info("founded the log", "log", base.Era.Log, "epoch", base.Era.Epoch, "members", len(base.Seats))
	m.changed(true)
	if couldGoOnAlone {
		m.withheldUntil = m.needed
	}
	if m.seated != nil {
		m.sleep()
	}
	m.callAll()
	if len(others) == 0 {
		m.wake()
	}
	return true
}
