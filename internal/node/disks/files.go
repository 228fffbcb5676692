package disks

import (
	"cmp"
	"context"
	"path/filepath"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/vfs"
)

// servedAt finds the disk that a file's server names, if the caller may use it.
func (t *Table) servedAt(ctx context.Context, name, socket string) (_ *vm, slot int, _ error) {
	v := t.vmNamed(name)
	for ; v != nil && v.refused == nil && slot <= len(v.record.Disks); slot++ {
		if t.socket(v.record, slot) == socket {
			return v, slot, nodeapi.CallerOf(ctx).May(name, v.record.User)
		}
	}
	return nil, 0, nodeapi.NoDisk.Errorf("VM %s has no disk with that socket", name)
}

func (t *Table) leaseFolder(name string) string { return filepath.Dir(t.folders.Ledger(name)) }

// Lease implements nodeapi.Node.
func (t *Table) Lease(ctx context.Context, l nodeapi.Lease) (<-chan struct{}, error) {
	if _, _, err := t.servedAt(ctx, l.VM, l.Socket); err != nil {
		return nil, err
	}
	defer t.noteLeases(l.VM)
	return t.leases.Grant(vfs.Retrying(t.guestFiles(), t.dir.VMReserve.DoForGuest), t.leaseFolder(l.VM), l, nodeapi.CallerOf(ctx).Process)
}

// Release implements nodeapi.Node.
func (t *Table) Release(ctx context.Context, l nodeapi.Lease) (none struct{}, _ error) {
	if _, _, err := t.servedAt(ctx, l.VM, l.Socket); err != nil {
		return none, err
	}
	if len(t.leases.In(t.leaseFolder(l.VM))) > 0 { // a server repeats its last release for ever
		defer t.noteLeases(l.VM)
	}
	return none, t.leases.Release(t.dir.Files, l)
}

// noteLeases copies a disk's leases to its watermark, since their files can go back with the folder.
func (t *Table) noteLeases(name string) {
	if v := t.vmNamed(name); v != nil && v.continuity != nil {
		t.noteGuests(v, v.continuity)
	}
}

// Resign implements nodeapi.Node.
func (t *Table) Resign(ctx context.Context, r nodeapi.Resign) (none struct{}, _ error) {
	v, slot, err := t.servedAt(ctx, r.VM, r.Socket)
	if err == nil {
		v.clients.Resign(ctx, nodeapi.CallerOf(ctx).Process, slot)
	}
	return none, err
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

// recalling returns what a change to a disk waits for.
func (t *Table) recalling(name, socket string) func(context.Context, device.Pass) error {
	late := func(l nodeapi.Lease) {
		t.log.Warn("a write waits until the disk's file has dropped its cached pages; if it has stopped working, unmount it and end its programs",
			"vm", name, "device", l.Device)
	}
	return func(ctx context.Context, by device.Pass) error {
		return t.leases.Recall(ctx, t.dir.Files, socket, by.(notingPass).pid, late)
	}
}
