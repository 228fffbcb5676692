package disks

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/node/ledger"
	"swarmboot/internal/node/mounts"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/process"
)

// This file keeps the disks' ledgers up to date.

// longestRedial is the longest pause between QEMU's attempts to reconnect. It doubles up to that, from a second.
const longestRedial = 16 * time.Second

// beforeLedgers is told only to a commit, since it is no sign that the host has failed.
var beforeLedgers = nodeapi.Trouble{Kind: nodeapi.Unknown, Earlier: true, Message: "it was made by a release before 0.6.0, which kept no record of failed requests"}

// unservedFile is told only to a commit too, since whoever ends a guest together with its file's processes leaves the same sign.
var unservedFile = nodeapi.Trouble{Kind: nodeapi.Lost, Message: "its file lost its server while a process had it open, so writes may have failed"}

// trouble lists how the host has failed the VM's guests. It is never nil, so that JSON shows a list.
func (v *vm) trouble(activity originapi.VM) []nodeapi.Trouble {
	all := []nodeapi.Trouble{}
	if v.boot != nil {
		all = append(all, v.boot.Trouble(activity)...) // these have the latest figures
	} else if v.refused != nil && !v.detaching() {
		all = append(all, nodeapi.Trouble{Kind: nodeapi.Refused, Message: fmt.Sprintf("the disk is not served: %v", v.refused)})
	}
	for _, noted := range v.ledger.Trouble(!v.record.Kept) {
		if !slices.ContainsFunc(all, func(t nodeapi.Trouble) bool { return t.Kind == noted.Kind }) {
			all = append(all, noted)
		}
	}
	return all
}

// noteTrouble must come before a guest hears of a failure. What befalls the readers of a kept disk does it no harm.
func (t *Table) noteTrouble(v *vm, trouble nodeapi.Trouble) {
	if !v.record.Kept {
		v.ledger.Note(trouble)
		t.secure(v.ledger)
	}
}

// FileFailed notes trouble that a file's server reports.
func (t *Table) FileFailed(ctx context.Context, f nodeapi.FileFailure) (nodeapi.Disk, error) {
	return withVM(ctx, t, f.VM, func(ctx context.Context, v *vm) (nodeapi.Disk, error) {
		if v == nil || !slices.Contains(t.nbdSockets(v.record), f.Socket) {
			return nodeapi.Disk{}, nodeapi.NoDisk.Errorf("VM %s has no disk with that socket", f.VM)
		}
		if err := nodeapi.CallerOf(ctx).May(f.VM, v.record.User); err != nil {
			return nodeapi.Disk{}, err
		}
		t.noteTrouble(v, nodeapi.Trouble{Kind: nodeapi.FailedWrites, Message: fmt.Sprintf("the disk's file refused a write: %.200q", f.Message)})
		return t.describe(v), nil
	})
}

// noteStall copies a stall to the ledger. No event marks one, since it may still be going on.
func (v *vm) noteStall() {
	if v.boot == nil || v.record.Kept {
		return
	}
	if stall, stalled := v.boot.Stall(); stalled {
		v.ledger.Note(stall)
	}
}

// renewSockets makes any deleted socket again. A guest may have failed to connect meanwhile, which leaves the disk as it was.
func (v *vm) renewSockets() error {
	v.noteLostSocket()
	return v.sockets.renew()
}

func (v *vm) noteLostSocket() {
	if v.record.Job != nil && v.sockets.lost() {
		v.ledger.Note(nodeapi.Trouble{Kind: nodeapi.Stall, Message: "a socket of the disk was deleted, so for a while no guest could connect"})
	}
}

// secure has a changed ledger saved, without waiting for the device. If the node ends first, its next run finds the seal blemished or broken.
func (t *Table) secure(l *ledger.Ledger) {
	if l.Owed() {
		t.followSealOnceBegun()
	}
	if !l.Unsaved() {
		return
	}
	_, end, err := t.tasks.Begin(context.Background())
	if err != nil { // StopServing saves it
		return
	}
	go func() {
		defer end()
		l.TrySave() // the sweep tries again
		t.followSealOnceBegun()
	}()
}

func (t *Table) owesTrouble() bool {
	return slices.ContainsFunc(t.allVMs(), func(v *vm) bool { return v.ledger.Owed() })
}

// noteRestart notes what the last run's end may have done to a disk's guests. It must come before their markers are pruned.
func (t *Table) noteRestart(v *vm) {
	if !v.record.Kept {
		v.ledger.Await(v.clients.Stranded(), later(t.last.ended, v.record.Since()))
	}
	if !t.last.notedAllTrouble && (!v.record.Kept || v.record.OwesTrouble) {
		v.ledger.Note(nodeapi.Trouble{Kind: nodeapi.Unknown, Message: "the node's last run left no sign that it had noted every request that failed"})
	}
	v.ledger.TrySave()
}

// notingPass tells a disk's ledger of a connection's handshake, its first write and its end, and the watermark of its end.
type notingPass struct {
	device.Pass
	arrived, writes, vanishes, left func()
}

func (t *Table) noting(pass device.Pass, v *vm, c *continuity, slot int, peer net.Conn, guest process.ID, away time.Duration) device.Pass {
	latest := func() *vm { return cmp.Or(t.vmNamed(v.record.Name), v) }
	waited := func() bool {
		disk := nodeapi.Disk{VM: v.record.Name}
		for _, d := range v.record.Disks {
			disk.Disks = append(disk.Disks, nodeapi.NamedDisk{Name: d.Name})
		}
		disk = t.withSockets(disk, v.record)
		arguments, wait := guest.Arguments(), away+min(away+time.Second, longestRedial)
		linked := v.record.Fence != process.Moment{}
		return disk.IsAwaitedBy(arguments, wait) || linked && disk.IsAwaitedThroughLinksBy(arguments, peer.LocalAddr().String(), wait)
	}
	holder, servesFile := t.holderOf(v, slot, mounts.PeerOf(guest))
	return notingPass{pass, func() {
		v.ledger.Arrived(guest, waited)
		if servesFile {
			v.ledger.NoteServed(holder, true)
		}
		t.secure(v.ledger)
	}, sync.OnceFunc(func() {
		if r := latest().record; r.Inherited() { // nothing depends on the writes to any other disk
			v.ledger.NoteWrite(ledger.Tenancy{ID: r.ID, Resumed: r.Resumed})
			t.secure(v.ledger)
		}
	}), func() {
		// A server hangs up only on a closed file. It shows that it has by its goodbye, or by living on. Without either, the file was open.
		if servesFile && (guest.Dying() || !guest.Alive()) { // in this order, since it may end between the two
			v.ledger.NoteServed(holder, false)
			t.secure(v.ledger)
		}
	}, func() { t.noteGuests(v, c) }}
}

// Vanish comes while the connection still keeps out a commit, and a file's next server.
func (p notingPass) Vanish() { p.vanishes() }

func (p notingPass) Leave(served bool) {
	p.Pass.Leave(served)
	p.left()
}

func (p notingPass) Follow(presence func() device.Presence) {
	p.Pass.Follow(presence)
	p.arrived()
}

func (p notingPass) MayWrite() error {
	err := p.Pass.MayWrite()
	if err == nil {
		p.writes()
	}
	return err
}
