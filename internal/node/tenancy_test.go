package node

import (
	"errors"
	"os"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestAJobThatLostItsDiskCanNeitherEndNorReachIt(t *testing.T) {
	f := newFarm(t)
	h := f.newHost()
	a, b := newJob(t), newJob(t)
	first := must.Get(h.node.Attach(a.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}))
	must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
	second := must.Get(h.node.Attach(b.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true, Resume: true}))
	want := f.scribble(second)
	for _, late := range []nodeapi.Detach{{ID: first.ID, Force: true}, {ID: first.ID, Force: true, Discard: true}, {Outcome: nodeapi.JobPassed}} {
		late.VM = "vm"
		must.Get(h.node.Detach(a.context(), late))
	}
	a.end()
	h.restart()
	f.expect(second, want)
	if _, err := nbd.Dial(t.Context(), first.URI); err == nil {
		t.Error("the first job's guest could reconnect to the second job's disk")
	}
	f.expect(*must.Get(h.node.Detach(b.context(), nodeapi.Detach{VM: "vm", Outcome: nodeapi.JobPassed})).Kept, want)
}

func TestAGuestThatWasCutOffCannotReachTheResumedDisk(t *testing.T) {
	f := newFarm(t)
	h := f.newHost()
	disk := h.attach("vm", "rc")
	defer must.Get(nbd.Dial(t.Context(), disk.URI)).Close()
	must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true, Force: true}))
	f.expect(h.resume("vm"), f.image)
	if _, err := nbd.Dial(t.Context(), disk.URI); err == nil {
		t.Error("the old socket is served again")
	}
}

func TestAGuestOfTheFirstReleaseIsPresumedUntilItComesBack(t *testing.T) {
	f := newFarm(t)
	h := f.newHost(func(c *Config) { c.Parting = time.Millisecond })
	idle, rebooted := h.attach("idle", "rc"), h.attach("rebooted", "rc")
	must.Do(h.node.Close())
	for vm, attached := range map[string]time.Time{idle.VM: time.Now(), rebooted.VM: time.Now().AddDate(-20, 0, 0)} {
		path := h.node.path("vms", vm, "vm.json")
		must.Do(statefile.Write(vfs.OS, path, 1, map[string]any{ // all that the first release stored
			"name": vm, "id": must.Get(h.node.folders.Load(vm)).ID, "image": "rc", "digest": f.record.Digest,
			"image_size": len(f.image), "size": len(f.image), "read_only": false, "overlay_limit": 0, "attached": attached, "kept": false,
		}))
	}
	h.start()
	must.Get(h.node.Detach(job{uid: users[1]}.context(), nodeapi.Detach{VM: rebooted.VM})) // it has no user, so any member may
	must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: idle.VM, Image: "rc", Lifetime: ttl(3600)}))
	for range 2 {
		_, detachErr := h.Detach(t.Context(), nodeapi.Detach{VM: idle.VM})
		_, commitErr := h.Changes(t.Context(), nodeapi.Compare{VM: idle.VM})
		if !errors.Is(detachErr, nodeapi.InUse) || !errors.Is(commitErr, nodeapi.InUse) || !h.status().VMs[0].Expires.IsZero() {
			t.Fatalf("detach gave %v and commit %v", detachErr, commitErr)
		}
		h.restart()
	}
	f.expect(idle, f.image) // by this process, which is no younger than the node
	eventually(t, "the disk is free", func() bool { return h.status().VMs[0].Clients == 0 })
	h.restart()
	must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: idle.VM}))
}

func TestAJobsDiskEndsAlthoughItsRecordCannotBeSaved(t *testing.T) {
	f := newFarm(t)
	h := f.newHost()
	j := newJob(t)
	for vm, seconds := range map[string]float64{"brief": 0.001, "lasting": 0} {
		must.Get(h.node.Attach(j.context(), nodeapi.Attach{VM: vm, Image: "rc", UntilExit: true, KeepOnFailure: true, Lifetime: ttl(seconds)}))
		must.Do(os.Mkdir(h.node.path("vms", vm, "vm.json.partial"), 0o700))
	}
	want := f.scribble(h.status().VMs[1])
	j.end()
	for range 2 {
		eventually(t, "one disk is kept, and the other expires", func() bool {
			vms := h.status().VMs
			return len(vms) == 1 && vms[0].Kept && vms[0].Refused == ""
		})
		f.expect(h.status().VMs[0], want)
		h.restart()
	}
	must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "lasting", Discard: true}))
}
