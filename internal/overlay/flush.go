package overlay

import (
	"fmt"
	"io/fs"
	"slices"
	"time"
)

func (d *Disk) usable() error {
	if d.closed.Load() {
		return fs.ErrClosed
	}
	return d.syncFailure()
}

func (d *Disk) syncFailure() error {
	if err := d.broken.Load(); err != nil {
		return *err
	}
	return nil
}

// Flush makes every finished write survive a power loss. Concurrent flushes share one sync.
// After a sync has failed, every flush and write fails until the overlay is opened again.
func (d *Disk) Flush() error {
	d.mu.RLock()
	target := d.end
	d.mu.RUnlock()
	if d.durable.Load() < target {
		d.syncing.Lock()
		defer d.syncing.Unlock()
	}
	if err := d.usable(); err != nil || d.durable.Load() >= target {
		return err
	}
	return d.syncLog()
}

// syncLog makes the whole log durable. The caller holds d.syncing.
func (d *Disk) syncLog() error {
	d.mu.RLock()
	log, end := d.segments, d.end
	d.mu.RUnlock()
	durable := d.durable.Load()
	if err := d.syncFailure(); err != nil || end == durable {
		return err
	}
	began := time.Now()
	if err := d.syncSince(log, durable); err != nil {
		// The kernel may have dropped the pages that it could not write; a retry would succeed.
		failure := fmt.Errorf("overlay %s could not be synced: %w", d.dir, err)
		d.broken.Store(&failure)
		return failure
	}
	d.worthPadding.Store(end-durable < d.policy.padding/2 && time.Since(began) >= d.policy.slowSync)
	d.setDurable(end)
	return nil
}

// syncSince syncs the files that reach past pos, and the names of those that may be new.
func (d *Disk) syncSince(log segments, pos int64) error {
	for _, s := range slices.Backward(log) {
		if err := s.file.Sync(); err != nil {
			return err
		}
		if s.start <= pos {
			break
		}
	}
	if len(log) == 0 || log[len(log)-1].start >= pos {
		return d.fs.SyncDir(d.dir)
	}
	return nil
}
