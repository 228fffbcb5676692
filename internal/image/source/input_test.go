package source

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

func mustRefuse(t *testing.T, c Request, want string) {
	t.Helper()
	disk := crashfs.New(1)
	c.Name = "a"
	_, _, err := run(t.Context(), disk, c)
	if imagetest.MustSay(t, err, want); disk.Used() > 0 {
		t.Errorf("%q left %d bytes", want, disk.Used())
	}
}

// patched is 64 KiB of zeros with some strings in place.
func patched(patches map[int]string) []byte {
	data := make([]byte, 64<<10)
	for at, text := range patches {
		copy(data[at:], text)
	}
	return data
}

var truncatedDisks = map[string][]byte{
	"GPT":      patched(map[int]string{512: "EFI PART", 512 + 32: "\x80"}),
	"MBR":      patched(map[int]string{510: "\x55\xaa", 446 + 4: "\x83", 446 + 8: "\x01", 446 + 12: "\x80"}),
	"ext":      patched(map[int]string{1024 + 56: "\x53\xef", 1024 + 4: "\x11", 1024 + 24: "\x02"}),
	"ISO":      patched(map[int]string{32768: "\x01CD001", 32768 + 80: "\x21", 32768 + 128: "\x00\x08"}),
	"NTFS":     patched(map[int]string{3: "NTFS    \x00\x02", 40: "\x80", 510: "\x55\xaa"}),
	"exFAT":    patched(map[int]string{3: "EXFAT   ", 72: "\x81", 108: "\x09", 510: "\x55\xaa"}),
	"FAT":      patched(map[int]string{11: "\x00\x02", 19: "\x81", 54: "FAT16", 510: "\x55\xaa"}),
	"SquashFS": patched(map[int]string{0: "hsqs", 40: "\x00\x02\x01"}),
	"EROFS":    patched(map[int]string{1024: "\xe2\xe1\xf5\xe0", 1024 + 12: "\x0c", 1024 + 36: "\x11"}),
	"XFS":      patched(map[int]string{0: "XFSB\x00\x00\x10\x00", 15: "\x11"}),
}

func TestBadInputIsNamed(t *testing.T) {
	mustRefuse(t, Request{Path: filepath.Join(t.TempDir(), "absent")}, "no such file")
	mustRefuse(t, Request{Path: t.TempDir()}, "not a file")
	mustRefuse(t, Request{Path: "/dev/zero"}, "not a file")
	mustRefuse(t, Request{Path: imagetest.WriteSparse(t, tinyQcow2()[:100])}, "truncated")
	inputs := map[string][]byte{
		"is empty":         {},
		"a fixed-size VHD": patched(map[int]string{64<<10 - 512: "conectix"}),
		"a gzip file":      {0x1f, 0x8b, 8, 0},
		"an xz file":       []byte("\xfd7zXZ\x00\x00"),
		"a zstd file":      {0x28, 0xb5, 0x2f, 0xfd, 0},
	}
	for table, data := range truncatedDisks {
		inputs["is truncated: it has 65536 bytes, but its "+table] = data
		mustRun(t, crashfs.New(1), Request{Name: "a", Path: imagetest.WriteSparse(t, data), AllowTruncated: true})
		mustRun(t, crashfs.New(1), stream("a", slices.Concat(data, make([]byte, 4096)))) // now long enough
	}
	for want, data := range inputs {
		mustRefuse(t, Request{Path: imagetest.WriteSparse(t, data)}, want)
		mustRefuse(t, stream("a", data), want)
	}
}

