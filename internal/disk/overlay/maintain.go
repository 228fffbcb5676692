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
		d.fitBudget()
		// A failure loses nothing, and a guest meets its cause on its own next write or flush.
		if d.maintainIf(d.due) != nil {
			select {
			case <-d.stop:
			case <-time.After(pauseAfterFailure):
			}
		}
	}
}

// fitBudget gives up what an idle overlay holds beyond its part.
func (d *Disk) fitBudget() {
	_ = d.syncIfShortOfFiles()
	d.closeExcess()
	d.appending.Lock()
	defer d.appending.Unlock()
	_ = d.spillExcess()
}

// maintainIf does what is due, if the condition still holds once it is this caller's turn.
func (d *Disk) maintainIf(condition func() bool) error {
	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	if !d.check(condition) {
		return nil
	}
	d.pacer.maintaining.Store(true)
	defer d.pacer.maintaining.Store(false)
	if d.check(d.wasteful) {
		if freed, err := d.compact(2); freed || err != nil {
			return err
		}
	}
	return d.saveCheckpoint()
}
