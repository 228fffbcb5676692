package health

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

const (
	probeFile   = "probe"
	probePeriod = 3 * time.Second
	// probeTimeout is how long a probe may take before the disk counts as hung.
	probeTimeout = 10 * time.Second
	minFree      = 4 << 20
	// minInodes is about what one disk or one publish takes.
	minInodes = 16
)

// Disk keeps trying a daemon's folder, so that asking about it never waits for the device.
type Disk struct {
	FS  vfs.FS
	Dir string
	// Also lists further probe files, in folders that may be mounted apart.
	Also []string
	// Spare, if set, returns the bytes that the daemon would free if it needed them.
	Spare func() int64
	// Check, if set, is a further trial, which every probe makes.
	Check func() error
	Log   *slog.Logger

	mu      sync.Mutex
	began   time.Time // of the probe in progress, or zero
	free    int64
	problem error
}

// Run probes until ctx ends.
func (d *Disk) Run(ctx context.Context) {
	for d.probe(); retry.Sleep(ctx, probePeriod); {
		d.probe()
	}
}

// State returns the free bytes, and what is wrong, if anything. The words stay the same while the problem does.
func (d *Disk) State() (free int64, problem error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.free, cmp.Or(d.hung(), d.problem)
}

// Hung fails while a probe is overdue.
func (d *Disk) Hung() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.hung()
}

func (d *Disk) hung() error {
	if !d.began.IsZero() && time.Since(d.began) > probeTimeout {
		return fmt.Errorf("the disk of %s does not answer", d.Dir)
	}
	return nil
}

func (d *Disk) probe() {
	d.mu.Lock()
	d.began = time.Now()
	d.mu.Unlock()
	free, problem := d.try()
	d.mu.Lock()
	defer d.mu.Unlock()
	if problem != nil && d.problem == nil {
		d.Log.Error("not ready", "err", problem)
	} else if problem == nil && d.problem != nil {
		d.Log.Info("the disk works again", "folder", d.Dir)
	}
	d.began, d.free, d.problem = time.Time{}, free, problem
}

func (d *Disk) try() (free int64, err error) {
	var checked error
	if d.Check != nil {
		checked = d.Check()
	}
	free, _, err = d.FS.Space(d.Dir)
	if err != nil {
		return 0, fmt.Errorf("the disk cannot be read: %w", err)
	}
	if free < minFree && (d.Spare == nil || free+d.Spare() < minFree) {
		return free, fmt.Errorf("the disk of %s is full", d.Dir)
	}
	for _, path := range append([]string{filepath.Join(d.Dir, probeFile)}, d.Also...) {
		if dir := filepath.Dir(path); d.FS.FreeInodes(dir) < minInodes {
			return free, fmt.Errorf("the disk of %s is full: it has no inodes left", dir)
		}
		if err := d.write(path); err != nil {
			return free, fmt.Errorf("the disk cannot be written: %w", err)
		}
	}
	return free, checked
}

// write syncs, since a cached page says nothing of the device. The file stays, so that a backup never sees it vanish.
func (d *Disk) write(path string) error {
	file, err := d.FS.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{'\n'}, 0)
	return errors.Join(err, file.Sync(), file.Close())
}
