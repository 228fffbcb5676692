package node

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestADiskIsPrivateRepeatableAndOutlivesARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		one, two := h.attach("one", "rc"), h.attach("two", "rc@"+f.record.Digest.String())
		want := f.scribble(one)
		f.expect(two, f.image)
		for _, socket := range []string{one.Socket, nodeapi.Socket(h.Data)} {
			if mode := must.Get(os.Stat(socket)).Mode().Perm(); mode != 0o600 {
				t.Errorf("%s has mode %o", socket, mode)
			}
		}

		f.stopOrigin()
		h.restart()
		f.expect(one, want)
		f.expect(two, f.image)
		if again := h.attach("two", "rc"); again.URI != two.URI || !again.Attached.Equal(two.Attached) {
			t.Errorf("repeating the attach gave %+v, not %+v", again, two)
		}
		f.expect(h.resume("one"), want)
	})
}

func TestSimultaneousAttachesOfAVMMakeOneDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disks := make([]nodeapi.Disk, 16)
		var all sync.WaitGroup
		for i := range disks {
			all.Go(func() { disks[i] = h.attach(fmt.Sprint("vm", i%4), "rc") })
		}
		all.Wait()
		for i, disk := range disks {
			if !disk.Attached.Equal(disks[i%4].Attached) {
				t.Errorf("%s was made twice", disk.VM)
			}
			f.expect(disk, f.image)
		}
	})
}

func TestBadAttachesLeaveNothingBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.publish("other", "", randomImage(2))
		h := f.newHost()
		taken := h.attach("taken", "rc")
		want := f.scribble(taken)
		wrongDigest := "rc@" + strings.Repeat("1", 64)
		for _, bad := range []struct {
			nodeapi.Attach
			words string
		}{
			{nodeapi.Attach{VM: "../up", Image: "rc"}, "not a VM name"},
			{nodeapi.Attach{VM: "a/b", Image: "rc"}, "not a VM name"},
			{nodeapi.Attach{VM: ".new-taken", Image: "rc"}, "not a VM name"},
			{nodeapi.Attach{VM: "", Image: "rc"}, "not a VM name"},
			{nodeapi.Attach{VM: strings.Repeat("v", 65), Image: "rc"}, "not a VM name"},
			{nodeapi.Attach{VM: "vm", Image: "missing"}, "not found"},
			{nodeapi.Attach{VM: "vm", Image: "../rc"}, "name"},
			{nodeapi.Attach{VM: "vm", Image: "rc@beef"}, "not a digest"},
			{nodeapi.Attach{VM: "vm", Image: wrongDigest}, "has digest"},
			{nodeapi.Attach{VM: "vm", Image: "rc", Size: 4096}, "cannot hold"},
			{nodeapi.Attach{VM: "vm", Image: "rc", Size: 1<<30 + 1}, "multiple of 512"},
			{nodeapi.Attach{VM: "vm", Image: "rc", Size: 1 << 60}, "64 TiB"},
			{nodeapi.Attach{VM: "vm", Image: "rc", OverlayLimit: -1}, "negative"},
			{nodeapi.Attach{VM: "taken", Image: "other"}, "stands on rc@"},
			{nodeapi.Attach{VM: "taken", Image: wrongDigest}, "stands on rc@"},
			{nodeapi.Attach{VM: "taken", Image: "rc", ReadOnly: true}, "read-only"},
			{nodeapi.Attach{VM: "taken", Image: "rc", Size: 1 << 30}, "size"},
		} {
			_, err := h.Attach(t.Context(), bad.Attach)
			if wantError(t, err, bad.words); retry.Worthwhile(err) {
				t.Errorf("%v is not worth retrying", err)
			}
		}
		for folder, want := range map[string]int{"vms": 2, datadir.SocketFolder: 2} { // vms also has its mark
			if entries := h.node.entries(folder); len(entries) != want {
				t.Errorf("%s holds %v", folder, entries)
			}
		}
		f.expect(taken, want)
	})
}

func TestDiskOptionsOutliveARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		attach := func(a nodeapi.Attach) nodeapi.Disk { a.Image = "rc"; return must.Get(h.Attach(t.Context(), a)) }
		readOnly := attach(nodeapi.Attach{VM: "ro", ReadOnly: true})
		large := attach(nodeapi.Attach{VM: "large", Size: 1 << 30})
		limited := attach(nodeapi.Attach{VM: "limited", OverlayLimit: 1 << 20})
		shared := attach(nodeapi.Attach{VM: "shared", Owner: &nodeapi.Owner{UID: os.Getuid(), GID: os.Getgid()}})
		h.restart()

		if err := f.write(readOnly, []byte{1}, 0); !errors.Is(err, nbd.Errno(syscall.EPERM)) {
			t.Errorf("writing to a read-only disk: %v", err)
		}
		if err := f.write(limited, f.image, 0); !errors.Is(err, nbd.Errno(syscall.ENOSPC)) {
			t.Errorf("writing past the limit: %v", err)
		}
		must.Do(f.write(large, f.image, 1<<30-int64(len(f.image))))
		f.expect(large, append(bytes.Clone(f.image), make([]byte, 1<<20)...))
		if mode := must.Get(os.Stat(shared.Socket)).Mode().Perm(); mode != 0o660 {
			t.Errorf("a group's socket has mode %o", mode)
		}
	})
}

func TestADamagedVMIsRefusedAlone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		good, noOverlay, noRecord := h.attach("good", "rc"), h.attach("no-overlay", "rc"), h.attach("no-record", "rc")
		want, mislaid := f.scribble(good), f.scribble(noOverlay)
		must.Do(h.node.Close())
		overlay := h.folders().Overlay(noOverlay.VM)
		must.Do(os.Rename(overlay, overlay+"-away"))
		must.Do(os.Truncate(h.node.path("vms", noRecord.VM, "vm.json"), 20))
		h.start()

		f.expect(good, want)
		for i, disk := range []nodeapi.Disk{noOverlay, noRecord} {
			if _, err := nbd.Dial(t.Context(), disk.URI); err == nil {
				t.Errorf("%s is served", disk.VM)
			}
			_, err := h.Attach(t.Context(), nodeapi.Attach{VM: disk.VM, Image: "rc"})
			wantError(t, err, "refused")
			if listed := h.status().VMs[i+1]; listed.Refused == "" || listed.URI != "" {
				t.Errorf("listed as %+v", listed)
			}
		}
		must.Do(os.Rename(overlay+"-away", overlay))
		f.expect(h.resume(noOverlay.VM), mislaid)
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: noRecord.VM, Discard: true}))
		f.expect(h.attach(noRecord.VM, "rc"), f.image)
	})
}

func TestOnlyKnownImagesAttachWithoutAnOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.publish("withdrawn", "", randomImage(3))
		h := f.newHost()
		f.expect(h.attach("first", "rc"), f.image)
		h.attach("early", "withdrawn")
		must.Get(f.operator().Remove(t.Context(), []string{"withdrawn"}))
		eventually(t, "the removal is seen", func() bool {
			_, err := h.Warm(t.Context(), nodeapi.Warm{Image: "withdrawn", Wait: true})
			return err != nil && strings.Contains(err.Error(), "removed")
		})

		f.stopOrigin()
		f.publish("unseen", "", randomImage(2))
		h.config.Timeout = time.Second
		h.restart()
		f.expect(h.attachStale("second", "rc"), f.image)
		f.expect(h.attach("pinned", "rc@"+f.record.Digest.String()), f.image)
		for _, a := range []nodeapi.Attach{{VM: "third", Image: "unseen", StaleOK: true}, {VM: "third", Image: "rc"}} {
			if _, err := h.Attach(t.Context(), a); !retry.Worthwhile(err) {
				t.Errorf("%s gave %v; want an error worth retrying", a.Image, err)
			}
		}
		_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "third", Image: "withdrawn", StaleOK: true})
		wantError(t, err, "removed")
		if result := must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "second"})); !result.Existed || result.HandedIn {
			t.Errorf("detach gave %+v", result)
		}
	})
}
