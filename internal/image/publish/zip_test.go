package publish

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"io"
	"testing"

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
	data := content(1, 2<<20)
	lzma := Config{Path: saveAs(t, "disk.zip", lzmaZip(t, data))}
	mustDownload(t, lzma, data)
	mustDownload(t, Config{Path: saveAs(t, "disk.zip", deflate64Zip(data))}, data)
	t.Setenv("PATH", "")
	mustFail(t, lzma, "install the package xz-utils")
}
