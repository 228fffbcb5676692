package publish

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// A pieceMaker chooses the stored form of each piece of an image, and sees that the destination has it.
//
// Equal plain bytes have as many names as there are encoders. So a piece that is damaged, or that only some origins
// have, must be made again exactly as it was, and a repeated publish must arrive at the pieces that its name stands for.
type pieceMaker struct {
	to    Destination
	codec piece.Codec // for new pieces

	bound store.Record // what the name already stands for, if index is set
	pages *lossyPages
	index *index.Index
}

// codecNames are for store.Record's Codec.
var codecNames = map[piece.Codec]string{piece.LZ4: "lz4", piece.ZstdSmall: "zstd-small"}

// newPieceMaker takes what the name already stands for, or nil.
func newPieceMaker(to Destination, codec piece.Codec, bound *store.Record) *pieceMaker {
	if bound == nil {
		return &pieceMaker{to: to, codec: codec}
	}
	// The pieces whose names were lost with the index must be encoded as they were.
	if bound.Libzstd {
		codec = piece.Libzstd
	} else if codec == piece.Libzstd {
		codec = piece.Zstd
	}
	for known, name := range codecNames {
		if name == bound.Codec {
			codec = known
		}
	}
	pages := &lossyPages{from: to}
	return &pieceMaker{to: to, codec: codec, bound: *bound, pages: pages, index: index.New(pages, bound.Digest, bound.Size)}
}

// lossyPages asks only once for a page that is lost.
type lossyPages struct {
	from piece.Source
	lost sync.Map // by name, whether the page is only withheld from this publisher
}

func (p *lossyPages) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	if _, lost := p.lost.Load(ref.Name); lost {
		return nil, store.ErrNotFound
	}
	stored, err := p.from.Get(ctx, ref, need)
	if errors.Is(err, store.ErrNotFound) {
		p.lost.Store(ref.Name, errors.Is(err, fs.ErrPermission))
	}
	return stored, err
}

// make returns a piece's ref, and its stored bytes if the destination needs them. Those last until the space is used again.
// found is the destination's word on the piece.
func (m *pieceMaker) make(ctx context.Context, space *scratch, p cutPiece, found store.Found) (ref piece.Ref, stored []byte, err error) {
	wanted, required, err := m.boundRef(ctx, p)
	if err != nil {
		return ref, nil, err
	} else if !required {
		wanted = found.Ref
	}
	if found.Held && found.Ref == wanted {
		return wanted, nil, nil
	}
	plain, err := p.plain(space)
	if err != nil {
		return ref, nil, err
	}
	if wanted != (piece.Ref{}) {
		stored, err := m.remake(ctx, space.stored[:], plain, wanted)
		switch {
		case err == nil:
			return wanted, stored, nil
		case !errors.Is(err, store.ErrNotFound):
			return ref, nil, err
		case required:
			return ref, nil, taken(m.bound)
		}
	}
	stored = m.codec.Encode(space.stored[:], plain)
	return piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}, stored, nil
}

// boundRef is the piece that the name's image has in the same place, if there is such an image and its index survives there.
func (m *pieceMaker) boundRef(ctx context.Context, p cutPiece) (ref piece.Ref, known bool, err error) {
	if m.index == nil {
		return ref, false, nil
	}
	offset := p.in.placed + p.offset
	entries, err := m.index.Lookup(ctx, piece.Need{}, nil, offset, 1)
	switch {
	case errors.Is(err, store.ErrNotFound):
		return ref, false, nil
	case err != nil:
		return ref, false, err
	case len(entries) == 0 || entries[0].Offset != offset || int(entries[0].Length) != p.length:
		return ref, false, store.Taken(m.bound)
	}
	return entries[0].Ref, true, nil
}

// remake returns the stored bytes that have a given name and some plain bytes, or fails with store.ErrNotFound.
func (m *pieceMaker) remake(ctx context.Context, buf, plain []byte, wanted piece.Ref) ([]byte, error) {
	for _, codec := range slices.Compact([]piece.Codec{piece.Raw, m.codec, piece.Libzstd, piece.Zstd, piece.ZstdSmall, piece.LZ4}) {
		if stored := codec.Encode(buf, plain); len(stored) == int(wanted.Size) && piece.Sum(stored) == wanted.Name {
			return stored, nil
		}
	}
	stored, err := m.to.Get(ctx, wanted, piece.Need{}) // another build made it, and some origin may still have it
	if err != nil {
		return nil, err
	}
	if decoded, err := piece.Decode(buf, stored); err != nil || !bytes.Equal(decoded, plain) {
		return nil, store.ErrNotFound
	}
	return stored, nil
}

// mismatch is the error for a publish that arrived at another digest. Without the index, that does not show other bytes.
func (m *pieceMaker) mismatch(bound store.Record) error {
	if m.pages != nil {
		for _, withheld := range m.pages.lost.Range {
			if withheld == false {
				return unsureError{bound}
			}
		}
	}
	return taken(bound)
}

type unsureError struct{ bound store.Record }

func (e unsureError) Unwrap() error { return store.ErrTaken }

func (e unsureError) Error() string {
	return fmt.Sprintf("%s has the digest %s, and this input gives another. Its index, which says how each piece was compressed, is not there to be read: "+
		"either this is another file, or the image had pieces of another --codec or of a Swarmboot built with a C compiler. "+
		"Repair it with `swarmboot verify`, or first publish again the images that it shares pieces with, or publish under a new name. "+
		"If you have just rebuilt the farm, a witness has kept the old names: rebuild it again, and empty that folder too", e.bound.Name, e.bound.Digest)
}

// taken is the error for a publish that did not arrive at the image that its name stands for.
func taken(bound store.Record) error {
	if bound.Libzstd && !piece.HasLibzstd {
		return fmt.Errorf("%w; if these are its bytes and it is damaged, only a Swarmboot built with a C compiler can repair it", store.Taken(bound))
	}
	return store.Taken(bound)
}
