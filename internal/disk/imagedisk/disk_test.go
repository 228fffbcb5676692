package imagedisk

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"swarmboot/internal/disk/resident"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func TestReadsAndExtentsMatchAByteArray(t *testing.T) {
	t.Parallel()
	images := []*image{newImage(t, 1, 1), newImage(t, 2, 3*blockSize), newImage(t, 3, 1<<20+513), newImage(t, 4, 2<<20)}
	rapid.Check(t, func(r *rapid.T) {
		m := images[rapid.IntRange(0, len(images)-1).Draw(r, "image")]
		set := resident.New(resident.Config{Max: 2 << 20})
		defer set.Close()
		disks := []*Disk{New(m, set, m.index, nil), New(m, set, m.index, nil)}
		for range 20 {
			d := disks[rapid.IntRange(0, 1).Draw(r, "guest")]
			grain := rapid.SampledFrom([]int{1, 512, blockSize}).Draw(r, "grain")
			off := grain * rapid.IntRange(0, len(m.plain)/grain).Draw(r, "offset")
			length := grain * rapid.IntRange(0, min(len(m.plain)-off, 600<<10)/grain).Draw(r, "length")
			m.remote.Store(rapid.Bool().Draw(r, "remote"))
			if err := errors.Join(m.read(d, off, length), checkExtents(m, d, int64(off), int64(length))); err != nil {
				r.Fatal(err)
			}
		}
	})
}

func checkExtents(m *image, d *Disk, off, length int64) error {
	at, sound := off, true
	err := d.Extents(context.Background(), off, length, func(n int64, zero bool) bool {
		var data int64
		for _, e := range m.entries {
			data += max(0, min(e.End(), at+n)-max(e.Offset, at))
		}
		at, sound = at+n, sound && n > 0 && (zero && data == 0 || !zero && data == n)
		return true
	})
	if err == nil && (!sound || at != off+length) {
		return errors.New("wrong extents")
	}
	return err
}

func TestExtentsMergeAcrossStepsAndStopWhenTold(t *testing.T) {
	t.Parallel()
	m := newImage(t, 1, 0)
	builder := index.NewBuilder(m.add)
	const start, size = 3*extentStep - blockSize, 5 * extentStep
	must.Pass(t, builder.Add(index.Entry{Offset: start, Length: 2 * blockSize, Ref: piece.Ref{Name: piece.Name{1}, Size: 1}}))
	digest, err := builder.Finish(size)
	must.Pass(t, err)
	m.index = index.New(m, digest, size)
	d := m.disk(t, nil)
	want := []int64{start, 2 * blockSize, size - start - 2*blockSize}
	for most := 1; most <= len(want); most++ {
		var got []int64
		must.Pass(t, d.Extents(t.Context(), 0, size, func(n int64, _ bool) bool {
			got = append(got, n)
			return len(got) < most
		}))
		if !slices.Equal(got, want[:most]) {
			t.Fatalf("got %v, want %v", got, want[:most])
		}
	}
}

func TestRangesOutsideTheImageAreRefused(t *testing.T) {
	t.Parallel()
	m := newImage(t, 1, 1<<20)
	d := m.disk(t, nil)
	p := make([]byte, 2)
	for _, off := range []int64{-1, 1<<20 - 1, math.MaxInt64} {
		if d.TryReadAt(p, off) || d.ReadAt(t.Context(), p, off) == nil || d.Extents(t.Context(), off, 2, nil) == nil {
			t.Errorf("a read at %d was accepted", off)
		}
	}
}

func TestMissingPiecesAreAnnouncedThenFetchedTogether(t *testing.T) {
	t.Parallel()
	m := newImage(t, 1, 1<<20)
	var touched []index.Entry
	d := m.disk(t, func(e index.Entry) { touched = append(touched, e) })
	var asked sync.WaitGroup
	asked.Add(len(m.entries))
	m.before = func(context.Context, piece.Name) error {
		asked.Done()
		asked.Wait() // for ever, if fetches take turns
		if !slices.Equal(touched, m.entries) {
			return errors.New("fetched before every piece was announced")
		}
		return nil
	}
	must.Pass(t, d.ReadAt(t.Context(), make([]byte, len(m.plain)), 0))
}

