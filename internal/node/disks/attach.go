package disks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// Attach gives a VM its disks. When it returns, each is bound to its image's digest durably.
func (t *Table) Attach(ctx context.Context, a nodeapi.Attach) (nodeapi.Disk, error) {
	if err := a.Check(); err != nil {
		return nodeapi.Disk{}, err
	}
	wanted, err := wantedDisks(a)
	if err != nil {
		return nodeapi.Disk{}, err
	}
	a.Asked = a.Began(time.Now())
	if a.Wait() == 0 || records.CheckName(a.VM) != nil || a.Resume && t.vmNamed(a.VM) != nil {
		return t.attach(ctx, wanted, a)
	}
	return t.attachOnceBootable(ctx, wanted, a)
}

func (t *Table) attach(ctx context.Context, wanted []wantedDisk, a nodeapi.Attach) (nodeapi.Disk, error) {
	caller := nodeapi.CallerOf(ctx)
	if a.UntilExit && !caller.Process.Alive() {
		return nodeapi.Disk{}, errors.New("the job's process has ended")
	}
	return withVM(ctx, t, a.VM, func(ctx context.Context, v *vm) (nodeapi.Disk, error) {
		var unlike error
		var unsure []bool
		if v != nil && !a.Fresh {
			unsure, unlike = t.compare(ctx, v.record, wanted, a)
			if err := v.clients.AwaitFirstWrite(ctx); err != nil {
				return nodeapi.Disk{}, retry.Later(fmt.Errorf("waiting for the last requests to the disk of VM %s: %w", a.VM, err))
			}
		}
		host := life.Host{Draining: t.config.Draining(), TTL: t.config.TTL}
		step, err := host.Attach(t.facts(v), unlike, a, caller)
		if err != nil {
			return nodeapi.Disk{}, err
		}
		if a.Fence {
			step.Next.Fence = process.Now()
		}
		step.Next.File = cmp.Or(a.File, step.Next.File)
		if step.Do == life.Make {
			v, err = t.create(ctx, wanted, a, v, step)
			if err != nil {
				return nodeapi.Disk{}, err
			}
			return t.describe(t.renewed(v)), nil
		}
		if err := t.checkImagesRemain(ctx, v.record); err != nil {
			return nodeapi.Disk{}, err
		}
		if err := t.awaitTurn(ctx, v, step); err != nil {
			return nodeapi.Disk{}, err
		}
		if err := v.sockets.renew(); err != nil {
			return nodeapi.Disk{}, err
		}
		found := v.record
		lastUse, _ := v.clients.UnusedSince()
		found.Renewed = later(found.Renewed, lastUse) // a new socket clears the clients' folder, which has the time of the last use
		v, err = t.take(v, step)
		err = cmp.Or(err, v.usable())
		if err == nil {
			v = t.renewed(v)
			if found.Kept && callerHasGone(ctx) { // checked last, since any earlier step can outlast the caller
				err = errors.New("the caller has gone")
			}
		}
		if err != nil {
			if found.Kept { // the resume failed, so the disk is kept again, and the caller's clean-up spares it
				t.fallBack(v, found)
			}
			return nodeapi.Disk{}, err
		}
		if a.Resume && len(v.clients.List()) == 0 {
			v.noteStall()
			v.boot.Meter.ForgetTrouble()
			v.ledger.NewTenant()
			t.secure(v.ledger)
		}
		disk := t.describe(v)
		disk.Unsure = unsure[0]
		for i := range disk.Disks {
			disk.Disks[i].Unsure = unsure[1+i]
		}
		if found.Kept {
			disk.WasKept = v.record.AsKept()
		}
		return disk, nil
	})
}

// callerHasGone checks the connection itself. After a pause of the node, the request's context ends too late to tell.
func callerHasGone(ctx context.Context) bool {
	return device.PresenceOf(nodeapi.ConnOf(ctx)) == device.Closed
}

// Start records that a job has begun. Until then, the job's disappearance leaves a disk that it resumed as it was.
func (t *Table) Start(ctx context.Context, s nodeapi.Start) (nodeapi.Disk, error) {
	return withVM(ctx, t, s.VM, func(ctx context.Context, v *vm) (nodeapi.Disk, error) {
		step, err := life.Start(t.facts(v), nodeapi.CallerOf(ctx))
		if err == nil {
			v, err = t.take(v, step)
		}
		if err != nil {
			return nodeapi.Disk{}, err
		}
		return t.describe(v), nil
	})
}

