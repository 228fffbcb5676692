package node

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestAHostWhoseVMsFolderIsReadOnlyHasAProblem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		files := crashfs.New(1)
		h := newFarm(t).newHost(func(c *Config) {
			c.Files = files
			must.Do(files.MkdirAll(c.Data, 0o700))
		})
		files.SetHook(func(op crashfs.Op) error {
			if strings.Contains(op.Path, "/vms/") {
				return syscall.EROFS
			}
			return nil
		})
		defer files.SetHook(nil)
		eventually(t, "the report has the problem", func() bool { return strings.Contains(h.node.report().Problem, "read-only") })
	})
}

func TestANodeKnowsHowLongEachGuestWasWithoutIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const away = time.Second
		f := newFarm(t)
		h := f.newHost()
		h.attach("no-guest", "rc")
		guest := must.Get(nbd.Dial(t.Context(), h.attach("guest", "rc").URI))
		defer guest.Close()
		must.Do(guest.ReadAt(make([]byte, 512), 0))
		stopped := time.Now()
		must.Do(h.node.Close())
		time.Sleep(away)
		h.start()
		vms := h.node.report().VMs
		if stall := vms[0].WaitNode; stall < away || stall > time.Since(stopped) || vms[1].WaitNode != 0 {
			t.Errorf("the guest's stall is %v, and the other disk's %v", stall, vms[1].WaitNode)
		}
	})
}

func TestAReadOfAGuestsOwnWritesIsWatchedWhileItHangs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		c := f.newCrashable()
		disk := c.attach("vm", "rc")
		must.Do(f.write(disk, f.image[:1<<20], 0))
		mended := make(chan struct{})
		defer close(mended)
		c.files.SetHook(func(op crashfs.Op) error {
			if op.Kind == crashfs.Read && strings.Contains(op.Path, "/overlay/") {
				<-mended
			}
			return nil
		})
		guest := must.Get(nbd.Dial(t.Context(), disk.URI))
		defer guest.Close()
		go guest.ReadAt(make([]byte, 1<<20), 0) //nolint:errcheck // it hangs
		eventually(t, "the VM is stuck and in trouble", func() bool {
			now := must.Get(c.Disk(t.Context(), "vm"))
			return now.Activity.Stuck() && len(now.Trouble) == 1
		})
	})
}

func (f *testFarm) view(query originapi.WatchQuery) dashboard.View {
	views, _ := originclient.Watch[dashboard.View](f.Context(), f.operator(), query) // the caller tries again
	return views[f.addr]
}

func TestAnOriginCountsTheReadsThatAnOlderHostHadNotReported(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		h := f.newHost()
		disk := h.attach("vm", "rc")
		counted := func(want int64) func() bool {
			return func() bool {
				v, reads := f.view(originapi.WatchQuery{}), int64(0)
				for _, count := range v.Total.Reads.ByLatency {
					reads += count
				}
				return v.Counts.VMs == 1 && reads == want
			}
		}
		f.expect(disk, f.image[:512])
		eventually(t, "the first read is counted", counted(1))
		f.stopOrigin()
		eventually(t, "the host has lost the origin", func() bool { return len(h.status().Origins) == 0 })
		f.expect(disk, f.image[:512])
		f.expect(disk, f.image[:512])
		f.startOrigin()
		eventually(t, "just the later reads are counted", counted(2))
	})
}

func TestAResumedDiskBootsAnew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		h := f.newHost(briefQuiet)
		f.readMiBs(h.attach("vm", "large"), 0, 4)
		h.awaitVM("the first boot ends", booted)
		must.Get(h.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true}))
		resumed := time.Now()
		f.readMiBs(must.Get(h.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "large", Resume: true})), 0, 8)
		took := time.Since(resumed)
		second := h.awaitVM("the second boot ends", booted)
		if second.Boot > took || second.Resumed.Before(resumed) {
			t.Errorf("a boot of at most %v is reported as %+v", took, second)
		}
	})
}

func TestAGuestThatStartsLongAfterARestartBoots(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const quiet = 20 * time.Millisecond
		f := newFarm(t)
		h := f.newHost(func(c *Config) { c.Quiet = quiet })
		disk := h.attach("vm", "rc")
		h.restart()
		time.Sleep(boot.LongQuiets * quiet)
		h.boot("vm").Advance(false)
		f.expect(disk, f.image[:4096])
		h.awaitVM("the boot is timed", booted)
	})
}

func TestPiecesThatAreReadAgainAfterARestartAreNotNew(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFarm(t)
		f.largeImage()
		h := f.newHost(briefQuiet)
		disk := h.attach("vm", "large")
		f.readMiBs(disk, 0, 8)
		h.awaitSavedBoot("vm")
		first := h.folders().LoadBoot("vm", "").Took
		h.restart()
		f.readMiBs(disk, 0, 8)
		h.boot("vm").Advance(false)
		if again := h.status().VMs[0].Activity; again.Booting || again.Boot != first {
			t.Errorf("a boot of %v has become %+v", first, again)
		}
		f.readMiBs(disk, 20, 28)
		h.boot("vm").Advance(false)
		if more := h.status().VMs[0].Activity; more.Boot <= first {
			t.Errorf("new pieces leave the boot at %v", more.Boot)
		}
	})
}

// entries lists a folder of the node, without the disk's probe, which is made in the background.
func (n *Node) entries(folder string) (names []string) {
	for _, entry := range must.Get(os.ReadDir(n.path(folder))) {
		if entry.Name() != ".probe" {
			names = append(names, entry.Name())
		}
	}
	return names
}
