package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestADiskWithoutARecordNeedsADiscardAndHoldsUpNoDrain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		want := f.scribble(h.attach("vm", "rc"))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		path := h.node.path("vms", "vm", "vm.json")
		record := must.Get(os.ReadFile(path))
		must.Do(os.Truncate(path, 0))
		h.restart()
		if _, err := h.Detach(t.Context(), nodeapi.Detach{VM: "vm"}); !errors.Is(err, nodeapi.Damaged) {
			t.Fatalf("a plain detach gave %v", err)
		}
		if left := must.Get(h.Drain(t.Context(), nodeapi.Drain{})).VMs; len(left) > 0 {
			t.Errorf("a drain waits for %v", left)
		}
		must.Do(os.WriteFile(path, record, 0o600))
		f.expect(*must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"})).Kept, want)
	})
}

func TestADiskIsServedAgainOnceReadErrorsEnd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		disk := c.attach("vm", "rc")
		want := c.flush(disk, f.image, 1)
		for _, failing := range []string{"vm.json", "/overlay/"} {
			files := c.files.Kill()
			files.SetHook(func(op crashfs.Op) error {
				if op.Kind == crashfs.Read && strings.Contains(op.Path, failing) {
					return syscall.EIO
				}
				return nil
			})
			c.restartOn(files, nil)
			served := func() bool { return must.Get(c.Disk(t.Context(), "vm")).URI != "" }
			if served() {
				t.Fatalf("the disk is served although %s cannot be read", failing)
			}
			if _, err := c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}); !retry.Worthwhile(err) || strings.Contains(err.Error(), "discard") {
				t.Errorf("meanwhile an attach gave %v", err)
			}
			files.SetHook(nil)
			eventually(t, "the disk is served, with no command", served)
			f.expect(disk, want)
		}
	})
}

func TestALastUseThatCannotBeReadIsNotLongAgo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		must.Get(c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Lifetime: ttl(3600)}))
		files := c.files.Kill()
		files.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Stat && strings.HasSuffix(op.Path, "/clients") {
				return syscall.EIO
			}
			return nil
		})
		restarted := time.Now()
		c.restartOn(files, nil)
		if expires := must.Get(c.Disk(t.Context(), "vm")).Expires; expires.Before(restarted.Add(time.Hour)) {
			t.Errorf("the disk expires at %v, although it may have been used until %v", expires, restarted)
		}
	})
}

func TestAJobNeverDeletesTheDiskThatItResumed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		want := f.scribble(disk)
		for _, c := range []struct{ started, wrote bool }{{}, {started: true}, {started: true, wrote: true}} {
			j := newJob(t)
			must.Get(h.node.disks.Attach(j.context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true, UntilExit: true, Pending: true}))
			if c.started {
				must.Get(h.node.disks.Start(j.context(), nodeapi.Start{VM: "vm"}))
			}
			if c.wrote {
				f.scribble(disk)
			}
			h.restart()
			j.end()
			must.Do(h.node.disks.CatchUp("vm"))
			left := must.Get(h.Disk(t.Context(), "vm"))
			if left == nil || left.Kept != c.wrote || (left.URI == disk.URI) == c.wrote {
				t.Fatalf("a job with %+v left %+v", c, left)
			}
			f.expect(*left, want)
		}
	})
}

func TestDeletedSocketsComeBackAndTheirClientsGoOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		want := f.scribble(disk)
		guest := must.Get(nbd.Dial(t.Context(), disk.URI))
		defer guest.Close()
		must.Do(os.Remove(disk.Socket))
		if _, err := os.Stat(h.resume("vm").Socket); err != nil {
			t.Fatal(err)
		}
		f.expect(disk, want)
		moved := filepath.Dir(disk.Socket) + "-away"
		must.Do(os.Rename(filepath.Dir(disk.Socket), moved))
		eventually(t, "both sockets are back, with no command", func() bool { _, err := os.Stat(disk.VhostUser); return err == nil })
		f.expect(disk, want)
		must.Pass(t, guest.ReadAt(make([]byte, 512), 0))
	})
}

