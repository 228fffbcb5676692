package publish

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// need skips a test outside CI if a program is missing.
func need(t *testing.T, program string) {
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs " + program)
	}
}

func pack(t *testing.T, command string, data []byte) []byte {
	argv := strings.Fields(command)
	need(t, argv[0])
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = bytes.NewReader(data)
	return must.Get(cmd.Output())
}

func saveAs(t *testing.T, name string, data []byte) string {
	path := filepath.Join(t.TempDir(), name)
	must.Pass(t, os.WriteFile(path, data, 0o600))
	return path
}

func asQcow2(t *testing.T, data []byte, options ...string) []byte {
	raw := writeSparse(t, data)
	qemu(t, "qemu-img", slices.Concat([]string{"convert", "-f", "raw", "-O", "qcow2"}, options, []string{raw, raw + ".qcow2"})...)
	return must.Get(os.ReadFile(raw + ".qcow2"))
}

// offer serves a file under a name, over connections that keep dropping.
func offer(t *testing.T, name string, file []byte) string {
	address := serve(t, func(w http.ResponseWriter, r *http.Request, _ int) { send(w, r, file, `"1"`, len(file)/3+1) })
	return strings.Replace(address, "image", name, 1)
}

// gaveUp is in the only failure here that may pass.
const gaveUp = "tries in a row"

// mustFail expects an error that keeps its secrets, and a name that is still free.
func mustFail(t *testing.T, c Config, want string) {
	t.Helper()
	disk := crashfs.New(1)
	c.Name = "a"
	_, _, err := run(t.Context(), disk, c)
	if mustSay(t, err, want); err != nil && strings.Contains(err.Error(), "secret") {
		t.Errorf("a secret is in %q", err)
	}
	if retry.Worthwhile(err) != (want == gaveUp) {
		t.Errorf("%v; worth retrying: %v", err, retry.Worthwhile(err))
	}
	mustRun(t, disk, stream("a", content(99, 4096)))
}

var packTools = map[string]string{".gz": "gzip -1", ".xz": "xz -0", ".zst": "zstd"}

func TestAPackedImageIsTheDiskInside(t *testing.T) {
	slow.Test(t)
	data := slices.Concat(content(1, 2<<20), make([]byte, 3<<20), content(2, 512), make([]byte, 2<<20))
	plain, _ := mustRun(t, crashfs.New(1), stream("a", data))
	insides := map[Format][]byte{Raw: data, Qcow2: asQcow2(t, data, "-o", "preallocation=metadata")}
	t.Setenv("XZ_OPT", "--single-stream")
	for command, extension := range map[string]string{
		"gzip -1": ".gz", "xz -0": ".XZ", "xz -T2 --block-size=1MiB --x86 --lzma2=preset=0": ".xz", "zstd --long": ".zst", "pzstd -q": ".zstd",
	} {
		for format, inside := range insides {
			t.Run(command+" "+string(format), func(t *testing.T) {
				file := slices.Concat(pack(t, command, inside[:1<<20]), pack(t, command, inside[1<<20:]))
				name := "disk." + string(format) + extension
				for _, c := range []Config{
					{Path: saveAs(t, name, file), Format: format, SHA256: new(piece.Sum(file)), Size: int64(len(data))},
					{Path: saveAs(t, "download", file)},
					{Path: offer(t, name, file)},
				} {
					c.Name = "a"
					if r, _ := mustRun(t, crashfs.New(1), c); r.Digest != plain.Digest {
						t.Errorf("%s is another disk", c.Path)
					}
				}
			})
		}
	}
}

