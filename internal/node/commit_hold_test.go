package node

import (
	"errors"
	"os"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// committing returns the disk of a job that has passed, and has yet to commit it.
func (h *host) committing(j job, vm string) nodeapi.Disk {
	disk := must.Get(h.node.disks.Attach(j.context(), nodeapi.Attach{VM: vm, Image: "rc", UntilExit: true, KeepOnFailure: true, Commits: true}))
	return *must.Get(h.node.disks.Detach(j.context(), nodeapi.Detach{VM: vm, ID: disk.ID, Keep: true})).Kept
}

func TestAJobHoldsItsKeptDiskUntilItHasGone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, j := newFarm(t).newHost(), newJob(t)
		disk := h.committing(j, "vm")
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true, Lifetime: nodeapi.Lifetime{TTLSeconds: new(1e-9)}}))
		h.restart()
		must.Do(h.node.disks.CatchUp("vm"))
		_, replaced := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Fresh: true})
		_, resumed := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true})
		_, discarded := h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Discard: true})
		for _, err := range []error{replaced, resumed, discarded} {
			if !errors.Is(err, nodeapi.InUse) {
				t.Errorf("a command for the held disk gave %v", err)
			}
		}
		j.end()
		must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Fresh: true}))
		if _, err := h.Changes(t.Context(), nodeapi.Compare{VM: "vm", ID: disk.ID}); !errors.Is(err, nodeapi.NoDisk) {
			t.Errorf("a commit of the replaced disk gave %v", err)
		}
	})
}

func TestACommittedDiskGoesUnlessAnotherHasKeptIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, j := newFarm(t).newHost(), newJob(t)
		for vm, wanted := range map[string]bool{"wanted": true, "unwanted": false} {
			disk := h.committing(j, vm)
			must.Get(h.node.disks.Detach(j.context(), nodeapi.Detach{VM: vm, ID: disk.ID, Keep: true})) // as if the reply was lost
			if wanted {
				must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: vm, Keep: true}))
			}
			h.restart()
			released := must.Get(h.node.disks.Detach(j.context(), nodeapi.Detach{VM: vm, ID: disk.ID, Release: true, Discard: true}))
			if (released.Kept != nil) != wanted {
				t.Errorf("of the %s disk, %+v is left", vm, released.Kept)
			}
		}
		h.resume("wanted")
	})
}

func TestACommittedDiskGoesAlthoughARestartCutItsCommitOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := newFarm(t).newHost()
		ctx := nodeapi.WithCaller(t.Context(), nodeapi.Caller{UID: os.Geteuid(), Process: process.Of(os.Getpid())})
		disk := must.Get(h.node.disks.Attach(ctx, nodeapi.Attach{VM: "vm", Image: "rc", UntilExit: true, KeepOnFailure: true, Commits: true}))
		kept := must.Get(h.node.disks.Detach(ctx, nodeapi.Detach{VM: "vm", ID: disk.ID, Keep: true})).Kept
		reader := must.Get(nbd.Dial(ctx, kept.URI))
		h.restart()
		reader.Close()
		released, err := h.node.disks.Detach(ctx, nodeapi.Detach{VM: "vm", ID: disk.ID, Release: true, Discard: true})
		if err != nil || released.Kept != nil {
			t.Errorf("the committed disk stays: %v", err)
		}
	})
}

func TestACommittedDiskGoesOnTheNoteOfItsJob(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, j := newFarm(t).newHost(), newJob(t)
		h.committing(j, "killed")
		for _, vm := range []string{"committed", "wanted"} {
			must.Do(nodeapi.Client{Data: h.node.config.Data}.NotePassed(h.committing(j, vm).ID))
		}
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "wanted", Keep: true}))
		j.end()
		h.restart()
		for vm, stays := range map[string]bool{"killed": true, "wanted": true, "committed": false} {
			must.Do(h.node.disks.CatchUp(vm))
			if disk := must.Get(h.Disk(t.Context(), vm)); (disk != nil) != stays {
				t.Errorf("of the %s disk, %+v is left", vm, disk)
			}
		}
	})
}
