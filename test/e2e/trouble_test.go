package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/browsertest"
	"swarmboot/test/must"
)

// start brings the farm up with the image "rc".
func (f watchedFarm) start() watchedFarm {
	_, err := f.Publish(f.t.Context(), "rc", "gen:64MiB")
	must.Pass(f.t, errors.Join(err, f.Up(f.t.Context())))
	return f
}

func (f watchedFarm) attach(m *rig.Machine, vm string, flags ...string) string {
	uri, err := m.Run(f.t.Context(), append([]string{"attach", "rc", "--vm", vm}, flags...)...)
	must.Pass(f.t, err)
	return uri
}

func (f watchedFarm) dial(uri string) *nbd.Client {
	disk, err := nbd.Dial(f.t.Context(), uri)
	must.Pass(f.t, err)
	f.t.Cleanup(func() { disk.Close() })
	return disk
}

// readEighth reads one of the image's eight parts.
func readEighth(disk *nbd.Client, part int64) error {
	return disk.ReadAt(make([]byte, 8*mib), part*8*mib)
}

func (f watchedFarm) awaitVM(name string, condition func(dashboard.VM) bool) dashboard.VM {
	f.t.Helper()
	var named []dashboard.VM
	f.until("VM "+name, func() (any, bool) {
		out, err := f.farm("--vm", name, "--json")
		named = nil
		return out, err == nil && json.Unmarshal([]byte(out), &named) == nil && len(named) == 1 && condition(named[0])
	})
	return named[0]
}

// operator opens the first origin's page. What it returns waits until both that and `farm` have some words.
func (f watchedFarm) operator() (says func(words string)) {
	page := browsertest.Open(f.t, f.url(f.Origins[0]))
	return func(words string) {
		f.t.Helper()
		f.until(words, func() (any, bool) {
			out, _ := f.farm()
			return out, strings.Contains(out, words)
		})
		page.Await(fmt.Sprintf("document.body.innerText.includes(%q)", words))
	}
}

func (f watchedFarm) statusSays(m *rig.Machine, words string) {
	f.t.Helper()
	out, err := m.Run(f.t.Context(), "status")
	must.Pass(f.t, err)
	f.expectText(out, words)
}

func TestABootThatItsNodeInterruptsIsTheSlowest(t *testing.T) {
	t.Parallel()
	const away = 5 * time.Second
	f := newWatchedFarm(t, 3).start()
	uris, disks := make([]string, 3), make([]*nbd.Client, 3)
	for i, name := range []string{"calm", "killed", "paused"} {
		uris[i] = f.attach(f.Hosts[i], name)
		disks[i] = f.dial(uris[i])
		must.Pass(t, readEighth(disks[i], 0))
	}
	f.awaitVM("killed", func(vm dashboard.VM) bool { return vm.Reads > 0 })
	must.Pass(t, errors.Join(f.Hosts[1].Only().Kill(), f.Hosts[2].Only().Pause()))
	time.Sleep(away)
	must.Pass(t, errors.Join(f.Hosts[1].Only().Start(), f.Hosts[2].Only().Resume(), f.Hosts[1].Only().Await(t.Context(), 3)))
	must.Pass(t, errors.Join(readEighth(f.dial(uris[1]), 3), readEighth(disks[2], 3)))
	for _, name := range []string{"killed", "paused"} {
		vm := f.awaitVM(name, func(vm dashboard.VM) bool { return vm.State() == "booted" && vm.Reads == 2 })
		if vm.Boot < away || vm.WaitNode < away-time.Second || vm.WorstWait() < vm.WaitNode {
			t.Errorf("VM %s has %+v", name, vm)
		}
	}
	f.await("the calm boot to be the fastest", func(s dashboard.Farm) bool { return s.Images[0].Boots == 3 && s.Images[0].Slowest[2].Name == "calm" })
	says := f.operator()
	says("while its node was paused or down")
	says("its node was paused for")
}

func TestAHangingReadAndAFailingWriteShow(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 1)
	f.Hosts[0].Flags = append(slices.Clone(f.Hosts[0].Flags), "--read-patience", "8s")
	host := f.start().Hosts[0]
	disk := f.dial(f.attach(host, "vm", "--overlay-limit", "4MiB"))
	for _, origin := range f.Origins { // they stay in touch, but have nothing to give
		incoming := filepath.Join(origin.Data, "incoming") // or they would mend from the host what that has
		must.Pass(t, os.RemoveAll(incoming), os.WriteFile(incoming, nil, 0o600))
		packs, err := filepath.Glob(filepath.Join(origin.Data, "packs", "*"))
		must.Pass(t, err)
		for _, pack := range packs {
			must.Pass(t, os.Truncate(pack, 0))
		}
	}
	read := make(chan error, 1)
	go func() { read <- readEighth(disk, 7) }()
	f.await("a slow host with a stuck VM", func(s dashboard.Farm) bool {
		return s.Counts.Slow == 1 && s.Counts.Waiting == 1 && s.Counts.Booting == 1 && len(s.Failing) == 1 && s.Failing[0].State() == "stuck"
	})
	f.expectMetrics(host, "node_reads_in_progress 1")
	f.answers(f.Origins[0], "/readyz", http.StatusServiceUnavailable, "the store cannot be read")
	says := f.operator()
	says("the store cannot be read")
	if <-read == nil {
		t.Fatal("the read succeeded")
	}
	says("1 read failed")
	if disk.WriteAt([]byte(strings.Repeat("x", 8*mib)), 0) == nil {
		t.Fatal("the write succeeded")
	}
	says("1 read and 1 write failed")
	says("VM vm had an I/O error")
	f.statusSays(host, "1 read and 1 write")
	f.expectMetrics(f.Origins[0], "farm_failed_writes_total 1", `farm_hosts{state="faulty"} 1`)
}

