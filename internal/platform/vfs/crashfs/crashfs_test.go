package crashfs_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// overwritten returns a disk whose file "f" has two synced sectors of 'o' under unsynced 'n'.
func overwritten(t *testing.T) (*crashfs.FS, vfs.File) {
	disk := crashfs.New(1)
	must.Pass(t, vfs.ReplaceFile(disk, "f", bytes.Repeat([]byte("o"), 1024), 0o600))
	file, err := disk.OpenFile("f", os.O_RDWR, 0)
	must.Pass(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte("n"), 1024), 0)
	must.Pass(t, err)
	return disk, file
}

// outcomes returns the different contents that crashes leave in a file, a letter for a sector.
func outcomes(t *testing.T, disk *crashfs.FS, path string) map[string]bool {
	seen := map[string]bool{}
	for range 200 {
		data, err := vfs.ReadFile(disk.Crash(), path)
		var letters []byte
		if errors.Is(err, fs.ErrNotExist) {
			letters = []byte("missing")
		}
		for ; len(data) > 0; data = data[512:] {
			if bytes.Count(data[:512], data[:1]) != 512 {
				t.Fatal("a sector is torn")
			}
			letters = append(letters, data[0])
		}
		seen[string(letters)] = true
	}
	return seen
}

func expect(t *testing.T, got map[string]bool, want ...string) {
	t.Helper()
	for _, w := range want {
		if !got[w] || len(got) != len(want) {
			t.Fatalf("crashes left %v, want %q", got, want)
		}
	}
}

func TestUnsyncedDataIsLostInAnyOrder(t *testing.T) {
	disk, file := overwritten(t)
	expect(t, outcomes(t, disk, "f"), "oo", "on", "no", "nn")
	expect(t, outcomes(t, disk.Kill(), "f"), "oo", "on", "no", "nn")
	must.Pass(t, file.Sync(), file.Truncate(512))
	expect(t, outcomes(t, disk, "f"), "nn", "n")
}

func TestUnsyncedNamesAreLost(t *testing.T) {
	disk, file := overwritten(t)
	must.Pass(t, file.Sync(), disk.Rename("f", "g"))
	expect(t, outcomes(t, disk, "g"), "nn", "missing")
	must.Pass(t, disk.SyncDir("/"))
	expect(t, outcomes(t, disk, "g"), "nn")
	expect(t, outcomes(t, disk, "f"), "missing")
	must.Pass(t, disk.MkdirAll("d", 0o700), disk.Link("g", "d/h"), disk.SyncDir("d"), disk.Remove("g"))
	expect(t, outcomes(t, disk, "d/h"), "nn", "missing")
	expect(t, outcomes(t, disk, "g"), "nn", "missing")
}

func TestFailedSyncForgetsDirtySectors(t *testing.T) {
	disk, file := overwritten(t)
	disk.SetHook(func(crashfs.Op) error { return syscall.EIO })
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	disk.SetHook(nil)
	must.Pass(t, file.Sync())
	expect(t, outcomes(t, disk, "f"), "oo")
}

func TestCapacityCutsAWriteShort(t *testing.T) {
	disk, file := overwritten(t)
	disk.SetCapacity(1030)
	if n, err := file.WriteAt(make([]byte, 100), 1000); n != 30 || !errors.Is(err, syscall.ENOSPC) || disk.Used() != 1030 {
		t.Fatal(n, err, disk.Used())
	}
}

func TestReplaceFileIsAtomicAtEveryStep(t *testing.T) {
	start, file := overwritten(t)
	must.Pass(t, file.Sync())
	run := func(disk *crashfs.FS) {
		err := vfs.ReplaceFile(disk, "f", bytes.Repeat([]byte("r"), 1024), 0o600)
		for got := range outcomes(t, disk, "f") {
			if got != "rr" && (got != "nn" || err == nil) {
				t.Fatalf("a crash left %q after the error %v", got, err)
			}
		}
	}
	if crashes, failures := start.CrashEach(run), start.FailEach(syscall.EIO, run); crashes != 6 || failures != 6 {
		t.Fatalf("%d and %d runs for five operations", crashes, failures)
	}
}
