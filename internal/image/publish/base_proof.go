package publish

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// pinDigits is how much of a digest identifies an image, as in NAME@DIGEST.
const pinDigits = 12

var errOtherDisk = errors.New("holds another disk")

// proveBase fails unless an image is the disk under an overlay. qcow2 records only its backing file's name. So that file is
// compared with the image if it is here, and otherwise its name must have the image's digest.
func (in *input) proveBase(ctx context.Context, overlay *layer, h qcow2Header, base *baseImage) error {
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
	below := &input{name: in.name, config: Config{FollowBacking: true, AllowTruncated: true}}
	ctx, below.stop = context.WithCancel(ctx)
	defer below.close()
	backing, size, err := below.openBacking(ctx, overlay, h.backingName, h.backingFormat)
	if err != nil {
		return cmp.Or(ctx.Err(), fmt.Errorf("%s, which cannot be read to compare it with %s; --follow-backing says why", subject, base.Name))
	}
	own, _ := diskVersion(backing)
	if !slices.ContainsFunc(in.readNotes(), func(n note) bool { return own != "" && n.Disk == own && n.Digest == base.Digest }) {
		in.tell(fmt.Sprintf("%s, so all of that is compared with %s", subject, base.Name))
		err = base.compare(ctx, backing, size)
	}
	if errors.Is(err, errOtherDisk) {
		return fmt.Errorf("%s, which %w than %s; give --follow-backing in place of --base", subject, err, base.Name)
	} else if err != nil {
		return err
	}
	return below.prove(size)
}

// compare fails with errOtherDisk unless a disk has the image's bytes.
func (b *baseImage) compare(ctx context.Context, d disk, size int64) error {
	if size != b.Size {
		return errOtherDisk
	}
	comparing, running := errgroup.WithContext(ctx)
	comparing.SetLimit(maxPagesInFlight)
	next := func(off int64) int64 {
		if off >= size {
			return size
		}
		return min(b.nextData(off), d.nextData(off))
	}
	for off := next(0); off < size && running.Err() == nil; off = next(off + chunkBytes) {
		comparing.Go(func() error {
			length := min(chunkBytes, size-off)
			got, want := make([]byte, length), make([]byte, length)
			err := cmp.Or(d.read(got, off), b.read(want, off))
			if err == nil && !bytes.Equal(got, want) {
				return errOtherDisk
			}
			return err
		})
	}
	return cmp.Or(comparing.Wait(), ctx.Err())
}
