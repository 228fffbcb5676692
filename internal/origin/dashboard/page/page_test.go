package page

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/pieceserver"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/browsertest"
)

var shots = flag.String("shots", "", "write screenshots of 1,000 made-up hosts to this folder")

type madeUp struct {
	hosts  []roster.Host
	images []catalog.Listing
}

func (m madeUp) Hosts() []roster.Host                           { return m.hosts }
func (madeUp) Unheld(catalog.Receipt) ([]catalog.Listing, bool) { return nil, false }

func (m madeUp) Images() []catalog.Listing { return m.images }
func (madeUp) Addr() string                { return "origin1:7400" }
func (madeUp) Stats() pieceserver.Stats    { return pieceserver.Stats{Bytes: 6e8} }
func (madeUp) Health() dashboard.Health    { return dashboard.Health{FreeBytes: 8e11, StoreBytes: 3e10} }
func (madeUp) Others() []dashboard.Origin {
	return []dashboard.Origin{{Addr: "origin2:7400", Up: true, HostsUp: 980, Health: dashboard.Health{
		FreeBytes: 8e11, StoreBytes: 2e10, Images: []string{"rc-41", "rc-42"}, Lacking: 1, CopyLag: time.Minute}}}
}

// largeFarm has 1,000 hosts with two VMs each. Its eighth rack is missing, five hosts are slow, and one is faulty.
func largeFarm() *dashboard.Watcher {
	m, now := madeUp{hosts: make([]roster.Host, 1000)}, time.Now()
	for i, tags := range [][]string{{"stable"}, {"nightly"}, nil} {
		m.images = append(m.images, catalog.Listing{Held: true, Tags: tags,
			Record: store.Record{Name: fmt.Sprint("rc-", 41+i), Size: 3e10, Published: now.Add(time.Duration(i-2)*time.Hour - time.Minute)}})
	}
	watcher := dashboard.New(m)
	now = time.Now()
	addr := func(i int) string { return fmt.Sprintf("10.0.%d.%d:7401", i/20, 1+i%20) }
	for i := range m.hosts {
		rack := fmt.Sprint("frankfurt-building-2-hall-3-test-farm-rack-", i/20)
		h := roster.Host{Member: grid.Member{Addr: addr(i), Rack: rack, Down: i/20 == 7}, Since: now, Reported: now}
		h.Report = originapi.Report{Hostname: fmt.Sprint("host", i), Started: now, FromPeers: 3e8, FromOrigins: 1e6, Suspects: []string{addr(i/200*200 + 3)},
			Images: map[string]originapi.WarmState{"rc-42": originapi.WarmDone, "rc-43": []originapi.WarmState{originapi.WarmDone, originapi.WarmPending}[i%2]}}
		for j := range 2 {
			h.Report.VMs = append(h.Report.VMs, originapi.VM{Name: fmt.Sprint("job-", 2*i+j), Image: "rc-42", Attached: now, Booting: i%3 == 0, ReadMax: time.Second / 9,
				Boot: time.Duration(4000+i*7%3000) * time.Millisecond, WaitPeer: time.Second, WaitOrigin: time.Second / 5})
		}
		if i == 45 {
			h.Report.Problem, h.Report.FailedWrites = "the disk of /var/lib/swarmboot is full", 3
			h.Report.VMs[0].FailedWrites, h.Report.VMs[0].Failure = 3, "no space left on device"
		}
		m.hosts[i] = h
	}
	return watcher
}

func get(t testing.TB, view func(originapi.WatchQuery) dashboard.View, target string) string {
	t.Helper()
	reply := httptest.NewRecorder()
	Handler(view).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, target, nil))
	if reply.Code != http.StatusOK {
		t.Fatalf("status %d: %s", reply.Code, reply.Body)
	}
	return reply.Body.String()
}

func open(t *testing.T, view func(originapi.WatchQuery) dashboard.View, target string) browsertest.Page {
	server := httptest.NewServer(Handler(view))
	t.Cleanup(server.Close)
	return browsertest.Open(t, server.URL+target)
}

func awaitCount(page browsertest.Page, selector string, want int) {
	page.Await(fmt.Sprintf("document.querySelectorAll(%q).length == %d", selector, want))
}

// renderOnce answers each address as it did the first time. Under the race detector, a long list can take longer than the page waits.
func renderOnce(handler http.Handler) http.HandlerFunc {
	var replies sync.Map
	return func(w http.ResponseWriter, r *http.Request) {
		render, _ := replies.LoadOrStore(r.URL.String(), sync.OnceValue(func() *httptest.ResponseRecorder {
			reply := httptest.NewRecorder()
			handler.ServeHTTP(reply, r)
			return reply
		}))
		reply := render.(func() *httptest.ResponseRecorder)()
		maps.Copy(w.Header(), reply.Header())
		w.WriteHeader(reply.Code)
		_, _ = w.Write(reply.Body.Bytes()) // the page may have given up
	}
}

