package sim

import (
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// emptied is an origin that is back with an empty disk.
type emptied struct{ server }

func (e emptied) requested(c *conn, m *wire.Message) {
	if m.Kind == wire.Ask {
		c.Send(&wire.Message{Kind: wire.Refuse, Name: m.Name})
	} else {
		e.server.requested(c, m)
	}
}

// N760, N862 and N1020: one origin is near and the other 120 ms away, and eleven guests of one host have the promised load.
func TestReadsMeetTheirDeadlineBesideANearAndAFarOrigin(t *testing.T) {
	const hosts, guests, begin = 4, 11, 2 * time.Second
	for name, fail := range map[string]func(*Farm){
		"near paused":  func(f *Farm) { f.Pause(hosts) },
		"near crawls":  func(f *Farm) { f.Slow(hosts, 250e3) },
		"near emptied": func(f *Farm) { f.origins[0].server = emptied{f.origins[0].server} },
		"both full":    func(f *Farm) { f.Slow(hosts, guests*4.3e6/2); f.Slow(hosts+1, guests*4.3e6/2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			link := Machine{Rate: 120e6}
			f := New(Config{Seed: 1, Hosts: hosts, RackSize: hosts, Origins: 2, Host: link, Origin: link, RoundTrip: time.Millisecond})
			f.origins[1].Distance = 120 * time.Millisecond
			f.At(begin, func() { fail(f) })
			var last uint32
			for n := range 16 * guests {
				f.Boot(Boot{VM: uint32(1 + n/16), Start: begin, Next: func() (read Read, _ bool) {
					read.Pieces = make([]piece.Ref, 5)
					for i := range read.Pieces {
						last++
						read.Pieces[i] = Piece(last, 63<<10)
					}
					return read, f.now < begin+6*time.Second
				}})
			}
			var worst time.Duration
			for _, boot := range f.Run(time.Minute, 0).Boots {
				worst = max(worst, boot.SlowestRead)
			}
			if t.Log("the slowest read took", worst); worst > 2*time.Second {
				t.Error("want at most 2 s")
			}
		})
	}
}
