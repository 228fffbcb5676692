package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"swarmboot/internal/platform/health"
)

// Bottleneck is a party that has held up boots in the last minute.
type Bottleneck struct {
	Party   Party    `json:"party"`
	Boots   int      `json:"boots"`
	Of      int      `json:"of"` // all the boots of that minute
	Hosts   int      `json:"hosts"`
	OfHosts int      `json:"of_hosts"` // all that had a boot
	Worst   []string `json:"worst"`    // the hosts with the most such boots, at most maxNamedHosts
	// Rate is for the origins and the peers: the most bytes a second that all hosts got from them, over any five seconds of that minute.
	Rate int64 `json:"rate,omitempty"`
}

// general tells a party's own trouble from that of a few hosts, whose slow links look like slow sources.
func (b Bottleneck) general() bool { return 2*b.Hosts > b.OfHosts }

// bottlenecks lists the worst first.
func (v View) bottlenecks(vms []*VM) []Bottleneck {
	since, recent, held := v.Taken.Add(-health.Memory), 0, map[Party]map[string]int{}
	booting := map[string]bool{}
	for _, vm := range vms {
		if vm.Boot <= 0 || vm.bootEnd().Before(since) {
			continue
		}
		recent, booting[vm.Host] = recent+1, true
		if party := vm.split().holdUp(); party != "" {
			if held[party] == nil {
				held[party] = map[string]int{}
			}
			held[party][vm.Host]++
		}
	}
	all := []Bottleneck{}
	for _, party := range farmParties {
		byHost := held[party]
		hosts := slices.SortedFunc(maps.Keys(byHost), func(a, b string) int { return cmp.Or(cmp.Compare(byHost[b], byHost[a]), naturally(a, b)) })
		b := Bottleneck{Party: party, Of: recent, Hosts: len(hosts), OfHosts: len(booting),
			Worst: hosts[:min(len(hosts), maxNamedHosts)], Rate: v.peakRate(party)}
		for _, boots := range byHost {
			b.Boots += boots
		}
		if b.Boots > 0 {
			all = append(all, b)
		}
	}
	slices.SortStableFunc(all, func(a, b Bottleneck) int { return cmp.Compare(b.Boots, a.Boots) })
	return all
}

func (v View) peakRate(party Party) (peak int64) {
	const window = 5 // samples, since a host's reports do not fall evenly into them
	samples := v.Samples[max(0, len(v.Samples)-int(health.Memory/Period)):]
	for i := range samples {
		var sum Sample
		for _, sample := range samples[max(0, i+1-window) : i+1] {
			sum = sum.Plus(1, sample)
		}
		peak = max(peak, map[Party]int64{Origins: sum.FromOrigins, Peers: sum.FromPeers}[party])
	}
	return peak / int64(window*Period/time.Second)
}

var holdUps = map[Party]string{
	Origins: "the origins", Peers: "other hosts", HostDisk: "their hosts' disks", Processors: "their hosts' processors", Node: "nodes that were paused or down",
}

// String is one sentence.
func (b Bottleneck) String() string {
	text := fmt.Sprintf("%d of the last minute's %s waited mostly for %s", b.Boots, english.Plural(b.Of, "boot", ""), holdUps[b.Party])
	if b.Rate > 0 {
		text += fmt.Sprintf(", which sent up to %.1f Mb/s in all", float64(b.Rate)*8/1e6)
	}
	text += "; on " + strings.Join(b.Worst, ", ")
	if more := b.Hosts - len(b.Worst); more > 0 {
		text += " and " + english.Plural(more, "more host", "")
	}
	return text
}
