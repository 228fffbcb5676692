package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const maxVMs = 1024

// Attach gives a VM its disk. When it returns, the VM is bound to the image's digest durably.
func (n *Node) Attach(ctx context.Context, a nodeapi.Attach) (nodeapi.Disk, error) {
	ref, err := catalog.ParseRef(a.Image)
	if err != nil {
		return nodeapi.Disk{}, nodeapi.BadRequest.Errorf("%w", err)
	}
	if err := a.Check(); err != nil {
		return nodeapi.Disk{}, err
	}
	caller := nodeapi.CallerOf(ctx)
	if a.UntilExit && !caller.Process.Alive() {
		return nodeapi.Disk{}, errors.New("the job's process has ended")
	}
	return withVM(ctx, n, a.VM, func(ctx context.Context, v *vm) (nodeapi.Disk, error) {
		var unlike error
		var unsure bool
		if v != nil && !a.Fresh {
			unsure, unlike = n.compare(ctx, v.record, ref, a)
			if err := v.clients.AwaitFirstWrite(ctx); err != nil {
				return nodeapi.Disk{}, retry.Later(fmt.Errorf("waiting for the last requests to the disk of VM %s: %w", a.VM, err))
			}
		}
		host := life.Host{Draining: n.drain.on.Load(), TTL: n.config.TTL, Mounting: n.vmFiles.Mounting(n.path("vms"))}
		step, err := host.Attach(n.facts(v), unlike, a, caller)
		if err != nil {
			return nodeapi.Disk{}, err
		}
		if step.Do == life.Make {
			v, err = n.create(ctx, ref, a, v, step)
			if err != nil {
				return nodeapi.Disk{}, err
			}
			return n.describe(n.renewed(v)), nil
		}
		if err := n.awaitTurn(ctx, v, step); err != nil {
			return nodeapi.Disk{}, err
		}
		if err := v.sockets.renew(); err != nil {
			return nodeapi.Disk{}, err
		}
		found := v.record
		lastUse, _ := v.clients.UnusedSince()
		found.Renewed = later(found.Renewed, lastUse) // the clients' folder goes with their socket
		v, err = n.take(v, step)
		err = cmp.Or(err, v.usable())
		if err == nil {
			v = n.renewed(v)
			if found.Kept && callerHasGone(ctx) { // asked last, since all before it can hang
				err = errors.New("the caller has gone")
			}
		}
		if err != nil {
			if found.Kept { // nobody was given it, and the caller's clean-up must spare it
				n.fallBack(v, found)
			}
			return nodeapi.Disk{}, err
		}
		if a.Resume && len(v.clients.List()) == 0 {
			v.boot.reads.forgetTrouble()
		}
		disk := n.describe(v)
		disk.Unsure = unsure
		if found.Kept {
			disk.WasKept = v.record.AsKept()
		}
		return disk, nil
	})
}

// callerHasGone asks the socket, since a node that has just been paused ends the context only later.
func callerHasGone(ctx context.Context) bool {
	return device.PresenceOf(nodeapi.ConnOf(ctx)) == device.Closed
}

// Start takes a job's word that it has begun, after which its end may delete the disk that it resumed.
func (n *Node) Start(ctx context.Context, s nodeapi.Start) (nodeapi.Disk, error) {
	return withVM(ctx, n, s.VM, func(ctx context.Context, v *vm) (nodeapi.Disk, error) {
		step, err := life.Start(n.facts(v), nodeapi.CallerOf(ctx))
		if err == nil {
			v, err = n.take(v, step)
		}
		if err != nil {
			return nodeapi.Disk{}, err
		}
		return n.describe(v), nil
	})
}

