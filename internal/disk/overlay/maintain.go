package overlay

import (
	"time"
)

// pauseAfterFailure keeps a lasting failure, such as a full disk, from costing pass after pass.
const pauseAfterFailure = time.Second

// failure is the last pass of maintenance, if it failed.
type failure struct {
	err error
	at  time.Time
}

func (f failure) recent() bool { return f.err != nil && time.Since(f.at) < pauseAfterFailure }

func (d *Disk) maintainInBackground() {
	var lookAgain <-chan time.Time // nothing announces that the host has room again
	for {
		select {
		case <-d.stop:
			return
		case <-d.wake:
		case <-lookAgain:
		}
		lookAgain = nil
		if d.lacksRoom() {
			lookAgain = time.After(pauseAfterFailure)
		}
		d.fitBudget()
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
// A failure loses nothing.
func (d *Disk) maintainIf(condition func() bool) error {
	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	if !d.check(condition) {
		return nil
	}
	err := d.maintain()
	if err != nil && d.failure.err == nil && !d.closed.Load() {
		d.policy.log.Error("cannot compact the overlay or save its map; trying again each second", "err", err)
	}
	d.failure = failure{err, time.Now()}
	return err
}

func (d *Disk) maintain() error {
	d.pacer.maintaining.Store(true)
	defer d.pacer.maintaining.Store(false)
	if d.check(d.wasteful) {
		if freed, err := d.compact(2); freed || err != nil {
			return err
		}
	}
	return d.saveCheckpoint()
}

// lacksRoom reports whether compaction still lacks the room that it last did. If not, the garbage that it left counts again.
func (d *Disk) lacksRoom() bool {
	if d.check(func() bool { return d.tally.roomWanted == 0 }) {
		return false
	}
	room := d.roomToCompact()
	d.mu.Lock()
	defer d.mu.Unlock()
	if room >= d.tally.roomWanted {
		d.tally.garbageLeft, d.tally.roomWanted = 0, 0
	}
	return d.tally.roomWanted > 0
}
