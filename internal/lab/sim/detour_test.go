package sim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/lab/sim"
)

// Three sites have two racks of six hosts each. The origins are at the first site.
const siteHosts, allHosts = 12, 3 * siteHosts

func threeSites() *sim.Farm {
	farm := &shape.Farm{Origins: make([]shape.Machine, 2)}
	for site := range 3 {
		farm.Sites = append(farm.Sites, shape.Site{Name: fmt.Sprint("site", site), RoundTrip: time.Duration(min(site, 1)) * 4 * ms})
		for rack := 2 * site; rack < 2*site+2; rack++ {
			farm.Racks = append(farm.Racks, shape.Rack{Name: fmt.Sprint("rack", rack), Site: site})
			for range siteHosts / 2 {
				farm.Hosts = append(farm.Hosts, shape.Machine{Site: site, Rack: rack})
			}
		}
	}
	return sim.New(sim.Config{Seed: 1, Shape: farm, Host: sim.Machine{Rate: gigabit}, Origin: sim.Machine{Rate: gigabit}, RoundTrip: ms})
}

// bootEverywhere has a guest on each host read the same pieces and some of its own, which takes about 3 s, while paths are lost.
func bootEverywhere(t *testing.T, at time.Duration, lost func(host, other int) bool) (slowestBoot, slowestRead time.Duration, fromOrigins int64) {
	t.Helper()
	const depth, reads = 16, 30
	f := threeSites()
	f.At(at, func() {
		for host := range allHosts {
			for other := range allHosts + 2 {
				if lost(host, other) {
					f.Sever(host, other)
				}
			}
		}
	})
	for slot := range allHosts * depth {
		host, done := slot/depth, 0
		f.Boot(sim.Boot{Host: host, VM: 1, Start: time.Second, Next: func() (sim.Read, bool) {
			done++
			number := slot%depth*reads + done
			if done%10 == 0 {
				number += (1 + host) * depth * reads
			}
			return sim.Read{Think: 100 * ms, Pieces: []piece.Ref{sim.Piece(uint32(number), pieceSize)}}, done <= reads
		}})
	}
	result := f.Run(time.Minute, 0)
	for _, boot := range result.Boots {
		if !boot.Finished {
			t.Fatalf("the guest on host %d never booted", boot.Host)
		}
		slowestBoot, slowestRead = max(slowestBoot, boot.Took), max(slowestRead, boot.SlowestRead)
	}
	return slowestBoot, slowestRead, result.OriginsSent
}

// N3080: hosts that had lost only their path to the origins read late, and a whole site hung.
func TestReadsGoRoundALostPathToTheOrigins(t *testing.T) {
	soundBoot, _, soundBytes := bootEverywhere(t, 0, func(int, int) bool { return false })
	for name, lost := range map[string]func(host, other int) bool{
		"a host": func(host, other int) bool { return host == 0 && other >= allHosts },
		"a rack": func(host, other int) bool { return host < siteHosts/2 && other >= allHosts },
		"a site": func(host, other int) bool { return host >= 2*siteHosts && other >= allHosts },
		"a site that reaches only another such site": func(host, other int) bool {
			return host >= siteHosts && other >= allHosts || host >= 2*siteHosts && other < siteHosts
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, at := range []time.Duration{500 * ms, 1110 * ms, 2230 * ms} {
				boot, read, bytes := bootEverywhere(t, at, lost)
				slower, copies := float64(boot)/float64(soundBoot), float64(bytes)/float64(soundBytes)
				t.Logf("the slowest read took %v, the slowest boot %.2f times as long, and the origins sent %.2f times as much", read, slower, copies)
				if read > 2*time.Second || slower > 1.5 || copies > 1.2 {
					t.Error("want at most 2 s, 1.5 times and 1.2 times")
				}
			}
		})
	}
}

// One host in the farm can reach the origins, and each of the others can reach only a random half of the rest.
func TestReadsMeetTheirDeadlineWhileAnyChainLeadsToAnOrigin(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 4))
		_, read, _ := bootEverywhere(t, 1110*ms, func(host, other int) bool {
			return other >= allHosts && host != int(seed) || other < host && random.IntN(2) == 0
		})
		if t.Log("the slowest read took", read); read > 2*time.Second {
			t.Error("want at most 2 s")
		}
	}
}
