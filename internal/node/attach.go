package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/catalog"
)

const (
	maxVMs  = 1024
	maxSize = 1 << 46 // 64 TiB
)

// Attach gives a VM its disk. When it returns, the VM is bound to the image's digest durably.
func (n *Node) Attach(ctx context.Context, a nodeapi.Attach) (nodeapi.Disk, error) {
	return withVM(ctx, n, a.VM, func(ctx context.Context, current *vm) (nodeapi.Disk, error) {
		ref, err := catalog.ParseRef(a.Image)
		switch {
		case err != nil:
			err = nodeapi.BadRequest.Errorf("%w", err)
		case a.Resume && a.Fresh:
			err = nodeapi.BadRequest.Errorf("--resume and --fresh exclude each other")
		case a.Resume && current == nil:
			err = nodeapi.NoDisk.Errorf("VM %s has no disk to resume", a.VM)
		case n.drain.on.Load() && (a.Fresh || current == nil || current.record.Kept):
			err = errDraining
		case a.Fresh || current == nil:
			current, err = n.create(ctx, ref, a, current)
		case ref.Name == current.record.Tag && !a.Resume:
			return n.reattachByTag(ctx, current, ref, a)
		default:
			current, err = n.reattach(ctx, current, ref, a)
		}
		if err != nil {
			return nodeapi.Disk{}, err
		}
		return n.describe(current), nil
	})
}

// CheckSize reports whether a disk can have a size.
func CheckSize(size int64) error {
	if size < 0 || size > maxSize || size%records.Sector != 0 {
		return fmt.Errorf("a disk's size must be a multiple of %d bytes and at most 64 TiB, not %d", records.Sector, size)
	}
	return nil
}

// create makes a new disk. The old one, if any, goes only once the request has proved sound.
func (n *Node) create(ctx context.Context, ref catalog.Ref, a nodeapi.Attach, old *vm) (*vm, error) {
	if err := CheckSize(a.Size); err != nil {
		return nil, nodeapi.BadRequest.Errorf("%w", err)
	}
	if a.OverlayLimit < 0 {
		return nil, nodeapi.BadRequest.Errorf("the overlay limit is negative")
	}
	job, ttl, err := lifeOf(ctx, a)
	if err != nil {
		return nil, err
	}
	if old == nil && len(n.allVMs()) >= maxVMs {
		return nil, fmt.Errorf("this host already has %d disks: look for leaked ones with `swarmboot vms`", maxVMs)
	}
	record := records.VM{Name: a.VM, ID: newID(), ReadOnly: a.ReadOnly, OverlayLimit: a.OverlayLimit, Owner: a.Owner, Attached: time.Now()}
	record.Job, record.TTL, record.Renewed = job, ttl, record.Attached
	image, err := n.resolver.resolve(ctx, ref)
	if err != nil {
		return nil, err
	}
	defer n.origins.Release(image) // by then the VM is in the report
	record.Tag, record.Unsure = image.Tag, image.Unsure
	record.Image, record.Digest, record.ImageSize, record.Size = image.Name, image.Digest, image.Size, cmp.Or(a.Size, records.WholeSectors(image.Size))
	if record.Size < image.Size {
		return nil, fmt.Errorf("a disk of %d bytes cannot hold the image %s, which has %d", record.Size, image.Name, image.Size)
	}
	listener, err := n.listen(record)
	if err != nil {
		return nil, err
	}
	if old != nil {
		if err := n.replace(ctx, old); err != nil {
			listener.Close()
			return nil, err
		}
	}
	b := n.newBoot(record, image, true) // prefetch runs while the disk syncs
	if err := n.folders.Create(record); err != nil {
		listener.Close()
		b.close()
		return nil, fmt.Errorf("making the disk of VM %s: %w", a.VM, err)
	}
	v, err := n.serve(n.unserved(record, listener), b)
	if err != nil {
		return nil, errors.Join(err, n.folders.Remove(a.VM))
	}
	n.setVM(a.VM, v)
	n.resolver.booted(image.Digest)
	n.log.Info("attached", "vm", a.VM, "image", image.Name, "took", time.Since(record.Attached))
	return v, nil
}

