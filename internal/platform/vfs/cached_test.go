package vfs

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/test/must"
)

func TestTryReadCachedFillsAllOrReportsFailure(t *testing.T) {
	data, path := make([]byte, 3*os.Getpagesize()+100), filepath.Join(t.TempDir(), "file")
	rand.Read(data)
	file := must.Get(OS.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600))
	must.Get(file.WriteAt(data, 0)) // unwritten pages stay in memory
	if !file.TryReadAt(make([]byte, 1), 0) {
		t.Skip("this file system cannot read without waiting")
	}
	page := os.Getpagesize()
	for _, span := range [][2]int{{0, len(data)}, {0, page}, {page - 1, page + 1}, {page, 2 * page}, {len(data) - 1, len(data)}} {
		got := make([]byte, span[1]-span[0])
		if !TryReadCached(file, got, int64(span[0])) || !bytes.Equal(got, data[span[0]:span[1]]) {
			t.Errorf("bytes %v were not read", span)
		}
	}
	if TryReadCached(file, make([]byte, 2), int64(len(data)-1)) || TryReadCached(file, make([]byte, 2), int64(8*page)) {
		t.Error("a read past the end succeeded")
	}
	file.Close()
	if TryReadCached(file, make([]byte, 1), 0) {
		t.Error("a closed file was read")
	}
}
