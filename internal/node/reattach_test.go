package node

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func (h *host) resume(vm string) nodeapi.Disk {
	return must.Get(h.Attach(h.farm.Context(), nodeapi.Attach{VM: vm, Image: "rc", Resume: true}))
}

func TestARetriedJobMustChooseWhatBecomesOfAUsedDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		written, trimmed, kept := h.attach("written", "rc"), h.attach("trimmed", "rc"), h.attach("kept", "rc")
		want := f.scribble(written)
		client := must.Get(nbd.Dial(t.Context(), trimmed.URI))
		must.Do(errors.Join(client.Zero(0, 512), client.Close()))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: kept.VM, Keep: true}))
		for range 2 {
			for _, disk := range []nodeapi.Disk{written, trimmed, kept} {
				_, err := h.Attach(t.Context(), nodeapi.Attach{VM: disk.VM, Image: "rc"})
				wantError(t, err, "--resume")
				if wantError(t, err, "--fresh"); retry.Worthwhile(err) {
					t.Errorf("%v is not worth retrying", err)
				}
			}
			h.restart()
		}

		if again := h.resume(written.VM); again.URI != written.URI || !again.Written {
			t.Errorf("resuming gave %+v", again)
		}
		f.expect(written, want)
		for _, old := range []nodeapi.Disk{written, kept, {VM: "new"}} {
			fresh := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: old.VM, Image: "rc", Fresh: true}))
			if f.expect(fresh, f.image); fresh.URI == old.URI || fresh.Written || fresh.Kept {
				t.Errorf("%+v is not fresh", fresh)
			}
		}
		_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "never", Image: "rc", Resume: true})
		wantError(t, err, "no disk to resume")
	})
}

func TestAFailedFreshAttachLeavesTheOldDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		want := f.scribble(disk)
		client := must.Get(nbd.Dial(t.Context(), disk.URI))
		defer client.Close()
		for words, bad := range map[string]nodeapi.Attach{
			"not found": {Image: "missing"}, "cannot hold": {Image: "rc", Size: 4096}, "exclude": {Image: "rc", Resume: true}, "in use": {Image: "rc"},
		} {
			bad.VM, bad.Fresh = "vm", true
			_, err := h.Attach(t.Context(), bad)
			wantError(t, err, words)
		}
		f.expect(disk, want)
		if sockets := must.Get(os.ReadDir(h.node.path(datadir.SocketFolder))); len(sockets) != 2 { // one for each front end
			t.Errorf("the sockets are %v", sockets)
		}
	})
}

func TestOnlyDiscardDeletesAKeptDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		want := f.scribble(h.attach("vm", "rc"))
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		for _, force := range []bool{false, true} {
			f.expect(*must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Force: force})).Kept, want)
		}
		if result := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Discard: true})); result.Kept != nil || len(h.status().VMs) != 0 {
			t.Errorf("discarding gave %+v", result)
		}
	})
}

func TestAClientThatARestartCutOffStillHoldsItsDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		idle := must.Get(nbd.Dial(t.Context(), disk.URI))
		defer idle.Close()
		h.restart()
		h.restart()
		if listed := h.status().VMs[0]; listed.Clients != 1 || listed.Processes[0].PID != os.Getpid() {
			t.Errorf("listed as %+v", listed)
		}
		_, err := h.Detach(t.Context(), nodeapi.Detach{VM: "vm"})
		if wantError(t, err, "still runs"); !retry.Worthwhile(err) {
			t.Errorf("%v is worth retrying", err)
		}
		f.expect(disk, f.image) // which reconnects, and hangs up
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm"}))
	})
}

func TestTheLastSectorOfAnOddImageIsWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		const size, whole = 100_001, 100_352
		f.publish("odd", "", f.image[:size])
		h := f.newHost()
		made, stored := h.attach("made", "odd"), h.attach("stored", "odd")
		record := must.Get(h.folders().Load(stored.VM))
		record.Size = size // as 0.1.0 stored it
		must.Do(h.folders().Update(record))
		want := append(bytes.Clone(f.image[:size]), make([]byte, whole-size)...)
		f.expect(made, want)
		h.restart()
		copy(want[whole-512:], f.image[:512])
		for _, disk := range []nodeapi.Disk{made, stored} {
			must.Do(f.write(disk, want[whole-512:], whole-512))
			f.expect(disk, want)
		}
	})
}

func TestASocketsOwnerCanPassThroughTheNodesFolders(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		must.Do(errors.Join(os.Chmod(h.Data, 0o750), os.Chmod(h.node.path(datadir.SocketFolder), 0o710)))
		disk := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Owner: &nodeapi.Owner{UID: os.Getuid(), GID: -1}}))
		for folder, want := range map[string]os.FileMode{h.Data: 0o751, filepath.Dir(disk.Socket): 0o711, h.node.path("vms"): 0o700} {
			if mode := must.Get(os.Stat(folder)).Mode().Perm(); mode != want {
				t.Errorf("%s has mode %o", folder, mode)
			}
		}
	})
}
