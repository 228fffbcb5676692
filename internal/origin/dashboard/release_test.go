package dashboard

import (
	"fmt"
	"testing"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

// booted is the report of a host with a wrong clock, whose one VM of rc was attached some time ago.
func booted(name string, ago, boot time.Duration) originapi.Report {
	now := time.Now().Add(time.Hour)
	return originapi.Report{Dated: now, VMs: []originapi.VM{{Name: name, Image: "rc", Attached: now.Add(-ago), Boot: boot}}}
}

func TestAReleasesWholeWaitRunsFromItsPublishToItsLastBoot(t *testing.T) {
	watching(t, 0, func(f *fixture) {
		for host, site := range []string{"near", "far", "near"} {
			must.Pass(t, f.Join(originapi.Hello{Self: grid.Member{Addr: addr(host), Site: site, Rack: "r1"}}))
		}
		f.publish("rc")
		f.images[0].Publishing = 4 * time.Second
		time.Sleep(30 * time.Second)
		f.report(0, booted("slowest", 29*time.Second, 9*time.Second))
		f.report(1, booted("last", 11*time.Second, 2*time.Second)) // It is in a second storm, and in the same release.
		time.Sleep(releaseGap)
		f.report(2, booted("later", time.Second, time.Second))

		view := f.view()
		release := view.Images[0].Release
		f.expect("the wait", []any{release.Length(), release.Last, release.Boots}, "[26.0 s last 2]")
		f.expect("its parts", release.Parts(), "4.0 s to publish, 1.0 s until the first attach, and 21.0 s of boots")
		var sites []string
		for i, site := range release.Sites {
			sites = append(sites, fmt.Sprint(site.Site, " ", site.Length(), ", hosts: ", view.Sites[i].Up))
		}
		f.expect("the sites", sites, "[far 26.0 s, hosts: 1 near 14.0 s, hosts: 2]")
	})
}

func TestAReportThatLayInAPausedOriginLengthensNoWait(t *testing.T) {
	watching(t, 2, func(f *fixture) {
		f.report(0, originapi.Report{Dated: time.Now().Add(time.Hour)})
		f.publish("rc")
		known, first := booted("known", 0, time.Second), booted("new", 0, time.Second)
		first.VMs[0].Booting = true
		time.Sleep(time.Minute)
		f.report(0, known)
		f.report(1, first)
		first.Dated = time.Now().Add(time.Hour)
		f.report(1, first)
		f.expect("the wait", f.view().Images[0].Release.Length(), "≥ 1.0 s")
	})
}

func TestAJobThatWasHeldUpInAttachStaysInItsStorm(t *testing.T) {
	watching(t, 2, func(f *fixture) {
		f.publish("rc")
		f.report(0, booted("prompt", 0, time.Second))
		time.Sleep(8 * time.Second)
		f.report(1, originapi.Report{})
		held := booted("held", 10*time.Second, 10*time.Second)
		held.VMs[0].WaitAttach, held.VMs[0].WaitPeer = 9*time.Second, time.Second
		f.report(1, held)
		image := f.view().Images[0]
		vm := image.Latest().Slowest[0]
		f.expect("storms, and those held up", []int{len(image.Storms), image.HeldUp}, "[1 1]")
		f.expect("the VM", []any{vm.WorstWait(), vm.Waits(), vm.Trouble()}, "[9s [{attach 9s 90} {peers 1s 10}] held up for 9.0 s in attach]")
	})
}

func TestAStormIsPartialIfAnyOfItsBootsMayBeForgotten(t *testing.T) {
	for name, c := range map[string]struct {
		otherHost func(*fixture)
		partial   bool
	}{
		"it has lost no VM":                   {func(f *fixture) { f.report(1, originapi.Report{}) }, false},
		"it is not back":                      {func(*fixture) {}, true},
		"its VM had ended":                    {func(f *fixture) { f.report(1, originapi.Report{ToldDetached: f.started.Add(-20 * time.Second)}) }, true},
		"its VM had ended before the publish": {func(f *fixture) { f.report(1, originapi.Report{ToldDetached: f.started.Add(-time.Hour)}) }, false},
	} {
		watching(t, 0, func(f *fixture) {
			f.watcher.BeginRecall()([]Memo{{Member: grid.Member{Addr: addr(1)}}}, Past{})
			f.publish("rc")
			f.images[0].Published = f.started.Add(-time.Minute)
			for host := range 2 {
				must.Pass(t, f.Join(originapi.Hello{Self: grid.Member{Addr: addr(host)}}))
			}
			f.report(0, booted("before", 30*time.Second, time.Second))
			time.Sleep(stormGap)
			f.report(0, booted("after", 0, time.Second))
			c.otherHost(f)
			image := f.view().Images[0]
			f.expect(name, []bool{image.Partial, image.Release == nil, image.Storms[1].Partial, image.Storms[0].Partial}, []bool{c.partial, c.partial, c.partial, false})
		})
	}
}