// create makes a new disk. The old one, if any, goes only once the request has proved sound.
func (n *Node) create(ctx context.Context, ref catalog.Ref, a nodeapi.Attach, old *vm, step life.Step) (*vm, error) {
	unhold, err := n.holdPlace(a.VM)
	if err != nil {
		return nil, err
	}
	defer unhold()
	record := records.VM{Name: a.VM, State: step.Next, ReadOnly: a.ReadOnly, OverlayLimit: a.OverlayLimit, Owner: a.Owner, Attached: step.Next.Renewed}
	record.User = new(nodeapi.CallerOf(ctx).UID)
	image, err := n.resolver.resolve(ctx, ref)
	if err != nil {
		return nil, err
	}
	defer n.origins.Release(image) // by then the VM is in the report
	if a.Confirmed && image.Unsure {
		return nil, errUnconfirmed(image.Name)
	}
	record.Tag, record.Unsure = image.Tag, image.Unsure
	record.Image, record.Digest, record.ImageSize, record.Size = image.Name, image.Digest, image.Size, cmp.Or(a.Size, records.WholeSectors(image.Size))
	if record.Size < image.Size {
		return nil, fmt.Errorf("a disk of %d bytes cannot hold the image %s, which has %d", record.Size, image.Name, image.Size)
	}
	listeners, err := n.listen(record)
	if errors.Is(err, nodeapi.ErrHandOver) {
		return nil, err
	} else if err != nil {
		return nil, retry.Later(fmt.Errorf("making the sockets of VM %s: %w", a.VM, err))
	}
	if old != nil { // its boot is no profile: the job that made it may have died halfway
		err = n.awaitTurn(ctx, old, step)
		if err == nil {
			err = n.discard(old)
		}
		if err != nil {
			listeners.Close()
			return nil, err
		}
	}
	record.Renewed = time.Now()             // the origins may have taken long
	b := n.newBoot(record, image, justMade) // prefetch runs while the disk syncs
	if err := n.createFolder(record); err != nil {
		listeners.Close()
		b.close()
		return nil, retry.Later(fmt.Errorf("making the disk of VM %s: %w", a.VM, err))
	}
	v, err := n.serve(n.unserved(record, listeners), b)
	if err != nil {
		return nil, errors.Join(err, n.folders.Remove(a.VM))
	}
	n.setVM(a.VM, v)
	n.resolver.booted(image.Digest)
	n.log.Info("attached", "vm", a.VM, "image", image.Name, "took", time.Since(record.Attached))
	return v, nil
}

func (n *Node) createFolder(record records.VM) error {
	if err := n.folders.Create(record); err != nil {
		return err
	}
	if err := clients.Prepare(n.vmFiles, n.folders.Clients(record.Name)); err != nil {
		return errors.Join(err, n.folders.Remove(record.Name))
	}
	return nil
}

// holdPlace counts a VM among the host's, while it may have no disk.
func (n *Node) holdPlace(name string) (release func(), _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	taken := len(n.vms)
	for other := range n.arriving {
		if n.vms[other] == nil {
			taken++
		}
	}
	if n.vms[name] == nil && taken >= maxVMs {
		return nil, retry.Later(fmt.Errorf("this host already has %d disks: look for leaked ones with `swarmboot vms`", maxVMs))
	}
	n.arriving[name] = true
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.arriving, name)
	}, nil
}

// compare says how a VM's disk differs from the one that a repeated attach asks for. It asks the origins, so that neither
// a tag's old image nor one from before a rebuild of the farm is passed off as the present one.
func (n *Node) compare(ctx context.Context, r records.VM, ref catalog.Ref, a nodeapi.Attach) (unsure bool, unlike error) {
	if ref.Name != r.Image && ref.Name != r.Tag || !ref.Allows(r.Digest) {
		return false, nodeapi.Conflict.Errorf("VM %s stands on %s@%s, not on %s: --fresh replaces its disk", r.Name, r.Image, r.Digest, a.Image)
	}
	if setting := conflict(r, a); setting != "" {
		return false, nodeapi.Conflict.Errorf("VM %s is already attached with another %s: --fresh replaces its disk", r.Name, setting)
	}
	byName := ref.Name != r.Tag
	if a.Resume || byName && ref.Digest != "" {
		return r.Unsure, nil
	}
	now, err := n.resolver.resolve(ctx, ref)
	switch {
	case byName && errors.Is(err, originapi.ErrRemoved): // a disk outlives its image's name
		return r.Unsure, nil
	case byName && retry.Worthwhile(err) && ctx.Err() == nil && !a.Confirmed:
		return true, nil
	case err != nil:
		return false, err
	}
	n.origins.Release(now)
	if now.Name != r.Image {
		return false, nodeapi.Conflict.Errorf("VM %s stands on %s, and %s has moved to %s: --fresh replaces its disk, and --resume goes on with it",
			r.Name, r.Image, ref.Name, now.Name)
	}
	if now.Digest != r.Digest {
		return false, nodeapi.Conflict.Errorf("VM %s stands on %s@%s, and the origins have other bytes under that name, as after a rebuild: --fresh replaces its disk",
			r.Name, r.Image, r.Digest)
	}
	if a.Confirmed && now.Unsure {
		return true, errUnconfirmed(now.Name)
	}
	return now.Unsure, nil
}

func errUnconfirmed(name string) error {
	return retry.Later(fmt.Errorf("no origin can confirm that image %s has not been removed", name))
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
