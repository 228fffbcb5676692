package node

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

func TestWhenABootEnds(t *testing.T) {
	for name, c := range map[string]struct {
		reads      map[int]int // new pieces, by second
		paused     [2]int
		took, lull int // the boot's length, and the first second in which it counted as done
	}{
		"no lull":                      {reads: map[int]int{1: 500, 4: 500}, took: 4, lull: 9},
		"a lull after the kernel":      {reads: map[int]int{2: 300, 20: 500, 24: 500}, took: 24, lull: 7},
		"stray reads after the boot":   {reads: map[int]int{2: 1000, 30: 20, 50: 20}, took: 2, lull: 7},
		"a job long after the boot":    {reads: map[int]int{2: 1000, 70: 5000}, took: 2, lull: 7},
		"a boot menu":                  {reads: map[int]int{1: 2, 31: 1000}, took: 31, lull: 36},
		"a probe":                      {reads: map[int]int{1: 2}, took: 1, lull: 61},
		"a paused node hears no guest": {reads: map[int]int{2: 1000, 101: 5}, paused: [2]int{3, 100}, took: 101, lull: 106},
	} {
		at := func(second int) time.Time { return time.Unix(int64(second), 0) }
		timer := bootTimer{Boot: records.Boot{Phase: records.Reading}, attached: at(0), quiet: defaultQuiet, early: earlyPieces}
		p, lull := progress{heard: at(0)}, 0
		for second := 0; second < 200; second++ {
			if second == c.paused[0] {
				second, p.heard = c.paused[1], at(c.paused[1])
			}
			if pieces := c.reads[second]; pieces > 0 {
				p.pieces, p.last = p.pieces+pieces, at(second)
			}
			if timer.advance(at(second), p); lull == 0 && timer.Phase != records.Reading {
				lull = second
			}
		}
		if took, booting := timer.read(p); took != time.Duration(c.took)*time.Second || booting || lull != c.lull || timer.Phase != records.Over {
			t.Errorf("%s: took %v, first lull at %d s, phase %s", name, took, lull, timer.Phase)
		}
	}
}

func TestOverlappingWaitsAreCountedByTheClock(t *testing.T) {
	at := func(second int64) time.Time { return time.Unix(second, 0) }
	const s = int64(time.Second)
	var w waits
	w.add(at(0), at(1), [3]int64{300 * s, 0, 100 * s}, new(health.Pauses))     // one read of 400 pieces
	w.add(at(0), at(4), [3]int64{300 * s, 4 * s, 100 * s}, new(health.Pauses)) // one beside it, of one piece
	w.add(at(9), at(11), [3]int64{301 * s, 4 * s, 100 * s}, new(health.Pauses))
	if want := [3]time.Duration{1750 * time.Millisecond, 3 * time.Second, 250 * time.Millisecond}; w.spent != want {
		t.Errorf("got %v, want %v", w.spent, want)
	}
}

func TestAPauseOfTheNodeIsNoWaitForItsSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses health.Pauses
		start := time.Now()
		running, stop := context.WithTimeout(t.Context(), 1100*time.Millisecond)
		defer stop()
		pauses.Run(running)
		time.Sleep(time.Second)
		var w waits
		w.add(start, time.Now(), [3]int64{int64(time.Since(start))}, &pauses)
		if w.paused != time.Second || w.spent[0].Round(time.Millisecond) != 1100*time.Millisecond {
			t.Errorf("it was paused for %v, and waited %v for peers", w.paused, w.spent[0])
		}
	})
}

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

func briefQuiet(c *Config) { c.Quiet = time.Second }

func TestABootAndItsProfileGoOnAfterALull(t *testing.T) {
	f := newFarm(t)
	f.largeImage()
	h := f.newHost(briefQuiet)
	disk := h.attach("vm", "large")
	f.readMiBs(disk, 0, 4)
	first := h.awaitVM("the first lull", booted)
	f.readMiBs(disk, 20, 36)
	h.awaitVM("the boot includes the lull", func(vm originapi.VM) bool { return booted(vm) && vm.Boot > first.Boot+time.Second })
	eventually(t, "the origin has the whole profile", func() bool { return f.profiled(disk.Digest) == h.node.allVMs()[0].boot.guest.Pieces() })
}

func TestAGuestWhoseFirstReadHangsIsBooting(t *testing.T) {
	timer := bootTimer{Boot: records.Boot{Phase: records.Reading}, attached: time.Unix(0, 0), quiet: defaultQuiet}
	p := progress{last: time.Unix(20, 0), stalled: true} // it waits for the index, so it has named no piece
	timer.advance(p.last, p)
	if took, booting := timer.read(p); took != 20*time.Second || !booting {
		t.Errorf("took %v, booting %v", took, booting)
	}
}

func TestACopyOfTheDiskIsNoBoot(t *testing.T) {
	f := newFarm(t)
	f.largeImage()
	h := f.newHost(briefQuiet)
	f.readMiBs(h.attach("copy", "large"), 0, 64)
	h.awaitVM("the copy is recognised", func(vm originapi.VM) bool { return vm.Copy && vm.Boot == 0 && !vm.Booting })
	f.readMiBs(h.attach("brief", "large"), 0, 64)
	for _, name := range []string{"brief", "copy"} {
		if must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: name})).HandedIn {
			t.Errorf("VM %s handed in a profile", name)
		}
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
}

func TestABootIsTimedAcrossARestart(t *testing.T) {
	f := newFarm(t)
	f.largeImage()
	h := f.newHost()
	disk := h.attach("vm", "large")
	f.readMiBs(disk, 0, 4)
	briefQuiet(&h.config)
	h.restart()
	restarted := time.Since(disk.Attached)
	f.readMiBs(disk, 4, 8)
	whole := h.awaitVM("the boot ends", booted)
	if whole.Boot < restarted {
		t.Errorf("the boot took %v, though the node restarted after %v", whole.Boot, restarted)
	}
	eventually(t, "the boot is saved", func() bool { return h.node.folders.LoadBoot("vm", "").Took > 0 })
	h.restart()
	if again := h.status().VMs[0].Activity; again.Boot != whole.Boot || again.Booting {
		t.Errorf("after another restart the boot is %+v", again)
	}
}

// profiled returns the length of the one boot that the origin keeps of an image.
func (f *testFarm) profiled(digest piece.Name) (pieces int) {
	client := must.Get(originapi.NewClient([]string{f.addr}, f.keys, keys.Origin))
	defer client.Close()
	must.Do(client.Boots(f.Context(), digest, func(s profile.Summary) bool { pieces = s.Pieces; return false }, nil))
	return pieces
}
