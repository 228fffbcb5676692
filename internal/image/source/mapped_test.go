package source

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// The disk is large enough for a VHDX image's second and third chunks, and its blocks are stored out of order.
func TestAnUncompressedImageIsReadInPlace(t *testing.T) {
	const size, length, margin = 9<<30 + 512, 70 << 10, 3 << 20
	places := []int64{size - length, 4<<30 - 1024, 8<<30 + 512, 0, 1<<30 + 1536}
	for options, format := range map[string]Format{
		"vmdk": VMDK, "vdi": VDI, "vpc -o force_size=on": VHD,
		"vhdx -o block_size=1M": VHDX, "vhdx -o block_size=32M": VHDX,
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			path, driver := filepath.Join(t.TempDir(), "disk"), strings.Fields(options)
			imagetest.QEMU(t, "qemu-img", append([]string{"create", path, fmt.Sprint(size), "-f"}, driver...)...)
			writes := []string{"-t", "unsafe", "-f", driver[0], path}
			for i, at := range places {
				writes = append(writes, "-c", fmt.Sprintf("write -P %d %d %d", i+1, at, length))
			}
			imagetest.QEMU(t, "qemu-io", writes...)

			disk := must.Get(OpenDisk(t.Context(), Options{Path: path, Format: format}))
			defer disk.Close()
			if _, mapped := disk.in.Disk.(*mappedDisk); !mapped || disk.Size() != size {
				t.Fatalf("got a %T of %d bytes", disk.in.Disk, disk.Size())
			}
			for i, at := range places {
				from, to := max(0, at-margin), min(size, at+length+margin)
				got, want := bytes.Repeat([]byte{0xff}, int(to-from)), make([]byte, to-from)
				copy(want[at-from:], bytes.Repeat([]byte{byte(i + 1)}, length))
				must.Get(disk.ReadAt(got, from))
				if !bytes.Equal(got, want) || disk.in.Disk.NextData(from) > at {
					t.Errorf("the bytes around offset %d are wrong, or count as a hole", at)
				}
			}
			if next := disk.in.Disk.NextData(2 << 30); next < 3<<30 {
				t.Errorf("a hole counts as data, at %d", next)
			}
		})
	}
}

func TestAMapMustFitItsFile(t *testing.T) {
	for second, want := range map[mappedRun]bool{{60, 100, 60}: true, {60, 100, 61}: false, {60, 120, 0}: false, {60, 100, -1}: false} {
		mapped := mappedDisk{file: &rawFile{size: 100}, runs: []mappedRun{{0, 60, 0}, second}}
		if mapped.fitsFile() != want {
			t.Errorf("with the run %v, fitsFile is not %v", second, want)
		}
	}
}
