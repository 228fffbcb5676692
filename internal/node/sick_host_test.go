package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestAHostWithAFailedDiskSendsJobsAwayAndCanBeDrained(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		c.files.SetHook(func(crashfs.Op) error { return syscall.EIO })
		a := nodeapi.Attach{VM: "vm", Image: "rc"}
		if _, err := c.Attach(t.Context(), a); !retry.Worthwhile(err) {
			t.Errorf("an attach gave %v", err)
		}
		if drained, err := c.Drain(t.Context(), nodeapi.Drain{}); err != nil || drained.Unsaved == "" {
			t.Fatalf("the drain gave %+v, %v", drained, err)
		}
		c.files.SetHook(nil)
		if _, err := c.Attach(t.Context(), a); !errors.Is(err, nodeapi.Draining) {
			t.Errorf("an attach gave %v", err)
		}
		eventually(t, "the drain is saved", func() bool { return records.Drained(c.files, c.Data) })
	})
}

func TestAHostWhoseDiskHangsCanBeDrained(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		hung, mended, attached := make(chan struct{}), make(chan struct{}), make(chan error, 1)
		hang, mend := sync.OnceFunc(func() { close(hung) }), sync.OnceFunc(func() { close(mended) })
		defer mend()
		c.files.SetHook(func(op crashfs.Op) error {
			if strings.Contains(op.Path, "early") {
				hang()
			}
			if strings.Contains(op.Path, "early") || strings.Contains(op.Path, "drain") {
				<-mended
			}
			return nil
		})
		go func() { _, err := c.Attach(t.Context(), nodeapi.Attach{VM: "early", Image: "rc"}); attached <- err }()
		<-hung
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if drained, err := c.Drain(ctx, nodeapi.Drain{}); err != nil || drained.Unsaved == "" || fmt.Sprint(drained.State, drained.VMs) != "draining[early]" {
			t.Fatalf("the drain gave %+v, %v", drained, err)
		}
		if _, err := c.Attach(ctx, nodeapi.Attach{VM: "late", Image: "rc"}); !errors.Is(err, nodeapi.Draining) {
			t.Errorf("an attach gave %v", err)
		}
		mend()
		must.Pass(t, <-attached)
		eventually(t, "the drain is saved", func() bool { return records.Drained(c.files, c.Data) })
	})
}

func TestAnUndoThatWaitsForTheDiskNeverCancelsALaterDrain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newFarm(t).newCrashable()
		mended, undone := make(chan struct{}), make(chan error, 1)
		mend := sync.OnceFunc(func() { close(mended) })
		defer mend()
		c.files.SetHook(func(op crashfs.Op) error {
			if strings.Contains(op.Path, "drain") {
				<-mended
			}
			return nil
		})
		must.Get(c.Drain(t.Context(), nodeapi.Drain{}))
		go func() { _, err := c.Drain(t.Context(), nodeapi.Drain{Undo: true}); undone <- err }()
		eventually(t, "the undo waits", func() bool {
			stacks := make([]byte, 1<<22)
			return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), ".undoDrain(")
		})
		must.Get(c.Drain(t.Context(), nodeapi.Drain{}))
		mend()
		if err := <-undone; err == nil || c.status().Drain == "" {
			t.Errorf("the undo gave %v, and the host is %q", err, c.status().Drain)
		}
		eventually(t, "the drain is saved", func() bool { return records.Drained(c.files, c.Data) })
	})
}

func TestAHostWithTheWrongKeySendsJobsAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost(func(c *Config) { c.Keys = must.Get(must.Get(keys.Generate()).Issue(keys.Node)) })
		if _, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc"}); !retry.Worthwhile(err) || !strings.Contains(err.Error(), "key") {
			t.Errorf("an attach gave %v", err)
		}
	})
}

func TestADeletedControlSocketComesBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		must.Do(os.Remove(nodeapi.Socket(h.Data)))
		eventually(t, "the node takes commands", func() bool { _, err := h.Status(t.Context()); return err == nil })
	})
}

