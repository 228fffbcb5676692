package overlay

import (
	"fmt"
	"syscall"
)

var (
	errAtLimit  = fmt.Errorf("has reached its limit, or has too many separate ranges for the host's memory: %w", syscall.ENOSPC)
	errHostFull = fmt.Errorf("has taken its share of the host's disk, whose last free space is for smaller overlays and the node: %w", syscall.ENOSPC)
)

// admit waits until size bytes may be appended. If it succeeds, the caller holds d.appending.
func (d *Disk) admit(size int64, zeroing bool) error {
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
	if d.tryAdmit(size, zeroing) == nil {
		return nil
	}

	d.maintaining.Lock()
	defer d.maintaining.Unlock()
	for freed := true; ; {
		refusal := d.tryAdmit(size, zeroing)
		if refusal == nil {
			return nil
		}
		if !freed {
			return fmt.Errorf("overlay %s, of %d bytes, %w", d.dir, d.Usage(), refusal)
		}
		var err error
		freed, err = d.compact(8) // the guest would be refused otherwise, so even an eighth is worth freeing
		if err != nil {
			return err
		}
	}
}

// tryAdmit takes d.appending, or says why size bytes do not fit.
func (d *Disk) tryAdmit(size int64, zeroing bool) (refusal error) {
	d.appending.Lock()
	switch {
	case !d.check(func() bool { return d.fits(size, zeroing) }):
		refusal = errAtLimit
	case !d.policy.room.take(d.Usage(), size, zeroing):
		refusal = errHostFull
	default:
		return nil
	}
	d.appending.Unlock()
	return refusal
}
