package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/retry"
)

var errDetaching = errors.New("it is being detached")

// Detach deletes or keeps a VM's disk, and hands in its boot's profile if an origin takes it soon.
func (n *Node) Detach(ctx context.Context, d nodeapi.Detach) (nodeapi.Detached, error) {
	return withVM(ctx, n, d.VM, func(ctx context.Context, v *vm) (out nodeapi.Detached, err error) {
		if v != nil && d.ID != "" && d.ID != v.record.ID {
			v = nil
		}
		out = nodeapi.Detached{VM: d.VM, Existed: v != nil}
		ttl, err := ttlOf(d.TTLSeconds)
		switch {
		case err != nil:
			return out, err
		case d.Keep && d.Discard:
			return out, nodeapi.BadRequest.Errorf("--keep and --discard exclude each other")
		case v == nil && d.Keep:
			return out, nodeapi.NoDisk.Errorf("there is no VM %s to keep", d.VM)
		case v == nil:
			return out, nil
		case d.Keep && v.refused != nil:
			return out, v.usable()
		case v.record.Kept && !d.Keep && !d.Discard:
			out.Kept = new(n.describe(v))
			return out, nil
		}
		if err := v.awaitRelease(ctx, d); err != nil {
			return out, err
		}
		handIn := v.boot.lastHandIn()
		n.noteDetached(v)
		if !d.Keep {
			err = n.discard(v)
		} else if v, err = n.keep(v, ttl); err == nil {
			out.Kept, err = new(n.describe(v)), v.usable()
		}
		if err != nil {
			return out, err
		}
		out.HandedIn = handIn(ctx)
		n.log.Info("detached", "vm", d.VM, "kept", d.Keep, "profile_handed_in", out.HandedIn)
		return out, nil
	})
}

// awaitRelease fails if the request would take the disk from someone. A job's own commands may keep its disk.
func (v *vm) awaitRelease(ctx context.Context, d nodeapi.Detach) error {
	if d.Force || d.Keep && v.record.Kept {
		return nil
	}
	if err := v.checkNoOtherJob(ctx); err != nil && !d.Keep {
		return err
	}
	return v.awaitParting(ctx)
}

func (v *vm) awaitParting(ctx context.Context) error {
	if err := v.clients.AwaitNone(ctx); err != nil {
		return v.inUse(err)
	}
	return nil
}

func (v *vm) inUse(how error) error {
	return retry.Later(nodeapi.InUse.Errorf("the disk of VM %s is in use: %w; stop that process, or use `detach --force`", v.record.Name, how))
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

// keep makes a disk read-only, and free of its job. A ttl of 0 leaves the old one.
func (n *Node) keep(v *vm, ttl time.Duration) (*vm, error) {
	record := v.record
	record.Kept, record.Job, record.TTL = true, nil, cmp.Or(ttl, record.TTL)
	return n.renew(v, record)
}

// renew saves a changed record, and if need be moves the disk between its live socket and its read-only one.
// The disk that it returns may be refused.
func (n *Node) renew(v *vm, record records.VM) (*vm, error) {
	record.Renewed = time.Now()
	if err := n.folders.Update(record); err != nil {
		return nil, fmt.Errorf("saving the record of VM %s: %w", record.Name, err)
	}
	renewed := new(*v)
	renewed.record = record
	var closeErr error
	if record.Kept != v.record.Kept {
		n.setVM(record.Name, &vm{record: record, clients: v.clients, refused: errDetaching})
		closeErr = v.close()
		v.clients.Forget()
		renewed = n.restore(n.load(record.Name))
	}
	n.setVM(record.Name, renewed)
	return renewed, closeErr
}
