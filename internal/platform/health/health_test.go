package health

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/platform/vfs"
)

// faulty is a file system whose opens can fail or hang.
type faulty struct {
	vfs.FS
	free  atomic.Int64
	fault atomic.Pointer[func() error]
}

func (f *faulty) Space(string) (free, size int64, err error) { return f.free.Load(), 1 << 40, nil }

func (f *faulty) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if fault := f.fault.Load(); fault != nil {
		return nil, (*fault)()
	}
	return f.FS.OpenFile(path, flag, perm)
}

func TestADisksProblemsComeAndGo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := &faulty{FS: vfs.OS}
		var spare atomic.Int64
		disk := &Disk{FS: files, Dir: t.TempDir(), Spare: spare.Load, Log: slog.New(slog.DiscardHandler)}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go disk.Run(ctx)
		expect := func(want string) {
			t.Helper()
			time.Sleep(2 * probeTimeout)
			if _, problem := disk.State(); !strings.Contains(fmt.Sprint(problem), want) {
				t.Errorf("got %v, want %s", problem, want)
			}
		}
		expect("is full")
		spare.Store(minFree)
		expect("<nil>")
		files.fault.Store(new(func() error { return syscall.EROFS }))
		expect("read-only file system")
		thawed := make(chan error)
		files.fault.Store(new(func() error { return <-thawed }))
		expect("does not answer")
		files.fault.Store(nil)
		thawed <- syscall.EIO
		expect("<nil>")
	})
}

func TestOnlyAProcessThatStopsHasPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses Pauses
		start := time.Now()
		ctx, stop := context.WithTimeout(t.Context(), time.Minute+beatPeriod/2)
		defer stop()
		pauses.Run(ctx)
		if last := pauses.Last(); last != (Pause{}) {
			t.Errorf("a running process has the pause %v", last)
		}
		stopped := time.Now()
		time.Sleep(12 * time.Second)
		if sum := pauses.Between(start, time.Now()); sum < 11*time.Second || sum > 13*time.Second || pauses.Between(start, stopped) != 0 {
			t.Errorf("12 s count as %v", sum)
		}
	})
}
