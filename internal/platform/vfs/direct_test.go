package vfs

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"swarmboot/test/must"
)

// directFile returns a file of random bytes, whose length is no multiple of a block.
func directFile(t *testing.T) (File, *Direct, []byte) {
	content := make([]byte, 1<<20+123)
	must.Get(rand.NewChaCha8([32]byte{}).Read(content))
	file := must.Get(OS.OpenFile(filepath.Join(t.TempDir(), "file"), os.O_RDWR|os.O_CREATE, 0o600))
	t.Cleanup(func() { file.Close() })
	must.Get(file.WriteAt(content, 0))
	must.Do(file.Sync())
	direct := OpenDirect(file)
	if direct == nil {
		t.Skip("the temporary folder cannot be read directly")
	}
	t.Cleanup(direct.Close)
	return file, direct, content
}

func TestManyDirectReadsAtAnyOffsetGetTheirOwnBytes(t *testing.T) {
	_, direct, content := directFile(t)
	var readers sync.WaitGroup
	for i := range 4 * aioDepth {
		readers.Go(func() {
			offset := i * (len(content) - 1) / (4*aioDepth - 1)
			got := make([]byte, min(1+i*251, len(content)-offset))
			if !direct.ReadAt(got, int64(offset)) || !bytes.Equal(got, content[offset:][:len(got)]) {
				t.Errorf("the read of %d bytes at %d failed, or is wrong", len(got), offset)
			}
		})
		readers.Go(func() {
			if (&Direct{fd: -1}).ReadAt(make([]byte, 1), 0) {
				t.Error("a read that the kernel refused has succeeded")
			}
		})
	}
	readers.Wait()
	if direct.ReadAt(make([]byte, 2), int64(len(content)-1)) {
		t.Error("a read past the end has succeeded")
	}
}

func TestNeitherAskingNorReadingDirectlyFillsThePageCache(t *testing.T) {
	file, direct, _ := directFile(t)
	const offset = 70_000
	buf := make([]byte, 10_000)
	must.Pass(t, file.Evict())
	if !direct.Uncached(offset, len(buf)) {
		t.Skip("the kernel has kept the file's pages")
	}
	if !direct.ReadAt(buf, offset) || !direct.Uncached(offset, len(buf)) {
		t.Error("the direct read failed, or left its range in the page cache")
	}
	must.Get(file.ReadAt(buf, offset))
	if direct.Uncached(offset, len(buf)) {
		t.Error("a range counts as uncached just after a plain read")
	}
}
