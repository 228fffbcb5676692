package vfs

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"swarmboot/test/must"
)

func TestADirectReadMatchesAnyRangeThatTheDeviceHolds(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "file"), make([]byte, 2*storedWindow+1001)
	_, _ = rand.Read(data)
	must.Pass(t, os.WriteFile(path, data, 0o600))
	direct, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECT, 0)
	if err != nil {
		t.Skip("the file system has no direct reads:", err)
	}
	file, size := must.Get(OS.OpenFile(path, os.O_RDWR, 0)).(*osFile), int64(len(data))
	defer func() { must.Pass(t, direct.Close(), file.Close()) }()
	if !file.matchesDirectRead(0, size) || !file.matchesDirectRead(storedWindow+7, 13) {
		t.Error("bytes that were written are not stored")
	}
	if file.matchesDirectRead(7, size) {
		t.Error("bytes past the end are stored")
	}
	data[storedWindow]++ // direct reads now differ from the open file's
	must.Pass(t, os.Remove(path), os.WriteFile(path, data, 0o600))
	if file.matchesDirectRead(0, size) {
		t.Error("bytes that a direct read does not give are stored")
	}
}
