package page

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/swarm/grid"
)

func TestWhatIsUnfinishedLooksSoInABrowser(t *testing.T) {
	now := time.Now()
	vm := originapi.VM{Name: "job", Image: "rc", Attached: now, Boot: time.Hour, Booting: true}
	page := open(t, dashboard.New(madeUp{
		hosts:  []roster.Host{{Member: grid.Member{Addr: "host:7401", Down: true}, Reported: now, Report: originapi.Report{VMs: []originapi.VM{vm}}}},
		images: []catalog.Listing{{Record: store.Record{Name: "rc", Published: now}, Stage: catalog.Bootable}},
	}).View, "/")
	for selector, words := range map[string]string{"#release h2": "≥", "#release p": "Not seen to finish: 1. This is the wait so far",
		"#origins tbody": "awaits the rest of 1 upload", "#images": "until its publish ends"} {
		page.Await(fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, words))
	}
}

// N2631.
func TestNamesHaveRoomAtEveryWidth(t *testing.T) {
	now := time.Now()
	const image = "debian-13-nightly-20270110"
	vm := originapi.VM{Name: "integration-tests-48213", Image: image, Attached: now, Boot: time.Minute, Booting: true, WaitPeer: time.Second}
	page := open(t, dashboard.New(madeUp{
		hosts: []roster.Host{{Member: grid.Member{Addr: "10.200.100.100:7401"}, Reported: now,
			Report: originapi.Report{Hostname: "worker-17", VMs: []originapi.VM{vm}}}},
		images: []catalog.Listing{{Record: store.Record{Name: image, Published: now}, Held: true}},
	}).View, "/")
	awaitCount(page, "#booting tbody", 1)
	for _, width := range []int64{390, 800, 1024, 1180, 1181, 1280, 1920} {
		page.Do(chromedp.EmulateViewport(width, 900))
		cramped := page.Eval(`[...document.querySelectorAll(".vms a, .images a")].filter(a => a.getClientRects().length > 2).map(a => a.innerText)`)
		if cramped != "" {
			t.Errorf("at %d px these take over two lines: %s", width, cramped)
		}
		if *shots != "" {
			page.Screenshot(filepath.Join(*shots, fmt.Sprint("names-", width, ".png")))
		}
	}
}
