package node

import (
	"os"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestAJobThatLostItsDiskCanNeitherEndNorReachIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		a, b := newJob(t), newJob(t)
		first := must.Get(h.node.disks.Attach(a.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true}))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		second := must.Get(h.node.disks.Attach(b.context(), nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true, Resume: true}))
		want := f.scribble(second)
		for _, late := range []nodeapi.Detach{{ID: first.ID, Force: true}, {ID: first.ID, Force: true, Discard: true}, {Outcome: nodeapi.JobPassed}} {
			late.VM = "vm"
			must.Get(h.node.disks.Detach(a.context(), late))
		}
		a.end()
		h.restart()
		f.expect(second, want)
		if _, err := nbd.Dial(t.Context(), first.URI); err == nil {
			t.Error("the first job's guest could reconnect to the second job's disk")
		}
		f.expect(*must.Get(h.node.disks.Detach(b.context(), nodeapi.Detach{VM: "vm", Outcome: nodeapi.JobPassed})).Kept, want)
	})
}

func TestAGuestThatWasCutOffCannotReachTheResumedDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		defer must.Get(nbd.Dial(t.Context(), disk.URI)).Close()
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true, Force: true}))
		f.expect(h.resume("vm"), f.image)
		if _, err := nbd.Dial(t.Context(), disk.URI); err == nil {
			t.Error("the old socket is served again")
		}
	})
}

func TestAResumedDiskThatNoProcessHasWrittenToIsKeptAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		want := f.scribble(h.attach("vm", "rc"))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true, Lifetime: nodeapi.Lifetime{DefaultTTLSeconds: new(3600.0)}}))
		resume := func(l nodeapi.Lifetime) nodeapi.Disk {
			return must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true, Lifetime: l}))
		}
		detach := func() { must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"})) }
		for how, end := range map[string]func(){
			"a detach":                 detach,
			"a read and a detach":      func() { f.expect(resume(nodeapi.Lifetime{}), want); detach() },
			"a keep":                   func() { must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})) },
			"a retry and a detach":     func() { resume(ttl(60)); detach() },
			"a restart and a detach":   func() { h.restart(); detach() },
			"the end of a retry's ttl": func() { resume(ttl(1e-9)); time.Sleep(time.Microsecond); must.Do(h.node.disks.CatchUp("vm")) },
			"a retry by a job that passes": func() {
				must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true, UntilExit: true}))
				must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Outcome: nodeapi.JobPassed}))
			},
		} {
			for _, first := range []nodeapi.Lifetime{{}, ttl(120)} {
				resume(first)
				end()
				if disk := must.Get(h.Disk(t.Context(), "vm")); disk == nil || !disk.Kept || disk.TTLSeconds != 3600 || !disk.DefaultTTL {
					t.Fatalf("after %s the disk is %+v", how, disk)
				}
			}
		}
		f.scribble(resume(nodeapi.Lifetime{}))
		h.awaitNoClient("vm")
		h.restart()
		if detach(); h.has("vm") {
			t.Error("the disk was written to, and has outlasted a detach")
		}
	})
}

func TestAJobsDiskEndsAlthoughItsRecordCannotBeSaved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		j := newJob(t)
		for vm, seconds := range map[string]float64{"brief": 0.001, "lasting": 0} {
			must.Get(h.node.disks.Attach(j.context(), nodeapi.Attach{VM: vm, Image: "rc", UntilExit: true, KeepOnFailure: true, Lifetime: ttl(seconds)}))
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
	})
}
