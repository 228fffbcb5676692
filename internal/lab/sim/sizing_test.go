package sim_test

import (
	"testing"
	"time"

	"swarmboot/internal/lab/sim"
)

// smallRacks is a farm in racks of four, in which most pieces pass through two relays.
func smallRacks(hosts int, host, origin sim.Machine) *loaded { return inRacks(hosts, 4, host, origin) }

func inRacks(hosts, rack int, host, origin sim.Machine) *loaded {
	l := &loaded{Farm: sim.New(sim.Config{Seed: 1, Hosts: hosts, RackSize: rack, Origins: 2, Host: host, Origin: origin, RoundTrip: ms})}
	l.At(6*time.Second, func() { l.over = true })
	return l
}

// keepsDeadline puts the largest promised load on each of the hosts, each with pieces of its own.
func (l *loaded) keepsDeadline(t *testing.T, hosts ...int) {
	t.Helper()
	var slowest []func(sim.Result) time.Duration
	for _, host := range hosts {
		slowest = append(slowest, l.guest(host, 16, func() sim.Read { return sim.Read{Pieces: l.fresh(10), Ahead: l.fresh(l.ahead)} }))
	}
	result, worst := l.Run(time.Minute, 0), time.Duration(0)
	for _, of := range slowest {
		worst = max(worst, of(result))
	}
	if t.Log("the slowest read took", worst); worst == 0 || worst > 2*time.Second {
		t.Error("want at most 2 s")
	}
}

// Each guest has 5 MB/s of its host's link. Relaying would take over half of that.
func TestRelayingLeavesGuestsTheirLink(t *testing.T) {
	t.Parallel()
	smallRacks(8, sim.Machine{Rate: 5e6}, sim.Machine{Rate: gigabit}).keepsDeadline(t, 0, 1, 2, 3, 4, 5, 6, 7)
}

func TestReadsMeetTheirDeadlineFarFromTheOrigins(t *testing.T) {
	t.Parallel()
	smallRacks(8, sim.Machine{Rate: gigabit}, sim.Machine{Rate: gigabit, Distance: 300 * ms}).keepsDeadline(t, 0, 1, 2, 3, 4, 5, 6, 7)
}

// The host without a guest is sent all that the others turn away, and each guest's read-ahead guesses half as much again.
func TestGuestsKeepTheirLinksBesideAnIdleHostAndAFault(t *testing.T) {
	const hosts = 10
	for name, fail := range map[string]func(*loaded){
		"nothing fails":    func(*loaded) {},
		"an origin pauses": func(l *loaded) { l.Pause(hosts) },
		"a host crawls":    func(l *loaded) { l.Slow(0, crawl) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := smallRacks(hosts, sim.Machine{Rate: 5e6}, sim.Machine{Rate: gigabit})
			l.ahead = 5
			l.At(start+50*ms, func() { fail(l) })
			l.keepsDeadline(t, 1, 2, 3, 4, 5, 6, 7, 8, 9)
		})
	}
}

func TestManyGuestsOfOneHostMeetTheirDeadlineFarFromTheOrigins(t *testing.T) {
	for _, distance := range []time.Duration{120 * ms, 300 * ms} {
		t.Run(distance.String(), func(t *testing.T) {
			t.Parallel()
			smallRacks(4, sim.Machine{Rate: gigabit}, sim.Machine{Rate: gigabit, Distance: distance}).keepsDeadline(t, make([]int, 11)...)
		})
	}
}

// Any two machines are 100 ms apart.
func TestReadsMeetTheirDeadlineInAScatteredFarm(t *testing.T) {
	t.Parallel()
	apart := sim.Machine{Rate: gigabit, Distance: 50 * ms}
	smallRacks(8, apart, apart).keepsDeadline(t, 0, 1, 2, 3, 4, 5, 6, 7)
}

// All other hosts of the guests' rack crawl, which is under a tenth of the farm, and so does an origin.
func TestReadsMeetTheirDeadlineInACrawlingRack(t *testing.T) {
	t.Parallel()
	const hosts, rack = 100, 10
	l := inRacks(hosts, rack, sim.Machine{Rate: 20e6}, sim.Machine{Rate: gigabit})
	l.At(start+50*ms, func() {
		for n := range rack - 1 {
			l.Slow(n, crawl)
		}
		l.Slow(hosts, crawl)
	})
	l.keepsDeadline(t, rack-1, rack-1, rack-1)
}
