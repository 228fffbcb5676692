package source

import (
	"bytes"
	"compress/zlib"
	"crypto"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/platform/streams"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// streamVMDK has its tables and a footer at its end, as VMware and VirtualBox export a disk. data is whole grains, and at most 32 MiB.
func streamVMDK(data []byte, settings string) (file []byte) {
	const grain = 64 << 10
	put := func(parts ...any) uint32 {
		at := len(file) / sectorSize
		for _, part := range parts {
			file = must.Get(binary.Append(file, binary.LittleEndian, part))
		}
		file = wholeSectors(file)
		return uint32(at)
	}
	header := func(directory uint64) {
		put([]byte("KDMV"), []uint32{3, 0x30001}, []uint64{uint64(len(data) / sectorSize), 128, 1, 1}, uint32(512), []uint64{0, directory, 2}, []byte("\x00\n \r\n\x01"))
	}
	header(math.MaxUint64)
	put(fmt.Appendf(nil, "CID=12345678\nparentCID=ffffffff\ncreateType=\"streamOptimized\"\nRDONLY %d SPARSE \"disk.vmdk\"\n%s\n", len(data)/sectorSize, settings))
	table := make([]uint32, 512)
	for i, plain := range slices.Collect(slices.Chunk(data, grain)) {
		if !streams.IsZero(plain) {
			var packed bytes.Buffer
			packer := zlib.NewWriter(&packed)
			must.Get(packer.Write(plain))
			must.Do(packer.Close())
			table[i] = put(uint64(i*128), uint32(packed.Len()), packed.Bytes())
		}
	}
	put([]uint32{4, 0, 0, 1})
	tableAt := put(table)
	put([]uint32{1, 0, 0, 2})
	directory := put(tableAt)
	put([]uint32{1, 0, 0, 3})
	header(uint64(directory))
	put(uint32(0))
	return file
}

func manifestOf(algorithm crypto.Hash, files ...member) member {
	manifest := member{name: "vm.mf"}
	for _, file := range files {
		hash := algorithm.New()
		hash.Write(file.data)
		manifest.data = fmt.Appendf(manifest.data, "%s (%s) = %x\r\n", strings.ReplaceAll(algorithm.String(), "-", ""), file.name, hash.Sum(nil))
	}
	return manifest
}

// The disk has no partition table, so only its container can show a cut.
func TestACutOrDamagedFileGivesItsDiskOrNothing(t *testing.T) {
	t.Parallel()
	data := slices.Concat(imagetest.Content(1, 192<<10), make([]byte, 2<<20), imagetest.Content(2, 128<<10))
	root, seed := member{"root.raw", data}, member{"seed.img", imagetest.Content(3, 8192)}
	sparse := member{"vm.vmdk", converted(t, data, "vmdk")}
	vhd := converted(t, data, "vpc -o force_size=on")
	const all = math.MaxInt
	for name, c := range map[string]struct {
		file []byte
		// Up to this offset the format has the means to show damage. Its other bytes can only be cut off.
		guarded int
	}{
		"sparse.vmdk": {sparse.data, 64 << 10},
		"packed.vmdk": {converted(t, data, "vmdk -o subformat=streamOptimized"), all},
		"footer.vmdk": {streamVMDK(data, ""), all},
		"dynamic.vhd": {vhd, 2048},
		"fixed.vhd":   {converted(t, data, "vpc -o subformat=fixed,force_size=on"), 0},
		"disk.vhdx":   {converted(t, data, "vhdx -o block_size=1M"), 1 << 20},
		"disk.vdi":    {converted(t, data, "vdi"), 1024},
		"disk.qcow2":  {asQcow2(t, data), 0},
		"small.qcow2": {asQcow2(t, data, "-c"), 0},
		"first.ova":   {tarOf(manifestOf(crypto.SHA256, sparse), sparse), all},
		"disk.zip":    {zipOf(root), all},
		"wide.zip":    {deflate64Zip(data), all},
		"lzma.zip":    {lzmaZip(t, data), all},
		"flat.ova":    {flatOVA(data), all},
		"disk.tgz":    {pack(t, "gzip", tarOf(root)), all},
		"two.tar":     {tarOf(seed, root), all},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := saveAs(t, name, c.file)
			if name != "two.tar" {
				mustDownload(t, Request{Path: path}, data)
			}
			try := func(file []byte, how string) {
				must.Pass(t, os.WriteFile(path, file, 0o600))
				store := imagetest.WithoutReserve(crashfs.New(1))
				_, _, err := run(t.Context(), store, Request{Name: "a", Path: path})
				if err == nil && !bytes.Equal(must.Get(imagetest.ReadBack(t, store, "a")), data) {
					t.Errorf("%s, it is published as another disk", how)
				}
			}
			// Headers and tables start where zeros end.
			var starts []int
			for at := sectorSize; at < len(c.file); at += sectorSize {
				if c.file[at-1] == 0 && c.file[at] != 0 {
					starts = append(starts, at)
				}
			}
			random := rand.New(rand.NewPCG(1, 53))
			for range 24 {
				starts = append(starts, random.IntN(len(c.file))>>(random.IntN(3)*4))
			}
			for _, at := range starts {
				try(c.file[:at], fmt.Sprint("cut at ", at))
				from := at &^ (sectorSize - 1)
				if to := min(from+sectorSize<<random.IntN(5), len(c.file), c.guarded); from < to {
					try(slices.Concat(c.file[:from], make([]byte, to-from), c.file[to:]), fmt.Sprintf("with zeros from %d to %d", from, to))
				}
			}
		})
	}
}

