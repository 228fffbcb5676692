package disks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
)

// This file finds the images of the disks that an attach asks for, and compares those disks with the ones that a VM has.

// Images is what the table needs to know of the farm. Each attach says how old an answer may be, and how long to wait for one.
type Images interface {
	// Await returns once Resolve is worth calling, or fails when the attach's wait is over. Its errors call the image by text.
	// It calls onAbsent if an origin says that the image is not bootable yet.
	Await(ctx context.Context, ref catalog.Ref, text string, a nodeapi.Attach, onAbsent func()) error
	// Resolve looks an image up. gc spares the image until it is passed to Release.
	Resolve(ctx context.Context, ref catalog.Ref, a nodeapi.Attach) (originclient.Image, error)
	Release(image originclient.Image)
	// Plan returns the last known prefetch plan of an image, if any, without waiting for the network.
	Plan(digest piece.Name) piece.Ref
	// Freed reports whether an image is known to be removed, and its data freed.
	Freed(ctx context.Context, name string, digest piece.Name) bool
}

// wantedDisk is one disk of a request. A blank one has no image.
type wantedDisk struct {
	name, image string
	ref         catalog.Ref
	size        int64 // 0 = the image's
}

// wantedDisks lists a request's disks, the first included.
func wantedDisks(a nodeapi.Attach) (wanted []wantedDisk, err error) {
	wanted = []wantedDisk{{image: a.Image, size: a.Size}}
	for _, disk := range a.Disks {
		wanted = append(wanted, wantedDisk{name: disk.Name, image: disk.Image, size: disk.Blank})
	}
	for i, w := range wanted {
		if w.blank() {
			continue
		}
		wanted[i].ref, err = catalog.ParseRef(w.image)
		if err != nil {
			return nil, nodeapi.BadRequest.Errorf("%w", err)
		}
	}
	return wanted, nil
}

func (w wantedDisk) blank() bool { return w.name != "" && w.image == "" }

// eachDisk calls do for all disks at once, so that several cost one wait for the origins. It returns the first disk's error that
// no retry would mend, or else the first.
func eachDisk(wanted []wantedDisk, do func(slot int, w wantedDisk) error) error {
	errs := make([]error, len(wanted))
	var all sync.WaitGroup
	for slot, w := range wanted {
		all.Go(func() {
			errs[slot] = do(slot, w)
			if errs[slot] != nil && w.name != "" {
				errs[slot] = fmt.Errorf("disk %s: %w", w.name, errs[slot])
			}
		})
	}
	all.Wait()
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil && !retry.Worthwhile(err) }); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs...)
}

// bind resolves the images of new disks, which gc then spares. The caller must call release, even after an error.
func (t *Table) bind(ctx context.Context, wanted []wantedDisk, a nodeapi.Attach) (disks []records.Disk, images []originclient.Image, release func(), err error) {
	disks, images = make([]records.Disk, len(wanted)), make([]originclient.Image, len(wanted))
	held := make([]bool, len(wanted))
	err = eachDisk(wanted, func(slot int, w wantedDisk) error {
		if w.blank() {
			disks[slot] = records.Disk{Name: w.name, Size: w.size}
			return nil
		}
		image, err := t.resolve(ctx, w.ref, a)
		if err != nil {
			return err
		}
		images[slot], held[slot] = image, true
		size := cmp.Or(w.size, records.WholeSectors(image.Size))
		if size < image.Size {
			return fmt.Errorf("a disk of %d bytes cannot hold the image %s, which has %d", size, image.Name, image.Size)
		}
		disks[slot] = records.Disk{Name: w.name, Image: image.Name, Tag: image.Tag, Unsure: image.Unsure, Digest: image.Digest, ImageSize: image.Size, Size: size}
		return nil
	})
	return disks, images, func() {
		for slot, image := range images {
			if held[slot] {
				t.images.Release(image)
			}
		}
	}, err
}

