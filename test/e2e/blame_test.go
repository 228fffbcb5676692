package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/must"
)

const (
	// holdUp is how long these tests keep a guest waiting, once it is known to wait.
	holdUp = 3 * time.Second
	// surelyHeld is how much of that must go to the right party. A node times its own pause only to within a heartbeat.
	surelyHeld = 2500 * time.Millisecond
)

func (f watchedFarm) awaitWaitingRead(m *rig.Machine, vm string) {
	f.t.Helper()
	f.until("a read of "+vm+" to wait", func() (any, bool) {
		status, err := nodeapi.Client{Data: m.Data}.Status(f.t.Context())
		return err, err == nil && len(status.Waiting) > 0
	})
}

// readColdHalf reads far more than a host with a low background rate can have fetched ahead.
func readColdHalf(disk *nbd.Client) error { return disk.ReadAt(make([]byte, 32*mib), 16*mib) }

// awaitCall waits until a command has opened its connection to the node.
func (f watchedFarm) awaitCall(pid int) {
	f.t.Helper()
	process := must.Get(procfs.NewProc(pid))
	inherited := must.Get(must.Get(procfs.Self()).FileDescriptorTargets())
	f.until("the command's call", func() (any, bool) {
		files, _ := process.FileDescriptorTargets()
		return files, slices.ContainsFunc(files, func(file string) bool {
			return strings.HasPrefix(file, "socket:") && !slices.Contains(inherited, file)
		})
	})
}

func TestAPauseOfTheOriginsIsBlamedOnThem(t *testing.T) {
	t.Parallel()
	const outage = 12 * time.Second // It outlasts the links, so every request is made anew.
	f := newWatchedFarm(t, 4)
	for _, host := range f.Hosts {
		host.Flags = []string{"--background-rate=1KB/s"}
	}
	f.start()
	var disks []*nbd.Client
	for _, host := range f.Hosts {
		disks = append(disks, f.dial(f.attach(host, "on-"+host.Name)))
	}
	must.Pass(t, f.Origins.Pause())
	var guests errgroup.Group
	for i, host := range f.Hosts {
		guests.Go(func() error { return readColdHalf(disks[i]) })
		f.awaitWaitingRead(host, "on-"+host.Name)
	}
	time.Sleep(outage)
	must.Pass(t, f.Origins.Resume(), guests.Wait())
	var blamed time.Duration
	for _, host := range f.Hosts {
		vm := f.awaitVM("on-"+host.Name, func(vm dashboard.VM) bool { return vm.ReadMax >= outage })
		t.Log(vm.Name, vm.Waits())
		blamed += vm.WaitOrigin + vm.WaitPaused // A busy machine may stop a node too.
	}
	if mean := blamed / time.Duration(len(f.Hosts)); mean < outage*2/3 { // The scheduler's scenarios have the exact figures.
		t.Errorf("the origins are blamed for %v of %v", mean, outage)
	}
	f.openPage().shows("#slowest .vms", "Waited for", `.*origins \d+\.\d s.*`)
}

func TestAPauseOfANodeIsBlamedOnItAndHoldsUpItsAttaches(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 2)
	calm, paused := f.Hosts[0], f.Hosts[1]
	calm.Flags, paused.Flags = []string{"--background-rate=1KB/s"}, []string{"--background-rate=1KB/s"}
	f.start()
	page := f.openPage()
	prompt, reading := f.dial(f.attach(calm, "prompt")), f.dial(f.attach(paused, "reading"))
	must.Pass(t, f.Origins.Pause())
	var jobs errgroup.Group
	jobs.Go(func() error { return readColdHalf(reading) })
	f.awaitWaitingRead(paused, "reading")
	must.Pass(t, paused.Only().Pause())
	must.Pass(t, f.Origins.Resume())
	var uri strings.Builder
	attach := paused.Command(t.Context(), "attach", "rc", "--vm", "held", "--data", paused.Data)
	attach.Stdout = &uri
	must.Pass(t, attach.Start())
	jobs.Go(attach.Wait)
	f.awaitCall(attach.Process.Pid)
	jobs.Go(func() error { return readEighth(prompt, 0) })
	time.Sleep(holdUp)
	must.Pass(t, paused.Only().Resume(), jobs.Wait())
	must.Pass(t, readEighth(f.dial(strings.TrimSpace(uri.String())), 0))

	vm := f.awaitVM("reading", func(vm dashboard.VM) bool { return vm.ReadMax >= holdUp })
	if vm.WaitPaused < surelyHeld || vm.WaitPeer+vm.WaitOrigin+vm.WaitDisk > vm.Boot-surelyHeld {
		t.Errorf("a boot of %v waited for %v", vm.Boot, vm.Waits())
	}
	if vm := f.awaitVM("held", func(vm dashboard.VM) bool { return vm.Boot > 0 }); vm.WaitAttach < surelyHeld || vm.Boot < vm.WaitAttach {
		t.Errorf("the attach took %v, and the boot %v", vm.WaitAttach, vm.Boot)
	}
	f.await("one storm", func(s dashboard.Farm) bool { return len(s.Images[0].Storms) == 1 && s.Images[0].Boots == 3 })
	page.Await(`images.innerText.includes("of its attaches took over 2 s") && /held up for [\d.]+ s in attach/.test(window.slowest?.innerText)`)
	page.search("reading")
	page.shows("#found .vms", "Waited for", `.*node \d+\.\d s.*`)
	f.says("held up in attach")
}