func TestTheControlSocketHasItsGroupBeforeItHasItsName(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost(func(c *Config) { c.Controllers = &nodeapi.Owner{UID: -1, GID: os.Getgid()} })
		must.Do(h.node.Close())
		watch := must.Get(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))
		defer unix.Close(watch)
		must.Get(unix.InotifyAddWatch(watch, h.Data, unix.IN_ATTRIB))
		h.start()
		events := make([]byte, 1<<16)
		if changed := string(events[:must.Get(unix.Read(watch, events))]); strings.Contains(changed, "control.sock") {
			t.Error("the socket's rights changed after callers could find it")
		}
		if mode := must.Get(os.Stat(nodeapi.Socket(h.Data))).Mode().Perm(); mode != 0o660 {
			t.Errorf("the socket has mode %o", mode)
		}
	})
}

func TestAJobThatPassesWhileItsNodeIsAwayHasPassed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		j := newJob(t)
		attach := func(vm string) string {
			return must.Get(h.node.disks.Attach(j.context(), nodeapi.Attach{VM: vm, Image: "rc", UntilExit: true, KeepOnFailure: true})).ID
		}
		passed, forged, _ := attach("passed"), attach("forged"), attach("silent")
		must.Do(errors.Join(h.node.Close(), h.NotePassed(passed), h.NotePassed(forged)))
		if note := nodeapi.PassedFolder(h.Data) + "/" + forged; os.Chown(note, users[1], -1) != nil { // by another member, which takes root
			must.Do(os.Remove(note))
		}
		j.end()
		h.start()
		must.Do(errors.Join(h.node.disks.CatchUp("passed"), h.node.disks.CatchUp("forged"), h.node.disks.CatchUp("silent")))
		if h.has("passed") || !h.has("forged") || !h.has("silent") {
			t.Errorf("the disks left are %+v", h.status().VMs)
		}
		h.restart()
		if _, err := os.Stat(nodeapi.PassedFolder(h.Data) + "/" + passed); err == nil {
			t.Error("the note stays for ever")
		}
	})
}

func TestAResumedDisksTroubleIsNotItsNextJobs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", OverlayLimit: 1 << 20}))
		for range 2 {
			h.boot("vm").Meter.AddRead(0, time.Minute, syscall.EIO)
			if f.write(disk, f.image, 0) == nil || len(h.status().VMs[0].Trouble) != 3 {
				t.Fatalf("the trouble is %v", h.status().VMs[0].Trouble)
			}
			eventually(t, "the guest has gone", func() bool { return h.status().VMs[0].Clients == 0 })
			if trouble := h.resume("vm").Trouble; len(trouble) != 3 || slices.ContainsFunc(trouble, func(t nodeapi.Trouble) bool { return !t.Earlier }) {
				t.Errorf("the next job inherits %v", trouble)
			}
		}
	})
}

func TestANodeWithNoRoomForASocketStartsAndRecovers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		if err := syscall.Mount("none", h.Data, "tmpfs", 0, "nr_inodes=200"); err != nil {
			t.Skip("needs root:", err)
		}
		t.Cleanup(func() { must.Do(errors.Join(h.node.Close(), syscall.Unmount(h.Data, syscall.MNT_DETACH))) })
		h.restart()
		disk := h.attach("vm", "rc")
		must.Do(h.node.Close())
		must.Do(errors.Join(os.RemoveAll(h.node.path("reserve")), os.Mkdir(h.node.path("filler"), 0o700))) // as earlier releases leave it
		for i := 0; os.WriteFile(h.node.path("filler", fmt.Sprint(i)), nil, 0o600) == nil; i++ {
			continue
		}
		h.start()
		must.Do(os.RemoveAll(h.node.path("filler")))
		eventually(t, "the node takes commands, and serves the disk", func() bool {
			now, _ := h.Disk(t.Context(), "vm")
			return now != nil && now.URI != ""
		})
		f.expect(disk, f.image)
	})
}

