package node

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// crashable is a host whose VMs' files are in memory, and can lose power.
type crashable struct {
	*host
	files *crashfs.FS
}

func (f *testFarm) newCrashable() *crashable {
	c := &crashable{files: crashfs.New(1)}
	c.host = f.newHost(func(config *Config) { config.Files, config.Log = c.files, slog.New(slog.DiscardHandler) })
	for dir := c.Data; dir != ""; dir = dir[:strings.LastIndex(dir, "/")] {
		must.Do(c.files.SyncDir(dir + "/.."))
	}
	return c
}

// restartOn replaces the node's files. A boot ID other than the kernel's is put into the record, as if the host had restarted.
func (c *crashable) restartOn(files *crashfs.FS, boot *string) {
	_ = c.node.Close() // on the old files
	c.files, c.config.Files = files, files
	if folders, names, _ := records.OpenVMs(files, c.node.path("vms")); boot != nil && len(names) > 0 {
		if record := must.Get(folders.Load("vm")); record.Job != nil {
			record.Job.Process.Boot = *boot
			must.Do(folders.Update(record))
		}
	}
	c.start()
}

// flush writes and flushes enough that a power loss would hardly spare all of it, and returns what the disk then holds.
func (c *crashable) flush(disk nodeapi.Disk, held []byte, fill byte) []byte {
	want, off := bytes.Clone(held), int(fill)<<16
	copy(want[off:], bytes.Repeat([]byte{fill}, 1<<16))
	client := must.Get(nbd.Dial(c.farm.Context(), disk.URI))
	must.Do(errors.Join(client.WriteAt(want[off:][:1<<16], int64(off)), client.Flush(), client.Close()))
	return want
}

func TestOnlyADiskThatCannotOutliveItsJobGoesUnsynced(t *testing.T) {
	f := newFarm(t)
	c, j := f.newCrashable(), newJob(t)
	var syncs atomic.Int64
	c.files.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Sync && strings.Contains(op.Path, "/overlay/") {
			syncs.Add(1)
		}
		return nil
	})
	for i, step := range []struct {
		nodeapi.Attach
		synced bool
	}{
		{nodeapi.Attach{}, true}, {nodeapi.Attach{UntilExit: true, Resume: true}, true},
		{nodeapi.Attach{UntilExit: true, Fresh: true, KeepOnFailure: true}, true}, {nodeapi.Attach{UntilExit: true, Fresh: true}, false},
		{nodeapi.Attach{UntilExit: true, Resume: true, Lifetime: ttl(60)}, false},
	} {
		step.VM, step.Image = "vm", "rc"
		disk := must.Get(c.node.disks.Attach(j.context(), step.Attach))
		before := syncs.Load()
		if c.flush(disk, f.image, byte(i)); (syncs.Load() > before) != step.synced {
			t.Errorf("after %+v, a flush made %d syncs", step, syncs.Load()-before)
		}
	}
}

func TestAPowerLossLeavesAJobsDiskWholeOrUnserved(t *testing.T) {
	f := newFarm(t)
	c, j := f.newCrashable(), newJob(t)
	disk := must.Get(c.node.disks.Attach(j.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}))
	want := c.flush(disk, f.image, 1)
	c.restartOn(c.files.Kill(), nil)
	f.expect(disk, want)
	want = c.flush(disk, want, 2)

	var mu sync.Mutex
	var during, after []*crashfs.FS
	files := c.files
	files.SetHook(func(op crashfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Changes() && strings.Contains(op.Path, "/vms/vm") {
			during = append(during, files.Crash(), files.Crash())
		}
		return nil
	})
	must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
	files.SetHook(nil)
	for range 5 {
		after = append(after, files.Crash())
	}

	outcomes := map[string]int{}
	for i, wreck := range slices.Concat(during, after) {
		c.restartOn(wreck, new([]string{"an earlier boot", ""}[i%2])) // the second leaves in doubt whether the job lives
		must.Do(c.node.disks.CatchUp("vm"))
		switch disk := must.Get(c.Disk(t.Context(), "vm")); {
		case disk != nil && disk.URI != "":
			f.expect(*disk, want)
			outcomes["whole"]++
		case i >= len(during):
			t.Fatalf("after the keep was confirmed, the disk is %+v", disk)
		case disk == nil:
			outcomes["deleted"]++
		default:
			_, keepErr := c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})
			wantError(t, keepErr, "never synced")
			outcomes["refused"]++
		}
	}
	if len(outcomes) != 3 {
		t.Errorf("the outcomes were only %v", outcomes)
	}
}

func TestAJobsDiskIsRefusedOnceItsFileSystemWasLostUnderIt(t *testing.T) {
	f := newFarm(t)
	c, j := f.newCrashable(), newJob(t)
	c.flush(must.Get(c.node.disks.Attach(j.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true})), f.image, 1)
	files := c.files.Kill()
	for range 10 {
		c.restartOn(files.Crash(), nil) // the host and the job live on
		if disk := must.Get(c.Disk(t.Context(), "vm")); disk.URI != "" {
			t.Fatalf("the disk is served: %+v", disk)
		}
	}
}

func TestADiskThatCannotBeSyncedIsNotKept(t *testing.T) {
	f := newFarm(t)
	c, j := f.newCrashable(), newJob(t)
	c.flush(must.Get(c.node.disks.Attach(j.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true})), f.image, 1)
	var failed atomic.Bool
	c.files.SetHook(func(op crashfs.Op) error {
		if op.Kind == crashfs.Sync && strings.HasSuffix(op.Path, ".log") && !failed.Swap(true) {
			return syscall.EIO // the kernel may have dropped the pages, so a second sync would lie
		}
		return nil
	})
	for range 2 {
		_, err := c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})
		wantError(t, err, "could not be synced")
	}
	must.Get(c.node.disks.Detach(j.context(), nodeapi.Detach{VM: "vm", Outcome: nodeapi.JobPassed}))
}
