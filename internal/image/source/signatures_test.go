package source

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"swarmboot/test/imagetest"
)

func TestAContainerWithAWeakMagicNumberIsRefused(t *testing.T) {
	data := partitioned(128 << 10)
	before := func(head string) []byte { return slices.Concat([]byte(head), imagetest.Content(1, 128<<10)) }
	commented := slices.Concat(imagetest.Content(2, 100_000), zipOf(member{"disk.raw", data}), []byte("hello"))
	commented[len(commented)-7] = 5
	arj := binary.LittleEndian.AppendUint32([]byte("\x60\xea\x06\x00header"), crc32.ChecksumIEEE([]byte("header")))
	sevenZip := binary.LittleEndian.AppendUint32([]byte("7z\xbc\xaf\x27\x1c\x00\x04"), crc32.ChecksumIEEE(data[:20]))
	for want, file := range map[string][]byte{
		"a self-extracting 7z":     slices.Concat(before("MZ"), sevenZip, data),
		"an lzma file":             pack(t, "xz --format=lzma --lzma1=preset=0,lc=0,pb=0", data),
		"a compress file":          before("\x1f\x9d\x8c"),
		"an ARJ archive":           before(string(arj)),
		"a cpio archive":           before("\x71\xc7" + string(make([]byte, 18)) + "\x00\x05\x00\x02\x00\x00disk\x00"),
		"an encrypted OpenPGP":     before("\x8c\x0d\x04\x09\x03\x02saltsalt\x60\xd2"),
		"a script with an archive": slices.Concat([]byte("#!/bin/sh\ntail -n +3 $0 | tar xz; exit\n"), pack(t, "gzip", tarOf(member{"disk.raw", data}))),
		"a self-extracting zip":    commented,
		"encoded as text":          base64.StdEncoding.AppendEncode(nil, data),
	} {
		mustRefuse(t, Request{Path: saveAs(t, "disk.img", file), Format: Raw}, want)
	}
	for _, disk := range [][]byte{before("MZ7z\xbc\xaf\x27\x1c"), before("\x60\xea\x06\x00"), before("\x8c\x0d\x04"), before("\x71\xc7"), base64.StdEncoding.AppendEncode(nil, imagetest.Content(1, 96<<10))} {
		mustDownload(t, Request{Path: saveAs(t, "disk.img", disk)}, disk)
		mustDownload(t, stream("a", disk), disk)
	}
}

func TestUncommonFormsOfSupportedFilesAreRead(t *testing.T) {
	data := imagetest.Content(1, 128<<10)
	bzip2Zipper := saveAs(t, "zipper.py", []byte(`import sys, zipfile
with zipfile.ZipFile(sys.stdout.buffer, "w", zipfile.ZIP_BZIP2) as z: z.writestr("disk.raw", sys.stdin.buffer.read())`))
	for name, file := range map[string][]byte{
		"disk.lz4":          slices.Concat([]byte("\x50\x2a\x4d\x18\x04\x00\x00\x00note"), pack(t, "lz4", data)),
		"azure.vhdfixed.gz": pack(t, "gzip", converted(t, data, "vpc -o subformat=fixed,force_size=on")),
		"bzip2.zip":         pack(t, "python3 "+bzip2Zipper, data),
		"piped.zip":         zipOf(member{"-", data}),
	} {
		mustDownload(t, Request{Path: saveAs(t, name, file)}, data)
	}
}

func TestALaterPartOfASplitFileIsRefused(t *testing.T) {
	data := imagetest.Content(1, 128<<10)
	for _, name := range []string{"disk.xz.01", "disk.7z.002", "disk.raw.ab", "disk.qcow2.part-ab"} {
		mustFail(t, Request{Path: saveAs(t, name, data)}, "one part of a split file")
	}
	for _, name := range []string{"disk.img.01", "release.12"} {
		mustDownload(t, Request{Path: saveAs(t, name, data)}, data)
	}
}
