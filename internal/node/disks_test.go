package node

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

var dataAndScratch = []nodeapi.DiskRequest{{Name: "data", Image: "rc"}, {Name: "scratch", Blank: 1 << 20}}

// only stands for one of a VM's disks, in helpers that need just its URI.
func only(disk nodeapi.Disk, slot int) nodeapi.Disk {
	disk.URI = disk.All()[slot].URI
	return disk
}

func TestEachOfAVMsDisksKeepsItsOwnBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h, random := f.newHost(), rand.New(rand.NewPCG(1, 1))
		data := randomImage(2)[:1<<20+1000] // it ends inside a sector
		dataDigest := f.publish("data", "", data).Digest
		request := nodeapi.Attach{VM: "vm", Image: "rc", Size: 3 << 20, Disks: []nodeapi.DiskRequest{{Name: "scratch", Blank: 1 << 20}, {Name: "data", Image: "data"}}}
		disk := must.Get(h.Attach(t.Context(), request))
		want := [][]byte{slices.Concat(f.image, make([]byte, 1<<20)), make([]byte, 1<<20), slices.Concat(data, make([]byte, 24))}
		check := func() {
			t.Helper()
			for slot := range want {
				f.expect(only(disk, slot), want[slot])
			}
		}
		check()
		for i := range 30 {
			slot, mark := i%3, bytes.Repeat([]byte{byte(1 + i)}, 1+random.IntN(9000))
			off := []int{0, len(want[slot]) - len(mark), random.IntN(len(want[slot]) - len(mark))}[min(i/3, 2)]
			copy(want[slot][off:], mark)
			must.Do(f.write(only(disk, slot), mark, int64(off)))
			if f.write(only(disk, slot), mark, int64(len(want[slot])-len(mark)+1)) == nil {
				t.Fatal("a write past the disk's end succeeded")
			}
		}
		h.restart()
		check()
		if got := h.node.disks.Digests(); !slices.Equal(got, []piece.Name{f.record.Digest, dataDigest}) {
			t.Errorf("gc would spare %v", got)
		}
		if _, err := statefile.Read[records.VM](vfs.OS, h.node.path("vms", "vm", "vm.json"), 1, 2); err == nil {
			t.Error("a release that knows one disk would serve this VM")
		}

		disk = *must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept
		for slot, one := range disk.All() {
			if f.write(only(disk, slot), []byte{1}, 0) == nil {
				t.Errorf("the kept disk %q took a write", one.Name)
			}
			must.Get(h.commit("vm:"+one.Name, "of-"+one.Name+"1", f.store, leaveAlone))
			f.expect(h.attach("copy"+one.Name, "of-"+one.Name+"1"), want[slot])
		}
		_, err := h.commit("vm:other", "none", f.store, leaveAlone)
		wantError(t, err, "its named disks are: scratch, data")
		disk = must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}))
		check()
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Discard: true}))
		for _, one := range disk.All() {
			if _, err := os.Stat(one.Socket); err == nil {
				t.Errorf("the socket of %q is left", one.Name)
			}
		}
	})
}

func TestARequestForOtherOrImpossibleDisksLosesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		f.publish("other", "", randomImage(2))
		data := only(must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Disks: dataAndScratch})), 1)
		want := f.scribble(data)
		type disks = []nodeapi.DiskRequest
		for _, c := range []struct {
			resume bool
			disks  disks
			cause  string
		}{
			{false, disks{dataAndScratch[0], {Name: "b", Image: "missing"}}, "disk b: "},
			{false, disks{{Name: "a"}}, "either an image or a blank size"},
			{false, disks{{Name: "a", Image: "rc", Blank: 512}}, "either an image or a blank size"},
			{false, disks{{Name: "a", Blank: 1000}}, "multiple of 512"},
			{false, disks{{Name: "a", Blank: 1<<46 + 512}}, "at most 64 TiB"},
			{false, disks{{Name: "../a", Blank: 512}}, "not a disk's name"},
			{false, disks{{Image: "rc"}}, "not a disk's name"},
			{false, slices.Repeat(dataAndScratch, 2), "two disks are named data"},
			{false, slices.Repeat(dataAndScratch, 8), "at most 15"},
			{true, disks{dataAndScratch[1], dataAndScratch[0]}, "in order: data, scratch"},
			{true, disks{{Name: "data", Image: "other"}, dataAndScratch[1]}, "not on other"},
			{true, disks{{Name: "data", Blank: 2 << 20}, dataAndScratch[1]}, "another image"},
			{true, disks{dataAndScratch[0], {Name: "scratch", Blank: 512}}, "another size"},
		} {
			_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: c.resume, Fresh: !c.resume, Disks: c.disks})
			wantError(t, err, c.cause)
		}
		f.expect(data, want)
	})
}