// create makes a VM's disks. It deletes the old ones, if any, only once the new ones have their images and sockets.
func (t *Table) create(ctx context.Context, wanted []wantedDisk, a nodeapi.Attach, old *vm, step life.Step) (*vm, error) {
	unhold, err := t.holdPlace(a.VM, len(wanted))
	if err != nil {
		return nil, err
	}
	defer unhold()
	record := records.VM{Name: a.VM, State: step.Next, ReadOnly: a.ReadOnly, OverlayLimit: a.OverlayLimit, Owner: a.Owner, Attached: a.Asked, Ledgered: true}
	record.User = new(nodeapi.CallerOf(ctx).UID)
	disks, images, release, err := t.bind(ctx, wanted, a)
	defer release() // by then the VM is in the table, so the host's reports protect its images
	if err != nil {
		return nil, err
	}
	record.SetAll(disks)
	record.Parts, err = t.boots.Images.Parts(ctx, images[0])
	if err != nil {
		return nil, fmt.Errorf("listing the parts of image %s: %w", record.Image, err)
	}
	listeners, err := t.listen(record)
	if errors.Is(err, nodeapi.ErrHandOver) {
		return nil, err
	} else if err != nil {
		return nil, retry.Later(fmt.Errorf("making the sockets of VM %s: %w", a.VM, err))
	}
	if old != nil { // its boot is not handed in, since its job may have died halfway
		err = t.awaitTurn(ctx, old, step)
		if err == nil {
			err = t.discard(old)
		}
		if err != nil {
			listeners.Close()
			return nil, err
		}
	}
	record.Renewed = time.Now()                                                     // the lookup may have used up a short time to live
	b := t.boots.Start(t.tasks.Context(), t.folders, record, images, boot.JustMade) // prefetch runs while the disk syncs
	if err := t.createFolder(record); err != nil {
		listeners.Close()
		b.Close()
		return nil, retry.Later(fmt.Errorf("making the disk of VM %s: %w", a.VM, err))
	}
	v, err := t.serve(t.unserved(record, listeners), b)
	if err != nil {
		return nil, errors.Join(err, t.folders.Remove(a.VM))
	}
	b.NoteReady()
	t.setVM(a.VM, v)
	t.config.OnCreate(record)
	t.log.Info("attached", "vm", a.VM, "image", record.Image, "took", time.Since(record.Attached))
	return v, nil
}

func (t *Table) createFolder(record records.VM) error {
	if err := t.folders.Create(record); err != nil {
		return err
	}
	if err := clients.Prepare(t.dir.Files, t.folders.Clients(record.Name)); err != nil {
		return errors.Join(err, t.folders.Remove(record.Name))
	}
	return nil
}

// holdPlace counts a VM's new disks against the host's limit until release, so that concurrent attaches cannot exceed it.
// Disks that replace the VM's old ones take their places.
func (t *Table) holdPlace(name string, disks int) (release func(), _ error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	places := maps.Clone(t.arriving)
	for other, v := range t.vms {
		places[other] = max(places[other], 1+len(v.record.Disks))
	}
	taken := 0
	for _, count := range places {
		taken += count
	}
	if more := disks - places[name]; more > 0 && taken+more > t.config.Memory.Disks() {
		return nil, retry.Later(tooManyDisks(taken, taken+more, t.config.Memory))
	}
	t.arriving[name] = disks
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.arriving, name)
	}, nil
}

func tooManyDisks(taken, wanted int, budget memory.Budget) error {
	const advice = "look for leaked disks with `swarmboot vms`"
	if wanted > memory.MostDisks {
		return fmt.Errorf("this host already has %d disks, and no host can have over %d: %s", taken, memory.MostDisks, advice)
	}
	return fmt.Errorf("this host already has %d disks, and its node's --memory of %dMiB holds %d: raise that to %dMiB or more, or %s",
		taken, budget>>20, budget.Disks(), memory.ForDisks(wanted)>>20, advice)
}