func TestAFailedDownloadTakesNoName(t *testing.T) {
	for text, want := range map[string]string{
		longPage("\ufeff<!DOCTYPE html>"):                                         "a web page",
		longPage("<html\n lang=en>"):                                              "a web page",
		longPage("<meta charset=utf-8>"):                                          "a web page",
		longPage("Warning: no session\n<HTML>"):                                   "a web page",
		longPage("\xff\xfe<\x00p\x00>\x00"):                                       "a web page",
		longPage("<\x00h\x00t\x00m\x00l\x00>\x00"):                                "a web page",
		longPage("\x00<\x00h\x00t\x00m\x00l\x00>\x00 "):                           "a web page",
		"<html><body>404 Not Found</body></html>\n":                               "a web page",
		fmt.Sprintf("%-4096s", "\n<!DOCTYPE html>"):                               "a web page",
		`<?xml version="1.0"?><Error><Code>AccessDenied</Code></Error>`:           "AccessDenied",
		"version https://git-lfs.github.com/spec/v1\noid sha256:abc\nsize 1234\n": "git lfs pull",
		fmt.Sprintf("%-512s", `{"errors":[{"status":401}]}`):                      "text that starts",
		`{"tags":[` + strings.Repeat(`"v1.0",`, 20_000) + `"v2"]}`:                "text that starts",
		strings.Repeat(`{"error":"denied"}`+"\n", 20_000):                         "text that starts",
		"\xff\xfe[\x00" + strings.Repeat("1\x00,\x00", 30_000) + "1\x00]\x00":     "text that starts",
		"\ufeff\ufeff[" + strings.Repeat("1,", 60_000) + "1]":                     "text that starts",
		"Not Found":          `"Not Found"`,
		"\xff\xfeN\x00o\x00": "text that starts",
	} {
		mustRefuse(t, Request{Path: imagetest.WriteSparse(t, []byte(text))}, want)
		mustRefuse(t, stream("a", []byte(text)), want)
		mustRefuse(t, Request{Path: imagetest.WriteSparse(t, []byte(text)), Format: Raw}, want)
		if len(text)%sectorSize != 0 {
			mustRefuse(t, Request{Path: imagetest.WriteSparse(t, []byte(text)), ForceRaw: true}, want)
		}
	}
	reserved := filepath.Join(t.TempDir(), "reserved.iso")
	must.Pass(t, os.WriteFile(reserved, patched(nil), 0o600))
	mustRefuse(t, Request{Path: reserved}, "unfinished download")
	for _, disk := range []string{strings.Repeat("line\n", 1024), strings.Repeat("line\n", 20_001), strings.Repeat("B", 1000), strings.Repeat("[line]\n", 20_000),
		fmt.Sprintf("%-1024s", `{"a":"config drive"}`) + string(make([]byte, 1<<20))} {
		mustRun(t, crashfs.New(1), Request{Name: "a", Path: imagetest.WriteSparse(t, []byte(disk))})
	}
}

// N3585: a hybrid ISO was refused too.
func TestOnlyADiskThatNeedsLargeSectorsIsRefused(t *testing.T) {
	for _, c := range []struct {
		at      int
		text    string
		refused bool
	}{{0, "", true}, {512, gptMagic, false}, {466, "\x83", false}, {32768, isoMagic, false}} {
		head := make([]byte, headBytes)
		for at, text := range map[int]string{450: "\xee", 510: "\x55\xaa", 4096: gptMagic, c.at: c.text} {
			copy(head[at:], text)
		}
		if isForLargeSectors(head) != c.refused {
			t.Errorf("with %q at %d, it should be refused: %t", c.text, c.at, c.refused)
		}
	}
}

func TestATruncatedDiskIsRefusedInsideQcow2(t *testing.T) {
	short := patched(nil)
	short = append(short, patched(map[int]string{64: "_BHRfS_M", 209: "\x00\x00\x10"})...)
	raw := imagetest.WriteSparse(t, short)
	imagetest.QEMU(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, raw+".copy")
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", raw, "-F", "raw", raw+".qcow2", "1M")
	for _, path := range []string{raw, raw + ".copy", raw + ".qcow2"} {
		mustRefuse(t, Request{Path: path, FollowBacking: true}, "Btrfs file system needs 1048576")
	}
}