func TestLentPiecesAreAnnouncedAfterTheGuestHasThem(t *testing.T) {
	t.Parallel()
	m := newImage(t, 1, 1<<20)
	var touched []index.Entry
	d := m.disk(t, func(e index.Entry) { touched = append(touched, e) })
	must.Pass(t, d.ReadAt(t.Context(), make([]byte, len(m.plain)), 0))
	touched = nil
	lent := d.Lend(0, d.Size(), func([][]byte, bool) {
		if len(touched) > 0 {
			t.Error("the guest waited for the announcements")
		}
	})
	if !lent || !slices.Equal(touched, m.entries) {
		t.Errorf("lent is %t, and %d of %d pieces were announced", lent, len(touched), len(m.entries))
	}
}

func TestAFailedFetchEndsTheReadAndIsTriedAgain(t *testing.T) {
	t.Parallel()
	m := newImage(t, 1, 1<<20)
	d := m.disk(t, nil)
	down := errors.New("down")
	m.remote.Store(true)
	m.before = func(ctx context.Context, name piece.Name) error {
		if name != m.entries[2].Ref.Name {
			<-ctx.Done()
		}
		return down
	}
	if err := m.read(d, 0, len(m.plain)); !errors.Is(err, down) {
		t.Fatal(err)
	}
	m.before = nil
	must.Pass(t, m.read(d, 0, len(m.plain)))
}

func TestAPieceOfTheWrongLengthIsAnError(t *testing.T) {
	t.Parallel()
	for _, claimed := range []uint32{blockSize, 3 * blockSize} {
		m := newImage(t, 1, 0)
		m.plain = []byte(strings.Repeat("x", 8*blockSize))
		stored := piece.Zstd.Encode(nil, m.plain[:2*blockSize])
		ref := piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}
		m.stored[ref.Name] = stored
		m.entries = []index.Entry{{Length: 2 * blockSize, Ref: ref}, {Offset: 2 * blockSize, Length: claimed, Ref: ref}}
		m.build(t)
		d := m.disk(t, nil)
		for range 2 { // the second time, the piece is in memory
			if err := m.read(d, 2*blockSize, 1); err == nil || !strings.Contains(err.Error(), "index says") {
				t.Fatal(err)
			}
			must.Pass(t, m.read(d, 0, 1))
		}
	}
}

func TestGuestsShareOneDecode(t *testing.T) {
	t.Parallel()
	m := newImage(t, 1, 8<<20)
	set := resident.New(resident.Config{Max: 32 << 20})
	defer set.Close()
	var guests sync.WaitGroup
	for range 3 {
		guests.Go(func() { m.scan(t, New(m, set, m.index, nil), 5*blockSize) })
	}
	guests.Wait()
	if got := set.Stats().Decoded; got != m.dataBytes() {
		t.Fatalf("decoded %d bytes for %d", got, m.dataBytes())
	}
	if !New(m, set, m.index, nil).Lend(0, maxLend, func([][]byte, bool) {}) {
		t.Fatal("a later guest is not lent what the others read")
	}
}

// The set is far smaller than the image, so its memory is reused all the time.
func TestReuseAndCloseNeverGiveAWrongRead(t *testing.T) {
	t.Parallel()
	m := newImage(t, 1, 16<<20)
	set := resident.New(resident.Config{Max: 4 << 20})
	var guests sync.WaitGroup
	var reads atomic.Int64
	for seed := range uint64(8) {
		guests.Go(func() {
			d, random := New(m, set, m.index, nil), rand.New(rand.NewPCG(seed, 0))
			for range 500 {
				if reads.Add(1) == 3500 {
					set.Close()
				}
				m.remote.Store(random.IntN(4) == 0)
				if err := m.read(d, 512*random.IntN(30<<10), 512*random.IntN(200)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	guests.Wait()
}
