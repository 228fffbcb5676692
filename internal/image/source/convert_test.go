package source

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestOtherHypervisorsImagesAreTheDiskInside(t *testing.T) {
	shareInternet(t)
	data := slices.Concat(partitioned(1<<20), make([]byte, 6<<20), imagetest.Content(2, 1<<20))
	for options, format := range map[string]Format{
		"vmdk": VMDK, "vmdk -o subformat=streamOptimized": VMDK, "vdi": VDI, "vdi -o static=on": VDI, "vhdx -o block_size=1M": VHDX,
		"vpc -o force_size=on": VHD, "vpc -o subformat=fixed,force_size=on": VHD,
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			file, name := converted(t, data, options), "disk."+string(format)
			mustDownload(t, Request{Path: saveAs(t, name, file)}, data)
			mustDownload(t, Request{Path: imagetest.SaveInMemory(t, file), Format: format}, data)
			mustDownload(t, Request{Path: offer(t, name+".zst", pack(t, "zstd", file))}, data)
			mustDownload(t, Request{Path: pipe(t, file), Format: format}, data)
			mustFail(t, Request{Path: saveAs(t, "disk", file)}, "--format "+string(format))

			// Some formats end in padding, whose loss does no harm.
			lastData := len(bytes.TrimRight(file[:len(file)-2048], "\x00"))
			for _, size := range []int{lastData - 200, len(file) / 2 &^ 511, 600, 100} {
				mustFail(t, Request{Path: saveAs(t, name, file[:size])}, name)
			}
		})
	}
}

func TestAMissingQemuImgIsNamed(t *testing.T) {
	image := saveAs(t, "disk.vdi", converted(t, partitioned(1<<20), "vdi"))
	t.Setenv("PATH", t.TempDir())
	mustFail(t, Request{Path: image}, "install the package qemu-utils")
}

func TestAVMDKImagesOtherFilesAreFollowedOnlyOnRequest(t *testing.T) {
	slow.Test(t)
	data := partitioned(4 << 20)
	raw, changed := imagetest.WriteSparse(t, data), slices.Clone(data)
	copy(changed[1<<20:], bytes.Repeat([]byte{7}, 4096))
	for subformat, extent := range map[string]string{"monolithicFlat": "base-flat.vmdk", "twoGbMaxExtentSparse": "base-s001.vmdk", "monolithicSparse": ""} {
		t.Run(subformat, func(t *testing.T) {
			folder := t.TempDir()
			base, top := filepath.Join(folder, "base.vmdk"), filepath.Join(folder, "top.vmdk")
			imagetest.QEMU(t, "qemu-img", "convert", "-f", "raw", "-O", "vmdk", "-o", "subformat="+subformat, raw, base)
			imagetest.QEMU(t, "qemu-img", "create", "-f", "vmdk", "-b", "base.vmdk", "-F", "vmdk", top)
			imagetest.QEMU(t, "qemu-io", "-c", "write -P 7 1M 4k", top)
			imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", "top.vmdk", "-F", "vmdk", top+".qcow2")
			mustFail(t, Request{Path: top}, `backing file "base.vmdk"; give --follow-backing`)
			mustDownload(t, Request{Path: top, FollowBacking: true}, changed)
			mustDownload(t, Request{Path: top + ".qcow2", FollowBacking: true}, changed)
			mustFail(t, Request{Path: offer(t, "top.vmdk", must.Get(os.ReadFile(top))), FollowBacking: true}, "never followed")
			if extent == "" {
				return
			}
			mustFail(t, Request{Path: base}, extent+`"; give --follow-backing`)
			mustDownload(t, Request{Path: base, FollowBacking: true}, data)
			mustFail(t, Request{Path: offer(t, "base.vmdk", must.Get(os.ReadFile(base))), FollowBacking: true}, "never followed")

			extent = filepath.Join(folder, extent)
			writer := must.Get(os.OpenFile(extent, os.O_WRONLY, 0))
			mustFail(t, Request{Path: base, FollowBacking: true}, extent+" is open for writing")
			must.Pass(t, writer.Truncate(must.Get(writer.Stat()).Size()-4096), writer.Close())
			mustFail(t, Request{Path: base, FollowBacking: true}, extent+" is truncated")
		})
	}
}

func TestAnImageThatIsOnlyAPartOfItsDiskIsRefused(t *testing.T) {
	data := partitioned(1 << 20)
	split := filepath.Join(t.TempDir(), "split")
	imagetest.QEMU(t, "qemu-img", "create", "-f", "vmdk", "-o", "subformat=twoGbMaxExtentSparse", split+".vmdk", "4M")
	mustFail(t, Request{Path: split + "-s001.vmdk"}, "only one extent")

	differencing := converted(t, data, "vpc")
	binary.BigEndian.PutUint32(differencing[60:], 4)
	mustFail(t, Request{Path: saveAs(t, "disk.vhd", differencing)}, "differencing VHD")

	// With no sectors of its own, QEMU would go by the descriptor inside, and open the file that this names.
	wrapper := converted(t, data, "vmdk")
	clear(wrapper[12:20])
	mustFail(t, Request{Path: saveAs(t, "disk.vmdk", wrapper), FollowBacking: true}, "data of its own")

	for extent, want := range map[string]string{`RW 8 ZERO`: "only flat and sparse", `RW 8 FLAT "nbd:x" 0`: `protocol "nbd"`} {
		descriptor := []byte("# Disk DescriptorFile\ncreateType=\"monolithicFlat\"\n" + extent + "\n")
		mustFail(t, Request{Path: saveAs(t, "disk.vmdk", descriptor), FollowBacking: true}, want)
	}
}
