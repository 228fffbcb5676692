package publish

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// How much of each end of a file tells what it is.
const (
	headBytes = 68 << 10
	tailBytes = 512
)

const sectorSize = 512

func has(data []byte, at int, magic string) bool {
	return at <= len(data) && bytes.HasPrefix(data[at:], []byte(magic))
}

const (
	convert       = "convert it with `qemu-img convert -O raw`"
	decompress    = "decompress it first, or into a pipe to `swarmboot publish -`"
	unpack        = "unpack the disk image from it first"
	downloadAgain = "check the download or the command that made it"
)

// foreignFormats would give guests a container instead of the disk inside it.
var foreignFormats = []struct {
	at                  int
	magic, name, advice string
}{
	{0, "KDMV", "a VMDK image", convert},
	{0, "COWD", "a VMDK image", convert},
	{0, "# Disk DescriptorFile", "a VMDK descriptor", convert},
	{0, "conectix", "a VHD image", convert},
	{0, "vhdxfile", "a VHDX image", convert},
	{64, "\x7f\x10\xda\xbe", "a VDI image", convert},
	{0, "QED\x00", "a QED image", convert},
	{0, "WithoutFreeSpace", "a Parallels image", convert},
	{0, "WithouFreSpacExt", "a Parallels image", convert},
	{0, "Bochs Virtual HD Image", "a Bochs image", convert},
	{0, "shdw\x00\x00\x00", "an ASIF image", "convert it to raw"},
	{0, "\x3a\xff\x26\xed", "an Android sparse image", "convert it with simg2img"},
	{0, "\x04\x22\x4d\x18", "an lz4 file", decompress},
	{4, "1AY&SY", "a bzip2 file", decompress},
	{0, "\x02\x21\x4c\x18", "an lz4 file", decompress}, // as the kernel's build writes it
	{0, "\x5d\x00\x00", "an lzma file", decompress},
	{0, "\x89LZO\x00\r\n", "an lzop file", decompress},
	{0, "LZIP\x01", "an lzip file", decompress},
	{0, "LRZI\x00", "an lrzip file", decompress},
	{0, "\x1f\x9d\x90", "a compress file", decompress},
	{0, "\xff\x06\x00\x00sNaPpY", "a Snappy file", decompress},
	{0, "Rar!\x1a\x07", "a RAR archive", unpack},
	{0, "PK\x03\x04", "a zip archive", unpack},
	{0, "7z\xbc\xaf\x27\x1c", "a 7z archive", unpack},
	{257, "ustar", "a tar or OVA archive", unpack},
	{0, "version https://git-lfs.", "a Git LFS pointer", "fetch the image with `git lfs pull`"},
}

// refuseForeign catches a file that is not a raw disk. size is negative while it is unknown.
// A disk that is declared raw may start with anything, if it is whole sectors as a guest's disk is.
func refuseForeign(name string, head, tail []byte, size int64, declared Format) error {
	ragged := size > 0 && size%sectorSize != 0
	if declared == Raw && !ragged {
		return nil
	}
	what, advice := identify(head, tail, ragged)
	if what == "" {
		return nil
	}
	override := "give --format raw"
	if ragged {
		override = "pad it with `truncate -s %512`, and give --format raw"
	}
	return fmt.Errorf("%s is %s, and only raw and qcow2 can be published: %s. If it really is a raw disk, %s", name, what, advice, override)
}

// The names of files that are not raw disks. Some packers write no magic number. A raw disk may well have another disk
// format's name, so that counts only if its start is blank, as that of a file which was reserved and never filled.
var (
	packedExtensions = strings.Fields(".ova .tar .tgz .zip .7z .rar .gz .xz .zst .zstd .bz2 .lz4 .lzma .lzo .lz .br .zz")
	diskExtensions   = strings.Fields(".qcow2 .qcow .qed .vmdk .vhd .vhdx .vdi")
)

func extensionOf(name string) string { return strings.ToLower(filepath.Ext(name)) }

// refuseMisnamed catches a file that would pass for a raw disk, although its name promises something else.
// A partition table or file system outweighs the name.
func refuseMisnamed(name string, head []byte, advice string) error {
	extension, blank := extensionOf(name), bytes.HasPrefix(zeros[:], head[:min(len(head), sectorSize)])
	promises := slices.Contains(packedExtensions, extension) || slices.Contains(diskExtensions, extension) && blank ||
		extension == ".iso" && !has(head, 32769, "BEA01") // UDF
	if _, stated := statedSize(head); promises && stated == 0 {
		return fmt.Errorf("%s is named as a %s file, but has no header, partition table or file system that is known here, "+
			"so it may be packed or an unfinished download. If it really is a raw disk, %s", name, extension, advice)
	}
	return nil
}

// markup matches text that starts with a tag or has one of a page's own. http.DetectContentType knows only a few starts.
var markup = regexp.MustCompile(`(?i)^\s*<[a-z!?]|<(!doctype html|html|head|body)[\s>]`)

// isMarkup takes text in UTF-8 or UTF-16, with or without a byte order mark.
func isMarkup(text []byte) bool {
	return markup.Match(bytes.TrimLeft(bytes.ReplaceAll(text, []byte{0}, nil), "\ufeff\ufffd"))
}

// startsJSON reports whether some text is JSON's object or array, as far as it goes. Zeros after it make it a disk.
func startsJSON(text []byte) bool {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // what cannot be decoded is replaced
	text = bytes.TrimLeft(text, "\ufeff \t\r\n")
	err := json.NewDecoder(bytes.NewReader(text)).Decode(new(json.RawMessage))
	return (has(text, 0, "{") || has(text, 0, "[")) && !bytes.Contains(text, []byte{0}) && (err == nil || errors.Is(err, io.ErrUnexpectedEOF))
}

// wideStart is how UTF-16 with no byte order mark starts, in either order, if its first characters are ASCII.
var wideStart = regexp.MustCompile(`^\x00?([\t\n\r -~]\x00){6}`)

func identify(head, tail []byte, ragged bool) (what, advice string) {
	if p := packerOf(head); p != nil {
		return p.what, "it is unpacked if you give its path or URL, and its name ends in .gz, .xz or .zst"
	}
	for _, f := range foreignFormats {
		if has(head, f.at, f.magic) {
			return f.name, f.advice
		}
	}
	kind := http.DetectContentType(head)
	// A server's message is short. Disks for tests are often long text, or one letter.
	short, filled := len(head) < headBytes, bytes.Count(head, head[:1]) == len(head)
	switch {
	case has(tail, 0, "conectix"):
		return "a fixed-size VHD image", "convert it with `qemu-img convert -f vpc -O raw`"
	case has(tail, 0, "koly\x00\x00\x00\x04"):
		return "a DMG image", "convert it with `qemu-img convert -f dmg -O raw`"
	case strings.HasPrefix(kind, "text/html"), strings.HasPrefix(kind, "text/xml"), (strings.HasPrefix(kind, "text/") || wideStart.Match(head)) && isMarkup(head):
		return fmt.Sprintf("a web page that starts %.60q", head), downloadAgain
	case strings.HasPrefix(kind, "text/") && !filled && (short && (ragged || json.Valid(head)) || startsJSON(head)):
		return fmt.Sprintf("text that starts %.60q", head), downloadAgain
	}
	return "", ""
}
