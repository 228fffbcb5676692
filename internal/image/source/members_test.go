package source

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func TestASmallDiskIsNotPublishedInPlaceOfTheOneBesideIt(t *testing.T) {
	root, seed := partitioned(256<<10), member{"seed.img", imagetest.Content(1, 512<<10)}
	for _, other := range []member{
		{"root.gz", pack(t, "gzip", root)}, {"root.xz", pack(t, "xz -0", root)}, {"root.bz2", pack(t, "bzip2", root)},
		{"root.zip", zipOf(member{"root.raw", root})}, {"root.qed", converted(t, root, "qed")},
		{"root.7z", slices.Concat([]byte("7z\xbc\xaf\x27\x1c"), root[:1000])}, {"root.bin", imagetest.Content(2, 2<<20)},
		{"root", asBrotli(root, 5)}, {"data.raw.br", asBrotli(imagetest.Prose(1, 256<<10), 5)},
	} {
		mustFail(t, Request{Path: saveAs(t, "vm.tar", tarOf(seed, other))}, other.name)
		mustFail(t, Request{Path: saveAs(t, "vm.zip", zipOf(other, seed))}, other.name)
	}
}

func TestADisksUsualCompanionsArePassedOver(t *testing.T) {
	root := partitioned(256 << 10)
	companions := []member{
		{"changelog.gz", pack(t, "gzip", []byte("First release."))}, {"root.asc", []byte("-----BEGIN PGP SIGNATURE-----")},
		{"initrd.img", pack(t, "gzip", slices.Concat([]byte("070701"), imagetest.Content(1, 2<<20)))}, {"root.zsync", []byte("zsync: 0.6.2")},
	}
	for _, disk := range []member{{"root.raw", root}, {"root.gz", pack(t, "gzip", root)}} {
		mustDownload(t, Request{Path: saveAs(t, "vm.tar", tarOf(append(companions, disk)...))}, root)
	}
}

// N2627
func TestAMachinesStateIsPassedOver(t *testing.T) {
	root, variables := member{"root.raw", partitioned(256 << 10)}, imagetest.Content(1, 528<<10)
	copy(variables, make([]byte, 16))
	copy(variables[16:], uefiVariables)
	copy(variables[40:], "_FVH")
	for _, state := range []member{
		{"id.VMGS", partitioned(4 << 20)}, {"root-ctk.vmdk", imagetest.Content(2, 4096)}, {"efivars.img", variables},
		{"efivars.qcow2", converted(t, variables, "qcow2")}, {"flash.qcow2", converted(t, slices.Concat(variables, imagetest.Content(3, 2<<20)), "qcow2")},
	} {
		mustDownload(t, Request{Path: saveAs(t, "vm.tar", tarOf(state, root))}, root.data)
		mustDownload(t, Request{Path: saveAs(t, "vm.zip", zipOf(root, state))}, root.data)
		mustFail(t, Request{Path: saveAs(t, "vm.tar", tarOf(state))}, "no disk image")
	}
	for _, disk := range []member{{"efivars.qcow2", converted(t, root.data, "qcow2")}, {"data-ctk.vmdk", converted(t, root.data, "vmdk")}} {
		mustFail(t, Request{Path: saveAs(t, "vm.tar", tarOf(disk, root))}, "only one disk")
	}
}

func TestASeedIsNotPublishedInPlaceOfADiskThatIsMissing(t *testing.T) {
	root, seed := member{"root.raw", partitioned(256 << 10)}, member{"seed.img", imagetest.Content(1, 8192)}
	for _, other := range []member{{"root.raw@", nil}, {"root@", nil}, {"root.raw", nil}} {
		mustFail(t, Request{Path: saveAs(t, "vm.tar", tarOf(other, seed))}, "both seed.img and root")
	}
	mustFail(t, Request{Path: saveAs(t, "vm.tar", tarOf(seed, root)[:512+8192])}, "may be truncated")
	mustFail(t, Request{Path: saveAs(t, "vm.tar", tarOf(seed, member{"initrd", imagetest.Content(2, 3<<20)}, member{"root", imagetest.Content(3, 2<<20)}))}, "both seed.img and root")

	folder := filepath.Dir(imagetest.WriteSparse(t, root.data))
	must.Pass(t, os.Symlink("image", folder+"/latest.raw"), os.Link(folder+"/image", folder+"/same.raw"), os.Symlink(".", folder+"/here"))
	mustDownload(t, Request{Path: saveAs(t, "vm.tar", pack(t, "tar -cf - -C "+folder+" .", nil))}, root.data)
}
