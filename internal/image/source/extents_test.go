package source

import (
	"crypto"
	"fmt"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/test/imagetest"
)

func descriptorOf(extents ...string) member {
	return member{"vm.vmdk", []byte("# Disk DescriptorFile\nCID=12345678\nparentCID=ffffffff\ncreateType=\"monolithicFlat\"\n" + strings.Join(extents, "\n") + "\n")}
}

func flatExtent(m member) string {
	return fmt.Sprintf("RW %d FLAT %q 0", len(m.data)/sectorSize, m.name)
}

// flatOVA has a manifest, a descriptor and its one extent.
func flatOVA(data []byte) []byte {
	extent := member{"vm-flat.vmdk", data}
	descriptor := descriptorOf(flatExtent(extent))
	return tarOf(manifestOf(crypto.SHA256, descriptor, extent), descriptor, extent)
}

func TestADescriptorInAnArchiveIsReadWithItsExtents(t *testing.T) {
	data, more := imagetest.Content(1, 256<<10), imagetest.Content(2, 128<<10)
	flat, sparse := member{"vm-flat.vmdk", data}, member{"vm-s002.vmdk", converted(t, more, "vmdk")}
	one, two := descriptorOf(flatExtent(flat)), descriptorOf(flatExtent(flat), `RW 256 SPARSE "vm-s002.vmdk"`)
	mustDownload(t, Request{Path: pipe(t, flatOVA(data)), SHA256: new(piece.Sum(flatOVA(data)))}, data)
	mustDownload(t, Request{Path: saveAs(t, "vm.zip", zipOf(member{"vm/" + flat.name, data}, member{"vm/" + one.name, one.data}))}, data)
	mustDownload(t, Request{Path: saveAs(t, "vm.box", pack(t, "gzip", tarOf(sparse, two, flat)))}, slices.Concat(data, more))
	mustDownload(t, Request{Path: saveAs(t, "vm.tar", tarOf(flat))}, data)
	mustDownload(t, Request{Path: saveAs(t, "vm.tar", tarOf(flat, member{"win-s2019.vmdk", one.data}))}, data)
}

func TestExtentsInAnArchiveMustBeWholeAndTheOnlyDisk(t *testing.T) {
	flat, seed := member{"vm-flat.vmdk", imagetest.Content(1, 256<<10)}, member{"seed.img", imagetest.Content(2, 8192)}
	descriptor, other := descriptorOf(flatExtent(flat)), member{flat.name, imagetest.Content(3, 256<<10)}
	outside := member{saveAs(t, flat.name, flat.data), flat.data}
	for _, c := range []struct {
		want  string
		files []member
	}{
		{"not in the archive", []member{descriptor}},
		{"not in the archive", []member{descriptorOf(flatExtent(outside))}},
		{"not in the archive", []member{descriptorOf(`RW 0 FLAT "vm.vmdk" 0`)}},
		{"truncated", []member{descriptor, {flat.name, flat.data[:128<<10]}}},
		{"as its manifest says", []member{descriptor, other, manifestOf(crypto.SHA1, descriptor, flat)}},
		{"only one disk", []member{descriptor, flat, seed}},
		{"only one disk", []member{seed, flat, descriptor}},
		{"only one disk", []member{descriptor, flat, other}},
		{"only one disk", []member{descriptor, flat, {"data-flat.vmdk", other.data}}},
		{"only one disk", []member{descriptor, flat, {"second.vmdk", descriptor.data}}},
		{"never followed", []member{descriptorOf(flatExtent(flat), `parentFileNameHint="vm-flat.vmdk"`), flat}},
	} {
		mustFail(t, Request{Path: saveAs(t, "vm.ova", tarOf(c.files...)), FollowBacking: true}, c.want)
	}
	mustFail(t, Request{Path: saveAs(t, "vm.ova", flatOVA(converted(t, flat.data, "vmdk")))}, "--force-raw")
	mustFail(t, Request{Path: pipe(t, flatOVA(flat.data)), SHA256: new(piece.Name)}, "has SHA-256")
}

func TestExtentsShareOneBoundOnGrowth(t *testing.T) {
	lower(t, &freeBlank, 1<<20)
	var parts []member
	for i := range 32 {
		parts = append(parts, member{fmt.Sprintf("vm-f%03d.vmdk", i), make([]byte, 1<<20)})
	}
	mustFail(t, Request{Path: saveAs(t, "vm.zip", zipOf(parts...))}, "decompression bomb")
}

func TestAnExtentsDamagedLineIsNotPassedOver(t *testing.T) {
	extent := member{saveAs(t, "vm-flat.vmdk", imagetest.Content(1, 8192)), imagetest.Content(1, 8192)}
	for _, start := range []string{"rw ", "RX ", "RW", "", "\ufeffRW ", "\x00\nRW "} {
		descriptor := descriptorOf(flatExtent(extent), strings.Replace(flatExtent(extent), "RW ", start, 1))
		mustFail(t, Request{Path: saveAs(t, descriptor.name, descriptor.data), FollowBacking: true}, "VMDK descriptor")
	}
}
