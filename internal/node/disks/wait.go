package disks

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// This file has an attach wait for its images.

// rewaitPause follows a lookup that has belied the hint that an image is there.
const rewaitPause = 250 * time.Millisecond

// maxAwaitingListed is more than any host runs. It keeps the host's reports small, however many jobs wait.
const maxAwaitingListed = 256

// unresolved is the failure of a lookup that a longer wait may mend. The attach has changed nothing then.
type unresolved struct{ error }

func (u unresolved) Unwrap() error { return u.error }

func (t *Table) resolve(ctx context.Context, ref catalog.Ref, a nodeapi.Attach) (originclient.Image, error) {
	image, err := t.images.Resolve(ctx, ref, a)
	if retry.Worthwhile(err) || errors.Is(err, originapi.ErrNotFound) {
		err = unresolved{err}
	}
	return image, err
}

// attachOnceBootable waits again whenever an image has gone between the end of the wait and its lookup.
func (t *Table) attachOnceBootable(ctx context.Context, wanted []wantedDisk, a nodeapi.Attach) (nodeapi.Disk, error) {
	for end := time.Now().Add(a.Wait()); ; a.WaitSeconds = time.Until(end).Seconds() {
		early, err := t.awaitImages(ctx, wanted, a)
		if err != nil {
			return nodeapi.Disk{}, err
		} else if early { // The wait so far was for the publish, so it is not part of the boot's time.
			a.Asked = time.Now()
		}
		disk, err := t.attach(ctx, wanted, a)
		switch {
		case !errors.As(err, new(unresolved)):
			return disk, err
		case time.Until(end) > 0 && retry.Sleep(ctx, rewaitPause):
			a.Asked = time.Now()
		case retry.Worthwhile(err):
			return disk, err
		default:
			return disk, retry.Later(nodeapi.NoImage.Errorf("the wait is over: %w", err))
		}
	}
}

// awaitImages waits for the images of an attach to become bootable. It holds no claim on the VM, so it delays no other command.
// It binds no image: the attach then looks each one up as usual.
// It reports whether the attach came before one of its images.
func (t *Table) awaitImages(ctx context.Context, wanted []wantedDisk, a nodeapi.Attach) (early bool, _ error) {
	ctx, end, err := t.tasks.Begin(ctx)
	if err != nil {
		return false, err
	}
	defer end()
	var absent atomic.Bool
	err = eachDisk(wanted, func(_ int, w wantedDisk) error {
		if w.blank() {
			return nil
		}
		vm := &originapi.VM{Name: a.VM, Image: w.image, Attached: time.Now()}
		defer t.awaiting.Delete(vm)
		return t.images.Await(ctx, w.ref, w.image, a, func() {
			absent.Store(true)
			t.awaiting.Store(vm, nil)
		})
	})
	return absent.Load(), err
}

// Awaiting lists the VMs that have no disk yet, each with an image that it waits for.
func (t *Table) Awaiting() (vms []originapi.VM) {
	for key := range t.awaiting.Range {
		if vm, ok := key.(*originapi.VM); ok && len(vms) < maxAwaitingListed {
			vms = append(vms, *vm)
		}
	}
	return vms
}
