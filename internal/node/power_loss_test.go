package node

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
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
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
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

// X7: the disk of a plain job answered flushes without syncing.
func TestAPlainJobsFlushedWritesOutlastACrash(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c, j := f.newCrashable(), newJob(t)
		disk := must.Get(c.node.disks.Attach(j.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}))
		want := f.image
		for fill := range byte(10) {
			want = c.flush(disk, want, fill)
			c.restartOn(c.files.Crash(), nil) // the job lives on
			f.expect(disk, want)
		}
	})
}

// upgradeUnderJob leaves a plain job's disk as 0.6.0 did, with a flushed write that is not on the device, and restarts the node on it.
func (c *crashable) upgradeUnderJob(ctx context.Context) (disk nodeapi.Disk, held []byte) {
	c.config.Files = withoutSyncs{c.files}
	_ = c.node.Close()
	c.start()
	disk = must.Get(c.node.disks.Attach(ctx, nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}))
	held = c.flush(disk, c.farm.image, 1)
	files := c.files.Kill()
	folders := records.VMsIn(files, c.node.path("vms"))
	record := must.Get(folders.Load("vm"))
	record.Job.Unsynced, record.Job.Mounting = true, files.Mounting("")
	must.Do(statefile.Write(files, c.node.path("vms", "vm", "vm.json"), 2, record))
	c.restartOn(files, nil)
	return disk, held
}

// withoutSyncs leaves out the syncs of the overlays' logs.
type withoutSyncs struct{ vfs.FS }

func (w withoutSyncs) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	file, err := w.FS.OpenFile(path, flag, perm)
	if err != nil || !strings.HasSuffix(path, ".log") {
		return file, err
	}
	return fileWithoutSyncs{file}, nil
}

type fileWithoutSyncs struct{ vfs.File }

func (fileWithoutSyncs) Sync() error { return nil }

func TestAPowerLossLeavesAnUnsyncedDiskWholeOrUnserved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c, j := f.newCrashable(), newJob(t)
		disk, want := c.upgradeUnderJob(j.context())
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
	})
}

func TestAnUnsyncedDiskIsRefusedOnceItsFileSystemWasLostUnderIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c, j := f.newCrashable(), newJob(t)
		c.upgradeUnderJob(j.context())
		files := c.files.Kill()
		for range 10 {
			c.restartOn(files.Crash(), nil) // the host and the job live on
			if disk := must.Get(c.Disk(t.Context(), "vm")); disk.URI != "" {
				t.Fatalf("the disk is served: %+v", disk)
			}
		}
	})
}

func TestADiskThatCannotBeSyncedIsNotKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c, j := f.newCrashable(), newJob(t)
		c.upgradeUnderJob(j.context())
		var failures atomic.Int32 // the first may be an old one, so the log is written and synced again
		c.files.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Sync && strings.HasSuffix(op.Path, ".log") && failures.Add(1) <= 2 {
				return syscall.EIO // the kernel may have dropped the pages, so a later sync would lie
			}
			return nil
		})
		for range 2 {
			_, err := c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})
			wantError(t, err, "could not be synced")
		}
		must.Get(c.node.disks.Detach(j.context(), nodeapi.Detach{VM: "vm", Outcome: nodeapi.JobPassed}))
	})
}
