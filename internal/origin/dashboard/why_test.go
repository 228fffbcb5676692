package dashboard

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
	"swarmboot/test/must"
)

const (
	thinking = 3 * time.Second
	ages     = 20 * time.Second
)

// release publishes an image whose parent is the last one.
func (f *fixture) release(name string, publishing time.Duration) {
	f.publish(name)
	image := &f.images[len(f.images)-1]
	image.Publishing, image.Digest = publishing, piece.Name{byte(len(f.images))}
	if len(f.images) > 1 {
		image.Parent = f.images[len(f.images)-2].Digest
	}
}

// guest is a VM of the latest image that began now, and thinks beside its waits.
func (f *fixture) guest(name string, spent originapi.Spent) originapi.VM {
	image := f.images[len(f.images)-1]
	spent.Disk++ // as any host that divides boots has some
	return originapi.VM{Name: name, Image: image.Name, Digest: image.Digest, Attached: time.Now(), Reads: 1, Spent: spent,
		Boot: thinking + spent.Origins + spent.Peers + spent.Disk + spent.Processors + spent.Node}
}

// storm boots one guest on each host, which ends as soon as it has booted.
func (f *fixture) storm(hosts ...originapi.VM) {
	var longest time.Duration
	for _, vm := range hosts {
		longest = max(longest, vm.Boot)
	}
	time.Sleep(longest)
	for host, vm := range hosts {
		report := originapi.Report{Started: f.started, Dated: time.Now(), Detached: []originapi.VM{vm}}
		report.Reads.ByLatency[0] = time.Since(f.started).Milliseconds()
		f.SetReport(addr(host), 1, report)
	}
	time.Sleep(2 * stormGap)
}

func (f *fixture) evenStorm(spent originapi.Spent) { f.storm(f.guest("a", spent), f.guest("b", spent)) }

func (f *fixture) text() string {
	var text strings.Builder
	Merge([]string{f.Addr()}, map[string]View{f.Addr(): f.view()}).WriteText(&text)
	return text.String()
}

// headline returns the first storm's line, without its kind and its time of day.
func (f *fixture) headline() string {
	return strings.Join(strings.Fields(strings.Split(f.text(), "\n")[1])[2:], " ")
}

func TestASlowStormIsBlamedOnWhatHasGrown(t *testing.T) {
	for _, c := range []struct {
		publishing, thinking time.Duration
		spent                originapi.Spent
		want                 string
	}{
		{want: "rc2 2 5.0 s 5.0 s 40% - - - - - 60% ok"},
		{spent: originapi.Spent{Origins: time.Second}, want: "rc2 2 6.0 s 5.0 s 33% 17% - - - - 50% ok"},
		{publishing: ages, want: "rc2 2 25.0 s 5.0 s 88% - - - - - 12% slow: publish"},
		{spent: originapi.Spent{Origins: ages}, want: "rc2 2 25.0 s 5.0 s 8% 80% - - - - 12% slow: origins"},
		{spent: originapi.Spent{Peers: ages}, want: "rc2 2 25.0 s 5.0 s 8% - 80% - - - 12% slow: peers"},
		{spent: originapi.Spent{Disk: ages}, want: "rc2 2 25.0 s 5.0 s 8% - - 80% - - 12% slow: disk"},
		{spent: originapi.Spent{Processors: ages}, want: "rc2 2 25.0 s 5.0 s 8% - - - 80% - 12% slow: processors"},
		{spent: originapi.Spent{Node: ages}, want: "rc2 2 25.0 s 5.0 s 8% - - - - 80% 12% slow: node"},
		{thinking: ages, want: "rc2 2 25.0 s 5.0 s 8% - - - - - 92% slow: guest"},
		{spent: originapi.Spent{Peers: 2900 * time.Millisecond}, want: "rc2 2 7.9 s 5.0 s 25% - 37% - - - 38% slow: peers"}, // not the largest part
	} {
		watching(t, 2, func(f *fixture) {
			f.release("rc1", 2*time.Second)
			f.evenStorm(originapi.Spent{})
			f.expect("the first storm", f.headline(), "rc1 2 5.0 s - 40% - - - - - 60% ok")
			f.release("rc2", 2*time.Second+c.publishing)
			vm := f.guest("a", c.spent)
			vm.Boot += c.thinking
			f.storm(vm, vm)
			f.expect("the next", f.headline(), c.want)
			f.expect("the origin is slow", f.view().Origins[0].State() != "ok", c.spent.Origins == ages)
		})
	}
}

func TestAFarmThatIsAlwaysOverloadedIsNotOk(t *testing.T) {
	watching(t, 2, func(f *fixture) {
		f.release("rc", 0)
		for _, want := range []string{"slow: processors", "slow as usual: processors"} {
			f.evenStorm(originapi.Spent{Processors: ages})
			f.expect("the verdict", f.view().Storms[0].Verdict(), want)
		}
		f.expect("the bottlenecks", f.view().Bottlenecks, "[4 of the last minute's 4 boots waited mostly for their hosts' processors; on host0:7401, host1:7401]")
		time.Sleep(time.Minute)
		f.expect("later", f.view().Bottlenecks, "[]")
	})
}

func TestOneSlowHostIsNamedAndTheOriginsAreNotCalledSlow(t *testing.T) {
	watching(t, 3, func(f *fixture) {
		f.release("rc", 0)
		f.storm(f.guest("a", originapi.Spent{}), f.guest("b", originapi.Spent{Origins: ages}), f.guest("c", originapi.Spent{}))
		f.expect("the verdict", f.view().Storms[0].Verdict(), "slow: origins, only on host1:7401")
		f.expect("the origin", f.view().Origins[0].State(), "ok")
	})
}

