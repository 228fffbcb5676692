package node

import (
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestDetachSparesAConnectedDiskAndCanBeRepeated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		want := f.scribble(disk)
		client := must.Get(nbd.Dial(t.Context(), disk.URI))
		defer client.Close()
		for _, keep := range []bool{false, true} {
			_, err := h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: keep})
			wantError(t, err, "--force")
		}
		f.expect(disk, want)

		for _, existed := range []bool{true, false} {
			if result := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Force: true})); result.Existed != existed || result.HandedIn != existed {
				t.Errorf("got %+v", result)
			}
		}
		if client.ReadAt(make([]byte, 1), 0) == nil {
			t.Error("the client still reads")
		}
		for folder, want := range map[string]int{"vms": 1, datadir.SocketFolder: 0} { // vms has its mark
			if entries := h.node.entries(folder); len(entries) != want {
				t.Errorf("%s holds %v", folder, entries)
			}
		}
		if !h.node.images.Unused() {
			t.Error("the image is still in use")
		}
		f.expect(h.attach("vm", "rc"), f.image)
		if _, err := nbd.Dial(t.Context(), disk.URI); err == nil {
			t.Error("the old disk's client could reconnect to the new disk")
		}
	})
}

func TestDetachWaitsForAPartingClient(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		client := must.Get(nbd.Dial(t.Context(), h.attach("vm", "rc").URI))
		time.AfterFunc(20*time.Millisecond, func() { client.Close() })
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
	})
}

func TestAKeptDiskIsReadOnlyReportedAndRevivable(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		live := h.attach("vm", "rc")
		want := f.scribble(live)
		_, err := h.Detach(t.Context(), nodeapi.Detach{VM: "other", Keep: true})
		wantError(t, err, "no VM")
		kept := *must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept
		h.restart()

		if again := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept; again.URI != kept.URI {
			t.Errorf("keeping it again gave %s", again.URI)
		}
		if _, err := nbd.Dial(t.Context(), live.URI); err == nil {
			t.Error("the live socket is still served")
		}
		if f.write(kept, []byte{1}, 0) == nil {
			t.Error("a kept disk took a write")
		}
		f.expect(kept, want)
		eventually(t, "the origin hears of the kept disk", func() bool {
			hosts := f.origin.Hosts()
			return len(hosts) == 1 && len(hosts[0].Report.VMs) == 1 &&
				hosts[0].Report.VMs[0].Kept && hosts[0].Report.VMs[0].Digest == f.record.Digest
		})

		h.resume("vm")
		f.expect(live, want)
		f.scribble(live)
	})
}

func TestReportsOutliveADetach(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, idle := f.newHost(), f.newHost()
		f.expect(h.attach("vm", "rc"), f.image)
		eventually(t, "the read is counted", func() bool { return h.node.report().VMs[0].Reads > 0 })
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
		if report := h.node.report(); len(report.VMs) != 0 || len(report.Detached) != 1 || report.Detached[0].Reads == 0 {
			t.Errorf("the report is %+v", report)
		}
		if reads := idle.status().Reads; reads.Seconds != 0 {
			t.Errorf("another node counts %+v", reads)
		}
	})
}
