package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
)

// A host whose own link has crawled is used to slow answers. It must not stay patient once the link is mended.
func TestReadsMeetTheirDeadlineAfterTheHostsOwnLinkCrawled(t *testing.T) {
	t.Parallel()
	const hosts, crawl = 10, 20 * time.Second
	for seed := range uint64(4) {
		r := rand.New(rand.NewPCG(seed, 9))
		link := Machine{Rate: 120e6}
		f := New(Config{Seed: seed, Hosts: hosts, RackSize: 4, Origins: 2, Host: link, Origin: link, RoundTrip: time.Millisecond})
		failedAt := time.Hour
		f.At(time.Second, func() { f.Slow(0, 250e3) })
		f.At(time.Second+crawl, func() {
			f.Repair(0)
			drained := max(f.hosts[0].down.use(f.now, 0), f.hosts[0].up.use(f.now, 0))
			f.at(drained+2*time.Second, func() {
				failedAt = f.now
				f.Pause(1)
				f.Pause(hosts + int(seed%2))
			})
		})
		var last uint32
		fresh := func(count int) (refs []piece.Ref) {
			for range count {
				last++
				refs = append(refs, Piece(last, 32<<10))
			}
			return refs
		}
		var worst time.Duration
		for range 16 {
			think, asked := time.Duration(100+r.IntN(400))*time.Millisecond, time.Duration(-1)
			f.Boot(Boot{Host: 0, VM: 1, Start: 100 * time.Millisecond, Next: func() (Read, bool) {
				if asked >= failedAt {
					worst = max(worst, f.now-asked)
				}
				asked = f.now + think
				return Read{Think: think, Pages: fresh(r.IntN(3)), Pieces: fresh(8)}, f.now < failedAt+30*time.Second
			}})
		}
		if f.Run(10*time.Minute, 0); worst == 0 || worst > 2*time.Second {
			t.Errorf("seed %d: the slowest read took %v", seed, worst)
		}
	}
}
