// Package slots lays a VM's disks out in the address space of one overlay, each in a slot of its own.
//
// So a VM has one log of writes, however many disks it has. They are made, synced, limited, recovered and deleted as one,
// and no crash can leave one disk's writes without those that another had flushed before. The first slot begins at 0,
// so a VM with one disk has a plain overlay. See journal/several-disks.md.
package slots

import (
	"context"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/overlay"
)

// slotSize is that of the largest disk. It is part of the stored format; see docs/formats/vm.md.
const slotSize = 1 << 46

// Start is the overlay's offset of a slot's first byte.
func Start(slot int) int64 { return int64(slot) * slotSize }

// Disk is one slot of an overlay. It implements device.Disk, whose callers keep every range within Size.
// It does not embed the overlay, so that no method can be reached with an offset that has not been moved.
type Disk struct {
	all         *overlay.Disk
	start, size int64
}

// NewDisk returns the first size bytes of a slot.
func NewDisk(all *overlay.Disk, slot int, size int64) Disk { return Disk{all, Start(slot), size} }

// Size implements device.Disk.
func (d Disk) Size() int64 { return d.size }

// TryReadAt implements device.Disk.
func (d Disk) TryReadAt(p []byte, off int64) bool { return d.all.TryReadAt(p, d.start+off) }

// ReadAt implements device.Disk.
func (d Disk) ReadAt(ctx context.Context, p []byte, off int64) error {
	return d.all.ReadAt(ctx, p, d.start+off)
}

// WriteAt implements device.Disk.
func (d Disk) WriteAt(p []byte, off int64) error { return d.all.WriteAt(p, d.start+off) }

// StageAt implements device.Batcher.
func (d Disk) StageAt(p []byte, off int64) error { return d.all.StageAt(p, d.start+off) }

// Acknowledge implements device.Batcher.
func (d Disk) Acknowledge() error { return d.all.Acknowledge() }

// Zero implements device.Disk.
func (d Disk) Zero(off, length int64) error { return d.all.Zero(d.start+off, length) }

// Flush implements device.Disk. It flushes the other slots too.
func (d Disk) Flush() error { return d.all.Flush() }

// Extents implements device.Disk.
func (d Disk) Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) error {
	return d.all.Extents(ctx, d.start+off, length, yield)
}

// Lend implements device.Lender.
func (d Disk) Lend(off, length int64, use func(parts [][]byte, lasting bool)) bool {
	return d.all.Lend(d.start+off, length, use)
}

// Changed reports whether the guest has written or zeroed any of a range.
func (d Disk) Changed(off, length int64) (bool, error) { return d.all.Changed(d.start+off, length) }

// Revision differs after every write to any slot.
func (d Disk) Revision() string { return d.all.Revision() }

// Image is what a disk shows where its guest has not written.
type Image interface {
	overlay.Base
	device.Lender
}

// Join returns the base of an overlay that has a slot for each image. A blank disk's image is nil, and the first is not.
func Join(images []Image) Image {
	if len(images) == 1 {
		return images[0]
	}
	return joined(images)
}

// joined reads as zeros past each image's end. No range may span two slots.
type joined []Image

// locate returns the image of a range, the range's offset in it, and how much of the range it holds.
func (j joined) locate(off, length int64) (image Image, at, held int64) {
	image, at = j[off/slotSize], off%slotSize
	if image == nil {
		return nil, at, 0
	}
	return image, at, max(0, min(length, image.Size()-at))
}

func (j joined) Size() int64 { return Start(len(j)) }

func (j joined) TryReadAt(p []byte, off int64) bool {
	image, at, held := j.locate(off, int64(len(p)))
	clear(p[held:])
	return held == 0 || image.TryReadAt(p[:held], at)
}

func (j joined) ReadAt(ctx context.Context, p []byte, off int64) error {
	image, at, held := j.locate(off, int64(len(p)))
	clear(p[held:])
	if held == 0 {
		return nil
	}
	return image.ReadAt(ctx, p[:held], at)
}

func (j joined) Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) (err error) {
	image, at, held := j.locate(off, length)
	more := true
	if held > 0 {
		err = image.Extents(ctx, at, held, func(length int64, zero bool) bool {
			more = yield(length, zero)
			return more
		})
	}
	if err == nil && more && held < length {
		yield(length-held, true)
	}
	return err
}

func (j joined) Lend(off, length int64, use func(parts [][]byte, lasting bool)) bool {
	image, at, held := j.locate(off, length)
	return held > 0 && held == length && image.Lend(at, length, use)
}