func TestAThousandHostsInABrowser(t *testing.T) {
	server := httptest.NewServer(renderOnce(Handler(largeFarm().View)))
	t.Cleanup(server.Close)
	page := browsertest.Open(t, server.URL)
	for selector, want := range map[string]int{".rack": 50, ".rack i": 1000, ".rack .missing": 20, ".rack .slow": 5, ".rack .faulty": 1,
		"#troubled tbody": 26, "#failing tbody": 15, "#origins tbody": 2, "#images .tag": 2, "#booting tbody": 10} {
		awaitCount(page, selector, want)
	}
	page.Await(`document.querySelector("#failing tbody").innerText.includes("no space left")`)
	images := page.Eval(`[...document.querySelectorAll("#images tbody")].map(row => row.innerText.replace(/\s+/g, " ")).join("|")`)
	for _, want := range []string{"rc-43 1 minute ago origin1:7400 490 of 980 hosts, 490 under way 0 0 0", "|rc-42 nightly 1 hour ago origin1:7400, origin2:7400 980 of 980 hosts 2000 654 1332, 14 on missing hosts "} {
		if !strings.Contains(images, want) {
			t.Errorf("%q is not in %q", want, images)
		}
	}
	for _, width := range []int64{390, 800, 1030, 1190, 1280} {
		page.Do(chromedp.EmulateViewport(width, 900))
		if cut := page.Eval(`[...document.querySelectorAll("html, .list, td, .rack")].find(e => e.scrollWidth > e.clientWidth)?.outerHTML`); cut != "undefined" {
			t.Errorf("at %d px this does not fit: %.300s", width, cut)
		}
		if *shots != "" {
			page.Screenshot(filepath.Join(*shots, fmt.Sprint(width, ".png")))
		}
	}

	page.Do(chromedp.SendKeys(chromedp.CSS("#find"), "JOB-1999"))
	page.Await(`document.querySelector("#found .vms")?.tBodies.length == 1 && document.activeElement.id == "find"`)
	page.Eval(`document.querySelector(".rack .faulty").click()`)
	page.Await(`document.querySelector("#found .hosts")?.innerText.includes("host45")`)
	page.Eval(`document.querySelector("#slowest h2 a").click()`)
	awaitCount(page, "#found .vms tbody", 2000)
	t.Logf("an update of 2,000 listed VMs takes %s ms", timeUpdate(page))
	page.Eval(`document.querySelector('#found [href="?"]').click()`)
	awaitCount(page, "#found", 0)
	t.Logf("an update takes %s ms", timeUpdate(page))
}

func timeUpdate(page browsertest.Page) string {
	page.Eval(`(async () => { 
		window.took = 0;
		const {update} = await import("./page.js"), start = performance.now();
		await update();
		document.body.offsetHeight;
		took = performance.now() - start;
	})()`)
	page.Await("took > 0")
	return page.Eval("Math.round(took)")
}

func TestUpdatesKeepTheSelectionAndTheFocus(t *testing.T) {
	var round atomic.Int32
	page := open(t, func(originapi.WatchQuery) (v dashboard.View) {
		for _, name := range [][]string{{"a", "b", "c"}, {"d", "c", "b", "a"}, {"b", "a", "e", "c"}}[round.Load()] {
			v.Booting = append(v.Booting, dashboard.VM{VM: originapi.VM{Name: name, Boot: time.Duration(round.Load()+1) * time.Second}, Host: "host-" + name})
		}
		if round.Load() == 1 {
			v.Hosts = []dashboard.Host{{Addr: "gone:1", State: dashboard.Missing, Why: "silent"}}
		}
		return v
	}, "/")
	page.Eval(`(document.querySelector('[href="?q=c"]').focus(), getSelection().selectAllChildren(document.querySelector('[href="?q=host-c"]')))`)
	for _, want := range []string{"d 2.0 s,c 2.0 s,b 2.0 s,a 2.0 s", "b 3.0 s,a 3.0 s,e 3.0 s,c 3.0 s"} {
		round.Add(1)
		page.Await(fmt.Sprintf(`[...document.querySelectorAll("#booting tbody tr")].map(r => r.cells[0].innerText + " " + r.cells[4].innerText).join() == %q`, want))
		if kept := page.Eval(`getSelection() + " " + document.activeElement.innerText.slice(0, 9)`); kept != "host-c c" {
			t.Fatalf("the selection and the focus are %q", kept)
		}
	}
}

func TestUsersTextStaysText(t *testing.T) {
	const text = `"><marquee>`
	vm := dashboard.VM{VM: originapi.VM{Name: text, Image: text, FailedReads: 1, Failure: text}, Host: text, Hostname: text}
	vms := []dashboard.VM{vm}
	tally := dashboard.Tally{Boots: 1, Slowest: vms}
	view := dashboard.View{Hosts: []dashboard.Host{{Addr: text, Name: text, Rack: text, State: dashboard.Slow, Why: text}}, Booting: vms, Found: vms, Failing: vms,
		Origins: []dashboard.Origin{{Addr: text, Health: dashboard.Health{Problems: []string{text}}}},
		Images:  []dashboard.Image{{Name: text, Tags: []string{text}, Origins: []string{text}, Tally: tally, Storms: []dashboard.Storm{{Tally: tally}, {Tally: tally}}}}}
	page := get(t, func(originapi.WatchQuery) dashboard.View { return view }, "/?q=%22%3E%3Cmarquee%3E")
	if strings.Contains(page, "<marquee") || !strings.Contains(page, "“&#34;&gt;&lt;marquee&gt;”") {
		t.Error(page)
	}
}

func TestAnEmptyFarmSaysWhatToDo(t *testing.T) {
	for _, command := range []string{"swarmboot node", "swarmboot publish"} {
		if !strings.Contains(get(t, dashboard.New(madeUp{}).View, "/"), command) || strings.Contains(get(t, largeFarm().View, "/"), command) {
			t.Errorf("only an empty farm should suggest %q", command)
		}
	}
}

func TestTrafficChartStartsJustBeforeTheStorm(t *testing.T) {
	samples := make([]dashboard.Sample, 300)
	samples[251] = dashboard.Sample{FromPeers: 8e6, FromOrigins: 2e6}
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
