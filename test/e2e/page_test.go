package e2e

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/browsertest"
	"swarmboot/test/must"
)

var pageShots = flag.String("shots", "", "write a screenshot of the live page at the end of each of its tests to this folder")

// livePage is the first origin's page, in a browser.
type livePage struct {
	browsertest.Page
	farm watchedFarm
}

// fixPage keeps the page at one address over the origin's restarts.
func (f watchedFarm) fixPage() {
	f.Origins[0].Flags = []string{"--monitor", f.SpareAddr}
}

func (f watchedFarm) openPage() livePage {
	page := livePage{browsertest.Open(f.t, f.url(f.Origins[0])), f}
	if *pageShots != "" {
		f.t.Cleanup(func() { page.Screenshot(filepath.Join(*pageShots, filepath.Base(f.t.Name())+".png")) })
	}
	return page
}

// shows waits until a column of some tables matches a pattern whole. Its cells are joined by commas.
func (p livePage) shows(tables, heading, pattern string) {
	p.farm.t.Helper()
	p.farm.until(fmt.Sprintf("%s of %s to be %q", heading, tables, pattern), func() (any, bool) {
		cells := p.Eval(fmt.Sprintf(`[...document.querySelectorAll(%q)].flatMap(table => {
			const column = [...table.tHead.rows[0].cells].findIndex(cell => cell.innerText.startsWith(%q));
			return column < 0 ? [] : [...table.tBodies].map(body => body.rows[0].cells[column].innerText.replace(/\s+/g, " ").trim());
		})`, tables, heading))
		return cells, regexp.MustCompile("^(" + pattern + ")$").MatchString(cells)
	})
}

func (p livePage) click(within, text string) {
	p.farm.t.Helper()
	p.Eval(fmt.Sprintf(`[...document.querySelectorAll(%q)].find(link => link.innerText == %q).click()`, within+" a", text))
}

func (p livePage) search(text string) {
	p.farm.t.Helper()
	p.Eval(`document.querySelector("#find").select()`)
	p.Do(chromedp.SendKeys(chromedp.CSS("#find"), text+"\r"))
	p.Await(fmt.Sprintf(`window.found?.innerText.includes("“%s”")`, text))
}

// says waits until one output of `farm` has every part. That may be another origin's view than the page's, and a report behind it.
func (f watchedFarm) says(parts ...string) {
	f.t.Helper()
	f.until(fmt.Sprintf("farm to say %q", parts), func() (any, bool) {
		out, err := f.farm()
		must.Pass(f.t, err)
		return out, !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(out, part) })
	})
}

func (f watchedFarm) publishAll(names ...string) {
	for i, name := range names {
		_, err := f.Publish(f.t.Context(), name, fmt.Sprintf("gen:16MiB,seed=%d", i+1))
		must.Pass(f.t, err)
	}
}

// reader is a guest under `run`, which reads once and then gives qemu-io some more arguments.
func (f watchedFarm) reader(m *rig.Machine, image, vm string, more ...string) *exec.Cmd {
	run := []string{"run", image, "--vm", vm, "--data", m.Data, "--", "qemu-io", "-f", "raw", "{uri}", "-c", "read 0 4k"}
	return m.Command(f.t.Context(), append(run, more...)...)
}

func (f watchedFarm) boot(m *rig.Machine, image, vm string) {
	f.t.Helper()
	_, err := probe.Output(f.reader(m, image, vm))
	must.Pass(f.t, err)
}

func TestThePageTellsStormsApart(t *testing.T) {
	t.Parallel()
	f := newWatchedFarm(t, 2).start()
	calm, paused := f.dial(f.attach(f.Hosts[0], "calm")), f.dial(f.attach(f.Hosts[1], "paused"))
	must.Pass(t, errors.Join(readEighth(calm, 0), readEighth(paused, 0), f.Hosts[1].Only().Pause()))
	time.Sleep(3 * time.Second)
	must.Pass(t, errors.Join(f.Hosts[1].Only().Resume(), readEighth(paused, 1)))
	page := f.openPage()
	page.shows("#slowest .vms", "VM", "paused,calm")
	f.awaitVM("paused", func(vm dashboard.VM) bool { return vm.State() == "booted" })

	quick, slow := f.dial(f.attach(f.Hosts[0], "quick")), f.dial(f.attach(f.Hosts[1], "slow"))
	must.Pass(t, readEighth(quick, 0))
	time.Sleep(time.Second)
	must.Pass(t, readEighth(slow, 0))
	page.shows("#slowest .vms", "VM", "slow,quick")
	page.shows("#slowest .vms", "Attached", `(\d\d:\d\d:\d\d,?){2}`)
	page.shows("#images table", "Slowest", ".* s, slow")
	page.shows("#slowest .storms", "Slowest", ".* s, slow,.* s, paused")
	out, err := f.farm()
	if err != nil || !regexp.MustCompile(`(?s)SLOWEST.*\n  slow .*\n  quick .*earlier storm.* paused`).MatchString(out) {
		t.Errorf("farm gave %v:\n%s", err, out)
	}
}

func TestGuestsThatExitWellAreDone(t *testing.T) {
	t.Parallel()
	tool(t, "qemu-io", "--version")
	f := newWatchedFarm(t, 3).start()
	for i := range 12 {
		f.boot(f.Hosts[i%3], "rc", fmt.Sprint("job", i))
	}
	page := f.openPage()
	page.shows("#images table", "Started", "12")
	page.shows("#images table", "Done", "12")
	page.shows("#slowest .vms", "Boot", "[^≥]+")
	f.says("12 started, 0 booting, 12 done")

	if f.reader(f.Hosts[0], "rc", "failed", "-c", "read 1T 4k").Run() == nil {
		t.Fatal("a read past the disk's end succeeded")
	}
	page.shows("#images table", "Done", "12, 1 cut short")
	page.search("cut short")
	page.shows("#found .vms", "Boot", "≥ .*")
	f.says("13 started, 0 booting, 12 done, 1 cut short")
}

