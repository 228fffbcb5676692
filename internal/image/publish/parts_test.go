package publish

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source"
	"swarmboot/internal/platform/streams"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func withPart(t *testing.T, c Config, name string, data []byte) Config {
	path := filepath.Join(t.TempDir(), name)
	must.Pass(t, os.WriteFile(path, data, 0o600))
	c.Parts = append(c.Parts, PartFile{name, path})
	return c
}

func TestTheDigestOfAnImageWithPartsIsStable(t *testing.T) {
	data := make([]byte, 1<<20+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[300_000:]) // incompressible, so no library has a say
	c := withPart(t, withPart(t, stream("a", data), "memory", data[400_000:]), "empty", nil)
	if r, _ := mustRun(t, crashfs.New(1), c); r.Digest.String() != "4be2377775691b2b345f3caebebb5f92725f3d0e2d9f92121afc200e22bf370f" || r.Size != int64(len(data)) {
		t.Fatal(r.Digest, r.Size)
	}
}

func TestPublishingAgainRepairsAPartInItsOwnCodec(t *testing.T) {
	disk, data := crashfs.New(1), numbers(0, 1<<16)
	zeros := func() Config { return stream("a", make([]byte, 1<<20)) }
	other := stream("other", data) // It gives the part's pieces a codec that the image's record does not name.
	other.Codec = piece.LZ4
	mustRun(t, disk, other)
	path := "store/packs/" + must.Get(disk.ReadDir("store/packs"))[0].Name()
	first, _ := mustRun(t, disk, withPart(t, zeros(), "memory", data))
	pack := must.Get(vfs.ReadFile(disk, path))
	pack[30]++
	must.Pass(t, vfs.ReplaceFile(disk, path, pack, 0o666))
	again, _ := mustRun(t, disk, withPart(t, zeros(), "memory", data))
	if again.Digest != first.Digest {
		t.Fatalf("%v became %v", first.Digest, again.Digest)
	}
	imagetest.MustHold(t, disk, "other", data)
}

// An overlay may be larger than its base, and the first part starts one block after this one's end.
func TestABaseHasOnlyZerosBeyondItsDisk(t *testing.T) {
	const size, partOffset = 256<<30 - piece.BlockSize, 256 << 30
	disk, path := crashfs.New(1), filepath.Join(t.TempDir(), "disk")
	must.Pass(t, os.WriteFile(path, imagetest.Content(1, piece.BlockSize), 0o600), os.Truncate(path, size))
	r, _ := mustRun(t, disk, withPart(t, Config{Name: "a", Options: source.Options{Path: path}}, "memory", imagetest.Content(2, 1<<16)))
	to := must.Get(ToStore(t.Context(), disk, "store"))
	defer to.Close()
	base, read := newBaseImage(t.Context(), to, r), make([]byte, 1<<16)
	must.Pass(t, base.Read(read, size))
	if !streams.IsZero(read) {
		t.Error("a read beyond the disk has the part's bytes")
	}
	if next := base.NextData(2 * piece.BlockSize); next != size {
		t.Errorf("the next data is at %d", next)
	}
	if kept := must.Get((&delta{base: base}).keep(index.NewBuilder(nil), size, 2*partOffset)); kept != 0 {
		t.Errorf("a larger disk keeps %d bytes of the part", kept)
	}
}