func TestThePageShowsAReleasesWholeWaitAtEachSite(t *testing.T) {
	t.Parallel()
	tool(t, "qemu-io", "--version")
	f := newWatchedFarm(t, 3)
	for i, site := range []string{"east", "east", "west"} {
		f.Hosts[i].Site, f.Hosts[i].Rack = site, "r1"
	}
	must.Pass(t, f.Up(t.Context()))
	page := f.openPage()
	page.shows("#sites table", "Site", "east,west")
	page.shows("#sites table", "Hosts up", "2,1")
	page.Await(`document.querySelectorAll(".rack").length == 2`)

	landed := time.Now()
	publish := f.Hosts[0].Command(t.Context(), "publish", "-", "--format", "raw", "--size", "8MiB", "--name", "rc", "--to", f.Origins.Addrs(), "--key", f.Key)
	input := must.Get(publish.StdinPipe())
	var publishing errgroup.Group
	publishing.Go(func() error { _, err := probe.Output(publish); return err })
	half := []byte(strings.Repeat("\x01\x02\x03\xfe", mib))
	must.Get(input.Write(half)) // No pipe holds that much, so the publish has begun.
	time.Sleep(holdUp)
	must.Get(input.Write(half))
	_ = input.Close() // It is closed already if the publish has ended.
	must.Pass(t, publishing.Wait())
	for i, host := range f.Hosts {
		f.boot(host, "rc", fmt.Sprint("job", i))
	}
	var release dashboard.Release
	f.await("three boots", func(s dashboard.Farm) bool {
		if len(s.Images) == 1 && s.Images[0].Release != nil {
			release = *s.Images[0].Release
		}
		return release.Booted == 3
	})
	if release.Publishing < holdUp || release.Wait < release.Publishing || release.Wait > 2*time.Since(landed) {
		t.Errorf("after %v the wait is %v: %s", time.Since(landed), release.Wait, release.Parts())
	}
	page.shows("#images table", "Whole wait", `\d+\.\d s`)
	page.shows("#release table", "Site", "east,west")
	page.shows("#release table", "Done", "2,1")
	f.says("whole wait", "at site east")
}

func TestARestartedOriginDoesNotPassOffPartOfAStormAsTheWhole(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 1)
	host := f.Hosts[0]
	f.fixPage()
	f.start()
	ended, stays := f.dial(f.attach(host, "ended")), f.dial(f.attach(host, "stays"))
	must.Pass(t, readEighth(stays, 0), readEighth(ended, 1), ended.Close(), host.Detach(t.Context(), "ended"))
	page := f.openPage()
	page.shows("#images table", "Started", "2")
	page.shows("#images table", "Latest storm", `[^,]*\d`)
	f.awaitHeard(host, "ended")
	must.Pass(t, f.Origins.Kill())
	for _, origin := range f.Origins { // as if the kill had come before the VM was saved
		must.Pass(t, os.RemoveAll(filepath.Join(origin.Data, "ended.json")))
	}
	must.Pass(t, f.Origins.Restart())
	page.shows("#images table", "Started", "≥ 1")
	page.shows("#images table", "Latest storm", ".*, in part")
	page.shows("#images table", "Slowest", "≥ .*, stays")
	page.Await(`slowest.innerText.includes("only a part of the storm")`)
	f.says("only those that the origin remembers")
}

// awaitHeard waits until a host has stopped repeating an ended VM to the origins, so that only their files have it.
func (f watchedFarm) awaitHeard(m *rig.Machine, vm string) {
	f.t.Helper()
	f.until(m.Name+" to drop "+vm, func() (any, bool) {
		saved, err := os.ReadFile(filepath.Join(m.Data, "detached.json"))
		return string(saved), err == nil && !strings.Contains(string(saved), `"`+vm+`"`)
	})
}
