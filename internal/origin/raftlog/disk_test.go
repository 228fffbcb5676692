package raftlog_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
)

// spoil has every write to a disk fail with an error, or hang if that is nil, until it is mended.
func spoil(t *testing.T, disk *crashfs.FS, err error) (mend func()) {
	mended := make(chan struct{})
	disk.SetHook(func(op crashfs.Op) error {
		if op.Kind != crashfs.Create {
			return nil
		} else if err == nil {
			select {
			case <-mended:
			case <-t.Context().Done():
			}
		}
		return err
	})
	return func() {
		disk.SetHook(nil)
		close(mended)
	}
}

func TestOneOrTwoReadOnBadDisksAndRefuseChanges(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "b"}} {
		for _, fault := range []error{syscall.ENOSPC, nil} {
			for _, start := range []string{"never", "first", "again"} {
				t.Run(fmt.Sprint(len(names), "/", fault, "/", start), func(t *testing.T) {
					bubble.Test(t, func(t *testing.T) {
						f := newFarm(t)
						f.seeds["a"] = "tag=1"
						if start != "first" {
							f.startAll(names...)
							f.get("a").set("tag=1")
							for _, name := range names {
								f.await("the commit is saved", func() bool {
									_, pending, err := raftlog.Load(f.disk(name), "/store", &words{})
									return err == nil && pending == nil
								})
							}
						}
						if start == "again" {
							f.stop(names...)
						}
						var mends []func()
						for _, name := range names {
							mends = append(mends, spoil(t, f.disk(name), fault))
						}
						if start != "never" {
							f.startAll(names...)
						}
						a := f.get("a")
						if fault == nil {
							_, err := a.Propose(within(t, briefly), []byte("tag=2"))
							expectRefusal(t, err, "")
						} else if _, err := a.Propose(within(t, timeout), []byte("tag=2")); !errors.Is(err, raftlog.ErrNoMajority) {
							t.Fatal(err)
						}
						f.awaitProblem("a", "cannot save")
						for i, name := range names {
							f.get(name).expect("tag=1")
							mends[i]()
						}
						a.set("other=1")
						a.expect("tag=1")
					})
				})
			}
		}
	}
}

func TestARefusalNamesTheOtherMembersDiskError(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.startAll("a", "b")
		f.get("a").set("tag=1")
		spoil(t, f.disk("b"), syscall.EROFS)
		_, err := f.get("a").Propose(within(t, timeout), []byte("tag=2"))
		expectRefusal(t, err, "read-only file system")
		if pending := f.get("a").Pending(); pending != nil {
			t.Errorf("%q waits in the log", pending)
		}
	})
}

func TestCloseDoesNotWaitForAHungDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		spoil(t, f.disk("a"), nil)
		a := f.start("a")
		a.Close()
		expectRefusal(t, a.Read(t.Context(), nil), "stopping")
	})
}

func TestADamagedLogIsRepairedAndNeverReplacedByANewFarm(t *testing.T) {
	for _, file := range []string{"log.json", "state.json"} {
		for how, damage := range map[string]func(disk vfs.FS) error{
			"missing": func(disk vfs.FS) error { return disk.Remove("/store/" + file) },
			"garbled": func(disk vfs.FS) error { return vfs.ReplaceFile(disk, "/store/"+file, []byte("{"), 0o600) },
		} {
			t.Run(file+"/"+how, func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					f := newFarm(t)
					f.startAll("a", "b")
					f.get("a").set("tag=1")
					f.stop("a", "b")
					if err := damage(f.disk("a")); err != nil {
						t.Fatal(err)
					}
					if status := f.start("a").Status(); status.HasLog {
						t.Fatalf("alone it has %+v", status)
					}
					f.awaitProblem("a", "damaged")
					f.start("c", "a", "c")
					f.awaitProblem("c", "damaged")
					f.stop("c")
					f.start("b")
					f.get("a").expect("tag=1")
					f.get("a").set("tag=2")
					f.stop("a", "b")
					f.disks["b"] = nil
					f.startAll("a", "b")
					f.get("b").expect("tag=2")
				})
			})
		}
	}
}
