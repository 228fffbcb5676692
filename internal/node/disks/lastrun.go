package disks

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// This file keeps the evidence by which one run of the node tells the next that every client of its disks has a marker.
// Without that evidence, the disks are in doubt: see package clients.

const (
	// stoppedFile is left by a node that stops with no marker owed.
	stoppedFile = "stopped"
	// hostPIDsFile says that the markers of version 1 have PIDs of the host's own namespace.
	hostPIDsFile = "host-pids"
)

// lastRun is what a starting node finds of the run before it.
type lastRun struct {
	stopped, sealed, rebooted bool
	notedAllTrouble           bool
	ended                     time.Time // the zero time if unknown; Serve sets it
}

func (t *Table) findLastRun() lastRun {
	run := records.LastRun(vfs.OS, t.dir.Path())
	t.seal = t.sealOf(run)
	_, err := os.Stat(t.dir.Path(stoppedFile))
	last := lastRun{stopped: err == nil, sealed: t.seal.Found(), rebooted: run.Boot != "" && process.Boot() != "" && run.Boot != process.Boot()}
	// A seal beside the file of a stop is the later of the two, if that file could not be removed.
	last.notedAllTrouble = last.sealed && clients.Unblemished(t.seal.Path) || !last.sealed && clients.Unblemished(t.dir.Path(stoppedFile))
	return last
}

func (l lastRun) past() clients.Past {
	switch {
	case l.rebooted:
		return clients.Rebooted
	case l.stopped, l.sealed:
		return clients.Noted
	default:
		return clients.MaybeUnnoted
	}
}

func (t *Table) sealOf(run records.Run) *clients.Seal {
	if t.config.SharedMemory == "" || run.Seal == "" {
		return &clients.Seal{Blemished: t.owesTrouble}
	}
	return &clients.Seal{Path: run.SealPath(t.config.SharedMemory), Blemished: t.owesTrouble}
}

// BeginRun replaces the last run's evidence with this one's. Call it once all sockets exist, since they need a full host's last inodes more.
// A seal that was not found may still exist in some other container, so the new one gets a new name.
func (t *Table) BeginRun() {
	defer t.noteBegun()
	for _, v := range t.allVMs() {
		v.clients.NoteAgain()
	}
	var unsealed error
	if !t.last.sealed || t.last.rebooted {
		run := records.Run{Boot: process.Boot(), Seal: rand.Text()}
		_ = t.seal.Break() // the new record will not name the old seal
		t.seal = t.sealOf(run)
		unsealed = t.dir.Reserve.Do(func() error { return records.SetRun(vfs.OS, t.dir.Path(), run) })
		if unsealed != nil {
			t.seal, t.staleEvidence = t.sealOf(records.Run{}), records.DropRun(vfs.OS, t.dir.Path())
		}
	}
	if err := cmp.Or(unsealed, t.seal.Follow(t.owesMarker)); err != nil {
		t.log.Warn("if the node is killed, a plain detach will spare its disks, since it cannot leave its next run a sign", "err", err)
	}
	if t.last.stopped {
		err := t.dir.Reserve.Do(func() error { return vfs.OS.Remove(t.dir.Path(stoppedFile)) })
		t.staleEvidence = errors.Join(t.staleEvidence, err, vfs.OS.SyncDir(t.dir.Path()))
	}
}

// followSealOnceBegun leaves the seal to EndRun if the node stops before its run has begun.
func (t *Table) followSealOnceBegun() {
	if t.awaitBegin(t.tasks.Context()) {
		t.followSeal()
	}
}

// awaitBegin reports whether BeginRun had returned by the time that ctx ended.
func (t *Table) awaitBegin(ctx context.Context) bool {
	select {
	case <-t.begun.Done():
	case <-ctx.Done():
	}
	return t.begun.Err() != nil
}

// followSeal brings the seal up to date. BeginRun has logged why it cannot be made, and without it the next run is in doubt, which is safe.
func (t *Table) followSeal() { _ = t.seal.Follow(t.owesMarker) }

// withdrawEvidence removes every sign that all clients have markers. It must succeed before a client without one is served.
func (t *Table) withdrawEvidence(ctx context.Context) error {
	if !t.awaitBegin(ctx) {
		return net.ErrClosed
	}
	if err := cmp.Or(t.staleEvidence, t.seal.Break()); err != nil {
		return fmt.Errorf("the node can note the disk's use neither in its folder nor anywhere else: %w", err)
	}
	return nil
}

func (t *Table) owesMarker() bool {
	return slices.ContainsFunc(t.allVMs(), func(v *vm) bool { return v.clients.Unnoted() })
}

// EndRun leaves the evidence of a clean stop, unless a marker is owed. It must follow StopServing.
// If the data folder takes no new file, the seal stays as that evidence.
func (t *Table) EndRun() error {
	if t.owesMarker() {
		return t.seal.Break()
	}
	file, err := vfs.OS.OpenFile(t.dir.Path(stoppedFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, t.seal.Mode())
	if err == nil && errors.Join(file.Close(), vfs.OS.SyncDir(t.dir.Path())) == nil {
		_ = t.seal.Break() // a seal that cannot be removed is still true
	} else {
		t.followSeal()
	}
	return nil
}

// v1Namespace is the PID namespace of the markers of version 1, which do not name theirs.
func (t *Table) v1Namespace() uint64 {
	if _, err := os.Stat(t.dir.Path(hostPIDsFile)); err == nil {
		return process.HostNamespace
	}
	return process.Namespace()
}
