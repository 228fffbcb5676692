package profile

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

// pieceBytes is about the mean on real images, so that 400,000 pieces make 30 GB.
const pieceBytes = 18 * piece.BlockSize

// indexes holds images' pages and none of their data. It counts the pages that are read.
type indexes struct {
	pages map[piece.Name][]byte
	reads atomic.Int64
}

func (s *indexes) Get(_ context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	s.reads.Add(1)
	return s.pages[ref.Name], nil
}

func nameOf(content int) piece.Name { return piece.Sum(binary.AppendUvarint(nil, uint64(content))) }

// add returns a function that opens the image's index afresh, as each compilation does.
func (s *indexes) add(contents []int) func() *index.Index {
	builder := index.NewBuilder(func(name piece.Name, stored []byte) error {
		s.pages[name] = stored
		return nil
	})
	for i, content := range contents {
		ref := piece.Ref{Name: nameOf(content), Size: pieceBytes / 2}
		must.Do(builder.Add(index.Entry{Offset: int64(i) * pieceBytes, Length: pieceBytes, Ref: ref}))
	}
	size := int64(len(contents)) * pieceBytes
	digest := must.Get(builder.Finish(size))
	return func() *index.Index { return index.New(s, digest, size) }
}

// farmBoots each read runs of 20 pieces out of an image's first: 80% are common, 15% are a suite's and 5% are private.
func farmBoots(boots, length, first int) []Boot {
	const run = 20
	all := make([]Boot, boots)
	for b := range all {
		common, suite, private := rand.New(rand.NewPCG(0, 0)), rand.New(rand.NewPCG(1, uint64(b%8))), rand.New(rand.NewPCG(2, uint64(b)))
		seen := map[int]bool{}
		for len(all[b].Offsets) < length {
			from := common
			if dice := private.IntN(100); dice < 5 {
				from = private
			} else if dice < 20 {
				from = suite
			}
			start := from.IntN(first/run) * run
			for i := start; i < start+run && !seen[start]; i++ {
				all[b].Offsets = append(all[b].Offsets, int64(i)*pieceBytes)
			}
			seen[start] = true
		}
	}
	return all
}

// changed has new content in one piece of so many.
func changed(contents []int, every int) []int {
	contents = slices.Clone(contents)
	for i := every / 2; i < len(contents); i += every {
		contents[i] += 1 << 30
	}
	return contents
}

// lineages are an image with boots, a commit of it that has none, and a rebuild that shares no leaf with it.
func (s *indexes) lineages(pieces int, boots []Boot) map[string]func() []Generation {
	contents := count(0, pieces)
	old, commit, rebuilt := s.add(contents), s.add(changed(contents, pieces/4)), s.add(changed(contents, 25))
	return map[string]func() []Generation{
		"own":     func() []Generation { return []Generation{{old(), boots}} },
		"commit":  func() []Generation { return []Generation{{commit(), nil}, {old(), boots}} },
		"rebuilt": func() []Generation { return []Generation{{rebuilt(), nil}, {old(), boots}} },
	}
}

func TestCompilingCostsWhatWasReadAndWhatChanged(t *testing.T) {
	const pieces = 80_000 // 160 leaves, whose entries alone would take 4.5 MB
	s := &indexes{pages: map[piece.Name][]byte{}}
	lineages := s.lineages(pieces, farmBoots(3, 500, 5000))
	for name, most := range map[string]struct{ reads, bytes int }{
		"own":     {20, 2 << 20},
		"commit":  {60, 3 << 20},
		"rebuilt": {350, 100 * pieces}, // both indexes, once
	} {
		var before, after runtime.MemStats
		s.reads.Store(0)
		runtime.ReadMemStats(&before)
		plan := must.Get(Compile(t.Context(), lineages[name]()))
		runtime.ReadMemStats(&after)
		allocated := int(after.TotalAlloc - before.TotalAlloc)
		if len(plan.Hot) < 300 || int(s.reads.Load()) > most.reads || allocated > most.bytes {
			t.Errorf("%s: %d hot pieces took %d pages and %d bytes; the limits are %+v", name, len(plan.Hot), s.reads.Load(), allocated, most)
		}
	}
}

// Here whole leaves are shared, one stretch of them has moved, and the changes lie at every distance from a leaf's edge.
func TestInheritanceCrossesSharedLeaves(t *testing.T) {
	s := &indexes{pages: map[piece.Name][]byte{}}
	contents := count(0, 20_000)
	old := s.add(contents)
	leaves := must.Get(readLayout(t.Context(), old())).leaves
	edge, middle := int(leaves[5].start/pieceBytes), int(leaves[len(leaves)/2].start/pieceBytes)
	for _, cut := range []int{0, edge - 1, edge, edge + 1, edge + 100} {
		for _, added := range []int{3, 2000} {
			fresh := count(1<<20, 1<<20+added)
			next := slices.Concat(contents[middle:], []int{-1}, contents[:cut], fresh, contents[cut:middle])
			read := slices.Concat(count(middle+4000, middle+4010), []int{cut}, count(edge+2000, edge+2010))
			var boot Boot
			for _, content := range read {
				boot.Offsets = append(boot.Offsets, int64(content)*pieceBytes)
			}
			boot.Offsets = append(boot.Offsets, (int64(middle)+4000)*pieceBytes+piece.BlockSize, index.MaxSize) // no piece starts there
			var got, want []piece.Name
			guessed := slices.Concat([]int{-1}, fresh)
			if cut > 0 {
				guessed = fresh
			}
			for _, content := range slices.Concat(read[:10], guessed[max(0, len(guessed)-GuessedRun):], read[10:]) {
				want = append(want, nameOf(content))
			}
			for _, planned := range must.Get(Compile(t.Context(), []Generation{{s.add(next)(), nil}, {old(), []Boot{boot}}})).Pieces {
				if planned.Boots > 0 {
					got = append(got, planned.Ref.Name)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("with %d pieces added at %d, the plan has %d pieces, and should have %d", added, cut, len(got), len(want))
			}
		}
	}
}

// BenchmarkCompile makes and encodes plans from a full sample of boots of 11,000 pieces, all over the image.
func BenchmarkCompile(b *testing.B) {
	for size, pieces := range map[string]int{"4GB": 55_000, "30GB": 400_000, "80GB": 1_100_000} {
		b.Run(size, func(b *testing.B) {
			s := &indexes{pages: map[piece.Name][]byte{}}
			for name, lineage := range s.lineages(pieces, farmBoots(sampleSize, 11_000, pieces)) {
				b.Run(name, func(b *testing.B) {
					b.ReportAllocs()
					for b.Loop() {
						must.Get(Compile(b.Context(), lineage())).Encode()
					}
				})
			}
		})
	}
}
