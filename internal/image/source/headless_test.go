package source

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/andybalholm/brotli"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func asBrotli(data []byte, level int) []byte {
	var packed bytes.Buffer
	packer := brotli.NewWriterLevel(&packed, level)
	must.Get(packer.Write(data))
	must.Do(packer.Close())
	return packed.Bytes()
}

func TestABrotliFileIsKnownUnderAnyName(t *testing.T) {
	disk := partitioned(256 << 10)
	large := asBrotli(slices.Concat(disk, make([]byte, brotliProof+8<<20), disk), 1)
	for _, file := range [][]byte{asBrotli(disk, 0), asBrotli(imagetest.Prose(1, 1<<20), 5), large, large[:len(large)-1000]} {
		mustFail(t, Request{Path: saveAs(t, "disk", file)}, "is a Brotli file")
		mustFail(t, Request{Path: saveAs(t, "disk.tar", tarOf(member{"disk.img", file}))}, "is a Brotli file")
		mustFail(t, stream("a", file), "is a Brotli file")
		mustDownload(t, Request{Path: saveAs(t, "disk", file), ForceRaw: true}, file)
	}
}

func TestOtherBytesAreNotTakenForBrotli(t *testing.T) {
	// One random disk in some dozens starts like a block that Brotli has stored as it is.
	random := make([]byte, 1<<20)
	must.Get(rand.NewChaCha8([32]byte{}).Read(random))
	storedBlock := asBrotli(random, 5)
	for _, disk := range [][]byte{storedBlock[:512<<10], slices.Concat(storedBlock, imagetest.Content(2, 4096))} {
		mustDownload(t, Request{Path: saveAs(t, "disk", disk)}, disk)
		mustDownload(t, stream("a", disk), disk)
	}
	if isBrotli(t.Context(), bytes.NewReader(bytes.Repeat([]byte{0x0c}, 2*brotliProof))) {
		t.Error("an endless chain of stored blocks passes for Brotli")
	}
	for i := range 256 {
		if isBrotli(t.Context(), bytes.NewReader(bytes.Repeat([]byte{byte(i)}, 128<<10))) || isBrotli(t.Context(), bytes.NewReader(random[i*sectorSize:])) {
			t.Errorf("a disk that is filled with %#x, or random one %[1]d, passes for Brotli", i)
		}
	}
}

func TestALaterPartIsKnownByTheFirstBesideIt(t *testing.T) {
	const partBytes = 128 << 10
	disk := partitioned(3 * partBytes)
	packed, data := slices.Concat([]byte(gzipMagic+"\x08"), imagetest.Content(2, partBytes)), disk[partBytes:2*partBytes]
	beside := func(first member, name string) Request {
		path := saveAs(t, name, data)
		must.Pass(t, os.WriteFile(filepath.Join(filepath.Dir(path), first.name), first.data, 0o600))
		return Request{Path: path}
	}
	for first, later := range map[string]string{"xaa": "xab", "disk-aa": "disk-bc", "x00": "x01", "part_001": "part_002"} {
		for _, whole := range [][]byte{disk, packed} {
			mustFail(t, beside(member{first, whole[:partBytes]}, later), "later part of a split file")
		}
		for _, unrelated := range [][]byte{partitioned(partBytes), imagetest.Content(1, partBytes), packed[:partBytes/2]} {
			mustDownload(t, beside(member{first, unrelated}, later), data)
		}
	}
}

func TestAWholeImageBesideADiskIsNoFirstPart(t *testing.T) {
	disk, data := partitioned(2<<20), imagetest.Content(3, 16<<10)
	images := [][]byte{pack(t, "gzip", disk), pack(t, "zstd", disk), pack(t, "xz -0", disk), tarOf(member{"disk.raw", disk}), zipOf(member{"disk.raw", disk})}
	for _, format := range []string{"qcow2", "vmdk", "vdi", "vhdx", "vpc"} {
		path := filepath.Join(t.TempDir(), "image")
		imagetest.QEMU(t, "qemu-img", "convert", "-f", "raw", "-O", format, saveAs(t, "disk.raw", disk), path)
		images = append(images, must.Get(os.ReadFile(path)))
	}
	overlay, base := filepath.Join(t.TempDir(), "overlay"), saveAs(t, "base.raw", make([]byte, len(disk)))
	imagetest.QEMU(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", "-B", base, "-F", "raw", saveAs(t, "disk.raw", disk), overlay)
	must.Pass(t, os.Remove(base)) // A neighbour's backing file is never opened.
	images = append(images, must.Get(os.ReadFile(overlay)))
	beside := func(first, second []byte) Request {
		path := saveAs(t, "web02", second)
		must.Pass(t, os.WriteFile(filepath.Join(filepath.Dir(path), "web01"), first, 0o600))
		return Request{Path: path}
	}
	for _, image := range images {
		t.Logf("%d bytes that start with %.8q", len(image), image)
		mustDownload(t, beside(image, data), data)
		mustFail(t, beside(image[:len(image)/2], data), "later part of a split file")
	}
}