func TestAGuestCannotChooseItsDisksFormat(t *testing.T) {
	secret := imagetest.WriteSparse(t, imagetest.Content(1, 1<<20))
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", secret+".plain", "4M")
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", secret, "-F", "raw", secret+".raw")
	must.Pass(t, os.WriteFile(secret+".tar", patched(map[int]string{257: "ustar"}), 0o600))
	for written, want := range map[string]string{".plain": "--force-raw", ".raw": secret, ".tar": "tar archive"} {
		start, err := os.ReadFile(secret + written)
		must.Pass(t, err)
		data := imagetest.Content(2, 4<<20)
		copy(data, start)
		path := imagetest.WriteSparse(t, data)
		mustRefuse(t, Request{Path: path, FollowBacking: true}, want)
		for _, c := range []Request{{Name: "a", Path: path}, stream("a", data)} {
			disk := crashfs.New(1)
			c.ForceRaw, c.FollowBacking = true, true
			mustRun(t, disk, c)
			imagetest.MustHold(t, disk, "a", data)
		}
		// The same disk as a backing file.
		disk := crashfs.New(1)
		imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", path, "-F", "raw", path+".top")
		must.Pass(t, os.Rename(path+".top", path+".qcow2"))
		mustRefuse(t, Request{Path: path + ".qcow2", FollowBacking: true}, "--force-raw")
		mustRun(t, disk, Request{Name: "a", Path: path + ".qcow2", FollowBacking: true, ForceRaw: true})
		imagetest.MustHold(t, disk, "a", data)
	}
	mustRefuse(t, Request{Path: secret + ".raw", FollowBacking: true}, "is named as a .raw file")
	mustRun(t, crashfs.New(1), Request{Name: "a", Path: secret + ".raw", FollowBacking: true, Format: Qcow2})
	mustRefuse(t, Request{Path: secret, Format: Qcow2}, "does not start with a qcow2 header")
}

func TestOtherDiskFormatsAreRefusedByName(t *testing.T) {
	dir := t.TempDir()
	for want, options := range map[string]string{
		"VMDK image": "-f vmdk", "VMDK descriptor": "-f vmdk -o subformat=monolithicFlat", "a VHD image": "-f vpc",
		"fixed-size VHD": "-f vpc -o subformat=fixed", "VHDX": "-f vhdx", "VDI": "-f vdi", "QED": "-f qed",
		"Parallels": "-f parallels", "qcow version 1": "-f qcow",
		"encrypted":          "-f qcow2 --object secret,id=s,data=x -o encrypt.format=aes,encrypt.key-secret=s",
		"external data file": "-f qcow2 -o data_file=" + filepath.Join(dir, "data"),
	} {
		path := filepath.Join(t.TempDir(), "disk.img")
		imagetest.QEMU(t, "qemu-img", slices.Concat([]string{"create"}, strings.Fields(options), []string{path, "4M"})...)
		mustRefuse(t, Request{Path: path, FollowBacking: true}, want)
	}
}

func TestQcow2HasItsRawImagesDigest(t *testing.T) {
	data := slices.Concat(imagetest.Content(1, 300<<10), make([]byte, 7<<20), imagetest.Content(2, 600<<10+512))
	raw := imagetest.WriteSparse(t, data)
	want, _ := mustRun(t, crashfs.New(1), Request{Name: "a", Path: raw})
	for _, options := range []string{"", "-c", "-c -o compression_type=zstd", "-o compat=0.10", "-o cluster_size=512",
		"-c -o cluster_size=2M", "-c -o cluster_size=2M,compression_type=zstd", "-o extended_l2=on", "-o preallocation=metadata",
		"-o refcount_bits=1", "-o refcount_bits=64,cluster_size=4096"} {
		path := filepath.Join(t.TempDir(), "disk.img")
		imagetest.QEMU(t, "qemu-img", slices.Concat([]string{"convert", "-f", "raw", "-O", "qcow2"}, strings.Fields(options), []string{raw, path})...)
		if got, _ := mustRun(t, crashfs.New(1), Request{Name: "a", Path: path}); got.Digest != want.Digest {
			t.Errorf("%q: the digest differs", options)
		}
		info, err := os.Stat(path)
		must.Pass(t, err)
		for _, size := range []int64{info.Size() - 5000, info.Size() / 2, 600} {
			must.Pass(t, os.Truncate(path, size))
			// Cutting off only padding loses nothing.
			if got, _, err := run(t.Context(), crashfs.New(1), Request{Name: "a", Path: path}); got.Digest != want.Digest {
				imagetest.MustSay(t, err, "truncated")
			}
		}
	}
}