func TestABrokenPackedImageLeavesItsNameFree(t *testing.T) {
	data := content(1, 1<<20)
	base := writeSparse(t, data)
	qemu(t, "qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "raw", base+".top")
	for extension, command := range packTools {
		t.Run(extension, func(t *testing.T) {
			file := pack(t, command, data)
			damaged := slices.Clone(file)
			damaged[len(file)/2] ^= 1
			for _, c := range []struct {
				file []byte
				want string
			}{
				{file[:7], "truncated"}, {file[:len(file)/2], "truncated"}, {file[:len(file)-1], "truncated"},
				{damaged, "it is packed as"},
				{slices.Concat(file, []byte("a signature follows")), "it is packed as"},
				{pack(t, command, nil), "is empty"},
				{pack(t, command, truncatedDisks["GPT"]), "its GPT partition table needs"},
				{pack(t, command, []byte("<html>Sign in</html>")), "a web page"},
				{pack(t, command, file), "the unpacked"},
				{pack(t, command, must.Get(os.ReadFile(base+".top"))), "never followed"},
			} {
				mustFail(t, Config{Path: saveAs(t, "disk"+extension, c.file), FollowBacking: true}, c.want)
				mustFail(t, Config{Path: offer(t, "disk"+extension, c.file), FollowBacking: true}, c.want)
			}
			mustFail(t, Config{Path: saveAs(t, "disk"+extension, file), SHA256: new(piece.Sum(data))}, "the packed file has the checksum")
			mustFail(t, Config{Path: saveAs(t, "disk.tar"+extension, file), Format: Raw}, "holds a .tar file")

			// The first of two members looks whole to the decoder.
			two := slices.Concat(file, file)
			lost := serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
				if n > 0 {
					panic(http.ErrAbortHandler)
				}
				send(w, r, two, `"1"`, len(file))
			})
			mustFail(t, Config{Path: lost}, gaveUp)
		})
	}
}

func TestAGuestCannotPassItsDiskOffAsPacked(t *testing.T) {
	disk := patched(map[int]string{0: string(pack(t, "xz", content(1, 4096)))}) // to xz, the zeros that follow are padding
	for _, name := range []string{"disk.raw", "disk.img"} {
		mustFail(t, Config{Path: saveAs(t, name, disk)}, "is named as a disk")
		mustDownload(t, Config{Path: saveAs(t, name, disk), Format: Raw}, disk)
		mustDownload(t, Config{Path: offer(t, name, disk), Format: Raw}, disk)
	}
}

func TestABombIsRefusedAndAnEmptyDiskIsNot(t *testing.T) {
	const part, size = 8 << 20, 48 << 20
	defer func(usual int64) { freeGrowth = usual }(freeGrowth)
	freeGrowth = 2 * part
	zeros := pack(t, "zstd", make([]byte, part))
	disk := func(head []byte, size int) string {
		start := pack(t, "zstd", append(head, make([]byte, part-len(head))...))
		return saveAs(t, "disk.zst", append(start, bytes.Repeat(zeros, size/part-1)...))
	}
	mustFail(t, Config{Path: disk(nil, 1<<32)}, "decompression bomb")
	mustFail(t, Config{Path: disk(tinyQcow2(), 1<<32)}, "decompression bomb")
	partitioned := patched(map[int]string{510: "\x55\xaa", 446 + 4: "\x83", 446 + 12: "\x00\x40\x01"}) // 40 MiB
	for _, c := range []Config{{Name: "a", Path: disk(partitioned, size)}, {Name: "a", Path: disk(nil, size), Size: size}} {
		if r, _ := mustRun(t, crashfs.New(1), c); r.Size != size {
			t.Errorf("%+v has %d bytes", c, r.Size)
		}
	}
	mustFail(t, Config{Path: saveAs(t, "window.zst", pack(t, "zstd --long=31", content(1, 1<<20)))}, "1 GiB of memory")
	mustFail(t, Config{Path: saveAs(t, "window.xz", pack(t, "xz --lzma2=preset=0,dict=1100MiB", []byte("x")))}, "Memory usage limit")
}

func TestAFullScratchDiskIsNamed(t *testing.T) {
	file, scratch := saveAs(t, "disk.qcow2.zst", pack(t, "zstd", asQcow2(t, content(1, 3<<20)))), t.TempDir()
	if err := syscall.Mount("none", scratch, "tmpfs", 0, "size=1m"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs root: ", err)
	}
	defer func() { must.Pass(t, syscall.Unmount(scratch, 0)) }() // which an open file would prevent
	t.Setenv("TMPDIR", scratch)
	mustFail(t, Config{Path: file}, "no space left on device; set TMPDIR")
}

func TestXZIsMissedOrStopped(t *testing.T) {
	file := saveAs(t, "disk.xz", bytes.Repeat(pack(t, "xz -0", content(1, 1<<20)), 100))
	ctx, interrupt := context.WithCancel(t.Context())
	disk := crashfs.New(1)
	_, _, err := run(ctx, disk, Config{Name: "a", Path: file, Progress: func(Progress) { interrupt() }})
	mustSay(t, err, "canceled")
	_, err = readBack(t, disk, "a")
	mustSay(t, err, store.ErrNotFound.Error())

	t.Setenv("PATH", t.TempDir())
	mustFail(t, Config{Path: file}, "install the package xz-utils")
}