func TestAJobCannotAskLateToKeepItsDiskOnFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		a := nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}
		must.Get(h.Attach(t.Context(), a))
		a.KeepOnFailure = true
		if _, err := h.Attach(t.Context(), a); !errors.Is(err, nodeapi.Conflict) {
			t.Errorf("got %v", err)
		}
	})
}

func TestALateCleanUpSparesEveryKindOfRetry(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		for _, again := range []nodeapi.Attach{{VM: "plain"}, {VM: "resumed", Resume: true}, {VM: "held", Resume: true, UntilExit: true}} {
			again.Image = "rc"
			first := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: again.VM, Image: "rc", UntilExit: again.UntilExit}))
			second := must.Get(h.Attach(t.Context(), again))
			want := f.scribble(second)
			if must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: again.VM, ID: first.ID})).Existed {
				t.Fatalf("the first try's clean-up took the disk of %+v", again)
			}
			f.expect(second, want)
		}
	})
}

func TestANodeKeepsItsFolderWithoutItsLockFile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		second := h.config
		second.Listen = "127.0.0.1:0"
		refused := func() {
			t.Helper()
			n, err := Start(second)
			if wantError(t, err, "another node"); err == nil {
				must.Do(n.Close())
			}
		}
		must.Do(os.Remove(h.node.path("lock")))
		refused()

		must.Do(h.node.Close())
		earlier := must.Get(os.Create(h.node.path("lock"))) // as an earlier release holds the folder
		defer earlier.Close()
		must.Do(syscall.Flock(int(earlier.Fd()), syscall.LOCK_EX))
		refused()
	})
}

func TestANodeMayShareItsFolderWithAStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		release, err := vfs.TryLock(h.node.path(), os.O_RDONLY, vfs.Exclusive) // as a store does
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		must.Do(h.node.Close())
		must.Do(must.Get(Start(h.config)).Close())
	})
}

func TestAResumeThatFailsLeavesTheDiskKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		want := f.scribble(disk)
		inspected := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true, Lifetime: ttl(3600)})).Kept
		earliest := time.Now().Add(time.Hour)
		f.expect(*inspected, want)
		eventually(t, "the reader has left", func() bool { return h.status().VMs[0].Clients == 0 })
		must.Do(os.MkdirAll(disk.Socket+"/in the way", 0o700))
		if _, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}); err == nil {
			t.Fatal("the disk was resumed without a socket")
		}
		h.restart()
		kept := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"})).Kept
		if kept == nil {
			t.Fatal("a plain detach deleted the disk")
		}
		if kept.Expires.Before(earliest) {
			t.Errorf("it expires at %v, as if it had not been read", kept.Expires)
		}
		f.expect(*kept, want)
	})
}

func TestAResumeWhoseCallerHasGoneLeavesTheDiskKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		want := f.scribble(c.attach("vm", "rc"))
		must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		caller, gone := must.Get(c.Dial(t.Context())), make(chan struct{})
		giveUp := sync.OnceFunc(func() {
			must.Do(caller.(interface{ CloseRead() error }).CloseRead()) // a forked process may hold the descriptor
			must.Do(caller.(interface{ CloseWrite() error }).CloseWrite())
			close(gone)
		})
		defer caller.Close()
		c.files.SetHook(func(op crashfs.Op) error {
			if op.Changes() && strings.Contains(op.Path, "vm.json") {
				giveUp()
			}
			return nil
		})
		const body = `{"vm": "vm", "image": "rc", "resume": true}`
		must.Get(fmt.Fprintf(caller, "POST /v1/attach HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(body), body))
		<-gone
		kept := must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm"})).Kept
		if kept == nil {
			t.Fatal("a plain detach deleted the disk")
		}
		f.expect(*kept, want)
	})
}

