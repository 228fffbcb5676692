package disks

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/mounts"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// This file answers the processes that serve a disk as a file, and keeps a writable file its disk's only writer.

// servedAt finds the disk that a file's server names, if the caller may use it.
func (t *Table) servedAt(ctx context.Context, name, socket string) (_ *vm, slot int, _ error) {
	if v := t.vmNamed(name); v != nil && v.refused == nil {
		if slot := slices.Index(t.nbdSockets(v.record), socket); slot >= 0 {
			return v, slot, nodeapi.CallerOf(ctx).May(name, v.record.User)
		}
	}
	return nil, 0, nodeapi.NoDisk.Errorf("VM %s has no disk with that socket", name)
}

// nbdSockets returns the socket of each slot.
func (t *Table) nbdSockets(record records.VM) (sockets []string) {
	for slot := range record.All() {
		sockets = append(sockets, t.socket(record, slot))
	}
	return sockets
}

func (t *Table) mountsFolder(name string) string { return filepath.Dir(t.folders.Ledger(name)) }

// Mount implements nodeapi.Node. It refuses a disk to which another process may be writing, since that may be a guest.
func (t *Table) Mount(ctx context.Context, asked nodeapi.Mount) (struct{}, error) {
	return withVM(ctx, t, asked.VM, func(ctx context.Context, _ *vm) (none struct{}, _ error) {
		v, slot, err := t.servedAt(ctx, asked.VM, asked.Socket)
		if err != nil {
			return none, err
		}
		m := mounts.New(asked.Socket, asked.Path, asked.Device, nodeapi.CallerOf(ctx).Process)
		awaitFree := func() error {
			if err := cmp.Or(t.awaitNoOtherFile(ctx, m), v.clients.AwaitNoWriter(ctx, slot)); err != nil {
				return retry.Later(nodeapi.InUse.Errorf("a file must be the only writer of the disk of VM %s, but %w", asked.VM, err))
			}
			return nil
		}
		if err := awaitFree(); err != nil {
			return none, err
		}
		if err := mounts.Save(vfs.Retrying(t.guestFiles(), t.dir.VMReserve.DoForGuest), t.mountsFolder(asked.VM), m); err != nil {
			return none, retry.Later(fmt.Errorf("noting the file of VM %s: %w", asked.VM, err))
		}
		t.mounts.Prune()
		t.mounts.Add(m)
		t.noteGuests(v, v.continuity)
		return none, awaitFree() // A writer may have come meanwhile. The mount then ends when the caller removes it.
	})
}

// Unmount implements nodeapi.Node. Where /sys shows a mount's end, the report only spares a later run of the node that has no /sys.
func (t *Table) Unmount(ctx context.Context, asked nodeapi.Mount) (struct{}, error) {
	return withVM(ctx, t, asked.VM, func(ctx context.Context, _ *vm) (none struct{}, _ error) {
		v, _, err := t.servedAt(ctx, asked.VM, asked.Socket)
		stays := func(m mounts.Mount) bool {
			return m.InSight() || !m.IsServedBy(mounts.PeerOf(nodeapi.CallerOf(ctx).Process))
		}
		if err != nil || slices.ContainsFunc(t.mounts.Of(asked.Socket), stays) {
			return none, err
		}
		err = mounts.Erase(vfs.Retrying(t.guestFiles(), t.dir.VMReserve.DoForGuest), t.mountsFolder(asked.VM), asked.Socket)
		t.mounts.Remove(asked.Socket) // after a failure, only the node's next run has the mount again
		t.noteGuests(v, v.continuity)
		return none, err
	})
}

// ifUnseen ends a message about a mount whose end the node may have missed.
func ifUnseen(m mounts.Mount) string {
	if m.InSight() {
		return ""
	}
	return ". If it has gone and nobody has it open, which a node without /sys may miss, run detach --keep --force and attach --resume"
}

