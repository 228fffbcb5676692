// Package imagedisk presents a published image as a read-only disk.
package imagedisk

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

const (
	// maxLend bounds what is lent at once.
	maxLend = 1 << 20
	// maxFetches bounds the pieces that one read waits for at once. They come to about a host's window of demand.
	maxFetches = 64
)

// Pieces supplies verified stored bytes.
type Pieces interface {
	piece.Source
	// TryGet answers only if that needs no network and no device wait. It may use the start of buf.
	TryGet(name piece.Name, buf []byte) ([]byte, bool)
}

// Disk is one guest's view of an image. It is safe for concurrent use.
type Disk struct {
	Guest *piece.Guest

	pieces  Pieces
	decoded *resident.Set
	index   *index.Index
	touched func(index.Entry)
	parts   []index.Part
}

// New returns a disk for one VM. It calls touched, if not nil, for each data piece of each read: before fetching it, or
// after a loan. Those calls are concurrent, may be repeated for one read, and must not wait for I/O, since loans may be held.
func New(pieces Pieces, decoded *resident.Set, x *index.Index, touched func(index.Entry)) *Disk {
	if touched == nil {
		touched = func(index.Entry) {}
	}
	return &Disk{Guest: piece.NewGuest(), pieces: pieces, decoded: decoded, index: x, touched: touched}
}

// Size is the image's length in bytes.
func (d *Disk) Size() int64 { return d.index.Size() }

// Reach lets reads go to the image's parts too, at their offsets. It must come before the first read.
func (d *Disk) Reach(parts []index.Part) { d.parts = parts }

func (d *Disk) inside(off, length int64) bool {
	within := func(start, size int64) bool {
		return off >= start && length >= 0 && off-start <= size && length <= size-(off-start)
	}
	return within(0, d.Size()) || slices.ContainsFunc(d.parts, func(p index.Part) bool { return within(p.Offset, p.Size) })
}

func (d *Disk) outside(off, length int64) error {
	return fmt.Errorf("%d bytes at %d lie outside the image's %d bytes", length, off, d.Size())
}

// lending is Lend's working space.
type lending struct {
	entries []index.Entry
	names   []piece.Name
	loans   []resident.Loan
	parts   [][]byte
}

var (
	lendings = sync.Pool{New: func() any { return new(lending) }}
	zeros    [maxLend]byte
)

// Lend calls use with a range's bytes, where they lie in memory, if all of them are decoded.
// The bytes are valid only until use returns, and use must not wait. lasting is as for a resident.Loan.
func (d *Disk) Lend(off, length int64, use func(parts [][]byte, lasting bool)) (ok bool) {
	if length > maxLend || !d.inside(off, length) {
		return false
	}
	l := lendings.Get().(*lending)
	defer l.end()
	l.entries, ok = d.index.TryLookup(l.entries, off, length)
	if !ok || !l.borrow(d.decoded) {
		return false
	}
	at, end, lasting := off, off+length, true
	for i, e := range l.entries {
		loan := l.loans[i]
		if len(loan.Plain) != int(e.Length) {
			return false // ReadAt says why
		}
		lasting = lasting && loan.Lasting
		if at < e.Offset {
			l.parts, at = append(l.parts, zeros[:e.Offset-at]), e.Offset
		}
		next := min(e.End(), end)
		l.parts, at = append(l.parts, loan.Read(at-e.Offset, next-e.Offset)), next
	}
	if at < end {
		l.parts = append(l.parts, zeros[:end-at])
	}
	use(l.parts, lasting)
	for _, e := range l.entries { // the guest has its answer, and need not wait for this
		d.touched(e)
	}
	return true
}

// borrow takes a loan for every entry or for none, so that no byte counts as read unless the guest gets it.
func (l *lending) borrow(decoded *resident.Set) bool {
	l.names = l.names[:0]
	for i := range l.entries {
		l.names = append(l.names, l.entries[i].Ref.Name)
	}
	l.loans = slices.Grow(l.loans, len(l.names))
	if len(l.names) > 0 && !decoded.BorrowAll(l.loans[:len(l.names)], l.names) {
		return false
	}
	l.loans = l.loans[:len(l.names)]
	return true
}

