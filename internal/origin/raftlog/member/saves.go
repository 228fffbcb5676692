package member

import (
	"errors"
	"slices"
	"time"
)

const (
	saveRetry = 250 * time.Millisecond
	slowSave  = 3 * time.Second // a save that takes longer counts as failing
)

var errSlowSave = errors.New("a write to the disk has not returned")

// saves tracks how far the disk is behind the log in memory. Each change of that log has the next version.
type saves struct {
	version   uint64
	needed    uint64 // the version that must be durable before it votes or acknowledges
	durable   uint64
	saving    uint64 // the version that is being saved, or 0
	saveBegan time.Duration
	saveError error
	retryAt   time.Duration
	held      []heldNote
	// displaced are the logs that have yet to be set aside, and displacedAt is the version that replaced the last.
	displaced   []Log
	displacedAt uint64
}

type heldNote struct {
	version, to uint64
	note
}

// changed records a change of the log. Every change is saved soon, but only one that binds the member delays its notes.
func (m *Member) changed(binding bool) {
	m.version++
	if binding {
		m.needed = m.version
	}
}

// SaveAgain has the log saved although it has not changed. The function says whether that is done, or else why it cannot be, if it knows.
func (m *Member) SaveAgain() (saved func() (bool, error)) {
	m.changed(false)
	version := m.version
	return func() (bool, error) {
		if m.durable >= version || !m.log.exists() {
			return true, nil
		}
		return false, m.diskTrouble()
	}
}

func (m *Member) sendOnceSaved(to uint64, n note) {
	if m.durable >= m.needed {
		m.send(to, n)
		return
	}
	if len(m.held) > maxInbox { // Raft repeats what is lost, and the latest acknowledgement covers the earlier ones.
		m.held = slices.Delete(m.held, maxInbox/2, maxInbox/2+1)
	}
	m.held = append(m.held, heldNote{m.needed, to, n})
}

func (m *Member) dueSave() *Log {
	if m.saving != 0 || m.durable == m.version || !m.log.exists() || m.now < m.retryAt {
		return nil
	}
	m.saving, m.saveBegan = m.version, m.now
	log := m.log
	log.Format, log.Backup, log.Emptied = m.config.Machine.Format(), m.Backup(), m.emptied
	return &log
}

// Saved ends a save.
func (m *Member) Saved(err error) {
	if err != nil && m.saveError == nil {
		m.config.Logger.Error("cannot save the log", "err", err)
	} else if err == nil && m.saveError != nil {
		m.config.Logger.Info("the log is saved again")
	}
	version, held := m.saving, m.held
	m.saving, m.saveError, m.held = 0, err, nil
	if err == nil {
		m.durable = version
	} else if m.needed <= version {
		m.retryAt = m.now + saveRetry
	}
	if m.durable >= m.displacedAt {
		m.displaced = nil
	}
	for _, h := range held {
		switch {
		case h.version <= m.durable:
			m.send(h.to, h.note)
		case h.version <= version && h.Probed != nil:
			m.send(h.to, note{Probed: &probe{h.Probed.Session, h.Probed.Number, err.Error()}})
		default:
			m.held = append(m.held, h)
		}
	}
}

// diskTrouble returns why the member cannot save, or nil.
func (m *Member) diskTrouble() error {
	if m.saving != 0 && m.now-m.saveBegan > slowSave {
		return errSlowSave
	}
	return m.saveError
}
