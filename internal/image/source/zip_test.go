package source

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"testing"

	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

// deflate64Zip has no matches, and so nothing on which deflate differs.
func deflate64Zip(data []byte) []byte {
	var archive bytes.Buffer
	w := zip.NewWriter(&archive)
	w.RegisterCompressor(zipDeflate64, func(to io.Writer) (io.WriteCloser, error) { return flate.NewWriter(to, flate.HuffmanOnly) })
	must.Get(must.Get(w.CreateHeader(&zip.FileHeader{Name: "disk.raw", Method: zipDeflate64})).Write(data))
	must.Do(w.Close())
	return archive.Bytes()
}

// lzmaZip has a kernel before the disk, which is read only in part.
func lzmaZip(t *testing.T, data []byte) []byte {
	return pack(t, "python3 "+saveAs(t, "zipper.py", []byte(`import sys, zipfile
with zipfile.ZipFile(sys.stdout.buffer, "w", zipfile.ZIP_LZMA) as z: z.writestr("vmlinuz", bytes(8 << 20)); z.writestr("disk.raw", sys.stdin.buffer.read())`)), data)
}

func TestAZipWithDeflate64OrLZMAIsRead(t *testing.T) {
	data := imagetest.Content(1, 2<<20)
	lzma := Request{Path: saveAs(t, "disk.zip", lzmaZip(t, data))}
	mustDownload(t, lzma, data)
	mustDownload(t, Request{Path: saveAs(t, "disk.zip", deflate64Zip(data))}, data)
	t.Setenv("PATH", "")
	mustFail(t, lzma, "install the package xz-utils")
}

// 7-Zip fits the dictionary to a small file, and has settings that xz lacks.
func TestAZipsLZMASettingsAreNotTakenForDamage(t *testing.T) {
	data := imagetest.Content(1, 256<<10)
	archive := lzmaZip(t, data)
	disk := must.Get(zip.NewReader(bytes.NewReader(archive), int64(len(archive)))).File[1]
	settings := archive[must.Get(disk.DataOffset())+4:]
	for _, dictionary := range []uint32{256<<10 + 1, 3 << 20, 5 << 20, 7 << 20} {
		binary.LittleEndian.PutUint32(settings[1:], dictionary)
		mustDownload(t, Request{Path: saveAs(t, "disk.zip", archive)}, data)
	}
	settings[0] += 5 // from 3 bits of context to 8
	mustFail(t, Request{Path: saveAs(t, "disk.zip", archive)}, "xz cannot read")
}