func TestTheSearchFindsWhatItNames(t *testing.T) {
	t.Parallel()
	tool(t, "qemu-io", "--version")
	f := newWatchedFarm(t, 2)
	f.Hosts[0].Rack, f.Hosts[1].Rack = "r1", "r10"
	f.publishAll("rc1", "rc10", "unused")
	must.Pass(t, f.Up(t.Context()))
	_, err := probe.Output(f.Hosts[0].Command(t.Context(), "tag", "unused", "nightly", "--origins", f.Origins.Addrs(), "--key", f.Key))
	must.Pass(t, err)
	f.boot(f.Hosts[0], "rc1", "a")
	f.boot(f.Hosts[1], "rc10", "b")
	f.awaitVM("a", func(vm dashboard.VM) bool { return vm.Ended })
	f.awaitVM("b", func(vm dashboard.VM) bool { return vm.Ended })
	hostname := must.Get(os.Hostname())

	t.Run("and nothing that only begins alike", func(t *testing.T) {
		page := watchedFarm{f.Rig, t}.openPage()
		page.click("#images", "rc1")
		page.shows("#found .vms", "VM", "a")
		page.shows("#found .vms", "Image", "rc1")
		page.shows("#found .vms", "Host", regexp.QuoteMeta(hostname+" "+f.Hosts[0].Addr))
		page.search("r1")
		page.shows("#found .hosts", "Rack", "r1")
		page.shows("#found .vms", "VM", "a")
		page.search("RC")
		page.shows("#found .vms", "Image", "rc1,rc10|rc10,rc1")
	})
	t.Run("with images, tags and the way back", func(t *testing.T) {
		page := watchedFarm{f.Rig, t}.openPage()
		views := []struct{ search, image string }{{"nightly", "unused nightly"}, {"rc1", "rc1"}, {"unused", "unused nightly"}}
		for _, view := range views {
			page.search(view.search)
			page.shows("#found .images", "Image", view.image)
		}
		page.click("#images", "rc10")
		page.shows("#found .images", "Image", "rc10")
		for i := range views {
			view := views[len(views)-1-i]
			page.Eval("history.back()")
			page.shows("#found .images", "Image", view.image)
			page.Await(fmt.Sprintf(`document.querySelector("#find").value == %q`, view.search))
		}
		page.Eval("history.back()")
		page.Await(`!window.found && window.up.innerText == 2`)
		page.Eval("history.forward()")
		page.shows("#found .images", "Image", views[0].image)
	})
}

func TestAnImageIsWarmWhileHostsHoldIt(t *testing.T) {
	t.Parallel()
	tool(t, "qemu-io", "--version")
	f := newWatchedFarm(t, 3)
	f.fixPage()
	images := []string{"rc2", "b", "c", "d", "e"}
	f.publishAll(images...)
	must.Pass(t, f.Up(t.Context()))
	for _, image := range images {
		_, err := probe.Output(f.Hosts[0].Command(t.Context(), "warm", image, "--farm", "--wait", "--origins", f.Origins.Addrs(), "--key", f.Key))
		must.Pass(t, err)
	}
	page := f.openPage()
	page.shows("#images table", "Warm on", "(3 of 3 hosts,?){5}")

	// The origins stop too, or they would repeat the order to the host that has lost its cache.
	must.Pass(t, errors.Join(f.Hosts.Stop(), f.Origins.Stop(), f.Hosts[1].Only().Wipe(), f.Up(t.Context())))
	page.shows("#images table", "Warm on", "(3 of 3 hosts,){4}2 of 3 hosts")
	f.says("warm on 2 of 3 hosts")
}

func TestTroubleOutlastsRestarts(t *testing.T) {
	t.Parallel()
	tool(t, "qemu-io", "--version")
	f := newWatchedFarm(t, 3)
	back, gone := f.Hosts[1], f.Hosts[2]
	f.fixPage()
	f.start()
	guest := f.reader(back, "rc", "job", "-c", "sleep 60000")
	must.Pass(t, guest.Start())
	for name, host := range map[string]*rig.Machine{"attached": back, "stranded": gone} {
		must.Pass(t, f.dial(f.attach(host, name)).ReadAt(make([]byte, 4096), 0)) // so little that the boot goes on
	}
	f.await("three boots", func(s dashboard.Farm) bool { return s.Counts.Booting == 3 })
	page := f.openPage()
	page.shows("#booting .vms", "State", "booting,booting,booting")

	must.Pass(t, errors.Join(back.Only().Kill(), gone.Only().Kill(), guest.Process.Kill()))
	_ = guest.Wait() // it was killed
	must.Pass(t, back.Only().Start())
	f.awaitVM("job", func(vm dashboard.VM) bool { return vm.Ended })
	const interrupted, stranded = "its node went down during its boot", "its host went missing during its boot"
	check := func() {
		t.Helper()
		page.Await(`!stale.checkVisibility() && window.up.innerText == 2`)
		page.shows("#failing .vms", "VM", "attached,stranded,job")
		page.Await(fmt.Sprintf(`failing.innerText.split(%q).length == 3 && failing.innerText.includes(%q)`, interrupted, stranded))
		page.shows("#troubled .hosts", "Host", regexp.QuoteMeta(must.Get(os.Hostname())+" "+gone.Addr))
		f.says(interrupted, stranded, must.Get(os.Hostname())+" "+gone.Addr)
	}
	check()
	must.Pass(t, f.Origins.Stop())
	page.Await(`stale.checkVisibility()`)
	must.Pass(t, f.Origins.Start())
	check()
}
