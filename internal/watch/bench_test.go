package watch

import (
	"fmt"
	"testing"
	"time"

	"swarmboot/internal/farm"
	"swarmboot/internal/grid"
	"swarmboot/internal/origin/roster"
)

// BenchmarkSample is an origin's work each second while 1,000 hosts boot two VMs each.
func BenchmarkSample(b *testing.B) {
	f := fixture{Roster: roster.New()}
	defer f.Close()
	addrs := make([]string, 1000)
	for i := range addrs {
		addrs[i] = addr(i)
		if err := f.Join(grid.Member{Addr: addrs[i], Rack: fmt.Sprint("rack", i/20)}); err != nil {
			b.Fatal(err)
		}
	}
	w := New(f)
	report := farm.Report{Started: time.Now(), VMs: []farm.VM{{Name: "a", Booting: true}, {Name: "b", Booting: true}}}
	for b.Loop() {
		for _, addr := range addrs {
			f.SetReport(addr, report)
		}
		w.sample()
	}
}