// compare says how a VM's disks differ from those that a repeated attach asks for, and for which slots no origin has confirmed the image.
// A resume that names no further disk goes on with all that the VM has.
func (t *Table) compare(ctx context.Context, r records.VM, wanted []wantedDisk, a nodeapi.Attach) (unsure []bool, unlike error) {
	disks := r.All()
	for _, disk := range disks {
		unsure = append(unsure, disk.Unsure)
	}
	sameNames := slices.EqualFunc(disks, wanted, func(d records.Disk, w wantedDisk) bool { return d.Name == w.name })
	if !sameNames && (!a.Resume || len(a.Disks) > 0) {
		return unsure, nodeapi.Conflict.Errorf("the named disks of VM %s are, in order: %s; --resume with no --disk goes on with them, and --fresh replaces all its disks",
			r.Name, cmp.Or(strings.Join(r.Names(), ", "), "none"))
	}
	return unsure, eachDisk(wanted, func(slot int, w wantedDisk) (err error) {
		if err := conflict(r, disks[slot], w, a); err != nil || w.blank() {
			return err
		}
		unsure[slot], err = t.compareImage(ctx, r.Name, disks[slot], w.ref, a)
		return err
	})
}

// compareImage checks with the origins that ref still means the disk's image. A tag may have moved, or a rebuilt farm may have reused the name.
func (t *Table) compareImage(ctx context.Context, vm string, d records.Disk, ref catalog.Ref, a nodeapi.Attach) (unsure bool, unlike error) {
	byName := ref.Name != d.Tag
	if !a.Confirmed && (a.Resume || byName && ref.Digest != "") {
		return d.Unsure, nil
	}
	a.StaleOK = a.StaleOK || byName // The disk has the name's bytes already, so it need not wait for the log.
	now, err := t.resolve(ctx, ref, a)
	switch {
	case byName && errors.Is(err, originapi.ErrRemoved) && !a.Confirmed: // a disk outlives its image's name
		return d.Unsure, nil
	case byName && retry.Worthwhile(err) && ctx.Err() == nil && !a.Confirmed:
		return true, nil
	case err != nil:
		return false, err
	}
	t.images.Release(now)
	if now.Name != d.Image {
		return false, nodeapi.Conflict.Errorf("VM %s stands on %s, and %s has moved to %s: --fresh replaces its disk, and --resume without --confirmed goes on with it",
			vm, d.Image, ref.Name, now.Name)
	}
	if now.Digest != d.Digest {
		return false, nodeapi.Conflict.Errorf("VM %s stands on %s@%s, and the origins have other bytes under that name, as after a rebuild: --fresh replaces its disk",
			vm, d.Image, d.Digest)
	}
	return now.Unsure, nil
}

// conflict describes an image or a setting that a repeated attach asks for and one of the VM's disks lacks.
func conflict(r records.VM, d records.Disk, w wantedDisk, a nodeapi.Attach) error {
	var setting string
	switch {
	case d.Blank() != w.blank():
		setting = "image"
	case !w.blank() && (w.ref.Name != d.Image && w.ref.Name != d.Tag || !w.ref.Allows(d.Digest)):
		return nodeapi.Conflict.Errorf("VM %s stands on %s@%s, not on %s: --fresh replaces its disk", r.Name, d.Image, d.Digest, w.image)
	case a.ReadOnly != r.ReadOnly:
		setting = "read-only setting"
	case w.size != 0 && w.size != d.Size:
		setting = "size"
	case a.OverlayLimit != 0 && a.OverlayLimit != r.OverlayLimit:
		setting = "overlay limit"
	case a.Owner != nil && (r.Owner == nil || *a.Owner != *r.Owner):
		setting = "socket owner"
	default:
		return nil
	}
	return nodeapi.Conflict.Errorf("VM %s is already attached with another %s: --fresh replaces its disk", r.Name, setting)
}

// checkImagesRemain refuses a VM whose image gc has freed, as it may after the host was forgotten or away for long.
// Its guest would otherwise run until it first read a piece that no cache has.
func (t *Table) checkImagesRemain(ctx context.Context, r records.VM) error {
	for _, disk := range r.All() {
		if t.images.Freed(ctx, disk.Image, disk.Digest) {
			return fmt.Errorf("VM %s stands on the removed image %s, which gc has freed. The guest's writes are still here: "+
				"publish the same bytes under any name, so that they have the digest %s, and the disk works again", r.Name, disk.Image, disk.Digest)
		}
	}
	return nil
}
