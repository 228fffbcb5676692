package profile

import (
	"cmp"
	"context"
	"slices"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// sites numbers the offsets that boots read, in the order in which they are first met, and finds the pieces there.
// It reads only the leaves that boots touched, so its cost follows the boots and not the image.
type sites struct {
	image   *layout
	numbers map[int64]int32
	offsets []int64
	refs    []piece.Ref // zero where no piece starts
}

// path is a boot as the numbers of its sites.
type path []int32

func newSites(image *layout) *sites { return &sites{image: image, numbers: map[int64]int32{}} }

// paths leaves out offsets at which no piece starts, and boots that have no others.
func (s *sites) paths(ctx context.Context, boots []Boot, translate func(Boot) Boot) ([]path, error) {
	paths := make([]path, len(boots))
	for b, boot := range boots {
		boot = translate(boot)
		paths[b] = make(path, len(boot.Offsets))
		for i, offset := range boot.Offsets {
			paths[b][i] = s.number(offset)
		}
	}
	if err := s.findPieces(ctx); err != nil {
		return nil, err
	}
	for b := range paths {
		paths[b] = slices.DeleteFunc(paths[b], func(site int32) bool { return s.refs[site].Size == 0 })
	}
	return slices.DeleteFunc(paths, func(p path) bool { return len(p) == 0 }), nil
}

func (s *sites) number(offset int64) int32 {
	site, known := s.numbers[offset]
	if !known {
		site = int32(len(s.offsets))
		s.numbers[offset], s.offsets = site, append(s.offsets, offset)
	}
	return site
}

// findPieces gives refs to the sites that are new since the last call.
func (s *sites) findPieces(ctx context.Context) error {
	fresh := slices.Clone(s.offsets[len(s.refs):])
	slices.Sort(fresh) // so that no leaf is read twice
	s.refs = append(s.refs, make([]piece.Ref, len(fresh))...)
	var (
		open    page
		entries []index.Entry
	)
	for _, offset := range fresh {
		if offset >= open.end {
			leaf, ok := s.image.leafAt(offset)
			if !ok {
				continue
			}
			var err error
			entries, err = s.image.entries(ctx, leaf)
			if err != nil {
				return err
			}
			open = leaf
		}
		at, found := slices.BinarySearchFunc(entries, offset, func(e index.Entry, offset int64) int { return cmp.Compare(e.Offset, offset) })
		if found {
			s.refs[s.numbers[offset]] = entries[at].Ref
		}
	}
	return nil
}
