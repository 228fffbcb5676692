package page

import (
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/swarm/grid"
)

func TestARefusedDiskAndARetryInABrowser(t *testing.T) {
	now := time.Now()
	failed := originapi.VM{Name: "job", Image: "rc", Attached: now.Add(-time.Minute), Outcome: originapi.JobFailed}
	retry := originapi.VM{Name: "job", Image: "rc", Attached: failed.Attached, Resumed: now, Boot: time.Second, Reads: 1, WaitNode: 4 * time.Second}
	watcher := dashboard.New(madeUp{
		hosts: []roster.Host{{Member: grid.Member{Addr: "host:7401"}, Reported: now,
			Report: originapi.Report{VMs: []originapi.VM{retry, {Name: "damaged", Refused: true}}, Detached: []originapi.VM{failed}}}},
		images: []catalog.Listing{{Record: store.Record{Name: "rc"}, Held: true}, {Record: store.Record{Name: "next", Digest: piece.Name{1}}, Stage: catalog.Bootable}},
	})
	page := open(t, watcher.View, "/?q=job")
	first := page.Eval(`document.querySelector("time").innerText`)
	page.Await(`document.querySelector("time").innerText != "` + first + `"`) // an update matches rows by their keys
	awaitCount(page, "#found tbody", 2)
	awaitCount(page, "#images tbody", 2)
	for selector, words := range map[string]string{"#failing": "refuses its disk",
		"#images": "1, 1 cut short", "#images tbody": "bootable", "#found": "its job failed", "#slowest": "stalled for 4 s"} {
		page.Await(`document.querySelector("` + selector + `").innerText.includes("` + words + `")`)
	}
}