func TestBackingFilesAreFollowedOnlyOnRequest(t *testing.T) {
	data := imagetest.Content(1, 1<<20+512)
	base := imagetest.WriteSparse(t, data)
	middle, top := filepath.Join(filepath.Dir(base), "middle"), filepath.Join(filepath.Dir(base), "top")
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-o", "cluster_size=4096", "-b", "image", "-F", "raw", middle, "3M")
	imagetest.QEMU(t, "qemu-io", "-c", "write -z 0 8k", "-c", "write -P 7 2052k 4k", middle)
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-o", "extended_l2=on", "-b", "middle", "-F", "qcow2", top, "5M")
	imagetest.QEMU(t, "qemu-io", "-c", "write -P 9 100k 1k", "-c", "write -z 256k 16k", top)
	data = append(data, make([]byte, 5<<20-len(data))...)
	clear(data[:8<<10])
	copy(data[2052<<10:], bytes.Repeat([]byte{7}, 4<<10))
	copy(data[100<<10:], bytes.Repeat([]byte{9}, 1<<10))
	clear(data[256<<10 : 272<<10])

	mustRefuse(t, Request{Path: top}, "--follow-backing")
	mustRefuse(t, Request{Path: top, FollowBacking: true}, "--format qcow2") // A guest may have written all of it.
	disk, follow := crashfs.New(1), Request{Name: "a", Path: top, FollowBacking: true, Format: Qcow2}
	mustRun(t, disk, follow)
	imagetest.MustHold(t, disk, "a", data)

	info, err := os.Stat(middle)
	must.Pass(t, err, os.Truncate(middle, info.Size()-100))
	mustRefuse(t, follow, "middle is truncated")
	must.Pass(t, os.Remove(middle))
	mustRefuse(t, follow, "no such file")
	must.Pass(t, os.Link(top, middle))
	mustRefuse(t, follow, "loop of backing files")
}

// tinyQcow2 has four 512-byte clusters: the header, an L1 table, an L2 table and data.
func tinyQcow2() []byte {
	data := make([]byte, 2048)
	copy(data, "QFI\xfb\x00\x00\x00\x03")
	for at, value := range map[int]uint64{16: 9, 24: 4096, 32: 1, 40: 512, 96: 4<<32 | 104, 512: 1024, 1024: 1536, 1536: 1} {
		binary.BigEndian.PutUint64(data[at:], value)
	}
	return data
}

func FuzzInput(f *testing.F) {
	f.Add(tinyQcow2())
	for _, data := range truncatedDisks {
		f.Add(data[:2048])
	}
	path := filepath.Join(f.TempDir(), "image")
	f.Fuzz(func(t *testing.T, data []byte) {
		must.Pass(t, os.WriteFile(path, data, 0o600))
		c := Request{Path: path}
		if isQcow2(data) {
			c.Format = Qcow2
		}
		in, err := Open(t.Context(), c.Options())
		if err != nil {
			return
		}
		defer in.Close()
		if in.Disk == nil { // It was packed.
			return
		}
		got := make([]byte, min(in.Size, 64<<10))
		if err := in.Disk.Read(got, 0); !isQcow2(data) && (err != nil || !bytes.HasPrefix(data, got)) {
			t.Fatalf("a raw image reads differently: %v", err)
		}
		if off := max(0, in.Size-1<<20) / firstSearch * firstSearch; in.Disk.NextData(off) < off {
			t.Fatal("the next data lies behind")
		}
	})
}

func longPage(start string) string { return start + strings.Repeat("<p>Please sign in.</p>\n", 4000) }