func TestAFieldThatChangesWhatTheBytesMeanIsHeeded(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	for settings, want := range map[string]string{
		`ddb.uuid.parent="7d1f3c52-9a40-4b6e-8c11-2f5a6e0b9d37"`: "VirtualBox snapshot",
		`encryptionKeys="vmware:key/list"`:                       "encrypted VMDK",
		`encryption.keySafe = "vmware:key/list"`:                 "encrypted VMDK",
		`RDONLY 2048 SPARSE "second.vmdk"`:                       "only one extent",
	} {
		mustFail(t, Request{Path: saveAs(t, "disk.vmdk", streamVMDK(data, settings))}, want)
	}
	mustDownload(t, Request{Path: saveAs(t, "disk.vmdk", streamVMDK(data, `ddb.uuid.parent="00000000-0000-0000-0000-000000000000"`))}, data)

	vmdk, vdi, vhd, vhdx := converted(t, data, "vmdk"), converted(t, data, "vdi"), converted(t, data, "vpc"), converted(t, data, "vhdx")
	fixed, items := converted(t, data, "vpc -o subformat=fixed,force_size=on"), bytes.Index(vhdx, []byte("metadata"))+64<<10
	for _, c := range []struct {
		format string
		file   []byte
		at     int
		value  byte
		want   string
	}{
		{"vmdk", vmdk, 11, 1, "unknown here"}, {"vmdk", vmdk, 75, '\n', "text mode"},
		{"vdi", vdi, 76, 4, "differencing VDI"}, {"vdi", vdi, 381, 2, "extra data"},
		{"vhd", vhd, 512 + 22, 8, "checksum"}, {"vhd", vhd, 2048, 0x7f, "marks as unwritten"}, {"vhd", fixed, len(data) + 100, 1, "checksum"},
		{"vhdx", vhdx, items + 4, 2, "differencing VHDX"}, {"vhdx", vhdx, items + 33, 0x10, "sectors of 4 KiB"},
	} {
		file := slices.Clone(c.file)
		file[c.at] = c.value
		mustFail(t, Request{Path: saveAs(t, "disk."+c.format, file)}, c.want)
	}
	vhd[2048] = 0xbf // That sector has only zeros.
	mustRun(t, imagetest.WithoutReserve(crashfs.New(1)), Request{Name: "a", Path: saveAs(t, "disk.vhd", vhd)})
}

func TestAnApplianceMustAgreeWithItsOwnManifestAndDescription(t *testing.T) {
	data := imagetest.Content(1, 2<<20)
	disk, notes := member{"vm.vmdk", converted(t, data, "vmdk")}, member{"notes", []byte("Boot it.")}
	damaged := member{disk.name, slices.Clone(disk.data)}
	damaged.data[1<<20]++
	box := func(members ...member) Request { return Request{Path: saveAs(t, "vm.box", tarOf(members...))} }
	for _, algorithm := range []crypto.Hash{crypto.SHA1, crypto.SHA256, crypto.SHA512} {
		manifest := manifestOf(algorithm, notes, disk, member{"renamed.ovf", nil})
		mustDownload(t, box(notes, manifest, disk), data)
		mustDownload(t, box(notes, disk, manifest), data)
		mustFail(t, box(notes, manifest, damaged), "as its manifest says")
		mustFail(t, box(notes, damaged, manifest), "as its manifest says")
		mustFail(t, box(manifest, disk, member{notes.name, []byte("Other.")}), "as its manifest says")
		mustFail(t, box(manifest, disk), "lists the file notes")
	}
	unclosed := tarOf(manifestOf(crypto.SHA256, disk), disk)
	mustDownload(t, Request{Path: saveAs(t, "vm.ova", unclosed[:len(unclosed)-1024])}, data)
	raw := member{"vm.raw", data}
	mustFail(t, box(raw, manifestOf(crypto.SHA256, raw)), "comes too late")
	for want, text := range map[string]string{
		"lists the file root.vmdk": `<References><File ovf:href="root.vmdk"/></References>`,
		"elsewhere":                `<References><File ovf:href="https://example.com/root.vmdk"/></References>`,
		"in chunks":                `<References><File ovf:href="vm.vmdk" ovf:chunkSize="4096"/></References>`,
		"changes to a parent":      `<DiskSection><Disk ovf:parentRef="base"/></DiskSection>`,
	} {
		mustFail(t, box(member{"vm.ovf", []byte(`<Envelope xmlns:ovf="urn:ovf">` + text + `</Envelope>`)}, disk), want)
		mustFail(t, box(member{"vm.ovf", []byte("<?xml version='1.0' encoding='ISO-8859-1'?><Envelope>\xe9" + text + "</Envelope>")}, disk), want)
	}
}