func TestFullDisksShow(t *testing.T) {
	t.Parallel()
	rigtest.NeedRoot(t)
	f := newWatchedFarm(t, 1)
	for _, origin := range f.Origins {
		origin.Flags = append(slices.Clone(origin.Flags), "--peers", f.Origins.Addrs())
	}
	machines := rig.Group{f.Hosts[0], f.Origins[1]}
	for _, m := range machines {
		must.Pass(t, errors.Join(os.MkdirAll(m.Data, 0o700), syscall.Mount("none", m.Data, "tmpfs", 0, "size=16m")))
		t.Cleanup(func() { must.Pass(t, syscall.Unmount(m.Data, syscall.MNT_DETACH)) })
	}
	must.Pass(t, f.Up(t.Context()))
	says := f.operator()
	for _, m := range machines {
		filler, full := filepath.Join(m.Data, "filler"), fmt.Sprintf("the disk of %s is full", m.Data)
		if err := os.WriteFile(filler, make([]byte, 16*mib), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
		f.answers(m, "/readyz", http.StatusServiceUnavailable, full)
		if says(full); m == f.Hosts[0] {
			f.statusSays(m, full)
		}
		must.Pass(t, os.Remove(filler))
		f.answers(m, "/readyz", http.StatusOK)
	}
	must.Pass(t, f.Origins[1].Only().Pause())
	says("no answer")
	must.Pass(t, f.Origins[1].Only().Resume())
}

func TestAReadOnlyDiskShows(t *testing.T) {
	t.Parallel()
	rigtest.NeedRoot(t)
	f := newWatchedFarm(t, 1)
	host, device := f.Hosts[0], filepath.Join(f.Dir, "ext4")
	must.Pass(t, os.MkdirAll(host.Data, 0o700))
	tool(t, "mkfs.ext4", "-q", device, "128M")
	tool(t, "mount", "-o", "loop,errors=remount-ro", device, host.Data)
	t.Cleanup(func() { must.Pass(t, syscall.Unmount(host.Data, syscall.MNT_DETACH)) })
	says := f.start().operator()
	f.answers(host, "/readyz", http.StatusOK)
	tool(t, "mount", "-o", "remount,abort", host.Data) // as after an error of the device
	const words = "the disk cannot be written"
	f.answers(host, "/readyz", http.StatusServiceUnavailable, words)
	f.statusSays(host, words)
	says(words)
	must.Pass(t, host.Only().Kill()) // it could not stop cleanly
}

func TestThePageFollowsARelease(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 2).start()
	says := f.operator()
	says("0 of 2 hosts")
	_, err := f.Hosts[0].Run(t.Context(), "warm", "rc")
	must.Pass(t, err)
	says("1 of 2 hosts")
}

func TestAWrongKeyShows(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 1)
	host, other := f.Hosts[0], filepath.Join(f.Dir, "other.key")
	_, err := probe.Output(host.Command(t.Context(), "keygen", "--out", other))
	host.Flags = append(slices.Clone(host.Flags), "--key", other)
	must.Pass(t, errors.Join(err, f.All().Start()))
	f.answers(host, "/readyz", http.StatusServiceUnavailable, "wrong key")
	f.statusSays(host, "wrong key")
	f.answers(f.Origins[0], "/readyz", http.StatusServiceUnavailable, "wrong key")
	f.operator()("a caller at 127.")
}

func TestThePageOutlivesItsOrigin(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 3)
	origin := f.Origins[0]
	f.fixPage()
	_, err := f.start().Hosts[2].Run(t.Context(), "drain")
	must.Pass(t, errors.Join(err, f.Hosts[2].Only().Stop())) // so it is never missing
	page := browsertest.Open(t, "http://"+origin.Flags[1])
	shows := func(stale bool, up, missing int) {
		t.Helper()
		page.Await(fmt.Sprintf(`stale.checkVisibility() == %v && window.up.innerText == %d && window.missing.innerText == %d`, stale, up, missing))
	}
	shows(false, 2, 0)
	must.Pass(t, origin.Only().Pause())
	shows(true, 2, 0)
	must.Pass(t, origin.Only().Resume())
	shows(false, 2, 0)

	must.Pass(t, origin.Only().Stop())
	shows(true, 2, 0)
	must.Pass(t, errors.Join(f.Hosts[1].Only().Kill(), origin.Only().Start()))
	shows(false, 1, 1)
	page.Await(fmt.Sprintf(`troubled.innerText.includes(%q)`, f.Hosts[1].Rack))
}
