package node

import (
	"errors"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// committing returns the disk of a job that has passed, and has yet to commit it.
func (h *host) committing(j job, vm string) nodeapi.Disk {
	disk := must.Get(h.node.disks.Attach(j.context(), nodeapi.Attach{VM: vm, Image: "rc", UntilExit: true, KeepOnFailure: true, Commits: true}))
	return *must.Get(h.node.disks.Detach(j.context(), nodeapi.Detach{VM: vm, ID: disk.ID, Keep: true})).Kept
}

func TestAJobHoldsItsKeptDiskUntilItHasGone(t *testing.T) {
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
}

func TestACommittedDiskGoesUnlessAnotherHasKeptIt(t *testing.T) {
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
}
