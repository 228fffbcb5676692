package node

import (
	"errors"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/index"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func (h *host) has(vm string) bool {
	return slices.ContainsFunc(h.status().VMs, func(d nodeapi.Disk) bool { return d.VM == vm })
}

func ttl(seconds float64) nodeapi.Lifetime { return nodeapi.Lifetime{TTLSeconds: &seconds} }

func TestOnlyUnusedDisksExpire(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		brief := ttl(0.2)
		attach := func(a nodeapi.Attach) { a.Image = "rc"; must.Get(h.Attach(t.Context(), a)) }
		h.attach("lasting", "rc")
		idle := h.attach("idle", "rc")
		defer must.Get(nbd.Dial(t.Context(), idle.URI)).Close()
		attach(nodeapi.Attach{VM: "idle", Lifetime: brief})
		attach(nodeapi.Attach{VM: "job", Lifetime: brief, UntilExit: true})
		h.restart()
		busy := must.Get(nbd.Dial(t.Context(), h.attach("busy", "rc").URI))
		defer busy.Close()
		attach(nodeapi.Attach{VM: "busy", Lifetime: brief})

		h.attach("kept", "rc")
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "kept", Keep: true, Lifetime: brief}))
		attach(nodeapi.Attach{VM: "leaked", Lifetime: brief})
		eventually(t, "the unused disks go", func() bool { return !h.has("kept") && !h.has("leaked") })
		if vms := h.status().VMs; len(vms) != 4 {
			t.Fatalf("the disks left are %+v", vms)
		}
		f.expect(idle, f.image)
		busy.Close()
		eventually(t, "the others go after use", func() bool { return !h.has("idle") && !h.has("busy") })
	})
}

// This runs on the real clock, since the kernel writes the time of last use. No delay can fail it.
func TestADisksTimeRunsFromItsLastUseOverRestarts(t *testing.T) {
	t.Parallel()
	f := newFarm(t)
	h := f.newHost()
	disk := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Lifetime: ttl(3600)}))
	time.Sleep(200 * time.Millisecond)
	f.expect(disk, f.image)
	eventually(t, "the folder has the guest's leaving", func() bool {
		_, err := os.Stat(h.node.path("vms", "vm", "clients", "spare"))
		return err == nil
	})
	used := time.Now().Add(time.Hour) // the folder's time is a moment after the node's own
	time.Sleep(200 * time.Millisecond)
	restarted := time.Now()
	h.restart()
	if expires := h.status().VMs[0].Expires; expires.Sub(disk.Expires) < 100*time.Millisecond || expires.After(used) || !expires.Before(restarted.Add(time.Hour)) {
		t.Errorf("it was to expire at %v, after use at %v, and after a restart at %v", disk.Expires, used, expires)
	}
}

func TestAJobTakesAndDeletesNoOtherDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		first := h.attach("vm", "rc")
		if _, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}); !errors.Is(err, nodeapi.Conflict) {
			t.Errorf("a job's attach gave %v", err)
		}
		second := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Fresh: true}))
		if must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", ID: first.ID, Force: true})).Existed {
			t.Error("detaching a disk took its successor")
		}
		f.expect(second, f.image)
	})
}

func TestADefaultTimeToLiveSparesTheDiskOfAVMThatIsShutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		written, read := h.attach("written", "rc"), h.attach("read", "rc")
		want := f.scribble(written)
		f.expect(read, f.image)
		h.attach("leaked", "rc")
		for _, vm := range []string{"written", "read", "leaked"} {
			must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: vm, Image: "rc", Resume: true, Lifetime: nodeapi.Lifetime{DefaultTTLSeconds: new(1e-9)}}))
		}
		eventually(t, "the disk that nobody opened goes, and the guests have left", func() bool {
			vms := h.status().VMs
			return len(vms) == 2 && vms[0].Clients+vms[1].Clients == 0
		})
		for range 2 {
			must.Do(errors.Join(h.node.disks.CatchUp("written"), h.node.disks.CatchUp("read")))
			if vms := h.status().VMs; len(vms) != 2 || !vms[0].Expires.IsZero() || !vms[1].Expires.IsZero() {
				t.Fatalf("the disks are %+v", vms)
			}
			h.restart()
		}
		f.expect(written, want)
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "written", Keep: true}))
		eventually(t, "the kept disk goes", func() bool { return !h.has("written") })
	})
}