func (l *lending) end() {
	for _, loan := range l.loans {
		loan.Return()
	}
	clear(l.loans)
	clear(l.parts)
	l.entries, l.loans, l.parts = l.entries[:0], l.loans[:0], l.parts[:0]
	lendings.Put(l)
}

func (d *Disk) tryDecode(e index.Entry) (resident.Loan, bool) {
	buf := piece.NewBuffer(min(int(e.Ref.Size), piece.MaxStored))
	defer piece.Recycle(buf)
	stored, ok := d.pieces.TryGet(e.Ref.Name, buf)
	if !ok {
		return resident.Loan{}, false
	}
	loan, err := d.decoded.Decode(e.Ref.Name, stored)
	return loan, err == nil
}

// TryReadAt fills p if all of it is decoded. Decoding takes as long as twenty small reads, so it is left to ReadAt, which callers run on other cores.
func (d *Disk) TryReadAt(p []byte, off int64) bool {
	return d.Lend(off, int64(len(p)), func(parts [][]byte, _ bool) {
		rest := p
		for _, part := range parts {
			rest = rest[copy(rest, part):]
		}
	})
}

// ReadAt fills p, fetching missing pieces in parallel. A failure is not remembered.
func (d *Disk) ReadAt(ctx context.Context, p []byte, off int64) error {
	if !d.inside(off, int64(len(p))) {
		return d.outside(off, int64(len(p)))
	}
	need := d.Guest.Reads()
	var few [8]index.Entry
	entries, err := d.index.Lookup(ctx, need, few[:0], off, int64(len(p)))
	if err != nil {
		return err
	}
	r := read{Disk: d, need: need, p: p, off: off}
	missing, filled := entries[:0], off
	for _, e := range entries {
		d.touched(e)
		clear(p[filled-off : max(e.Offset, filled)-off])
		filled = min(e.End(), off+int64(len(p)))
		if loan, ok := d.decoded.Borrow(e.Ref.Name); !ok {
			missing = append(missing, e)
		} else if err := r.fill(e, loan); err != nil {
			return err
		}
	}
	clear(p[filled-off:])
	return r.fetchAll(ctx, missing)
}

// read is one call of ReadAt.
type read struct {
	*Disk
	need piece.Need
	p    []byte
	off  int64
}

func (r read) fetchAll(ctx context.Context, missing []index.Entry) error {
	switch len(missing) {
	case 0:
		return nil
	case 1:
		return r.fetch(ctx, missing[0])
	}
	if orderer, ok := r.pieces.(piece.Orderer); ok {
		refs := make([]piece.Ref, min(len(missing), maxFetches))
		for i := range refs {
			refs[i] = missing[i].Ref
		}
		defer orderer.Order(refs, r.need)()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxFetches - 1)
	last := len(missing) - 1
	for _, e := range missing[:last] {
		group.Go(func() error { return r.fetch(ctx, e) })
	}
	// The caller takes a piece too, since a new goroutine costs a wake-up and must grow its stack for the decoder.
	err := r.fetch(ctx, missing[last])
	if err != nil && ctx.Err() == nil {
		cancel()
		_ = group.Wait() // The others fail only because this one did.
		return err
	}
	return cmp.Or(group.Wait(), err)
}

func (r read) fetch(ctx context.Context, e index.Entry) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var loan resident.Loan
	var cached bool
	r.decoded.InTurn(e.Ref.Name, func() { loan, cached = r.tryDecode(e) })
	if cached {
		return r.fill(e, loan)
	}
	stored, err := r.pieces.Get(ctx, e.Ref, r.need)
	if err != nil {
		return fmt.Errorf("fetch the piece at %d: %w", e.Offset, err)
	}
	loan, err = r.decoded.Decode(e.Ref.Name, stored)
	if err != nil {
		return err
	}
	return r.fill(e, loan)
}

// fill copies an entry's share of the read, and returns the loan.
func (r read) fill(e index.Entry, loan resident.Loan) error {
	defer loan.Return()
	if len(loan.Plain) != int(e.Length) {
		return fmt.Errorf("piece %s holds %d bytes, but the image's index says %d", e.Ref.Name, len(loan.Plain), e.Length)
	}
	start, end := max(e.Offset, r.off), min(e.End(), r.off+int64(len(r.p)))
	copy(r.p[start-r.off:], loan.Read(start-e.Offset, end-e.Offset))
	return nil
}
