package page

import (
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/grid"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/seed"
	"swarmboot/internal/watch"
)

var save = flag.String("save", "", "write the page of 1,000 made-up hosts to this file")

type madeUp []roster.Host

func (m madeUp) Hosts() []roster.Host { return m }
func (madeUp) Stats() seed.Stats      { return seed.Stats{} }

// largeFarm has 1,000 hosts with two VMs each. Its eighth rack is missing, and five hosts are slow.
func largeFarm() *watch.Watcher {
	hosts := make(madeUp, 1000)
	watcher, now := watch.New(hosts), time.Now()
	addr := func(i int) string { return fmt.Sprintf("10.0.%d.%d:7401", i/20, 1+i%20) }
	for i := range hosts {
		h := roster.Host{Member: grid.Member{Addr: addr(i), Rack: fmt.Sprint("rack", i/20), Down: i/20 == 7}, Since: now, Reported: now}
		h.Report = farm.Report{Started: now, FromPeers: 3e8, FromOrigins: 1e6, Suspects: []string{addr(i/200*200 + 3)}}
		for j := range 2 {
			h.Report.VMs = append(h.Report.VMs, farm.VM{Name: fmt.Sprint("job-", 2*i+j), Image: "rc", Attached: now, Booting: i%3 == 0,
				Boot: time.Duration(4000+i*7%3000) * time.Millisecond, WaitPeer: time.Second, WaitOrigin: time.Second / 5})
		}
		hosts[i] = h
	}
	return watcher
}

func get(t testing.TB, view func(farm.WatchQuery) watch.View, target string) string {
	t.Helper()
	reply := httptest.NewRecorder()
	Handler("origin:7400", view)(reply, httptest.NewRequest(http.MethodGet, target, nil))
	if reply.Code != http.StatusOK {
		t.Fatalf("status %d: %s", reply.Code, reply.Body)
	}
	return reply.Body.String()
}

func TestAThousandHostsAreSquaresAndNotRows(t *testing.T) {
	page := get(t, largeFarm().View, "/")
	for text, want := range map[string]int{`class="rack"`: 50, `title="10.0.`: 1000, `class="missing" title`: 20, `class="slow" title`: 5, "and 15 more": 1} {
		if got := strings.Count(page, text); got != want {
			t.Errorf("%s appears %d times, not %d", text, got, want)
		}
	}
	if rows := strings.Count(page, "<tr>"); rows > 30 {
		t.Errorf("the page has %d rows", rows)
	}
	if *save != "" {
		if err := os.WriteFile(*save, []byte(page), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

func TestUsersTextStaysText(t *testing.T) {
	const text = `"><marquee>`
	vm := watch.VM{VM: farm.VM{Name: text, Image: text}, Host: text}
	view := watch.View{Hosts: []watch.Host{{Addr: text, Rack: text, State: watch.Slow, Why: text}},
		Booting: []watch.VM{vm}, Named: []watch.VM{vm}, Images: []watch.Image{{Name: text, Slowest: []watch.VM{vm}}}}
	page := get(t, func(farm.WatchQuery) watch.View { return view }, "/?vm=%22%3E%3Cmarquee%3E")
	if strings.Contains(page, "<marquee") || !strings.Contains(page, "VM &#34;&gt;&lt;marquee&gt;") {
		t.Error(page)
	}
}

func TestAnEmptyPageReloadsUnlessPaused(t *testing.T) {
	view := watch.New(madeUp{}).View
	for target, want := range map[string]bool{"/": true, "/?paused": false} {
		if page := get(t, view, target); strings.Contains(page, "refresh") != want || !strings.Contains(page, "No host has checked in") {
			t.Errorf("%s gave %s", target, page)
		}
	}
}

func TestTrafficChartStartsJustBeforeTheStorm(t *testing.T) {
	samples := make([]watch.Sample, 300)
	samples[251] = watch.Sample{FromPeers: 8e6, FromOrigins: 2e6}
	chart := trafficChart(samples)
	if chart.Span != 51*time.Second || !strings.HasPrefix(chart.Peers, "0.0,120.0 10.0,120.0 20.0,0.0 ") || !strings.Contains(chart.Origins, " 20.0,90.0 ") {
		t.Errorf("%+v", chart)
	}
}

func BenchmarkPageOfAThousandHosts(b *testing.B) {
	view := largeFarm().View
	for b.Loop() {
		get(b, view, "/")
	}
}
