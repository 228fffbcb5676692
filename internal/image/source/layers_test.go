package source

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/sandbox"
	"swarmboot/test/slow"
)

// partitioned is a disk whose partition table states its size.
func partitioned(size int) []byte {
	disk := imagetest.Content(7, size)
	disk[446+4], disk[510], disk[511] = 0x83, 0x55, 0xaa
	binary.LittleEndian.PutUint32(disk[446+12:], uint32(size/sectorSize))
	return disk
}

func zipOf(members ...member) []byte {
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	for _, m := range members {
		must.Get(must.Get(w.Create(m.name)).Write(m.data))
	}
	must.Do(w.Close())
	return archive.Bytes()
}

// converted is a disk as an image of qemu-img's. The format may have options after it.
func converted(t *testing.T, data []byte, format string) []byte {
	raw := imagetest.WriteSparse(t, data)
	imagetest.QEMU(t, "qemu-img", slices.Concat([]string{"convert", "-f", "raw", "-O"}, strings.Fields(format), []string{raw, raw + ".out"})...)
	return must.Get(os.ReadFile(raw + ".out"))
}

func wholeSectors(data []byte) []byte {
	return slices.Concat(data, make([]byte, -len(data)&(sectorSize-1)))
}

func TestNoContainerIsPublishedAsARawDisk(t *testing.T) {
	slow.Test(t)
	shareInternet(t)
	data := partitioned(256 << 10)
	var deflated bytes.Buffer
	w := zlib.NewWriter(&deflated)
	must.Get(w.Write(data))
	must.Pass(t, w.Close())
	containers := map[string][]byte{
		"qcow2": asQcow2(t, data), "VMDK": converted(t, data, "vmdk"), "VDI": converted(t, data, "vdi"), "QED": converted(t, data, "qed"),
		"a VHD": converted(t, data, "vpc"), "fixed-size VHD": converted(t, data, "vpc -o subformat=fixed"),
		"gzip": pack(t, "gzip", data), "xz": pack(t, "xz -0", data), "zstd": pack(t, "zstd", data), "bzip2": pack(t, "bzip2", data),
		"tar": tarOf(member{"disk.raw", data}), "zip": zipOf(member{"disk.raw", data}), "zlib": deflated.Bytes(),
		"VMA": slices.Concat([]byte("VMA\x00\x00\x00\x00\x01"), data), "WIM": slices.Concat([]byte("MSWIM\x00\x00\x00"), data),
		"cpio": slices.Concat([]byte("070701"), data),
	}
	routes := map[string]func(t *testing.T, file []byte) Request{
		"a file":     func(t *testing.T, file []byte) Request { return Request{Path: saveAs(t, "disk", file), Format: Raw} },
		"a raw name": func(t *testing.T, file []byte) Request { return Request{Path: saveAs(t, "disk.raw", file)} },
		"a pipe": func(t *testing.T, file []byte) Request {
			return Request{Path: pipe(t, file), Format: Raw, SHA256: new(piece.Sum(file))}
		},
		"a download": func(t *testing.T, file []byte) Request { return Request{Path: offer(t, "disk.img", file), Format: Raw} },
		"a device": func(t *testing.T, file []byte) Request {
			return Request{Path: sandbox.LoopDevice(t, saveAs(t, "disk", file), "--read-only")}
		},
		"a packed file": func(t *testing.T, file []byte) Request {
			return Request{Path: saveAs(t, "disk.raw.zst", pack(t, "zstd", file))}
		},
		"an archive": func(t *testing.T, file []byte) Request {
			return Request{Path: saveAs(t, "disk.tar", tarOf(member{"disk.img", file})), Format: Raw}
		},
		"a qcow2 image": func(t *testing.T, file []byte) Request {
			return Request{Path: saveAs(t, "disk.qcow2", asQcow2(t, file))}
		},
	}
	for route, reach := range routes {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			for what, file := range containers {
				file = wholeSectors(file)
				mustRefuse(t, reach(t, file), what)
				forced := reach(t, file)
				forced.ForceRaw, forced.AllowTruncated = true, true
				mustDownload(t, forced, file)
			}
		})
	}
}

func TestANameThatContradictsTheContentIsRefused(t *testing.T) {
	data := partitioned(1 << 20)
	image, packed := asQcow2(t, data), pack(t, "xz -0", data)
	for name, file := range map[string][]byte{
		"raw.qcow2": data, "raw.vmdk": data, "raw.img.gz": data, "raw.tar": data, "raw.zip": data, "raw.vhd": data,
		"image.raw": image, "image.vmdk": image, "image.iso": image, "image.qcow2.xz": image, "headless.qcow2": image[100_000:],
		"packed.gz": packed, "packed.qcow2": packed, "packed.qcow2.xz": packed, "packed.tar.xz": packed, "packed.txz": packed,
		"unknown.wim": imagetest.Content(1, 1<<20), "unknown.br": imagetest.Content(1, 1<<20),
	} {
		mustFail(t, Request{Path: saveAs(t, name, file)}, "named as a")
		mustFail(t, Request{Path: offer(t, name, file), SHA256: new(piece.Sum(file))}, "named as a")
	}
	mustFail(t, Request{Path: saveAs(t, "headless.qcow2", image[100_000:]), Format: Raw}, "named as a")
	mustDownload(t, Request{Path: saveAs(t, "raw.qcow2", data), Format: Raw}, data)
	mustDownload(t, Request{Path: saveAs(t, "image.raw", image), Format: Qcow2}, data)
	mustDownload(t, Request{Path: saveAs(t, "disk-flat.vmdk", data)}, data)
}

