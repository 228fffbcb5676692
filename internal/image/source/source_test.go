package source

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/sandbox"
)

// whileReading has change called once, after the input has been opened.
func whileReading(path string, change func()) Request {
	once := sync.OnceFunc(change)
	return Request{Path: path, Progress: func(Progress) { once() }}
}

// aged returns a file whose times are older than the kernel's clock tick, within which they would not move.
func aged(t *testing.T, data []byte) string {
	path := imagetest.WriteSparse(t, data)
	time.Sleep(20 * time.Millisecond)
	return path
}

func overwrite(t *testing.T, path string) {
	before, file := must.Get(os.Stat(path)), must.Get(os.OpenFile(path, os.O_WRONLY, 0))
	must.Get(file.WriteAt([]byte("new"), 0))
	must.Pass(t, file.Close(), os.Chtimes(path, time.Time{}, before.ModTime()))
}

func TestAFileOverwrittenWithItsDatePutBackIsRefused(t *testing.T) {
	path := aged(t, imagetest.Content(1, 1<<20))
	mustFail(t, whileReading(path, func() { overwrite(t, path) }), "changed while")
}

func TestAWriterThroughAMappingIsNoticed(t *testing.T) {
	for _, folder := range []string{os.TempDir(), "/dev/shm"} {
		file := must.Get(os.CreateTemp(folder, "image"))
		defer os.Remove(file.Name())
		must.Get(file.Write(imagetest.Content(1, 1<<20)))
		mapped := must.Get(unix.Mmap(int(file.Fd()), 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
		must.Pass(t, file.Close())
		mapped[0]++
		time.Sleep(20 * time.Millisecond)
		mustFail(t, whileReading(file.Name(), func() { mapped[0]++ }), file.Name())
		must.Pass(t, unix.Munmap(mapped))
	}
}

func TestTheFileBehindALoopDeviceIsGuarded(t *testing.T) {
	imagetest.Need(t, "qemu-io")
	path := aged(t, imagetest.Content(1, 1<<20))
	device := sandbox.LoopDevice(t, "--read-only", path)
	quit := openInQEMU(t, "-f", "raw", path)
	mustFail(t, Request{Path: device}, path+" is open for writing in QEMU")
	quit()
	mustFail(t, whileReading(device, func() { overwrite(t, path) }), path+" changed while")
}

func TestStandardInputIsReadFromItsPosition(t *testing.T) {
	data, header := slices.Concat(imagetest.Content(1, 1<<20), make([]byte, 8<<20), imagetest.Content(2, 4096)), imagetest.Content(3, 100_000)
	defer func(usual *os.File) { os.Stdin = usual }(os.Stdin)
	for _, file := range [][]byte{data, pack(t, "gzip -1", data), asQcow2(t, data)} {
		os.Stdin = must.Get(os.Open(imagetest.WriteSparse(t, slices.Concat(header, file))))
		must.Get(os.Stdin.Seek(int64(len(header)), io.SeekStart))
		mustDownload(t, Request{Path: "-"}, data)
		must.Pass(t, os.Stdin.Close())
	}
}

func TestAZstdFileMayStartWithAnySkippableFrame(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	packed := pack(t, "zstd", data)
	for kind := range byte(16) {
		file := slices.Concat([]byte{0x50 + kind}, []byte("\x2a\x4d\x18\x02\x00\x00\x0042"), packed)
		mustDownload(t, Request{Path: saveAs(t, "disk.raw.zst", file), Format: Raw}, data)
		mustDownload(t, Request{Path: saveAs(t, "artifact", file)}, data)
	}
}

func TestAnEmptyPackedFileIsRefusedAsAnyFormat(t *testing.T) {
	for _, format := range []Format{"", Raw, Qcow2} {
		mustFail(t, Request{Path: saveAs(t, "disk.gz", pack(t, "gzip", nil)), Format: format}, "is empty")
	}
}

func TestFlagsThatQEMURefusesAreDamage(t *testing.T) {
	data := slices.Concat(imagetest.Content(1, 4096), make([]byte, 1<<20))
	old := asQcow2(t, data, "-o", "compat=0.10")
	pointer := func(at uint64) uint64 { return binary.BigEndian.Uint64(old[at:]) & offsetMask }
	old[pointer(pointer(40))+7] |= zeroFlag
	small := asQcow2(t, data, "-o", "cluster_size=4096")
	small[79] |= subclusterFeature
	for _, file := range [][]byte{old, small} {
		mustFail(t, Request{Path: saveAs(t, "disk.qcow2", file)}, "damaged")
	}
}

func TestATagNeverGivesAnotherArchitecture(t *testing.T) {
	r, data := startRegistry(t), imagetest.Content(1, 1<<20)
	disk := r.pushBlob(oci.MediaTypeImageLayer, tarOf(member{"disk/a", data}))
	push := func(architecture string) oci.Descriptor {
		config := r.pushBlob(oci.MediaTypeImageConfig, fmt.Appendf(nil, `{"os": "linux", "architecture": %q}`, architecture))
		return r.pushManifest(architecture, oci.MediaTypeImageManifest, map[string]any{"layers": []oci.Descriptor{disk}, "config": config})
	}
	push(runtime.GOARCH)
	mustDownload(t, Request{Path: r.address(runtime.GOARCH)}, data)
	foreign := push("s390x")
	for _, platform := range []*oci.Platform{nil, {OS: "linux", Architecture: "s390x"}} {
		foreign.Platform = platform
		index := r.pushManifest("index", oci.MediaTypeImageIndex, map[string]any{"manifests": []oci.Descriptor{foreign}})
		for tag, image := range map[string]oci.Descriptor{"s390x": foreign, "index": index} {
			mustFail(t, Request{Path: r.address(tag)}, "@"+foreign.Digest.String())
			mustDownload(t, Request{Path: "oci://" + r.host + "/farm/disks@" + image.Digest.String()}, data)
		}
	}
}

func TestAFolderReplacesALowerLayersFile(t *testing.T) {
	r, data := startRegistry(t), imagetest.Content(1, 1<<20)
	old := tarOf(member{"disk/a", bytes.Repeat([]byte{1}, 4096)})
	r.push("gone", old, tarOf(member{"disk/a/", nil}))
	mustFail(t, Request{Path: r.address("gone")}, "no file under /disk")
	r.push("inside", old, tarOf(member{"disk/a/b/new", data}))
	mustDownload(t, Request{Path: r.address("inside")}, data)
	r.push("twice", tarOf(member{"disk/a/older", nil}), old, tarOf(member{"disk/a/", nil}, member{"disk/new", data}))
	mustDownload(t, Request{Path: r.address("twice")}, data)
}

func TestAPackedImgThatIsDeclaredQcow2IsUnpacked(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	path := saveAs(t, "disk.img", pack(t, "gzip -1", asQcow2(t, data)))
	mustFail(t, Request{Path: path}, "is named as a .img file")
	mustDownload(t, Request{Path: path, Format: Qcow2}, data)
}

// A script that tries again, even after a kill, gives the same descriptor to the next try.
func TestPublishingNeverMovesStandardInput(t *testing.T) {
	data := slices.Concat(imagetest.Content(1, 1<<20), make([]byte, 64<<20), imagetest.Content(2, 4096))
	defer func(usual *os.File) { os.Stdin = usual }(os.Stdin)
	os.Stdin = must.Get(os.Open(imagetest.WriteSparse(t, data)))
	defer os.Stdin.Close()
	for range 2 {
		mustDownload(t, Request{Path: "-"}, data)
		if at := must.Get(os.Stdin.Seek(0, io.SeekCurrent)); at != 0 {
			t.Fatalf("standard input is now at byte %d", at)
		}
	}
}
