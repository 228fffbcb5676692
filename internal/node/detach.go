package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/control"
	"swarmboot/internal/retry"
)

// partingTime is how long a client that has just hung up gets to be noticed as gone.
const partingTime = time.Second

var errDetaching = errors.New("it is being detached")

// Detach deletes or keeps a VM's disk, and hands in its boot's profile if an origin takes it soon.
func (n *Node) Detach(ctx context.Context, d control.Detach) (control.Detached, error) {
	return withVM(ctx, n, d.VM, func(ctx context.Context, v *vm) (out control.Detached, err error) {
		out = control.Detached{VM: d.VM, Existed: v != nil}
		switch {
		case v == nil && d.Keep:
			return out, fmt.Errorf("there is no VM %s to keep", d.VM)
		case v == nil:
			return out, nil
		case d.Keep && v.refused != nil:
			return out, v.usable()
		case d.Keep && v.record.Kept:
			out.Kept = new(n.describe(v))
			return out, nil
		}
		if v.refused == nil && !d.Force {
			if err := v.awaitParting(ctx); err != nil {
				return out, err
			}
		}
		handIn := v.boot.lastHandIn()
		if !v.record.Kept { // before the VM leaves the reports, so that none lacks it
			n.detached.add(v.activity())
		}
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
	for deadline := time.Now().Add(partingTime); v.server.Clients() > 0; time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			return retry.Later(fmt.Errorf("a client is connected to the disk of VM %s: stop it, or use --force", v.record.Name))
		}
	}
	return nil
}

func (n *Node) discard(v *vm) error {
	name := v.record.Name
	n.setVM(name, &vm{record: v.record, refused: errDetaching})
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
	n.setVM(record.Name, &vm{record: record, refused: errDetaching})
	closeErr := v.close()
	v = n.restore(n.load(record.Name))
	n.setVM(record.Name, v)
	return v, errors.Join(closeErr, v.usable())
}
