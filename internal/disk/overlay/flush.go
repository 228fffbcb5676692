package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"swarmboot/internal/platform/vfs"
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

func (d *Disk) logEnd() int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.end
}

// Flush makes every finished write survive a power loss, and any later loss of it be noticed. Concurrent flushes share one sync.
// After a sync has failed, every flush and write fails until the overlay is opened again.
func (d *Disk) Flush() error {
	d.mu.Lock()
	d.flushes.flushed()
	d.mu.Unlock()
	return d.flush()
}

// flush is Flush for the overlay's own needs, which say nothing of the guest's habits.
func (d *Disk) flush() error {
	target := d.logEnd()
	if d.marked.Load() < target {
		d.syncing.Lock()
		defer d.syncing.Unlock()
	}
	if err := d.usable(); err != nil || d.marked.Load() >= target {
		return err
	}
	return d.syncLog()
}

// syncLog makes the whole log durable, and then the mark, which must never be ahead of it. The caller holds d.syncing.
func (d *Disk) syncLog() error {
	if err := d.syncRecords(); err != nil {
		return err
	}
	return d.syncMark()
}

func (d *Disk) syncRecords() error {
	d.mu.RLock()
	log, end := d.segments, d.end
	d.mu.RUnlock()
	durable := d.durable.Load()
	if err := d.syncFailure(); err != nil || end == durable {
		return err
	}
	began, head := time.Now(), log[len(log)-1]
	grown := head.start >= durable // the log has a new segment
	err := syncSince(log, durable)
	if err == nil && grown {
		err = d.fs.SyncDir(d.dir)
	}
	if err != nil {
		return d.failedSync(err)
	}
	d.worthPadding.Store(end-durable < d.policy.padding/2 && time.Since(began) >= d.policy.slowSync)
	d.durable.Store(end)
	if grown {
		d.syncedBefore(head.start)
	}
	return nil
}

// failedSync breaks the overlay, since the kernel may have dropped the pages that it could not write, and a retry would succeed.
func (d *Disk) failedSync(err error) error {
	failure := fmt.Errorf("overlay %s could not be synced: %w", d.dir, err)
	if !errors.Is(err, vfs.ErrSyncNotTried) {
		d.broken.Store(&failure)
	}
	return failure
}

// syncSince syncs the files that reach past pos.
func syncSince(log segments, pos int64) error {
	for _, s := range slices.Backward(log) {
		if err := s.unsynced().Sync(); err != nil || s.start <= pos {
			return err
		}
	}
	return nil
}
