package synth

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"swarmboot/internal/image/piece"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func open(t testing.TB, ref string) Source {
	t.Helper()
	image, err := Open(ref)
	if err != nil {
		t.Fatal(err)
	}
	return image
}

func whole(t testing.TB, image Source) []byte {
	t.Helper()
	var all bytes.Buffer
	if err := Stream(t.Context(), &all, image); err != nil || int64(all.Len()) != image.Size() {
		t.Fatalf("streamed %d of %d bytes: %v", all.Len(), image.Size(), err)
	}
	return all.Bytes()
}

func TestAnyRangeMatchesTheStream(t *testing.T) {
	image := open(t, "gen:17MB,seed=3,release=4")
	all, random := whole(t, image), rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		off, got := random.Int64N(image.Size()), make([]byte, random.IntN(40000))
		n, err := image.ReadAt(got, off)
		if want := all[off:min(off+int64(len(got)), image.Size())]; !bytes.Equal(got[:n], want) || errors.Is(err, io.EOF) != (n < len(got)) {
			t.Fatalf("%d bytes at %d differ (%v)", len(got), off, err)
		}
	}
}

func TestCompressesLikeRealDataAndNoSectorRepeats(t *testing.T) {
	all, stored := whole(t, open(t, "gen:16MiB,release=2")), 0
	for at := 0; at < len(all); at += 64 << 10 {
		stored += len(piece.Zstd.Encode(nil, all[at:at+64<<10]))
	}
	if ratio := float64(len(all)) / float64(stored); ratio < 2.3 || ratio > 2.6 {
		t.Errorf("zstd packs it %.2f to 1", ratio)
	}
	seen := map[string]bool{}
	for at := 0; at < len(all); at += sectorSize {
		seen[string(all[at:at+sectorSize])] = true
	}
	if len(seen) != len(all)/sectorSize {
		t.Errorf("%d of %d sectors are distinct", len(seen), len(all)/sectorSize)
	}
}

func TestNextReleaseChangesFourPercentAndMovesTheRest(t *testing.T) {
	for _, size := range []int64{4 << 30, 28 << 30} {
		old, oldFiles := Spec{Size: size, Seed: 1, Release: 1}.Build()
		next, files := Spec{Size: size, Seed: 1, Release: 2}.Build()
		var changed, hot, HotChanged, moved float64
		for i, file := range files {
			differs := old.runs[i].content != next.runs[i].content
			count := func(sum *float64, when bool) {
				if when {
					*sum += float64(file.Blocks) / float64(next.blocks)
				}
			}
			count(&changed, differs)
			count(&hot, file.Hot)
			count(&HotChanged, differs && file.Hot)
			count(&moved, file.Start != oldFiles[i].Start)
		}
		if next.Size() != size || changed < 0.03 || changed > 0.05 || HotChanged/hot < 0.07 || HotChanged/hot > 0.11 || moved < 0.9 {
			t.Errorf("size %d: %.3f changed, %.3f of hot files, %.2f moved", next.Size(), changed, HotChanged/hot, moved)
		}
	}
}

func TestLayoutsGiveHolesAndEqualBlocks(t *testing.T) {
	image, err := FromLayout(strings.NewReader("blocks,first_content\n2,7\n2,0\n1,8\n"))
	if err != nil {
		t.Fatal(err)
	}
	all := whole(t, image)
	block := func(i int) []byte { return all[i*BlockSize:][:BlockSize] }
	if !bytes.Equal(block(1), block(4)) || bytes.Equal(block(0), block(1)) || !bytes.Equal(block(3), make([]byte, BlockSize)) {
		t.Error("the blocks do not follow their content numbers")
	}
	if size := open(t, "layout:../../../testdata/boots/layouts/rc1.csv.gz").Size(); size != 4<<30 {
		t.Errorf("the recorded layout has %d bytes", size)
	}
}

func TestARefusedLayoutNamesItsOwnFault(t *testing.T) {
	for rows, want := range map[string]string{
		"514.0,1":          `line 2: blocks is "514.0": want a whole number in plain digits`,
		"268435456,0\n1,1": "line 3: the image would be over 1 TiB",
	} {
		if _, err := FromLayout(strings.NewReader("blocks,first_content\n" + rows)); err == nil || err.Error() != want {
			t.Errorf("%q: got %v, want %s", rows, err, want)
		}
	}
}

func TestBadReferencesAreRefused(t *testing.T) {
	for _, ref := range []string{"gen:", "gen:1MB", "gen:2TiB", "gen:1GB,release=0", "gen:1GB,sed=1", "layout:missing", t.TempDir()} {
		if _, err := Open(ref); err == nil {
			t.Errorf("%q was accepted", ref)
		}
	}
}

func FuzzParsers(f *testing.F) {
	f.Add("blocks,first_content\n2,7\n0,1\n2,0\n")
	f.Add("30GB,seed=2,release=3")
	f.Fuzz(func(t *testing.T, text string) {
		if image, err := FromLayout(strings.NewReader(text)); err == nil {
			if n, _ := image.ReadAt(make([]byte, 9000), image.Size()-BlockSize); n != BlockSize {
				t.Errorf("read %d bytes of the last block", n)
			}
		}
		if spec, err := ParseSpec(text); err == nil {
			if again, _, err := SpecOf(spec.String()); err != nil || again != spec {
				t.Errorf("%v became %v: %v", spec, again, err)
			}
		}
	})
}

func BenchmarkGenerate(b *testing.B) {
	image, buf := open(b, "gen:30GB"), make([]byte, 64<<10)
	b.SetBytes(int64(len(buf)))
	for i := uint64(0); b.Loop(); i++ {
		_, _ = image.ReadAt(buf, int64(Mix(i)%7e6)*BlockSize)
	}
}

func BenchmarkDecode(b *testing.B) {
	all, buf := whole(b, open(b, "gen:16MiB")), make([]byte, 64<<10)
	var pieces [][]byte
	stored := 0
	for at := 0; at < len(all); at += len(buf) {
		pieces = append(pieces, piece.Zstd.Encode(nil, all[at:at+len(buf)]))
		stored += len(pieces[len(pieces)-1])
	}
	b.SetBytes(int64(len(buf)))
	for i := 0; b.Loop(); i++ {
		buf, _ = piece.Decode(buf, pieces[i%len(pieces)])
	}
	b.ReportMetric(float64(len(all))/float64(stored), "ratio")
}

func TestAPatchChangesFourPercentAndMovesNothing(t *testing.T) {
	base, baseFiles := Spec{Size: 28 << 30, Seed: 1, Release: 3}.Build()
	spec, _, err := SpecOf(Spec{Size: 28 << 30, Seed: 1, Release: 3, Patch: 1}.String())
	if err != nil {
		t.Fatal(err)
	}
	patched, files := spec.Build()
	var changed float64
	for i, file := range files {
		if file != baseFiles[i] {
			t.Fatalf("file %d is %v, and was %v", i, file, baseFiles[i])
		}
		if base.runs[i].content != patched.runs[i].content {
			changed += float64(file.Blocks) / float64(patched.blocks)
		}
	}
	if changed < 0.03 || changed > 0.05 {
		t.Errorf("%.3f changed", changed)
	}
}