func TestAHostOfTheLastReleaseIsDividedAsFarAsItTells(t *testing.T) {
	watching(t, 1, func(f *fixture) {
		f.release("rc", 0)
		old := func(figures string) (vm originapi.VM) {
			vm = f.guest("a", originapi.Spent{})
			vm.Spent = originapi.Spent{}
			must.Pass(t, json.Unmarshal([]byte(figures), &vm))
			return vm
		}
		f.storm(old(`{"boot_ns":4000000000,"wait_peer_ns":1000000000}`))
		f.expect("a good storm", f.headline(), "rc 1 4.0 s - - - 25% - - - 75% ok")
		f.storm(old(`{"boot_ns":20000000000}`))
		f.expect("an unexplained one", f.view().Storms[0].Verdict(), "slow: guest, or the processors or disk of hosts that are too old to tell")
		f.storm(old(`{"boot_ns":20000000000,"wait_origin_ns":90000000000}`))
		f.expect("waits that went on after the boot", f.headline(), "rc 1 20.0 s 4.0 s - 100% - - - - - slow: origins")
	})
}

func TestTheUsualOutlastsItsGuestsAndTheOrigin(t *testing.T) {
	var saved []byte
	watching(t, 2, func(f *fixture) {
		f.release("rc", 0)
		f.evenStorm(originapi.Spent{Peers: time.Second})
		time.Sleep(recordPeriod) // and nobody looks
		saved = must.Get(json.Marshal(f.watcher.Past()))
	})
	watching(t, 2, func(f *fixture) {
		f.release("rc", 0)
		time.Sleep(time.Hour)
		var past Past
		must.Pass(t, json.Unmarshal(saved, &past))
		past.Ended, past.Forgotten = nil, f.started.Add(time.Minute)
		f.watcher.BeginRecall()(nil, past)
		f.evenStorm(originapi.Spent{})
		f.expect("the storm", f.headline(), "rc 2 3.0 s 4.0 s - - - - - - 100% ok")
	})
}

// N3565
func TestTheUsualOutlastsTheParent(t *testing.T) {
	for publishing, want := range map[time.Duration]string{
		2 * time.Second: "rc2 2 25.0 s 5.0 s 8% - - - - - 92% slow: guest",
		time.Minute:     "rc2 2 83.0 s - 72% - - - - - 28% slow: publish", // no publish is left to compare it with
	} {
		watching(t, 2, func(f *fixture) {
			time.Sleep(2 * stormGap)
			f.release("rc1", 2*time.Second)
			f.evenStorm(originapi.Spent{})
			f.release("rc2", publishing)
			f.images = f.images[1:]
			vm := f.guest("a", originapi.Spent{})
			vm.Boot += ages
			f.storm(vm, vm)
			f.expect("the storm", f.headline(), want)
		})
	}
}

// flow starts jobs at random, so many a second on average, each of which boots in half a second.
func (f *fixture) flow(rate float64, length time.Duration, random *rand.Rand) {
	for range length / Period {
		report := originapi.Report{}
		for at := random.ExpFloat64() / rate; at < 1; at += random.ExpFloat64() / rate {
			vm := f.guest(fmt.Sprint(at), originapi.Spent{})
			vm.Attached, vm.Boot = vm.Attached.Add(-time.Duration(at*1e9)), time.Second/2
			report.Detached = append(report.Detached, vm)
		}
		report.Dated = time.Now()
		f.report(0, report)
	}
}

func TestASteadyFlowIsNoStormAndLengthensNoWholeWait(t *testing.T) {
	for _, rate := range []float64{0.3, 2, 10} {
		watching(t, 2, func(f *fixture) {
			random := rand.New(rand.NewPCG(1, 2))
			f.release("rc", 2*time.Second)
			time.Sleep(Period)
			f.flow(rate, 5*time.Minute, random)
			view := f.view()
			f.expect("the lines", []any{len(view.Storms), view.Storms[0].Kind(), strings.Fields(f.headline())[2:]},
				"[1 flow [500 ms 500 ms - - - - - - 100% ok]]")
			if release := view.Images[0].Release; !release.Steady || release.Open || release.Wait > release.Idle+8*time.Second {
				t.Errorf("at %v a second, the whole wait is %v: %s", rate, release.Wait, release.Parts())
			}

			burst := originapi.Report{Dated: time.Now()}
			for i := range 400 {
				burst.VMs = append(burst.VMs, f.guest(fmt.Sprint("burst", i), originapi.Spent{Origins: ages}))
			}
			f.report(1, burst)
			f.flow(rate, 3*time.Minute, random)
			var lines []string
			for _, storm := range f.view().Storms {
				lines = append(lines, fmt.Sprint(storm.Kind(), " ", storm.Guests >= 400 && !storm.Steady, " ", storm.Verdict()))
			}
			f.expect("with a storm in it", lines, "[flow false ok storm true slow: origins, only on host1:7401]")
		})
	}
}

func TestLaterJobsDoNotHideASlowStorm(t *testing.T) {
	watching(t, 2, func(f *fixture) {
		for i := range 2 * maxHeadlines {
			f.release(fmt.Sprint("rc", i), 0)
			f.evenStorm(map[int]originapi.Spent{1: {Disk: ages}}[i])
		}
		f.publish("unbooted")
		storms := f.view().Storms
		f.expect("the lines", []any{len(storms), storms[0].Image, storms[len(storms)-1].Image}, []any{maxHeadlines, "rc15", "rc1"})
		text := f.text()
		f.expect("booted images come first", strings.Index(text, "image rc0:") < strings.Index(text, "image unbooted:"), true)
		farm := Farm{View: f.view()}
		f.expect("one image", []any{farm.OnlyImage("rc2"), len(farm.Images), len(farm.Storms), farm.Storms[0].Image}, "[true 1 1 rc2]")
	})
}
