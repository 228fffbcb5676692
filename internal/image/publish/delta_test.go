package publish

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// sparseDisk is in memory, and knows its holes.
type sparseDisk []byte

func (d sparseDisk) Read(p []byte, off int64) error {
	copy(p, d[off:len(d):len(d)][:len(p)])
	return nil
}

func (d sparseDisk) NextData(off int64) int64 {
	for off+piece.BlockSize <= int64(len(d)) && bytes.Equal(d[off:][:piece.BlockSize], zeros[:]) {
		off += piece.BlockSize
	}
	return off
}

// mixture has data, directories, zeros, and one block again and again, in which two series of cuts may never meet.
func mixture(random *rand.Rand, length int) (data []byte) {
	for len(data) < length {
		blocks := 1 + random.IntN([]int{3, 6, 40, 200}[random.IntN(4)])
		switch random.IntN(40) {
		case 0:
			data = append(data, make([]byte, 2*segmentBytes+blocks*piece.BlockSize)...)
		case 1, 2, 3, 4:
			data = append(data, bytes.Repeat(imagetest.Content(random.Uint64(), piece.BlockSize), blocks)...)
		case 5, 6, 7, 8, 9, 10, 11, 12, 13, 14:
			data = append(data, directory(random.Uint64(), 1+blocks%3)...)
		default:
			data = append(append(data, imagetest.Content(random.Uint64(), blocks*piece.BlockSize)...), make([]byte, random.IntN(7)*piece.BlockSize)...)
		}
	}
	return data[:length]
}

func TestADeltaGivesTheDigestOfAWholeReading(t *testing.T) {
	t.Parallel()
	rounds := uint64(400)
	if testing.Short() {
		rounds = 20
	}
	var unread, all int64
	for seed := range rounds {
		random := rand.New(rand.NewPCG(seed, 1))
		anySize := func(most int) int {
			return (1+random.IntN(most/piece.BlockSize))*piece.BlockSize - random.IntN(2)*random.IntN(piece.BlockSize)
		}
		before := mixture(random, anySize([]int{1 << 17, 2 << 20, 2 << 20, 12 << 20}[seed%4]))
		after := slices.Clone(before)
		switch random.IntN(6) {
		case 0:
			after = append(after, mixture(random, anySize(1<<17))...)
		case 1:
			after = append(after, make([]byte, anySize(1<<15))...)
		case 2:
			after = after[:max(1, len(after)-anySize(1<<17))]
		}
		changed := source.Resized(int64(len(before)), int64(len(after)))
		for range random.IntN(7) {
			at, length := anySize(len(after)+piece.BlockSize)%len(after), anySize([]int{1 << 12, 1 << 14, 1 << 17, len(before)/3 + 1<<12}[random.IntN(4)])
			length = copy(after[at:], [][]byte{mixture(random, length), make([]byte, length)}[random.IntN(2)])
			changed = append(changed, index.Range{Offset: int64(at), Length: int64(length)})
		}
		disk := imagetest.WithoutReserve(crashfs.New(1))
		base, _ := mustRun(t, disk, Config{Name: "a", Stream: bytes.NewReader(before)})
		whole, want := mustRun(t, imagetest.WithoutReserve(crashfs.New(1)), Config{Name: "a", Stream: bytes.NewReader(after)})

		to := must.Get(ToStore(t.Context(), disk, "store"))
		in := &input{Input: source.Of("", sparseDisk(after), int64(len(after)), nil), rereadable: seed%3 == 0} // Only what is rereadable is skimmed.
		in.delta = &delta{newBaseImage(t.Context(), to, base), source.SortRanges(changed, in.Size)}
		in.chooseCutting(nil)
		var got Progress
		digest, size, err := partInputs{}.encodeAfter(t.Context(), in, newPieceMaker(to, piece.Libzstd, nil), func(p Progress) { got = p })
		to.Close()
		must.Pass(t, err)
		if digest != whole.Digest || size != whole.Size || got.Data != want.Data {
			t.Fatalf("seed %d: the delta gives %v with %+v, and a whole reading %v with %+v", seed, digest, got, whole.Digest, want)
		}
		unread, all = unread+got.Unread, all+got.Data
	}
	if unread < all/3 {
		t.Errorf("only %d of %d bytes were left unread", unread, all)
	}
}

// Whether a segment gets a window depends on how far the others have come, so the test above seldom reaches this case.
func TestTheEmptySegmentThatEndsADeltaReadsNothing(t *testing.T) {
	const size = piece.BlockSize
	in := &input{Input: source.Of("", patchDisk{&Patch{Read: func([]byte, int64) error { return io.EOF }}}, size, nil)}
	end := in.newSegment(size)
	end.window = make([]byte, piece.MaxPlain)
	must.Pass(t, end.read())
}
