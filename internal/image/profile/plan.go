package profile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
)

const (
	planMagic = "SBP\x01"

	maxPlanPieces = 1 << 17
	maxPlanPages  = 128
	planPageBytes = 64 << 10
	headPieces    = 128 // about 4 MB, which keeps a link busy until the pages arrive
)

// Plan says which of an image's pieces are worth fetching before a guest asks.
type Plan struct {
	// Boots is how many boots the plan was made from, inherited ones included.
	Boots int
	// Pieces are in the order in which guests are likely to read them. Index pages come last.
	Pieces []Planned
	// Hot is what most boots read and the index pages that lead there, as indexes
	// into Pieces, in the order in which to fetch them.
	Hot []int32
}

// Planned is a piece of a plan.
type Planned struct {
	Ref piece.Ref
	// Boots is how many of the plan's boots read the piece. It is 0 for an index page.
	Boots uint8
}

// Head is a plan's first piece.
type Head struct {
	// First repeats the start of the hot set.
	First []piece.Ref
	// Pages hold the plan.
	Pages []piece.Ref
}

// Encode cuts the plan into pieces, and returns the head's reference and the stored bytes of all.
func (p *Plan) Encode() (piece.Ref, map[piece.Name][]byte) {
	pieces := map[piece.Name][]byte{}
	add := func(plain []byte) piece.Ref {
		stored := piece.Raw.Encode(nil, plain) // nearly all of it is hashes
		name := piece.Sum(stored)
		pieces[name] = stored
		return piece.Ref{Name: name, Size: uint32(len(stored))}
	}
	first := p.Hot[:min(len(p.Hot), headPieces)]
	head := appendNumber([]byte(planMagic), len(first))
	for _, at := range first {
		head = appendRef(head, p.Pieces[at].Ref)
	}
	pages := slices.Collect(slices.Chunk(p.body(), planPageBytes))
	head = appendNumber(head, len(pages))
	for _, page := range pages {
		head = appendRef(head, add(page))
	}
	return add(head), pieces
}

func (p *Plan) body() []byte {
	const mostPerPiece = len(piece.Name{}) + 3 + 1 + 3 // its name, size, boots and place in the hot set
	data := make([]byte, 0, 16+mostPerPiece*len(p.Pieces))
	data = appendNumber(appendNumber(data, p.Boots), len(p.Pieces))
	for _, planned := range p.Pieces {
		data = appendNumber(appendRef(data, planned.Ref), int(planned.Boots))
	}
	data = appendNumber(data, len(p.Hot))
	for _, at := range p.Hot {
		data = appendNumber(data, int(at))
	}
	return data
}

// FetchHead fetches the piece that names a plan.
func FetchHead(ctx context.Context, source piece.Source, ref piece.Ref) (Head, error) {
	plain, err := fetchPlain(ctx, source, ref)
	if err != nil {
		return Head{}, err
	}
	return parseHead(plain)
}

// FetchPlan fetches the head's pages.
func (h Head) FetchPlan(ctx context.Context, source piece.Source) (*Plan, error) {
	pages := make([][]byte, len(h.Pages))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(32)
	for i, ref := range h.Pages {
		group.Go(func() (err error) {
			pages[i], err = fetchPlain(ctx, source, ref)
			if len(pages[i]) > planPageBytes {
				return ErrBadPlan
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return parseBody(slices.Concat(pages...))
}

// ErrBadPlan means that a plan arrived intact but cannot be used, so that asking again is futile.
var ErrBadPlan = errors.New("not a well-formed prefetch plan of version 1")

func fetchPlain(ctx context.Context, source piece.Source, ref piece.Ref) ([]byte, error) {
	stored, err := source.Get(ctx, ref, piece.Need{Urgency: piece.Soon})
	if err != nil {
		return nil, fmt.Errorf("fetching the prefetch plan: %w", err)
	}
	plain, err := piece.Decode(nil, stored)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrBadPlan, err)
	}
	return plain, nil
}

func parseHead(data []byte) (Head, error) {
	rest, ok := bytes.CutPrefix(data, []byte(planMagic))
	r := reader{rest: rest, failed: !ok}
	head := Head{First: r.refs(headPieces), Pages: r.refs(maxPlanPages)}
	return head, r.finish()
}

func parseBody(data []byte) (*Plan, error) {
	r := reader{rest: data}
	p := &Plan{Boots: r.number(255), Pieces: make([]Planned, r.length(maxPlanPieces))}
	for i := range p.Pieces {
		p.Pieces[i] = Planned{Ref: r.ref(), Boots: uint8(r.number(p.Boots))}
	}
	p.Hot = make([]int32, r.length(len(p.Pieces)))
	for i := range p.Hot {
		p.Hot[i] = int32(r.number(len(p.Pieces) - 1))
	}
	return p, r.finish()
}

func appendNumber(data []byte, n int) []byte { return binary.AppendUvarint(data, uint64(n)) }

func appendRef(data []byte, ref piece.Ref) []byte {
	return appendNumber(append(data, ref.Name[:]...), int(ref.Size))
}

// reader yields zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) number(limit int) int {
	value, n := binary.Uvarint(r.rest)
	r.failed = r.failed || n <= 0 || value > uint64(limit)
	if r.failed {
		return 0
	}
	r.rest = r.rest[n:]
	return int(value)
}

// length reads the length of a list whose items take at least a byte each.
func (r *reader) length(limit int) int { return r.number(min(limit, len(r.rest))) }

func (r *reader) ref() (ref piece.Ref) {
	r.rest = r.rest[copy(ref.Name[:], r.rest):]
	ref.Size = uint32(r.number(piece.MaxStored))
	return ref
}

func (r *reader) refs(limit int) []piece.Ref {
	refs := make([]piece.Ref, r.length(limit))
	for i := range refs {
		refs[i] = r.ref()
	}
	return refs
}

func (r *reader) finish() error {
	if r.failed || len(r.rest) > 0 {
		return ErrBadPlan
	}
	return nil
}