func TestADefaultTimeToLiveStaysOneWhenAResumeIsUndone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		h.attach("vm", "rc")
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true, Lifetime: nodeapi.Lifetime{DefaultTTLSeconds: new(3600.0)}}))
		resumed := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true, Lifetime: ttl(7200)}))
		kept := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", ID: resumed.ID, Keep: true, Lifetime: *resumed.WasKept})).Kept
		if kept.TTLSeconds != 3600 || !kept.DefaultTTL {
			t.Errorf("the disk is %+v", kept)
		}
	})
}

// restartAfter leaves the signs of a reboot or of none, and of a node that had stopped or had not.
func (h *host) restartAfter(rebooted, stopped bool) {
	if stopped {
		must.Do(h.node.Close())
	} else {
		h.kill()
	}
	if rebooted {
		must.Do(os.Chtimes(h.node.path("heartbeat"), time.Time{}, time.Unix(1e9, 0)))
		must.Do(records.SetRun(vfs.OS, h.Data, records.Run{Boot: "an earlier boot"}))
	}
	h.start()
}

// kill ends the node, and takes back the evidence that only a stop leaves.
func (h *host) kill() {
	seal := h.seal()
	sealed := seal.Found()
	must.Do(errors.Join(h.node.Close(), os.RemoveAll(h.node.path("stopped"))))
	seal.Found() // the stop has broken it
	must.Do(seal.Follow(func() bool { return !sealed }))
}

func TestADisksTimeStartsAgainIfItsHostWentDownUnderTheNode(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		earliest := time.Now().Add(time.Hour)
		disk := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Lifetime: ttl(3600)}))
		expiresAfter := func(rebooted, stopped bool) time.Time {
			h.restartAfter(rebooted, stopped)
			return h.status().VMs[0].Expires
		}
		if kill, reboot := expiresAfter(false, false), expiresAfter(true, true); kill.Before(earliest) || kill.After(disk.Expires) || !reboot.Equal(kill) {
			t.Errorf("it was to expire at %v, after a kill at %v, and after an orderly reboot at %v", disk.Expires, kill, reboot)
		}
		if crash, later := expiresAfter(true, false), expiresAfter(false, true); !crash.After(disk.Expires) || !later.After(disk.Expires) {
			t.Errorf("it was to expire at %v, after a crash at %v, and after the next restart at %v", disk.Expires, crash, later)
		}
	})
}

func TestARestartTakesNothingFromADisksTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		check := func(disk nodeapi.Disk) {
			t.Helper()
			h.restart()
			if now := h.status().VMs[0].Expires; now.Before(disk.Expires) {
				t.Errorf("it was to expire at %v, and after a restart at %v", disk.Expires, now)
			}
		}
		check(must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Lifetime: ttl(3600)})))
		check(*must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept)
		check(must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true})))
	})
}

func TestADiskDoesNotExpireUnderAComparison(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		f.scribble(h.attach("vm", "rc"))
		eventually(t, "the guest has left", func() bool { return h.status().VMs[0].Clients == 0 })
		changes := must.Get(h.node.disks.Changes(t.Context(), nodeapi.Compare{VM: "vm"}))
		must.Pass(t, changes.Data(func(index.Range) error {
			must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true, Lifetime: ttl(1e-9)}))
			if must.Do(h.node.disks.CatchUp("vm")); !h.has("vm") {
				t.Fatal("the disk has expired")
			}
			return nil
		}))
		eventually(t, "it expires afterwards", func() bool { return !h.has("vm") })
	})
}

func TestASlowCommandDoesNotUseUpADisksTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		var saved atomic.Pointer[time.Time]
		c.files.SetHook(func(op crashfs.Op) error {
			if op.Changes() && strings.Contains(op.Path, "vm.json") {
				saved.Store(new(time.Now()))
			}
			return nil
		})
		check := func(disk nodeapi.Disk) {
			t.Helper()
			if disk.Expires.Before(saved.Load().Add(time.Hour)) {
				t.Errorf("its record was saved at %v, and it expires at %v", saved.Load(), disk.Expires)
			}
		}
		check(must.Get(c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Lifetime: ttl(3600)})))
		check(*must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept)
		check(must.Get(c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true})))
	})
}