func TestTheMemoryBudgetRefusesNewDisksAndKeepsOldOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost(func(c *Config) { c.Memory = memory.ForDisks(9) })
		var disks []nodeapi.Disk
		for i := range 9 {
			disks = append(disks, h.attach(fmt.Sprint("vm", i), "rc"))
		}
		h.config.Memory = memory.Least
		h.restart()
		for _, disk := range disks {
			f.expect(disk, f.image)
		}
		h.attach("vm0", "rc")
		must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm1", Image: "rc", Fresh: true}))
		_, err := h.Attach(t.Context(), nodeapi.Attach{VM: "another", Image: "rc"})
		wantError(t, err, "has 9 disks, and its node's --memory of 128MiB holds 8: raise that to 144MiB")
		if !retry.Worthwhile(err) {
			t.Error("the refusal is final, although a place may come free")
		}
	})
}

// This passes through every change that a VM's files can have.
func TestACrashAtAnyStepLeavesAllOfAVMsDisksOrNone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c, j := f.newCrashable(), newJob(t)
		wrecksOf := func(step func()) []*crashfs.FS {
			var mu sync.Mutex
			var wrecks []*crashfs.FS
			files := c.files
			files.SetHook(func(crashfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				wrecks = append(wrecks, files.Crash())
				return nil
			})
			step()
			files.SetHook(nil)
			mu.Lock()
			defer mu.Unlock()
			return append(slices.Clone(wrecks), files.Crash())
		}
		want := [][]byte{f.image, f.image, make([]byte, 1<<20)}
		clean := slices.Clone(want)
		request := nodeapi.Attach{VM: "vm", Image: "rc", Disks: dataAndScratch}
		making := wrecksOf(func() { must.Get(c.node.disks.Attach(j.context(), request)) })
		request.Fresh, request.UntilExit = true, true
		disk := must.Get(c.node.disks.Attach(j.context(), request))
		for slot := range want {
			want[slot] = c.flush(only(disk, slot), want[slot], byte(1+slot))
		}
		keeping := wrecksOf(func() { must.Get(c.node.disks.Detach(j.context(), nodeapi.Detach{VM: "vm", Keep: true, Force: true})) })
		resuming := wrecksOf(func() {
			must.Get(c.node.disks.Attach(j.context(), nodeapi.Attach{VM: "vm", Image: "rc", Resume: true}))
		})
		deleting := wrecksOf(func() { must.Get(c.node.disks.Detach(j.context(), nodeapi.Detach{VM: "vm", Discard: true})) })

		check := func(wrecks []*crashfs.FS, want [][]byte, mayBeGone, endsGone bool) {
			for i, wreck := range wrecks {
				c.restartOn(wreck, new("another boot"))
				must.Do(c.node.disks.CatchUp("vm")) // disks that the job still held end with it
				found, last := must.Get(c.Disk(t.Context(), "vm")), i == len(wrecks)-1
				gone := found == nil
				if gone && !mayBeGone || last && gone != endsGone {
					t.Fatalf("crash %d of %d left %+v", i, len(wrecks), found)
				}
				for slot := 0; !gone && slot < len(want); slot++ {
					f.expect(only(*found, slot), want[slot])
				}
			}
		}
		check(making, clean, true, false)
		check(keeping, want, true, false)
		check(resuming, want, false, false)
		check(deleting, want, true, true)
	})
}

func TestTroubleOnAFurtherDiskIsTheVMs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", OverlayLimit: 1 << 20, Disks: []nodeapi.DiskRequest{{Name: "large", Blank: 1 << 46}}}))
		client := must.Get(nbd.Dial(t.Context(), disk.Disks[0].URI))
		defer client.Close()
		must.Do(client.WriteAt([]byte{1}, 1<<46-1))
		if client.WriteAt(f.image, 0) == nil {
			t.Fatal("a write past the overlay's limit succeeded")
		}
		if trouble := must.Get(h.Disk(t.Context(), "vm")).Trouble; !slices.ContainsFunc(trouble, func(t nodeapi.Trouble) bool { return t.Kind == nodeapi.FailedWrites }) {
			t.Errorf("the VM's trouble is %v", trouble)
		}
		if _, err := h.Detach(t.Context(), nodeapi.Detach{VM: "vm"}); !errors.Is(err, nodeapi.InUse) {
			t.Errorf("a detach under a client of the further disk gave %v", err)
		}
	})
}
