package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

const mib = 1 << 20

// largeImage publishes 64 MiB as "large".
func (f *testFarm) largeImage() {
	image := make([]byte, 64*mib)
	must.Get(rand.NewChaCha8([32]byte{2}).Read(image))
	f.publish("large", "", image)
}

func (f *testFarm) readMiBs(disk nodeapi.Disk, from, to int64) {
	client := must.Get(nbd.Dial(f.Context(), disk.URI))
	defer client.Close()
	for at, buf := from, make([]byte, mib); at < to; at++ {
		must.Do(client.ReadAt(buf, at*mib))
	}
}

func (h *host) awaitVM(what string, holds func(originapi.VM) bool) (vm originapi.VM) {
	h.farm.Helper()
	eventually(h.farm.T, what, func() bool { vm = h.status().VMs[0].Activity; return holds(vm) })
	return vm
}

func booted(vm originapi.VM) bool { return vm.Boot > 0 && !vm.Booting }

// awaitSavedBoot waits until the lull after a guest's last reads is in its folder. Slow reads may have made an earlier one.
func (h *host) awaitSavedBoot(vm string) {
	h.farm.Helper()
	eventually(h.farm.T, "the boot is saved", func() bool {
		now := h.boot(vm).Advance(false)
		return now.Took > 0 && now.Phase != records.Reading && h.folders().LoadBoot(vm, "").Boot == now
	})
}

func briefQuiet(c *Config) { c.Quiet = time.Second }

func TestABootAndItsProfileGoOnAfterALull(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		h := f.newHost(briefQuiet)
		disk := h.attach("vm", "large")
		f.readMiBs(disk, 0, 4)
		first := h.awaitVM("the first lull", booted)
		f.readMiBs(disk, 20, 36)
		h.awaitVM("the boot includes the lull", func(vm originapi.VM) bool { return booted(vm) && vm.Boot > first.Boot+time.Second })
		eventually(t, "the origin has the whole profile", func() bool { return f.profiled(disk.Digest) == h.boot("vm").Pieces() })
	})
}

func TestACopyOfTheDiskIsNoBootEvenIfItPauses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		h := f.newHost(briefQuiet)
		disk := h.attach("copy", "large")
		f.readMiBs(disk, 0, 48)
		h.awaitVM("the pause", booted)
		f.readMiBs(disk, 48, 64)
		h.awaitVM("the copy is recognised", func(vm originapi.VM) bool { return vm.Copy && vm.Boot == 0 && !vm.Booting })
		if must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "copy"})).HandedIn {
			t.Error("the copy handed in a profile")
		}
		// A busy machine can add an earlier pause, at which too little has been read to tell a copy from a boot.
		if pieces := f.profiled(disk.Digest); pieces >= profile.MinSweep {
			t.Errorf("the image has a profile of %d pieces", pieces)
		}
	})
}

func TestABootKeepsItsTimeIfACopyFollows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		h := f.newHost(briefQuiet)
		disk := h.attach("vm", "large")
		f.readMiBs(disk, 30, 32)
		h.awaitVM("the boot", booted)
		f.readMiBs(disk, 0, 64)
		if vm := h.awaitVM("the copy is recognised", func(vm originapi.VM) bool { return vm.Copy }); !booted(vm) {
			t.Errorf("the boot is forgotten: %+v", vm)
		}
	})
}

func TestACopyOfTheDiskLeavesNoProfile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		h := f.newHost()
		f.readMiBs(h.attach("copy", "large"), 0, 64)
		if must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "copy"})).HandedIn {
			t.Error("the copy handed in a profile")
		}
		if must.Get(h.Warm(t.Context(), nodeapi.Warm{Image: "large"})).Profiled {
			t.Error("the image has a profile")
		}

		disk := h.attach("guest", "large")
		for _, at := range rand.New(rand.NewPCG(1, 1)).Perm(64) {
			f.readMiBs(disk, int64(at), int64(at)+1)
		}
		if !must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "guest"})).HandedIn {
			t.Error("a guest that reads everything in its own order is taken for a copy")
		}
	})
}

func TestABootIsTimedAcrossARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		h := f.newHost()
		disk := h.attach("vm", "large")
		f.readMiBs(disk, 0, 4)
		briefQuiet(&h.config)
		h.restart()
		restarted := time.Since(disk.Attached)
		f.readMiBs(disk, 4, 8)
		h.awaitSavedBoot("vm")
		whole := h.awaitVM("the boot ends", booted)
		if whole.Boot < restarted {
			t.Errorf("the boot took %v, though the node restarted after %v", whole.Boot, restarted)
		}
		h.restart()
		if again := h.status().VMs[0].Activity; again.Boot != whole.Boot || again.Booting {
			t.Errorf("after another restart the boot is %+v", again)
		}
	})
}

// profiled returns the length of the one boot that the origin keeps of an image.
func (f *testFarm) profiled(digest piece.Name) (pieces int) {
	client := must.Get(originclient.NewClient([]string{f.addr}, f.keys, keys.Origin))
	defer client.Close()
	must.Do(client.Boots(f.Context(), digest, func(s profile.Summary) bool { pieces = s.Pieces; return false }, nil))
	return pieces
}
