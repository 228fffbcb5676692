package health

import (
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

type withoutInodes struct{ vfs.FS }

func (withoutInodes) FreeInodes(string) int64 { return 0 }

func expectProblem(t *testing.T, files vfs.FS, want string) {
	t.Helper()
	disk := &Disk{FS: files, Dir: "/", Log: slog.New(slog.DiscardHandler)}
	disk.probe()
	if _, problem := disk.State(); !strings.Contains(fmt.Sprint(problem), want) {
		t.Errorf("got %v, want %s", problem, want)
	}
}

func TestADiskWithNoInodeLeftIsFull(t *testing.T) {
	expectProblem(t, withoutInodes{crashfs.New(1)}, "no inodes")
}

func TestTheProbeReachesTheDevice(t *testing.T) {
	files := crashfs.New(1)
	must.Do(vfs.ReplaceFile(files, "/"+probeFile, nil, 0o600))
	files.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Sync {
			return syscall.EIO
		}
		return nil
	})
	expectProblem(t, files, "input/output error")
}

func TestAnyPauseThatMakesAReadLateIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses Pauses
		pauses.Last()
		time.Sleep(2100 * time.Millisecond)
		if length := pauses.Last().Length(); length < 1900*time.Millisecond {
			t.Errorf("the pause counts as %v", length)
		}
	})
}