func TestAResumeThatCannotBeUndoneAtOnceLeavesTheDiskKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		disk := c.attach("vm", "rc")
		want := f.scribble(disk)
		must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		var saved atomic.Bool
		c.files.SetHook(func(op crashfs.Op) error {
			if strings.Contains(op.Path, "/clients") && op.Changes() { // which follows the save
				saved.Store(true)
			}
			if saved.Load() {
				return syscall.EIO
			}
			return nil
		})
		if _, err := c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}); err == nil {
			t.Fatal("the disk was resumed without its files")
		}
		if must.Do(c.node.disks.CatchUp("vm")); !c.status().VMs[0].Kept {
			t.Error("the disk is no longer kept")
		}
		c.files.SetHook(nil)
		eventually(t, "the record is saved", func() bool { record, _ := c.folders().Load("vm"); return record.Kept })
		kept := must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm"})).Kept
		if kept == nil {
			t.Fatal("a plain detach deleted the disk")
		}
		f.expect(*kept, want)
	})
}

func TestAResumeThatIsNotSavedLeavesTheKeptDiskOpenToReaders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		c.attach("vm", "rc")
		kept := must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept
		c.files.SetHook(func(op crashfs.Op) error {
			if strings.Contains(op.Path, "vm.json") {
				return syscall.EPERM
			}
			return nil
		})
		if _, err := c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}); !errors.Is(err, nodeapi.Unavailable) {
			t.Errorf("the resume gave %v", err)
		}
		f.expect(*kept, f.image)
	})
}

func TestAJobIsKnownWithoutItsStartTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, j := newFarm(t).newHost(), newJob(t)
		vague := job{ID: process.ID{Boot: j.Boot, PID: j.PID}}
		must.Get(h.node.disks.Attach(vague.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true, KeepOnFailure: true}))
		if must.Get(h.node.disks.Detach(j.context(), nodeapi.Detach{VM: "vm", Outcome: nodeapi.JobFailed})).Kept == nil {
			t.Error("the job's end was ignored")
		}
	})
}

func TestAHostThatGoesDownDuringAResumeLeavesTheDiskSafeFromACleanUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		h.attach("vm", "rc")
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true, Lifetime: ttl(3600)}))
		must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}))
		h.restartAfter(true, false)
		if must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"})).Kept == nil {
			t.Error("a plain detach deleted the disk")
		}
	})
}

func TestAJobThatTheNodeCanNoLongerSeeEndsItsDiskByItsID(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		j := newJob(t)
		j.Namespace++
		disk := must.Get(h.node.disks.Attach(j.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true, KeepOnFailure: true}))
		j.end() // its PID means nothing here
		unseen := job{ID: process.Of(0)}.context()
		for _, id := range []string{"", disk.ID} {
			if kept := must.Get(h.node.disks.Detach(unseen, nodeapi.Detach{VM: "vm", ID: id, Outcome: nodeapi.JobFailed})).Kept; (kept != nil) != (id != "") {
				t.Errorf("with the ID %q, what is kept is %v", id, kept)
			}
		}
	})
}

func TestANodeThatDiesDuringAResumeLeavesTheDiskSafeFromACleanUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		want := c.flush(c.attach("vm", "rc"), f.image, 1)
		f.expect(*must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept, want)
		var saving atomic.Bool
		c.files.SetHook(func(op crashfs.Op) error {
			if strings.Contains(op.Path, "vm.json") {
				saving.Store(true)
			}
			if saving.Load() && op.Changes() && strings.Contains(op.Path, "/clients") { // as if it died just after saving the record
				return syscall.EIO
			}
			return nil
		})
		must.Get(c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}))
		c.restartOn(c.files.Kill(), nil)
		kept := must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm"})).Kept
		if kept == nil {
			t.Fatal("a plain detach deleted the disk")
		}
		f.expect(*kept, want)
	})
}
