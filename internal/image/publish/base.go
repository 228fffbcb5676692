package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
)

const (
	// baseIndexBytes holds the parsed index of about 128 GB of data.
	baseIndexBytes = 128 << 20
	// recentPieces keeps a seam's pieces, about 50 MB in all, from its marking until its encoding.
	recentPieces = 2048
	// holeBytes is the run of zeros that closes a piece.
	holeBytes = holeBlocks * piece.BlockSize
)

// A baseImage is a disk that the destination holds.
type baseImage struct {
	store.Record
	ctx    context.Context
	source piece.Source
	index  *index.Index
	recent [recentPieces]atomic.Pointer[storedPiece] // by name
}

type storedPiece struct {
	name   piece.Name
	stored []byte
}

func newBaseImage(ctx context.Context, from piece.Source, r store.Record) *baseImage {
	return &baseImage{Record: r, ctx: ctx, source: from, index: index.NewCache(baseIndexBytes).Index(from, r.Digest, r.Size)}
}

// openBase returns the image that the user has named in place of an overlay's backing file.
func (c Config) openBase(ctx context.Context) (source.Base, error) {
	name := c.Base
	to, err := c.To(ctx)
	if err != nil {
		return source.Base{}, err
	}
	r, err := to.BuildOn(ctx, name)
	if err != nil {
		return source.Base{}, fmt.Errorf("--base: %w", err)
	} else if r.Name != name {
		return source.Base{}, fmt.Errorf("--base needs an image's name, and %s is a tag, which may have moved since the overlay was made; it now stands for %s", name, r.Name)
	}
	base := newBaseImage(ctx, to, r)
	if _, err := base.lookup(nil, 0, 1); errors.Is(err, fs.ErrPermission) {
		return source.Base{}, fmt.Errorf("--base needs a key that may read %s, which a contributor's may only once the origins are upgraded", name)
	}
	return source.Base{Disk: base, Name: r.Name, Size: r.Size, Digest: r.Digest, WasPublishedFrom: func(file source.Fingerprint) bool {
		return slices.ContainsFunc(notesFolder(c.Notes).read(), func(n note) bool { return n.SameDisk(file) && n.Digest == r.Digest })
	}}, nil
}

// lookup finds only the disk's pieces, since a larger disk may reach the offsets of the image's parts.
func (b *baseImage) lookup(dst []index.Entry, from, to int64) ([]index.Entry, error) {
	entries, err := b.index.Lookup(b.ctx, piece.Need{}, dst, from, min(to, b.Size)-from)
	if errors.Is(err, store.ErrNotFound) {
		err = fmt.Errorf("image %s is %w: %w", b.Name, store.ErrIncomplete, err)
	}
	return entries, cmp.Or(b.ctx.Err(), err)
}

// fetchIndex fetches the pages ahead of the lookups, which would each wait for a round trip. Those report any failure.
func (b *baseImage) fetchIndex() {
	const leafBytes = 64 << 10 // the most that one takes in memory
	var fetching errgroup.Group
	fetching.SetLimit(maxPagesInFlight)
	room := baseIndexBytes / leafBytes
	_ = b.index.Walk(b.ctx, piece.Bulk, func(_ piece.Ref, off, _ int64) error {
		if room == 0 || off >= b.Size {
			return index.ErrSkipPage
		}
		room--
		fetching.Go(func() error {
			_, err := b.lookup(nil, off, off+1)
			return err
		})
		return nil
	}, nil)
	_ = fetching.Wait()
}

// openPiece returns the piece that starts at a block, or that may still have been open when cutting reached it.
func (b *baseImage) openPiece(block int64) (e index.Entry, found bool, _ error) {
	entries, err := b.lookup(nil, max(0, block-holeBytes+1), block+1)
	if err != nil || len(entries) == 0 {
		return e, false, err
	}
	return entries[len(entries)-1], true, nil
}

// boundaryBefore returns a nearby offset, up to off, at which the image had no piece open.
func (b *baseImage) boundaryBefore(off int64) (int64, error) {
	off -= off % piece.BlockSize
	e, found, err := b.openPiece(off)
	if found {
		off = e.Offset
	}
	return off, err
}

// boundaryAfter returns such an offset from off on. It is less than a piece and a hole away.
func (b *baseImage) boundaryAfter(off int64) (int64, error) {
	off = roundUpToBlock(off)
	e, found, err := b.openPiece(off)
	if !found || e.Offset == off {
		return off, err
	}
	end := roundUpToBlock(e.End())
	following, err := b.lookup(nil, end, end+holeBytes)
	if len(following) > 0 {
		return following[0].Offset, err
	}
	return end + holeBytes, err
}

func roundUpToBlock(off int64) int64 { return (off + piece.BlockSize - 1) &^ (piece.BlockSize - 1) }

func (b *baseImage) Read(p []byte, off int64) error {
	entries, err := b.lookup(nil, off, off+int64(len(p)))
	if err != nil {
		return err
	}
	clear(p)
	buffer := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buffer)
	for _, e := range entries {
		plain, err := b.decode(buffer, e)
		if err != nil {
			return fmt.Errorf("offset %d of the image %s: %w", e.Offset, b.Name, err)
		}
		copy(p[max(0, e.Offset-off):], plain[max(0, off-e.Offset):])
	}
	return nil
}

func (b *baseImage) decode(buffer []byte, e index.Entry) ([]byte, error) {
	slot := &b.recent[e.Ref.Name.Key()%recentPieces]
	p := slot.Load()
	if p == nil || p.name != e.Ref.Name {
		stored, err := b.source.Get(b.ctx, e.Ref, piece.Need{})
		if errors.Is(err, store.ErrNotFound) {
			return nil, retry.Later(fmt.Errorf("%w; unless it is still being uploaded, it is lost or damaged, so first publish %s again", err, b.Name))
		} else if err != nil {
			return nil, err
		}
		p = &storedPiece{e.Ref.Name, stored}
		slot.Store(p)
	}
	plain, err := piece.Decode(buffer, p.stored)
	if err == nil && len(plain) != int(e.Length) {
		return nil, fmt.Errorf("its piece has %d bytes, not %d", len(plain), e.Length)
	}
	return plain, err
}

func (b *baseImage) NextData(off int64) int64 {
	for step := int64(piece.MaxPlain); off < b.Size; off, step = off+step, min(2*step, 1<<30) {
		entries, err := b.lookup(nil, off, off+step)
		if err != nil {
			return off // Reading there reports it.
		} else if len(entries) > 0 {
			return max(off, entries[0].Offset)
		}
	}
	return b.Size
}
