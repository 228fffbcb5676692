package source

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func lower(t *testing.T, allowance *int64, to int64) {
	usual := *allowance
	*allowance = to
	t.Cleanup(func() { *allowance = usual })
}

func TestOnlyZerosAfterSomeDataMayGrowFar(t *testing.T) {
	lower(t, &freeData, 1<<20)
	lower(t, &freeBlank, 1<<20)
	blank := make([]byte, 16<<20)
	for _, bomb := range [][]byte{blank, bytes.Repeat([]byte{0, 1}, 8<<20)} {
		path := saveAs(t, "disk.zst", pack(t, "zstd", bomb))
		mustFail(t, Request{Path: path}, "decompression bomb")
		mustRun(t, crashfs.New(1), Request{Name: "a", Path: path, Size: int64(len(bomb))})
	}
	nearlyEmpty := slices.Concat(imagetest.Content(1, 4096), blank)
	mustDownload(t, Request{Path: saveAs(t, "disk.zst", pack(t, "zstd", nearlyEmpty))}, nearlyEmpty)
}

func TestAnImageThatRepeatsOneBlockIsRefused(t *testing.T) {
	lower(t, &freeData, 1<<20)
	const size = 256 << 20
	oneBlock := func(format string) []byte {
		path := filepath.Join(t.TempDir(), "disk")
		imagetest.QEMU(t, "qemu-img", "create", "-f", format, path, "256M")
		imagetest.QEMU(t, "qemu-io", "-f", format, "-c", "write -P 7 0 64k", path)
		return must.Get(os.ReadFile(path))
	}
	qcow2 := oneBlock("qcow2")
	l2 := qcow2[binary.BigEndian.Uint64(qcow2[binary.BigEndian.Uint64(qcow2[40:]):])&offsetMask:]
	copy(l2, bytes.Repeat(l2[:8], size>>16))
	mustFail(t, Request{Path: saveAs(t, "disk.qcow2", qcow2)}, "decompression bomb")

	vdi := oneBlock("vdi")
	clear(vdi[binary.LittleEndian.Uint32(vdi[340:]):][:4*size>>20])
	copy(vdi[len(vdi)-1<<20:], imagetest.Content(1, 1<<20))
	mustFail(t, Request{Path: saveAs(t, "disk.vdi", vdi)}, "decompression bomb")
}

func TestADiskPastTheLimitIsRefusedBeforeItIsRead(t *testing.T) {
	table := make([]byte, 1<<20)
	binary.LittleEndian.PutUint64(table[sectorSize+32:], 1<<40)
	copy(table[sectorSize:], "EFI PART")
	mustFail(t, Request{Path: saveAs(t, "disk.zst", pack(t, "zstd", table))}, "the limit is 16 TiB")

	path := filepath.Join(t.TempDir(), "disk.vhdx")
	imagetest.QEMU(t, "qemu-img", "create", "-f", "vhdx", "-o", "block_size=256M", path, "20T")
	mustFail(t, Request{Path: path}, "the limit is 16 TiB")
}

// Only its measuring can give a refusal the whole length, since the unpacking stops at the bound.
func TestAFileThatShowsItsLengthIsNotUnpackedUpToTheBound(t *testing.T) {
	lower(t, &unsuspected, 1<<20)
	for _, packer := range []string{"zstd", "xz -0"} {
		file := append(pack(t, packer, imagetest.Content(1, 4096)), bytes.Repeat(pack(t, packer, make([]byte, 20_000_000)), 50)...)
		lower(t, &freeGrowth, 64<<20)
		_, _, err := run(t.Context(), crashfs.New(1), Request{Name: "a", Path: saveAs(t, "disk", file)})
		if !regexp.MustCompile(`unpacks to at least (9.. MB|1.0 GB)`).MatchString(fmt.Sprint(err)) {
			t.Errorf("%s: got %v", packer, err)
		}
		lower(t, &freeGrowth, 1<<30)
		mustRun(t, imagetest.WithoutReserve(crashfs.New(1)), Request{Name: "a", Path: saveAs(t, "disk", file)})
	}
}
