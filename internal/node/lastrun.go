package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// This file has the evidence that one run of the node leaves the next, that every client of its disks has a marker.
// Package clients explains what follows without it.

const (
	// stoppedFile is left by a node that stops with no marker owed.
	stoppedFile = "stopped"
	// hostPIDsFile says that the markers of version 1 have PIDs of the host's own namespace.
	hostPIDsFile = "host-pids"
)

// lastRun is what a starting node finds of the run before it.
type lastRun struct {
	stopped, sealed, rebooted bool
}

func (n *Node) findLastRun() lastRun {
	run := records.LastRun(vfs.OS, n.path())
	n.seal = n.sealOf(run)
	_, err := os.Stat(n.path(stoppedFile))
	return lastRun{stopped: err == nil, sealed: n.seal.Found(), rebooted: run.Boot != "" && process.Boot() != "" && run.Boot != process.Boot()}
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

func (n *Node) sealOf(run records.Run) *clients.Seal {
	if n.config.SharedMemory == "" || run.Seal == "" {
		return &clients.Seal{}
	}
	return &clients.Seal{Path: run.SealPath(n.config.SharedMemory)}
}

// beginRun replaces the last run's evidence with this one's. It comes after all sockets, which have the first call on a full host's inodes.
// A seal that was not found may still exist in some other container, so the new one gets a new name.
func (n *Node) beginRun(last lastRun) {
	defer close(n.begun)
	for _, v := range n.allVMs() {
		v.clients.NoteAgain()
	}
	var unsealed error
	if !last.sealed || last.rebooted {
		run := records.Run{Boot: process.Boot(), Seal: rand.Text()}
		_ = n.seal.Break() // no record will name it
		n.seal = n.sealOf(run)
		unsealed = n.dir.Reserve.Do(func() error { return records.SetRun(vfs.OS, n.path(), run) })
		if unsealed != nil {
			n.seal, n.staleEvidence = &clients.Seal{}, records.DropRun(vfs.OS, n.path())
		}
	}
	if err := cmp.Or(unsealed, n.seal.Follow(n.owesMarker)); err != nil {
		n.log.Warn("if the node is killed, a plain detach will spare its disks, since it cannot leave its next run a sign", "err", err)
	}
	if last.stopped {
		err := n.dir.Reserve.Do(func() error { return vfs.OS.Remove(n.path(stoppedFile)) })
		n.staleEvidence = errors.Join(n.staleEvidence, err, vfs.OS.SyncDir(n.path()))
	}
}

// withdrawEvidence must succeed before a client is served whose marker is owed.
func (n *Node) withdrawEvidence(ctx context.Context) error {
	select {
	case <-n.begun:
	case <-ctx.Done():
		return net.ErrClosed
	}
	if err := cmp.Or(n.staleEvidence, n.seal.Break()); err != nil {
		return fmt.Errorf("the node can note the disk's use neither in its folder nor anywhere else: %w", err)
	}
	return nil
}

func (n *Node) owesMarker() bool {
	return slices.ContainsFunc(n.allVMs(), func(v *vm) bool { return v.clients.Unnoted() })
}

// endRun must follow closeVMs. If the data folder takes no file, the seal stays in its place.
func (n *Node) endRun() error {
	if n.owesMarker() {
		return n.seal.Break()
	}
	file, err := vfs.OS.OpenFile(n.path(stoppedFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil && errors.Join(file.Close(), vfs.OS.SyncDir(n.path())) == nil {
		_ = n.seal.Break() // one that stays says the same
	} else {
		_ = n.seal.Follow(n.owesMarker) // without it, the disks are in doubt
	}
	return nil
}

// v1Namespace is the PID namespace of the markers of version 1, which do not name theirs.
func (n *Node) v1Namespace() uint64 {
	if _, err := os.Stat(n.path(hostPIDsFile)); err == nil {
		return process.HostNamespace
	}
	return process.Namespace()
}
