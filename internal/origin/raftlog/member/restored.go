package member

import "time"

// A backup's log may lack any later change, and a farm that has only copies of it cannot find that out from Raft. So the log carries
// a Backup, which goes with it to each member that takes it, and is no part of the state on which members must agree.
// See journal/bugs/X103-every-copy-rolled-back.md.

// A Backup says that a log has come from one. It is zero for any other log.
type Backup struct {
	Taken   time.Time `json:"taken"`
	Pardons uint64    `json:"pardons,omitempty"` // the machine's, then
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
// has committed vouches for the other.
func (m *Member) backupAfterTaking(from *report) Backup {
	if m.Backup().Taken.IsZero() && (m.log.passes(from.Head) || m.head().twins(from.Head)) {
		return Backup{}
	}
	return from.Backup
}

// considerBackup is the same rule for the member whose log stays.
func (m *Member) considerBackup() {
	if m.Backup().Taken.IsZero() {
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

// twins reports whether both are copies of one lone log, with the same changes. Their entries differ, since each start adds some.
func (h head) twins(other head) bool {
	return h.Lone && other.Lone && h.Era == other.Era && h.Mark == other.Mark
}
