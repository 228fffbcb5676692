package dashboard

import (
	"fmt"
	"testing"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/swarm/grid"
)

// BenchmarkSample is an origin's work each second while 1,000 hosts boot two VMs each.
func BenchmarkSample(b *testing.B) {
	f := fixture{Roster: roster.New()}
	defer f.Close()
	addrs := make([]string, 1000)
	for i := range addrs {
		addrs[i] = addr(i)
		if err := f.Join(originapi.Hello{Self: grid.Member{Addr: addrs[i], Rack: fmt.Sprint("rack", i/20)}}); err != nil {
			b.Fatal(err)
		}
	}
	w := New(f)
	report := originapi.Report{Started: time.Now(), VMs: []originapi.VM{{Name: "a", Booting: true}, {Name: "b", Booting: true}}}
	for b.Loop() {
		for _, addr := range addrs {
			f.SetReport(addr, 1, report)
		}
		w.sample()
	}
}
