package member

import (
	"cmp"
	"slices"
	"time"
)

// A backup's log may lack any later change, and a farm that has only copies of it cannot find that out from Raft. So the log carries
// a Backup, which goes with it to each member that takes it, and is no part of the state on which members must agree.
// The same goes for the log that is left when a majority of the voters have lost theirs. See journal/copied-logs.md.

// A Backup says that a log has come from one. It is zero for any other log.
type Backup struct {
	Taken   time.Time `json:"taken"`
	Pardons uint64    `json:"pardons,omitempty"` // the machine's, then
	// Emptied says that nobody restored a backup. A majority of the voters had lost their logs, and Taken is when a member saw that.
	Emptied bool `json:"emptied,omitempty"`
	// Majority says that a member has seen a majority of the voters without their logs, beside another that may be unaware of it.
	// Whoever hears of such a Backup takes it, and only the operator ends it.
	Majority bool `json:"majority,omitempty"`
}

// Open returns the Backup, or zero once the operator has accepted the loss of what came after it.
func (b Backup) Open(machine Machine) Backup {
	if b.Taken.IsZero() || machine.Pardons() > b.Pardons {
		return Backup{}
	}
	return b
}

// Backup is zero unless its log is from a backup, and neither a member with a log of its own nor the operator has vouched for it.
func (m *Member) Backup() Backup { return m.backup.Open(m.config.Machine) }

// backupAfterTaking returns what its Backup will be once it has another member's log. A log of its own that has all which the other
// has committed vouches for the other. A Backup that it has stays until considerBackup ends it.
func (m *Member) backupAfterTaking(from *report) Backup {
	if m.Backup().Taken.IsZero() && (m.log.passes(from.Head) || m.head().twins(from.Head)) {
		return Backup{}
	}
	return cmp.Or(from.Backup, m.Backup())
}

// considerBackup ends its Backup once a member with a log of its own has all that this one has committed. That proves nothing if the
// voters that have lost their logs are a majority, since they may have made changes by themselves. Every member then takes the Backup.
//
// If there is none, an emptied member makes one. It hears every voter before it wakes, so the first of that majority to wake has seen
// the loss. No other member may judge, since its reports may be of two members that were emptied in turn.
func (m *Member) considerBackup() {
	shared := m.log.exists() && !m.state.lone()
	if m.Backup().Taken.IsZero() {
		backup, lost := m.othersBackup(), shared && m.anyMajority(m.hasLostLog)
		if lost && m.emptied && backup.Taken.IsZero() {
			backup = Backup{Taken: m.config.Now().UTC().Truncate(time.Second), Pardons: m.lastPardons(), Emptied: true, Majority: true}
		}
		if lost && !backup.Taken.IsZero() || shared && backup.Majority {
			m.backup = backup
			m.changed(true)
		}
		return
	}
	// An awake member's reports may be from before the loss, so they must not end a majority's Backup.
	mayHaveLostLog := func(addr string) bool { return m.reportOf(addr) == nil || m.hasLostLog(addr) }
	if m.backup.Majority || shared && m.anyMajority(mayHaveLostLog) {
		return
	}
	for _, a := range m.answers() {
		theirs := a.From.Head
		hasAll := m.log.passes(theirs) && theirs.Last.Index >= m.state.Index && m.log.at(theirs.Last.Index) == theirs.Last
		if a.From.Backup.Taken.IsZero() && (hasAll || m.head().twins(theirs)) {
			m.backup = Backup{}
			m.changed(false)
			return
		}
	}
}

// spreadBackup is for a member that is about to wake, and so has heard every voter. One that has stayed awake may not have.
func (m *Member) spreadBackup() {
	kept := func(seat Seat) bool { return !m.hasLostLog(seat.Addr) }
	if !m.Backup().Taken.IsZero() && m.anyMajority(m.hasLostLog) && slices.ContainsFunc(m.possibleSeats(), kept) {
		m.backup.Majority = true
		m.changed(true)
	}
}

// heedBackup takes a majority's Backup from a request, before the notes in that can confirm a read.
func (m *Member) heedBackup(from *report) {
	if backup := from.Backup.Open(m.config.Machine); backup.Majority && !m.Backup().Majority {
		m.backup = cmp.Or(m.Backup(), backup)
		m.backup.Majority = true
		m.changed(true)
	}
}

// anyMajority reports whether most voters pass a test, before or after any uncommitted entry.
func (m *Member) anyMajority(test func(addr string) bool) bool {
	return m.anySeating(func(trial *State) bool {
		return trial.majority(func(id uint64) bool { return test(trial.Seats[id].Addr) })
	})
}

// lastPardons also counts those in its uncommitted entries, which are for earlier losses.
func (m *Member) lastPardons() uint64 {
	log, machine := m.log, m.config.NewMachine()
	log.Commit = log.lastIndex()
	must(log.replay(machine))
	return machine.Pardons()
}

// reportOf returns the report of the member at an address, which may be this one, or nil unless it has a log of this era.
func (m *Member) reportOf(addr string) *report {
	if m.isSelf(addr) {
		return new(m.report())
	} else if r := m.reportFrom(addr); r != nil && r.Head.Era == m.state.Era {
		return r
	}
	return nil
}

// hasLostLog reports whether a member is on a backup, or has yet to wake on an empty disk. Nothing is lost in an era that has
// only been founded.
func (m *Member) hasLostLog(addr string) bool {
	r := m.reportOf(addr)
	return r != nil && r.Head.used() && (r.Emptied || !r.Backup.Open(m.config.Machine).Taken.IsZero())
}

// othersBackup returns the open Backup of any other member that answers with a used log of this era.
func (m *Member) othersBackup() Backup {
	for _, addr := range m.order {
		if reply := m.links[addr].reply; reply != nil && reply.From.Head.Era == m.state.Era && reply.From.Head.used() {
			if backup := reply.From.Backup.Open(m.config.Machine); !backup.Taken.IsZero() {
				return backup
			}
		}
	}
	return Backup{}
}

// twins reports whether both are copies of one lone log, with the same changes. Their entries differ, since each start adds some.
func (h head) twins(other head) bool {
	return h.Lone && other.Lone && h.Era == other.Era && h.Mark == other.Mark
}