// awaitNoOtherFile gives a disk's earlier file a moment to go, and describes it if it stays.
func (t *Table) awaitNoOtherFile(ctx context.Context, m mounts.Mount) error {
	ctx, cancel := context.WithTimeout(ctx, clients.PartingTime)
	defer cancel()
	for {
		found := t.mounts.Of(m.Socket)
		if len(found) == 0 || found[0] == m {
			return nil
		}
		if !retry.Sleep(ctx, 5*time.Millisecond) {
			return fmt.Errorf("its earlier file %q is still mounted or open: unmount that, and end the programs that use it%s", found[0].Path, ifUnseen(found[0]))
		}
	}
}

// holderOf reports whether a process serves a writable file of a disk, and returns what names that file for all its servers.
func (t *Table) holderOf(v *vm, slot int, server mounts.Peer) (process.ID, bool) {
	if found := t.mounts.Of(t.socket(v.record, slot)); len(found) > 0 {
		return found[0].Holder, found[0].IsServedBy(server)
	}
	return process.ID{PID: server.Session}, server.Session != 0 && server.IsServer && v.writable() // 0.6.0 told the node of no file
}

// leaveToFile keeps a new connection from writing to a disk that another process serves as a file.
// It reports false for a connection that must not be served at all: the server of a file that the node has not been told of
// would cache pages that the disk's writer then changes. That server dials again.
func (t *Table) leaveToFile(pass *clients.Pass, socket string, peer mounts.Peer) (serve bool) {
	pass.Restrict(func() error {
		if found := t.mounts.Of(socket); len(found) > 0 && !found[0].IsServedBy(peer) {
			return fmt.Errorf("the disk is mounted as the file %q, which is its only writer: write to that file, or unmount and close it%s", found[0].Path, ifUnseen(found[0]))
		}
		return nil
	})
	return !pass.IsFileBesideWriter() || slices.ContainsFunc(t.mounts.Of(socket), func(m mounts.Mount) bool { return m.IsServedBy(peer) })
}

// holeUnit is the size of a file's blocks. As in any file system, a block is data if any of it is: qemu-img rounds a hole up
// to whole sectors, and would copy the data beside it as zeros.
const holeUnit = 4096

// Seek implements nodeapi.Node.
func (t *Table) Seek(ctx context.Context, s nodeapi.Seek) (int64, error) {
	v, slot, err := t.servedAt(ctx, s.VM, s.Socket)
	if err != nil {
		return 0, err
	}
	at, size := s.From, v.record.All()[slot].Size
	if at < 0 || at >= size {
		return 0, nodeapi.BadRequest.Errorf("the disk has no byte at %d", at)
	}
	start := at / holeUnit * holeUnit
	next, dataEnd, found := start, start, size
	err = slots.NewDisk(v.disk, slot, size).Extents(ctx, start, size-start, func(length int64, zero bool) bool {
		switch {
		case !zero && !s.Hole:
			found = next / holeUnit * holeUnit
		case !zero:
			dataEnd = (next + length + holeUnit - 1) / holeUnit * holeUnit
		case s.Hole && next+length >= min(dataEnd+holeUnit, size):
			found = min(dataEnd, size)
		}
		next += length
		return found == size
	})
	return max(at, found), err
}

// TooOld implements nodeapi.Node. A process whose start is hidden would have no better luck after a restart.
func (t *Table) TooOld(ctx context.Context, q nodeapi.TooOld) (bool, error) {
	v, _, err := t.servedAt(ctx, q.VM, q.Socket)
	if err != nil || v.continuity == nil {
		return false, err
	}
	if q.Since != 0 && q.Since <= v.continuity.lapse.Ticks {
		return true, nil
	}
	caller := nodeapi.CallerOf(ctx).Process
	caller.Start = cmp.Or(q.Since, caller.Start)
	return caller.Start != 0 && v.continuity.checkFence(v.record, caller) != nil, nil
}
