package overlay

import (
	"time"
)

const pauseAfterFailure = time.Second

func (d *Disk) maintainInBackground() {
	for {
		select {
		case <-d.stop:
			return
		case <-d.wake:
		}
		// A failure loses nothing, and a guest meets its cause on its own next write or flush.
		if d.maintainIf(d.due) != nil {
			select {
			case <-d.stop:
			case <-time.After(pauseAfterFailure):
			}
		}
	}
}

// maintainIf does what is due, if the condition still holds once it is this caller's turn.
func (d *Disk) maintainIf(condition func() bool) error {
	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	if !d.check(condition) {
		return nil
	}
	if d.check(d.fragmented) {
		if err := d.joinExtents(); err != nil {
			return err
		}
	}
	if d.check(func() bool { return d.wasteful(1) }) {
		if freed, err := d.compact(2); freed || err != nil {
			return err
		}
	}
	return d.saveCheckpoint()
}

// squeeze frees what it can for a guest at its limit, and reports whether it freed anything.
// Like all below, it needs d.maintaining.
func (d *Disk) squeeze() (bool, error) {
	if d.check(func() bool { return d.extents.count() >= max(d.policy.maxExtents, d.tally.extentsLeft+1) }) {
		return true, d.joinExtents()
	}
	return d.compact(8)
}
