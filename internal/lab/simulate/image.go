package simulate

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/lab/sim"
	"swarmboot/internal/lab/trace"
)

// Pieces are cut at random, to about the sizes that publish gives a generated image.
const (
	leastBlocks, mostBlocks = 12, piece.MaxPlain / piece.BlockSize
	cutOdds                 = 4 // one in this many later blocks ends a piece
	compression             = 2.5
)

// image is a real index over pieces that have only a name and a size.
type image struct {
	index   *index.Index
	first   int           // the number of its first piece; its pages are numbered after its pieces
	entries []index.Entry // by offset, without gaps; entry i is piece number first+i
	pages   [][]piece.Ref // for each entry, the index pages that lead to it, root first

	stored   map[piece.Name][]byte    // the pages of the index and the plan
	standIns map[piece.Name]piece.Ref // what the simulator calls those pages
}

func newImage(ctx context.Context, size int64, first int) (*image, error) {
	m := &image{first: first, stored: map[piece.Name][]byte{}, standIns: map[piece.Name]piece.Ref{}}
	random := rand.New(rand.NewPCG(uint64(first), 0))
	for offset := int64(0); offset < size; offset = m.entries[len(m.entries)-1].End() {
		blocks := int64(leastBlocks)
		for blocks < mostBlocks && random.IntN(cutOdds) > 0 {
			blocks++
		}
		length := min(blocks*piece.BlockSize, size-offset)
		ref := sim.Piece(uint32(first+len(m.entries)), 1+uint32(float64(length)/compression))
		for i := 12; i < len(ref.Name); i++ { // so that pages compress no better than real ones
			ref.Name[i] = byte(random.Uint32())
		}
		m.entries = append(m.entries, index.Entry{Offset: offset, Length: uint32(length), Ref: ref})
	}
	builder := index.NewBuilder(func(name piece.Name, stored []byte) error {
		m.addPage(name, stored)
		return nil
	})
	for _, e := range m.entries {
		if err := builder.Add(e); err != nil {
			return nil, err
		}
	}
	digest, err := builder.Finish(size)
	if err != nil {
		return nil, err
	}
	m.index, m.pages = index.New(m, digest, size), make([][]piece.Ref, len(m.entries))
	return m, m.index.Walk(ctx, piece.Bulk, func(page piece.Ref, offset, length int64) error {
		from, to := m.overlap(offset, offset+length)
		path := append(slices.Clip(m.pages[from]), m.standIns[page.Name])
		for i := from; i < to; i++ {
			m.pages[i] = path
		}
		return nil
	}, nil)
}

// pieces counts the pages too.
func (m *image) pieces() int { return len(m.entries) + len(m.standIns) }

func (m *image) addPage(name piece.Name, stored []byte) {
	m.stored[name], m.standIns[name] = stored, sim.Piece(uint32(m.first+m.pieces()), uint32(len(stored)))
}

// Get makes the image a piece.Source of its pages.
func (m *image) Get(_ context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	return m.stored[ref.Name], nil
}

// overlap returns the range of entries that hold the bytes from start to end.
func (m *image) overlap(start, end int64) (from, to int) {
	from = sort.Search(len(m.entries), func(i int) bool { return m.entries[i].End() > start })
	for to = from; to < len(m.entries) && m.entries[to].Offset < end; {
		to++
	}
	return from, to
}

// train compiles a plan from these boots, and returns its head, which is zero if there is none.
func (m *image) train(ctx context.Context, traces []trace.Trace) (piece.Ref, error) {
	boots := make([]profile.Boot, len(traces))
	for b, t := range traces {
		seen := map[int]bool{}
		for _, op := range t {
			for i, end := m.overlap(op.Offset, op.End()); op.Kind == trace.Read && i < end; i++ {
				if !seen[i] {
					seen[i], boots[b].Offsets = true, append(boots[b].Offsets, m.entries[i].Offset)
				}
			}
		}
	}
	plan, err := profile.Compile(ctx, []profile.Generation{{Index: m.index, Boots: boots}})
	if plan == nil || err != nil {
		return piece.Ref{}, err
	}
	head, pages := plan.Encode()
	maps.Copy(m.stored, pages)
	parsed, err := profile.FetchHead(ctx, m, head)
	for _, page := range append(parsed.Pages, head) {
		m.addPage(page.Name, pages[page.Name])
	}
	return head, err
}
