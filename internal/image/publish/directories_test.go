package publish

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func directory(seed uint64, blocks int) []byte {
	data := imagetest.Content(seed, blocks*piece.BlockSize)
	for block := range slices.Chunk(data, piece.BlockSize) {
		copy(block[piece.BlockSize-12:], ext4Tail)
	}
	return data
}

// fileSystem has the same files in every build, each after a directory's block that is the build's own.
func fileSystem(build uint64) (data []byte) {
	for i := range uint64(32) {
		data = slices.Concat(data, directory(1000*build+i, 1), imagetest.Content(i, 20*piece.BlockSize))
	}
	return data
}

func TestARebuildCostsOnlyItsDirectories(t *testing.T) {
	disk := crashfs.New(1)
	mustRun(t, disk, stream("a", fileSystem(1)))
	if _, p := mustRun(t, disk, stream("b", fileSystem(2))); p.Data-p.Known != 32*piece.BlockSize {
		t.Errorf("%d bytes were new", p.Data-p.Known)
	}
	imagetest.MustHold(t, disk, "b", fileSystem(2))
}

// publishByContent publishes a file as 0.6.0 did, or with a number of 0 as 0.4.0 did.
func publishByContent(t *testing.T, disk vfs.FS, c Config, number cutting) store.Record {
	in, to := must.Get(openInput(t.Context(), c)), must.Get(ToStore(t.Context(), disk, "store"))
	defer in.end()
	defer to.Close()
	in.cutting = byContent
	digest, size, err := partInputs{}.encodeAfter(t.Context(), in, newPieceMaker(to, piece.Libzstd, nil), nil)
	must.Pass(t, err)
	r := must.Get(to.Finish(context.Background(), store.Record{Name: c.Name, Digest: digest, Size: size, Cutting: number, Libzstd: piece.HasLibzstd, Published: time.Now()}))
	in.notes.write(source.FingerprintOf(in.Disk), r)
	return r
}

func TestAnOlderReleasesImageIsRepairedEvenWithoutItsIndex(t *testing.T) {
	data := fileSystem(1)
	for _, number := range []cutting{0, byContent} {
		t.Chdir(t.TempDir())
		disk, c := imagetest.WithoutReserve(vfs.OS), Config{Name: "a", Options: source.Options{Path: imagetest.WriteSparse(t, data)}}
		old := publishByContent(t, disk, c, number)
		must.Pass(t, os.RemoveAll(filepath.Join("store", "packs")))
		if again, _ := mustRun(t, disk, c); again.Digest != old.Digest {
			t.Errorf("the repeat gave %v, and not %v", again.Digest, old.Digest)
		}
		imagetest.MustHold(t, disk, "a", data)
		if other, _ := mustRun(t, disk, stream("b", data)); other.Digest == old.Digest {
			t.Error("the two cuttings agree on this disk, so it shows nothing")
		}
	}
}

func TestAnOverlayOnAnOlderReleasesImageIsReadOnlyWhereItDiffers(t *testing.T) {
	b := newBuilder(t, t.TempDir())
	base := b.save("base.raw", fileSystem(1))
	publishByContent(t, b.store, b.config(base), byContent)
	top := b.overlay("top", base, "write -P 7 1M 4k")
	c, want := b.config(top), b.flatten(top)
	first, progress := mustRun(t, b.store, c)
	if progress.Unread < progress.Data/2 {
		t.Errorf("only %d bytes of %d were left unread", progress.Unread, progress.Data)
	}
	imagetest.MustHold(t, b.store, c.Name, want)
	must.Pass(t, os.RemoveAll(filepath.Join("store", "packs")))
	if again, _ := mustRun(t, b.store, stream(c.Name, want)); again.Digest != first.Digest {
		t.Errorf("a whole reading gave %v, and not %v", again.Digest, first.Digest)
	}
}

// The piece before a directory ends only because of it, and so changes when a file's block takes that directory's place.
func TestADeltaRecutsThePieceBeforeAChangedDirectory(t *testing.T) {
	disk, before := imagetest.WithoutReserve(crashfs.New(1)), fileSystem(1)
	base, _ := mustRun(t, disk, stream("a", before))
	for at := int64(0); at < int64(len(before)); at += 21 * piece.BlockSize {
		after := slices.Clone(before)
		copy(after[at:], imagetest.Content(999, piece.BlockSize))
		whole, _ := mustRun(t, imagetest.WithoutReserve(crashfs.New(1)), stream("a", after))
		to := must.Get(ToStore(t.Context(), disk, "store"))
		in := &input{Input: source.Of("", sparseDisk(after), base.Size, nil), cutting: base.Cutting,
			delta: &delta{newBaseImage(t.Context(), to, base), []index.Range{{Offset: at, Length: piece.BlockSize}}}}
		digest, _, err := partInputs{}.encodeAfter(t.Context(), in, newPieceMaker(to, piece.Libzstd, nil), nil)
		to.Close()
		if err != nil || digest != whole.Digest {
			t.Fatalf("a change at %d gives %v and %v, and a whole reading %v", at, digest, err, whole.Digest)
		}
	}
}
