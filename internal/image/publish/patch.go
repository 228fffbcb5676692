package publish

import (
	"context"
	"errors"
	"fmt"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// Patch is a disk that is mostly an image which the destination holds. Only what differs is read.
type Patch struct {
	Name   string // for messages
	Size   int64
	Image  string           // the parent, or "" for a disk that began blank
	Digest piece.Name       // the parent's
	Kept   []index.Reusable // of the image, in order
	Data   []index.Range    // to be read, in order and in whole blocks; the rest of the disk is zeros
	// Release makes the image a release and not a commit, so its parent is chosen as any release's is.
	Release bool

	// Read is called concurrently.
	Read func(p []byte, off int64) error
	// Confirm is called after the last Read, and fails if the disk may have changed.
	Confirm func() error
}

// checkParent fails if the destination cannot have the kept parts. A removed image's pieces stay while a VM stands on it.
func (p *Patch) checkParent(ctx context.Context, to Destination) error {
	if p.Image == "" {
		return nil
	}
	parent, err := to.Image(ctx, p.Image)
	switch {
	case errors.Is(err, store.ErrRemoved):
		return nil
	case errors.Is(err, store.ErrNotFound), err == nil && parent.Digest != p.Digest:
		return fmt.Errorf("%s needs the image %s@%s, which the destination lacks", p.Name, p.Image, p.Digest)
	}
	return err
}

type patchDisk struct{ patch *Patch }

func (d patchDisk) Read(p []byte, off int64) error { return d.patch.Read(p, off) }
func (patchDisk) NextData(off int64) int64         { return off }

func (p *Patch) kept() []index.Reusable {
	if p == nil {
		return nil
	}
	return p.Kept
}

// split starts the segments of all that must be read, in order.
func (in *input) split(ctx context.Context, room *room, start func(*segment)) error {
	if in.delta != nil {
		return in.delta.split(ctx, in, room, start)
	} else if in.patch == nil {
		return in.splitRange(ctx, 0, in.Size, room, start)
	}
	for _, r := range in.patch.Data {
		if err := in.splitRange(ctx, r.Offset, r.End(), room, start); err != nil {
			return err
		}
	}
	return nil
}