// replace deletes a disk that nobody uses. Its boot is no profile: the job that made it may have died halfway.
func (n *Node) replace(ctx context.Context, old *vm) error {
	if err := old.checkNoOtherJob(ctx); err != nil {
		return err
	}
	if err := old.awaitParting(ctx); err != nil {
		return err
	}
	n.noteDetached(old)
	return n.discard(old)
}

// reattach returns the disk that a VM already has, with no word to the origins.
func (n *Node) reattach(ctx context.Context, v *vm, ref catalog.Ref, a nodeapi.Attach) (*vm, error) {
	job, ttl, err := lifeOf(ctx, a)
	if err = cmp.Or(err, v.checkNoOtherJob(ctx)); err != nil {
		return nil, err
	}
	if v.refused != nil { // the cause may have been mended
		v.clients.Close()
		v = n.restore(n.load(a.VM))
		n.setVM(a.VM, v)
	}
	if err := v.usable(); err != nil {
		return nil, err
	}
	r := v.record
	if ref.Name != r.Image && ref.Name != r.Tag || !ref.Allows(r.Digest) {
		return nil, nodeapi.Conflict.Errorf("VM %s stands on %s@%s, not on %s: --fresh replaces its disk", r.Name, r.Image, r.Digest, a.Image)
	}
	if setting := conflict(r, a); setting != "" {
		return nil, nodeapi.Conflict.Errorf("VM %s is already attached with another %s: --fresh replaces its disk", r.Name, setting)
	}
	const waysOut = "--resume goes on with it, and --fresh replaces it with a clean one"
	switch {
	case r.Kept && !a.Resume:
		return nil, nodeapi.Kept.Errorf("the disk of VM %s was kept for inspection: %s", r.Name, waysOut)
	case v.disk.Written() && !a.Resume:
		return nil, nodeapi.Written.Errorf("the disk of VM %s has been written to: %s", r.Name, waysOut)
	case job != nil && r.Job == nil && !a.Resume: // the job's end would delete it
		return nil, nodeapi.Conflict.Errorf("VM %s already has a disk: %s", r.Name, waysOut)
	case r.Kept || job != nil && r.Job == nil: // someone may be copying it, or booting from it
		if err := v.awaitParting(ctx); err != nil {
			return nil, err
		}
	case r.TTL == 0 && ttl == 0:
		return v, nil
	}
	r.Kept, r.Job, r.TTL = false, cmp.Or(job, r.Job), cmp.Or(ttl, r.TTL)
	if v, err = n.renew(v, r); err != nil {
		return nil, err
	}
	return v, v.usable()
}

// reattachByTag keeps a repeated attach from passing off a tag's old image as its present one.
func (n *Node) reattachByTag(ctx context.Context, v *vm, ref catalog.Ref, a nodeapi.Attach) (nodeapi.Disk, error) {
	now, err := n.resolver.resolve(ctx, ref)
	if err != nil {
		return nodeapi.Disk{}, err
	}
	if n.origins.Release(now); now.Name != v.record.Image {
		return nodeapi.Disk{}, nodeapi.Conflict.Errorf("VM %s stands on %s, and %s has moved to %s: --fresh replaces its disk, and --resume goes on with it",
			a.VM, v.record.Image, ref.Name, now.Name)
	}
	if v, err = n.reattach(ctx, v, ref, a); err != nil {
		return nodeapi.Disk{}, err
	}
	disk := n.describe(v)
	disk.Unsure = now.Unsure
	return disk, nil
}

func (v *vm) usable() error {
	if v.refused == nil {
		return nil
	}
	return nodeapi.Damaged.Errorf("the disk of VM %s is refused, and `detach --discard` deletes it: %w", v.record.Name, v.refused)
}

// conflict names a setting that a repeated attach asks for and the disk lacks.
func conflict(r records.VM, a nodeapi.Attach) string {
	switch {
	case a.ReadOnly != r.ReadOnly:
		return "read-only setting"
	case a.Size != 0 && a.Size != r.Size:
		return "size"
	case a.OverlayLimit != 0 && a.OverlayLimit != r.OverlayLimit:
		return "overlay limit"
	case a.Owner != nil && (r.Owner == nil || *a.Owner != *r.Owner):
		return "socket owner"
	}
	return ""
}
