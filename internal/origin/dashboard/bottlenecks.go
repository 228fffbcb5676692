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
	OfHosts int      `json:"of_hosts"` // all that had a boot at the same time as those
	Worst   []string `json:"worst"`    // the hosts with the most such boots, at most maxNamedHosts
	// Rate is for the origins and the peers: the bytes a second that all hosts got from them during those boots.
	Rate int64 `json:"rate,omitempty"`
}

// general tells a party's own trouble from that of a few hosts, whose slow links look like slow sources.
func (b Bottleneck) general() bool { return 2*b.Hosts > b.OfHosts }

// bottlenecks lists the worst first.
func (v View) bottlenecks(vms []*VM) []Bottleneck {
	var recent []*VM
	held := map[Party][]*VM{}
	for _, vm := range vms {
		if vm.Boot > 0 && v.Taken.Sub(vm.bootEnd()) <= health.Memory {
			party := vm.split().holdUp()
			recent, held[party] = append(recent, vm), append(held[party], vm)
		}
	}
	all := []Bottleneck{}
	for _, party := range farmParties {
		if len(held[party]) > 0 {
			all = append(all, v.bottleneck(party, held[party], recent))
		}
	}
	slices.SortStableFunc(all, func(a, b Bottleneck) int { return cmp.Compare(b.Boots, a.Boots) })
	return all
}

func (v View) bottleneck(party Party, held, recent []*VM) Bottleneck {
	from, to, boots, booting := held[0].began, held[0].began, map[string]int{}, map[string]bool{}
	for _, vm := range held {
		from, to = min(from, vm.began), max(to, vm.bootEnd().UnixNano())
		boots[vm.Host]++
	}
	for _, vm := range recent {
		if vm.began <= to && vm.bootEnd().UnixNano() >= from {
			booting[vm.Host] = true
		}
	}
	hosts := slices.SortedFunc(maps.Keys(boots), func(a, b string) int { return cmp.Or(cmp.Compare(boots[b], boots[a]), naturally(a, b)) })
	traffic := v.meanBetween(time.Unix(0, from), time.Unix(0, to))
	return Bottleneck{Party: party, Boots: len(held), Of: len(recent), Hosts: len(hosts), OfHosts: len(booting), Worst: hosts[:min(len(hosts), maxNamedHosts)],
		Rate: map[Party]int64{Origins: traffic.FromOrigins, Peers: traffic.FromPeers}[party]}
}

// meanBetween returns the bytes that hosts received in an average second between two times. Reports lag by a sample.
func (v View) meanBetween(from, to time.Time) Sample {
	var sum Sample
	var count int64
	for i, sample := range v.Samples {
		if began := v.Taken.Add(-time.Duration(len(v.Samples)-i) * Period); began.After(from) && !began.After(to) {
			sum, count = sum.Plus(1, sample), count+1
		}
	}
	return Sample{FromPeers: sum.FromPeers / max(1, count), FromOrigins: sum.FromOrigins / max(1, count)}
}

var holdUps = map[Party]string{
	Origins: "the origins", Peers: "other hosts", HostDisk: "their hosts' disks", Processors: "their hosts' processors", Node: "nodes that were paused or down",
}

// String is one sentence.
func (b Bottleneck) String() string {
	text := fmt.Sprintf("%d of the last minute's %s waited mostly for %s", b.Boots, english.Plural(b.Of, "boot", ""), holdUps[b.Party])
	if b.Rate > 0 {
		text += fmt.Sprintf(", which sent %.1f Mb/s meanwhile", float64(b.Rate)*8/1e6)
	}
	text += "; on " + strings.Join(b.Worst, ", ")
	if more := b.Hosts - len(b.Worst); more > 0 {
		text += " and " + english.Plural(more, "more host", "")
	}
	return text
}
