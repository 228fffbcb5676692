package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// wantDoubt checks that only force deletes the disk "vm", and that its hour to live starts a week after a time.
func (h *host) wantDoubt(since time.Time) {
	t := h.farm.T
	t.Helper()
	_, plain := h.Detach(t.Context(), nodeapi.Detach{VM: "vm"})
	_, discard := h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Discard: true})
	_, fresh := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Fresh: true})
	if !errors.Is(plain, nodeapi.InUse) || !errors.Is(discard, nodeapi.InUse) || !errors.Is(fresh, nodeapi.InUse) {
		t.Fatalf("detach gave %v, discard %v, and a fresh attach %v", plain, discard, fresh)
	}
	const fileTimeLag = 20 * time.Millisecond
	disk := must.Get(h.Disk(t.Context(), "vm"))
	if !disk.InDoubt || disk.Expires.Before(since.Add(clients.DoubtDelay+time.Hour-fileTimeLag)) {
		t.Fatalf("the disk is in doubt (%v), and expires at %v", disk.InDoubt, disk.Expires)
	}
}

func (h *host) attachForAnHour() nodeapi.Disk {
	return must.Get(h.Attach(h.farm.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Lifetime: ttl(3600)}))
}

// withSickFolder returns a host whose one disk's folder takes no change.
func withSickFolder(t *testing.T) (*crashable, nodeapi.Disk) {
	c := newFarm(t).newCrashable()
	disk := c.attachForAnHour()
	c.files.SetHook(func(op crashfs.Op) error {
		if op.Changes() && strings.Contains(op.Path, "/vms/vm/") {
			return syscall.EROFS
		}
		return nil
	})
	return c, disk
}

func TestAReaderThatCouldNotBeNotedLeavesItsDiskInDoubt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, disk := withSickFolder(t)
		c.farm.expect(disk, c.farm.image)
		if c.seal().Found() {
			t.Fatal("a kill would now leave no sign of the reader")
		}
		began := time.Now()
		c.restartOn(c.files.Kill(), nil)
		c.wantDoubt(began)
		c.restart()
		c.wantDoubt(began)
		if must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Force: true})); c.has("vm") {
			t.Error("force did not delete the disk")
		}
	})
}

func TestAMarkerThatIsMadeLaterLeavesNoDoubt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, disk := withSickFolder(t)
		c.farm.expect(disk, c.farm.image)
		c.files.SetHook(nil)
		eventually(t, "the seal is back", c.seal().Found)
		c.restartAfter(false, false)
		must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
	})
}

func TestAReaderIsRefusedIfNoSignOfItCanBeLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, disk := withSickFolder(t)
		seal := c.seal().Path
		must.Do(errors.Join(os.Remove(seal), os.MkdirAll(filepath.Join(seal, "in the way"), 0o700)))
		if reader, err := nbd.Dial(t.Context(), disk.URI); err == nil {
			reader.Close()
			t.Error("it was served")
		}
		must.Do(os.RemoveAll(seal))
	})
}

func TestOnlyEvidenceSparesARestartDoubt(t *testing.T) {
	for name, c := range map[string]struct{ rebooted, stopped, newMemory, doubt bool }{
		"a kill":                    {},
		"a kill and a new /dev/shm": {newMemory: true, doubt: true},
		"a stop and a new /dev/shm": {stopped: true, newMemory: true},
		"a power loss":              {rebooted: true, newMemory: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h, began := newFarm(t).newHost(), time.Now()
				h.attachForAnHour()
				if c.newMemory {
					h.config.SharedMemory = t.TempDir()
				}
				h.restartAfter(c.rebooted, c.stopped)
				if c.doubt {
					h.wantDoubt(began)
				} else {
					must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
				}
			})
		})
	}
}

func TestASealSpeaksOnlyForTheLastRun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		first := h.config.SharedMemory
		h.config.SharedMemory = t.TempDir()
		h.restartAfter(false, false)
		h.attachForAnHour()
		began := time.Now()
		h.config.SharedMemory = first
		h.restartAfter(false, false)
		h.wantDoubt(began)
	})
}

func TestADiskInDoubtCanBeKeptOrGivenANewGuest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost(func(c *Config) { c.SharedMemory = "" })
		kept, written := h.attachForAnHour(), h.attach("written", "rc")
		h.restartAfter(false, false)
		_, err := h.commit("written", "next", f.store, leaveAlone)
		wantError(t, err, "may be in use")
		if expires := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept.Expires; expires.After(time.Now().Add(time.Hour)) {
			t.Errorf("any reader has lost the disk, which expires only at %v", expires)
		}
		if h.resume("vm").Socket == kept.Socket {
			t.Error("such a reader could reconnect to the resumed disk")
		}
		f.scribble(written)
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "written"}))
	})
}
