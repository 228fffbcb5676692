package raftlog

import (
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"swarmboot/internal/origin/raftlog/member"
	"swarmboot/internal/platform/vfs/crashfs"
)

// logOf has the entries after base, up to last.
func logOf(epoch, base, last uint64) member.Log {
	log := member.Log{Term: 1, Commit: base, Base: member.State{
		Era: member.Era{Log: "log", Epoch: epoch}, Point: member.Point{Term: 1, Index: base}, Machine: []byte("{}"),
	}}
	for index := base + 1; index <= last; index++ {
		log.Entries = append(log.Entries, member.Entry{Term: 1, Proposal: "p", Command: []byte{byte(index)}})
	}
	return log
}

// Each save has a log, and what a crash between its two files leaves.
var saves = []struct{ log, torn member.Log }{
	{logOf(1, 1, 2), logOf(1, 1, 1)},
	{logOf(1, 1, 5), logOf(1, 1, 5)},
	{logOf(1, 3, 7), logOf(1, 3, 5)},
	{logOf(1, 9, 10), logOf(1, 9, 9)},
	{logOf(2, 9, 11), logOf(2, 9, 9)},
}

func TestACrashInAnySaveLosesNoSavedEntry(t *testing.T) {
	for seed := range uint64(20) {
		crashfs.New(seed).CrashEach(func(disk *crashfs.FS) {
			f, allowed := files{fs: disk, dir: "/store"}, []member.Log{{}}
			for _, save := range saves {
				if f.write(&save.log) != nil {
					allowed = append(allowed, save.log, save.torn)
					break
				}
				allowed = []member.Log{save.log}
			}
			after := files{fs: disk.Crash(), dir: "/store"}
			got, err := after.read()
			if len(got.Entries) == 0 {
				got.Entries = nil
			}
			if err != nil && !errors.Is(err, fs.ErrNotExist) || !slices.ContainsFunc(allowed, func(log member.Log) bool { return reflect.DeepEqual(log, got) }) {
				t.Fatalf("read %+v, %v, and want one of %+v", got, err, allowed)
			}
			expectSaved(t, &after, logOf(3, 20, 21))
		})
	}
}

func TestAFailedSaveSpoilsNoLaterOne(t *testing.T) {
	crashfs.New(0).FailEach(syscall.EIO, func(disk *crashfs.FS) {
		f := files{fs: disk, dir: "/store"}
		for _, save := range saves {
			_ = f.write(&save.log)
			if _, err := (&files{fs: disk.Crash(), dir: "/store"}).read(); err != nil && !errors.Is(err, fs.ErrNotExist) {
				t.Fatal(err)
			}
		}
		if last := logOf(2, 9, 12); f.write(&last) != nil {
			expectSaved(t, &f, last)
		}
	})
}

func expectSaved(t *testing.T, f *files, log member.Log) {
	t.Helper()
	if err := f.write(&log); err != nil {
		t.Fatal(err)
	}
	if got, err := (&files{fs: f.fs.(*crashfs.FS).Crash(), dir: f.dir}).read(); err != nil || !reflect.DeepEqual(got, log) {
		t.Fatalf("saved %+v, and read %+v, %v", log, got, err)
	}
}