func TestTheSpaceForGuestsIsThatOfTheirOwnVolume(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		must.Do(h.node.Close())
		if err := syscall.Mount("none", h.node.path("vms"), "tmpfs", 0, "size=100m"); err != nil {
			t.Skip("needs root:", err)
		}
		t.Cleanup(func() { must.Do(errors.Join(h.node.Close(), syscall.Unmount(h.node.path("vms"), syscall.MNT_DETACH))) })
		must.Do(os.Mkdir(h.node.path("vms", ".probe"), 0o700)) // even a probe that fails must measure
		h.start()
		eventually(t, "the volume is measured", func() bool { left := h.status().GuestBytes; return left > 0 && left <= 100<<20 })
	})
}

func TestAHostWhoseVMsFolderIsImmutableSendsJobsAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sendsJobsAwayIfImmutable(t, "vms")
	})
}

func TestAHostWhoseSocketFolderIsImmutableSendsJobsAway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		sendsJobsAwayIfImmutable(t, datadir.SocketFolder)
	})
}

func sendsJobsAwayIfImmutable(t *testing.T, name string) {
	const immutable = 0x10 // FS_IMMUTABLE_FL
	h := newFarm(t).newHost()
	eventually(t, "the probe has its file", func() bool { _, err := os.Stat(h.node.path("vms", ".probe")); return err == nil })
	folder := must.Get(os.Open(h.node.path(name)))
	defer folder.Close()
	flags, err := unix.IoctlGetUint32(int(folder.Fd()), unix.FS_IOC_GETFLAGS)
	set := func(flags uint32) error {
		return unix.IoctlSetPointerInt(int(folder.Fd()), unix.FS_IOC_SETFLAGS, int(flags))
	}
	if err != nil || set(flags|immutable) != nil {
		t.Skip("needs root, and a file system with attributes")
	}
	defer func() { must.Do(set(flags)) }()
	if _, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc"}); !retry.Worthwhile(err) {
		t.Errorf("an attach gave %v", err)
	}
	eventually(t, "the host has a problem", func() bool { return strings.Contains(h.node.report().Problem, "no disk can be made") })
}

func TestADiskThatIsBeingDeletedIsNotCalledRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		c.attach("vm", "rc")
		var during []bool
		c.files.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Rename && strings.Contains(op.Path, "/vms/") && !strings.Contains(op.Path, "/vms/vm/") {
				disk := must.Get(c.node.disks.Disk(t.Context(), "vm"))
				during = append(during, disk.Refused != "" || disk.Activity.Refused)
			}
			return nil
		})
		must.Get(c.node.disks.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
		c.files.SetHook(nil)
		if fmt.Sprint(during) != "[false]" {
			t.Errorf("on its way out, the disk was refused: %v", during)
		}
	})
}

func TestAStoppedNodeGivesUpNoInodeOfADisksSockets(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		must.Do(h.node.Close())
		for _, socket := range []string{disk.Socket, disk.VhostUser} {
			if _, err := os.Lstat(socket); err != nil {
				t.Error(err)
			}
		}
		h.start()
		f.expect(disk, f.image)
	})
}

func TestARetryIsNotGivenADiskWhoseFirstWriteIsUnderWay(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newFarm(t).newCrashable()
		a := nodeapi.Attach{VM: "vm", Image: "rc"}
		guest := must.Get(nbd.Dial(t.Context(), must.Get(c.Attach(t.Context(), a)).URI))
		hung, mended := make(chan struct{}), make(chan struct{})
		defer close(mended)
		hang := sync.OnceFunc(func() { close(hung) })
		c.files.SetHook(func(op crashfs.Op) error {
			if strings.Contains(op.Path, "clients") {
				hang()
				<-mended
			}
			return nil
		})
		go func() { _ = guest.WriteAt(make([]byte, 512), 0) }()
		<-hung
		guest.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.Attach(ctx, a); !errors.Is(err, nodeapi.Written) {
			t.Errorf("the retry's attach gave %v", err)
		}
	})
}
