package overlay

import (
	"errors"
	"fmt"
	"syscall"
)

var (
	errAtLimit  = fmt.Errorf("has reached its limit, or has too many separate ranges for the host's memory: %w", syscall.ENOSPC)
	errHostFull = fmt.Errorf("has taken its share of the host's disk, whose last free space is for smaller overlays and the node: %w", syscall.ENOSPC)
)

// purpose says how far a record may go into the reserves. Whatever one purpose has used up, the next still has room.
type purpose int64

const (
	writing purpose = iota
	zeroing
	freeing // zeroing that gives back far more than its record takes
)

// purposeOfZeroing looks at only as much of the map as it needs.
func (d *Disk) purposeOfZeroing(off, length int64) purpose {
	var gain int64
	err := d.walk(off, off+length, func(e extent) error {
		gain += e.cost() + extentSize
		if gain >= chunkSize {
			return errFound
		}
		return nil
	})
	if errors.Is(err, errFound) {
		return freeing
	}
	return zeroing
}

// admit waits until size bytes may be appended. If it succeeds, the caller holds d.appending.
func (d *Disk) admit(size int64, p purpose) error {
	d.mu.RLock()
	headroom := d.headroom()
	d.mu.RUnlock()
	d.pacer.rest(float64(size+replayPerRecord)/float64(d.policy.slack), headroom)
	if headroom <= 0 {
		// If the disk is at fault, the write will find that out. A lasting failure must not cost each write a pass.
		_ = d.maintainIf(func() bool { return d.overdue() && !d.failure.recent() })
	}
	if err := d.syncIfShortOfFiles(); err != nil {
		return err
	}
	if d.tryAdmit(size, p) == nil {
		return nil
	}

	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	for freed := true; ; {
		refusal := d.tryAdmit(size, p)
		if errors.Is(refusal, errHostFull) && !freed { // a neighbour's pass gives back more than it has set aside
			for _, ended := range d.policy.room.passesUnderWay() {
				<-ended
			}
			refusal = d.tryAdmit(size, p)
		}
		if refusal == nil {
			return nil
		}
		if !freed {
			return fmt.Errorf("overlay %s, of %d bytes, %w", d.dir, d.Usage(), refusal)
		}
		var err error
		freed, err = d.makeRoom()
		if err != nil {
			return err
		}
	}
}

// tryAdmit takes d.appending, or says why size bytes do not fit.
func (d *Disk) tryAdmit(size int64, p purpose) (refusal error) {
	d.appending.Lock()
	switch {
	case !d.check(func() bool { return d.fits(size, p) }):
		refusal = errAtLimit
	case p != freeing && !d.policy.room.take(d.claim(), size): // freeing may use the host's reserve
		refusal = errHostFull
	default:
		return nil
	}
	d.appending.Unlock()
	return refusal
}

// claim is the usage by which the Room judges this overlay. It makes the Room keep the next checkpoint's size free as well.
func (d *Disk) claim() int64 {
	d.mu.RLock()
	next := d.nextCheckpoint()
	d.mu.RUnlock()
	return d.Usage() + timesFree*next
}
