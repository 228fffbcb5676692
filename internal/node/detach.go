package node

import (
	"context"
	"errors"
	"fmt"

	"swarmboot/internal/control"
	"swarmboot/internal/retry"
)

var errDetaching = errors.New("it is being detached")

// Detach deletes or keeps a VM's disk, and hands in its boot's profile if an origin takes it soon.
func (n *Node) Detach(ctx context.Context, d control.Detach) (control.Detached, error) {
	return withVM(ctx, n, d.VM, func(ctx context.Context, v *vm) (out control.Detached, err error) {
		out = control.Detached{VM: d.VM, Existed: v != nil}
		switch {
		case d.Keep && d.Discard:
			return out, errors.New("--keep and --discard exclude each other")
		case v == nil && d.Keep:
			return out, control.NoDisk.Errorf("there is no VM %s to keep", d.VM)
		case v == nil:
			return out, nil
		case d.Keep && v.refused != nil:
			return out, v.usable()
		case v.record.Kept && !d.Discard:
			out.Kept = new(n.describe(v))
			return out, nil
		}
		if !d.Force {
			if err := v.awaitParting(ctx); err != nil {
				return out, err
			}
		}
		handIn := v.boot.lastHandIn()
		n.noteDetached(v)
		if d.Keep {
			if v, err = n.setKept(v, true); err == nil {
				out.Kept = new(n.describe(v))
			}
		} else {
			err = n.discard(v)
		}
		if err != nil {
			return out, err
		}
		out.HandedIn = handIn(ctx)
		n.log.Info("detached", "vm", d.VM, "kept", d.Keep, "profile_handed_in", out.HandedIn)
		return out, nil
	})
}

func (v *vm) awaitParting(ctx context.Context) error {
	if err := v.clients.AwaitNone(ctx); err != nil {
		return retry.Later(control.InUse.Errorf("the disk of VM %s is in use: %w; stop that process, or use `detach --force`", v.record.Name, err))
	}
	return nil
}

// noteDetached must come before the VM leaves the reports, so that none lacks it.
func (n *Node) noteDetached(v *vm) {
	if !v.record.Kept {
		n.detached.add(v.activity())
	}
}

func (n *Node) discard(v *vm) error {
	name := v.record.Name
	n.setVM(name, &vm{record: v.record, clients: v.clients, refused: errDetaching})
	_ = v.close() // a failed flush loses only what is about to be deleted
	if err := n.folders.Remove(name); err != nil {
		n.setVM(name, n.refuse(v.record, err))
		return fmt.Errorf("deleting the disk of VM %s: %w", name, err)
	}
	n.setVM(name, nil)
	return nil
}

// setKept moves a disk between its live socket and its read-only one.
func (n *Node) setKept(v *vm, kept bool) (*vm, error) {
	record := v.record
	record.Kept = kept
	if err := n.folders.Update(record); err != nil {
		return nil, fmt.Errorf("saving the record of VM %s: %w", record.Name, err)
	}
	n.setVM(record.Name, &vm{record: record, clients: v.clients, refused: errDetaching})
	closeErr := v.close()
	v.clients.Forget()
	v = n.restore(n.load(record.Name))
	n.setVM(record.Name, v)
	return v, errors.Join(closeErr, v.usable())
}
