package page

import (
	"fmt"
	"testing"
	"time"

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
