package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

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
func (d *Disk) Flush() error { return d.flushQuickly() }

func (d *Disk) flushQuickly() error {
	return d.syncUntil(&d.flushed, func() error {
		if done, err := d.syncAhead(); done || err != nil {
			return err
		}
		return d.syncLog()
	})
}

// flush is Flush for the overlay's own needs, which the WAL does not meet: the log itself is durable afterwards.
func (d *Disk) flush() error { return d.syncUntil(&d.marked, d.syncLog) }

// syncUntil calls sync under d.syncing, unless a position has reached what is now the end of the log.
func (d *Disk) syncUntil(reached *atomic.Int64, sync func() error) error {
	target := d.logEnd()
	if reached.Load() < target {
		d.syncing.Lock()
		defer d.syncing.Unlock()
	}
	if err := d.usable(); err != nil || reached.Load() >= target {
		return err
	}
	return sync()
}

// noteFlushed lets the flushes up to a position return. The caller holds d.syncing.
func (d *Disk) noteFlushed(pos int64) {
	d.raiseWatermark(pos)
	d.flushed.Store(max(pos, d.flushed.Load()))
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
	head := log[len(log)-1]
	grown := head.start >= durable // the log has a new segment
	err := syncSince(log, durable)
	if err == nil && grown {
		err = d.fs.SyncDir(d.dir)
	}
	if err != nil {
		return d.failedSync(err)
	}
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
