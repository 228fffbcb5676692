package source

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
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
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func pack(t *testing.T, command string, data []byte) []byte {
	argv := strings.Fields(command)
	imagetest.Need(t, argv[0])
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
	raw := imagetest.WriteSparse(t, data)
	imagetest.QEMU(t, "qemu-img", slices.Concat([]string{"convert", "-f", "raw", "-O", "qcow2"}, options, []string{raw, raw + ".qcow2"})...)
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
func mustFail(t *testing.T, c Request, want string) {
	t.Helper()
	disk := imagetest.WithoutReserve(crashfs.New(1))
	c.Name = "a"
	_, _, err := run(t.Context(), disk, c)
	if imagetest.MustSay(t, err, want); err != nil && strings.Contains(err.Error(), "secret") {
		t.Errorf("a secret is in %q", err)
	}
	if retry.Worthwhile(err) != (want == gaveUp) {
		t.Errorf("%v; worth retrying: %v", err, retry.Worthwhile(err))
	}
	mustRun(t, disk, stream("a", imagetest.Content(99, 4096)))
}

var packTools = map[string]string{".gz": "gzip -1", ".xz": "xz -0", ".zst": "zstd", ".bz2": "bzip2 -1", ".lz4": "lz4"}

func TestAPackedImageIsTheDiskInside(t *testing.T) {
	slow.Test(t)
	shareInternet(t)
	data := slices.Concat(imagetest.Content(1, 2<<20), make([]byte, 3<<20), imagetest.Content(2, 512), make([]byte, 2<<20))
	plain, _ := mustRun(t, crashfs.New(1), stream("a", data))
	insides := map[Format][]byte{Raw: data, Qcow2: asQcow2(t, data, "-o", "preallocation=metadata")}
	t.Setenv("XZ_OPT", "--single-stream")
	for command, extension := range map[string]string{
		"gzip -1": ".gz", "xz -0": ".XZ", "xz -T2 --block-size=1MiB --x86 --lzma2=preset=0": ".xz", "zstd --long": ".zst", "pzstd -q": ".zstd",
		"bzip2 -1": ".bz2", "lz4": ".lz4",
	} {
		for format, inside := range insides {
			t.Run(command+" "+string(format), func(t *testing.T) {
				t.Parallel()
				file := slices.Concat(pack(t, command, inside[:1<<20]), pack(t, command, inside[1<<20:]))
				name := "disk." + string(format) + extension
				for _, c := range []Request{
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
	shareInternet(t)
	data := imagetest.Content(1, 1<<20)
	base := imagetest.WriteSparse(t, data)
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "raw", base+".top")
	for extension, command := range packTools {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			file := pack(t, command, data)
			damaged := slices.Clone(file)
			damaged[len(file)/2] ^= 1
			for _, c := range []struct {
				file []byte
				want string
			}{
				{file[:7], "truncated"}, {file[:len(file)/2], "truncated"}, {file[:len(file)-1], "truncated"},
				{damaged, "it is packed as"},
				{slices.Concat(file, []byte("a signature follows")), "packed"},
				{pack(t, command, nil), "is empty"},
				{pack(t, command, truncatedDisks["GPT"]), "its GPT partition table needs"},
				{pack(t, command, []byte("<html>Sign in</html>")), "a web page"},
				{pack(t, command, damaged), "it is packed as"},
				{pack(t, command, must.Get(os.ReadFile(base+".top"))), "never followed"},
			} {
				mustFail(t, Request{Path: saveAs(t, "disk"+extension, c.file), FollowBacking: true}, c.want)
				mustFail(t, Request{Path: offer(t, "disk"+extension, c.file), FollowBacking: true}, c.want)
			}
			mustFail(t, Request{Path: saveAs(t, "disk"+extension, file), SHA256: new(piece.Sum(data))}, "has SHA-256 "+piece.Sum(file).String())
			mustFail(t, Request{Path: saveAs(t, "disk.tar"+extension, file), Format: Raw}, "is named as a .tar file")

			// The first of two members looks whole to the decoder.
			two := slices.Concat(file, file)
			lost := serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
				if n > 0 {
					panic(http.ErrAbortHandler)
				}
				send(w, r, two, `"1"`, len(file))
			})
			mustFail(t, Request{Path: lost}, gaveUp)
		})
	}
}

func TestEveryCutOfAPackedFileIsNoticed(t *testing.T) {
	for extension, command := range packTools {
		member := pack(t, command, bytes.Repeat([]byte("\x00\x01disk"), 50))
		file, k := slices.Concat(member, member), identify(member, nil, -1)
		for size := 1; size < len(file); size++ {
			unpacked, err := new(Input).unpack(t.Context(), k, bytes.NewReader(file[:size]), new(trailer))
			if err == nil {
				_, err = io.Copy(io.Discard, unpacked)
			}
			if (err == nil) != (size == len(member)) {
				t.Errorf("%s: %d of twice %d bytes gave %v", extension, size, len(member), err)
			}
		}
	}
}

func TestAGuestCannotPassItsDiskOffAsPacked(t *testing.T) {
	disk := patched(map[int]string{0: string(pack(t, "xz", imagetest.Content(1, 4096)))}) // to xz, the zeros that follow are padding
	for _, name := range []string{"disk.raw", "disk.img"} {
		mustFail(t, Request{Path: saveAs(t, name, disk)}, "is named as a")
		mustFail(t, Request{Path: saveAs(t, name, disk), Format: Raw}, "--force-raw")
		mustDownload(t, Request{Path: saveAs(t, name, disk), ForceRaw: true}, disk)
		mustDownload(t, Request{Path: offer(t, name, disk), ForceRaw: true}, disk)
		mustDownload(t, Request{Path: saveAs(t, name+".gz", pack(t, "gzip", disk)), ForceRaw: true}, disk)
	}
	for _, written := range [][]byte{pack(t, "xz", partitioned(4096)), pack(t, "gzip", partitioned(4096)), tarOf(member{"a.raw", partitioned(4096)})} {
		disk := slices.Concat(written, make([]byte, 1<<20-len(written)))
		mustFail(t, Request{Path: saveAs(t, "disk", disk), SHA256: new(piece.Sum(disk))}, "other bytes after that")
	}
}

func TestATrailerIsLeftOutIfTheDiskIsProvenWhole(t *testing.T) {
	shareInternet(t)
	data, table, metadata := make([]byte, 3<<20), partitioned(1<<20), []byte("\x00\x00\x00\x00{\"board\": \"pc\"}\n")
	must.Get(rand.NewChaCha8([32]byte{}).Read(data))
	copy(data[len(data)-100_000:], pack(t, "xz -0", data[:50_000])) // Its footer is stored as it is, and ends no stream.
	for extension, command := range packTools {
		t.Run(extension, func(t *testing.T) {
			t.Parallel()
			name, packed := "disk.img"+extension, pack(t, command, data)
			file := slices.Concat(packed, metadata)
			mustFail(t, Request{Path: saveAs(t, name, file)}, "give --size or --sha256")
			mustDownload(t, Request{Path: offer(t, name, file), SHA256: new(piece.Sum(file))}, data)
			mustDownload(t, Request{Path: saveAs(t, name, slices.Concat(pack(t, command, table), metadata))}, table)
			mustDownload(t, Request{Path: saveAs(t, name, slices.Concat(packed, make([]byte, 3001)))}, data)
			mustFail(t, Request{Path: saveAs(t, name, packed[:len(packed)-1000]), Size: int64(len(data))}, "truncated")

			first, second := pack(t, command, table[:1<<19]), pack(t, command, table[1<<19:])
			mustFail(t, Request{Path: saveAs(t, name, slices.Concat(first, second[:len(second)/2])), AllowTruncated: true}, "truncated")
			second[0]++
			mustFail(t, Request{Path: saveAs(t, name, slices.Concat(first, second)), AllowTruncated: true}, "packed")
		})
	}
}

func TestABombIsRefusedAndAnEmptyDiskIsNot(t *testing.T) {
	const part, size = 8 << 20, 48 << 20
	defer func(growth, data int64) { freeGrowth, freeData = growth, data }(freeGrowth, freeData)
	freeGrowth, freeData = 2*part, 1<<20
	zeros := pack(t, "zstd", make([]byte, part))
	disk := func(head []byte, size int) string {
		start := pack(t, "zstd", append(head, make([]byte, part-len(head))...))
		return saveAs(t, "disk.zst", append(start, bytes.Repeat(zeros, size/part-1)...))
	}
	mustFail(t, Request{Path: disk([]byte{1}, 1<<32)}, "decompression bomb")
	mustFail(t, Request{Path: disk(tinyQcow2(), 1<<32)}, "decompression bomb")
	mustFail(t, Request{Path: disk(nil, 1<<32), Size: size}, "not the 50331648 of --size")
	ones := pack(t, "zstd", append(tinyQcow2(), bytes.Repeat([]byte{1}, part)...))
	mustFail(t, Request{Path: saveAs(t, "disk.qcow2.zst", ones)}, "decompression bomb")
	blank := disk(nil, size)
	for _, c := range []Request{{Name: "a", Path: disk(partitioned(40 << 20)[:sectorSize], size)}, {Name: "a", Path: blank, Size: size},
		{Name: "a", Path: blank, SHA256: new(piece.Sum(must.Get(os.ReadFile(blank))))}} {
		if r, _ := mustRun(t, crashfs.New(1), c); r.Size != size {
			t.Errorf("%+v has %d bytes", c, r.Size)
		}
	}
}

func TestTheLongestWindowThatZstdWritesIsTheLimit(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	file := pack(t, "zstd --long=31", data)
	mustDownload(t, Request{Path: saveAs(t, "window.zst", file)}, data)
	file[5] += 8 // The window's exponent is in this byte's upper five bits.
	mustFail(t, Request{Path: saveAs(t, "window.zst", file)}, "a window of more than 2 GiB")
}

func TestAFullScratchDiskIsNamed(t *testing.T) {
	file, scratch := saveAs(t, "disk.qcow2.zst", pack(t, "zstd", asQcow2(t, imagetest.Content(1, 3<<20)))), t.TempDir()
	if err := syscall.Mount("none", scratch, "tmpfs", 0, "size=1m"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("needs root: ", err)
	}
	defer func() { must.Pass(t, syscall.Unmount(scratch, 0)) }() // which an open file would prevent
	t.Setenv("TMPDIR", scratch)
	mustFail(t, Request{Path: file}, "no space left on device; set TMPDIR")
}

func TestXZIsMissedOrStopped(t *testing.T) {
	file := saveAs(t, "disk.xz", bytes.Repeat(pack(t, "xz -0", imagetest.Content(1, 1<<20)), 100))
	ctx, interrupt := context.WithCancel(t.Context())
	disk := crashfs.New(1)
	_, _, err := run(ctx, disk, Request{Name: "a", Path: file, Progress: func(Progress) { interrupt() }})
	imagetest.MustSay(t, err, "canceled")
	_, err = imagetest.ReadBack(t, disk, "a")
	imagetest.MustSay(t, err, store.ErrNotFound.Error())

	t.Setenv("PATH", t.TempDir())
	mustFail(t, Request{Path: file}, "install the package xz-utils")
}