func TestDataWithNoPartitionTableIsPublishedWithARemark(t *testing.T) {
	for want, data := range map[string][]byte{
		"no partition table, and no file system":      imagetest.Content(1, 1<<20),
		"no partition table, only a bare ext file sy": slices.Concat(truncatedDisks["ext"], make([]byte, 4096)),
		"": partitioned(1 << 20),
	} {
		for _, c := range []Request{{Name: "a", Path: imagetest.WriteSparse(t, data)}, stream("a", data)} {
			var said string
			c.Remark = func(line string) { said += line }
			mustRun(t, crashfs.New(1), c)
			if !strings.Contains(said, want) || want == "" && said != "" {
				t.Errorf("it said %q, want %q", said, want)
			}
		}
	}
}

// N2628: the name of a box or an OVA does not say how it is packed.
func TestAnApplianceMayBePackedInAnyWay(t *testing.T) {
	data := partitioned(1 << 20)
	archive := tarOf(member{"metadata.json", []byte("{}")}, member{"box.img", asQcow2(t, data)})
	for _, packer := range []string{"gzip -1", "xz -0", "zstd", "bzip2", "lz4"} {
		for _, name := range []string{"vm.box", "vm.ova"} {
			t.Run(packer+" "+name, func(t *testing.T) {
				mustDownload(t, Request{Path: saveAs(t, name, pack(t, packer, archive))}, data)
				mustFail(t, Request{Path: saveAs(t, name, pack(t, packer, data))}, "named")
			})
		}
	}
}

func TestTheOnlyDiskInAnArchiveIsPublished(t *testing.T) {
	shareInternet(t)
	data := slices.Concat(partitioned(1<<20), make([]byte, 4<<20))
	disk, readme, kernel := member{"out/disk.raw", data}, member{"README", []byte("Boot it.")}, member{"vmlinuz", imagetest.Content(3, 300_000)}
	folder := filepath.Dir(imagetest.WriteSparse(t, data))
	files := map[string][]byte{
		"cloud.tar.gz":     pack(t, "gzip -1", tarOf(readme, member{"out/", nil}, member{"out/._disk.raw", []byte("attributes")}, disk, kernel)),
		"sparse.tar.xz":    pack(t, "xz -0", pack(t, "tar --sparse --format=oldgnu -cf - -C "+folder+" image", nil)),
		"posix.tar":        pack(t, "tar --sparse --format=posix -cf - -C "+folder+" image", nil),
		"oldest":           pack(t, "tar --format=v7 -cf - -C "+folder+" image", nil),
		"vagrant.box":      pack(t, "gzip -1", tarOf(member{"metadata.json", []byte("{}")}, member{"box.img", asQcow2(t, data)})),
		"router.img.zip":   zipOf(readme, disk),
		"twice.zip.zst":    pack(t, "zstd", zipOf(member{"disk.qcow2.xz", pack(t, "xz -0", asQcow2(t, data))})),
		"twice.raw.xz.bz2": pack(t, "bzip2", pack(t, "xz -0", data)),
		"appliance.ova":    tarOf(member{"vm.ovf", []byte("<Envelope/>")}, member{"vm.vmdk", converted(t, data, "vmdk -o subformat=streamOptimized")}),
	}
	for name, file := range files {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mustDownload(t, Request{Path: saveAs(t, name, file)}, data)
			mustDownload(t, Request{Path: offer(t, name, file), SHA256: new(piece.Sum(file))}, data)
			mustDownload(t, Request{Path: pipe(t, file), Size: int64(len(data))}, data)
			mustFail(t, Request{Path: saveAs(t, name, file[:len(file)/2])}, "truncated")
		})
	}

	tree := []member{disk}
	for i := range maxCompanions + 1 {
		tree = append(tree, member{fmt.Sprint("bin/", i), []byte("program")})
	}
	for want, members := range map[string][]member{
		"both out/disk.raw and data.qcow2": {disk, readme, {"data.qcow2", asQcow2(t, data)}},
		"both out/disk.raw and second":     {disk, {"second", data}},
		"no disk image in it":              {readme, kernel},
		"more than 32 files":               tree,
		"a web page":                       {{"disk.raw", []byte("<html>Sign in</html>")}},
	} {
		mustFail(t, Request{Path: saveAs(t, "disks.tar", tarOf(members...))}, want)
		mustFail(t, Request{Path: saveAs(t, "disks.zip", zipOf(members...))}, want)
	}
	mustFail(t, Request{Path: saveAs(t, "joined.tar", slices.Concat(tarOf(disk), tarOf(disk)))}, "other data after its end")
	damaged := zipOf(disk)
	damaged[5000]++
	mustFail(t, Request{Path: saveAs(t, "damaged.zip", damaged)}, "damaged")
	onion := data
	for range maxLayers {
		onion = pack(t, "gzip -1", onion)
	}
	mustFail(t, Request{Path: saveAs(t, "onion", onion)}, "layers deep")
}

func TestAnUnsupportedAddressIsRefusedWithItsCause(t *testing.T) {
	for scheme, want := range map[string]string{"docker": "write oci://", "s3a": "write s3://", "gs": "a signed one", "file": "give the file's path", "ftp": "does not support ftp://"} {
		mustFail(t, Request{Path: scheme + "://me:secret@127.0.0.1:1/disk?secret", SHA256: new(piece.Name)}, want)
	}
}
