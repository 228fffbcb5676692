package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/streams"

	"golang.org/x/sync/errgroup"
)

// Base is a published image that the user has named in place of an overlay's backing file.
type Base struct {
	Disk   disk
	Name   string
	Size   int64
	Digest piece.Name
	// WasPublishedFrom reports whether a disk is already known to have the image's bytes.
	WasPublishedFrom func(Fingerprint) bool
}

// comparedAtOnce hides the round trips to the image's pieces.
const comparedAtOnce = 64

// pinDigits is how much of a digest identifies an image, as in NAME@DIGEST.
const pinDigits = 12

var errOtherDisk = errors.New("holds another disk")

// proveBase fails unless an image is the disk under an overlay. qcow2 records only its backing file's name. So that file is
// compared with the image if it is here, and otherwise its name must have the image's digest.
func (in *Input) proveBase(ctx context.Context, overlay *layer, h qcow2Header, base Base) error {
	subject, pin := fmt.Sprintf("%s has the backing file %q", overlay.name, WithoutSecrets(h.backingName)), base.Digest.String()[:pinDigits]
	path, err := backingPath(overlay.file.Name(), h.backingName)
	if err == nil && overlay.local {
		_, err = os.Stat(path)
	}
	if err != nil || !overlay.local {
		if strings.Contains(filepath.Base(h.backingName), pin) {
			return nil
		}
		return fmt.Errorf("%s, which is not at hand, so nothing shows that it is %s. Put that file in its place, and give the overlay as a plain local file. "+
			"Or, where the overlay is built, record the digest that publishing that file printed: `qemu-img rebase -u -F raw -b NAME@DIGEST OVERLAY`", subject, base.Name)
	}

	// The name may be a stranger's. So the file is only compared, and no message tells what it holds.
	below := &Input{Name: in.Name, config: Options{FollowBacking: true, AllowTruncated: true, AllowLargeSectors: true}}
	ctx, below.stop = context.WithCancel(ctx)
	defer below.Close()
	backing, size, err := below.openBacking(ctx, overlay, h.backingName, h.backingFormat)
	if err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%s, which cannot be read to compare it with %s; --follow-backing says why", subject, base.Name))
	}
	if !base.WasPublishedFrom(FingerprintOf(backing)) {
		in.tell(fmt.Sprintf("%s, so all of that is compared with %s", subject, base.Name))
		err = base.compare(ctx, backing, size)
	}
	if errors.Is(err, errOtherDisk) {
		return fmt.Errorf("%s, which %w than %s; give --follow-backing in place of --base", subject, err, base.Name)
	} else if err != nil {
		return err
	}
	return below.Prove(size)
}

// compare fails with errOtherDisk unless a disk has the image's bytes.
func (b Base) compare(ctx context.Context, d disk, size int64) error {
	if size != b.Size {
		return errOtherDisk
	}
	comparing, running := errgroup.WithContext(ctx)
	comparing.SetLimit(comparedAtOnce)
	next := func(off int64) int64 {
		if off >= size {
			return size
		}
		return min(b.Disk.NextData(off), d.NextData(off))
	}
	for off := next(0); off < size && running.Err() == nil; off = next(off + streams.ChunkBytes) {
		comparing.Go(func() error {
			length := min(streams.ChunkBytes, size-off)
			got, want := make([]byte, length), make([]byte, length)
			err := cmp.Or(d.Read(got, off), b.Disk.Read(want, off))
			if err == nil && !bytes.Equal(got, want) {
				return errOtherDisk
			}
			return err
		})
	}
	return cmp.Or(comparing.Wait(), ctx.Err())
}
