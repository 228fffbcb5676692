package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/swarm/grid"
	"swarmboot/test/must"
)

func fleet(size int) (members []grid.Member) {
	for i := range size {
		members = append(members, grid.Member{Addr: fmt.Sprintf("h%d:1", i), Rack: fmt.Sprint(i / 20)})
	}
	return members
}

// hearer applies updates as a host does that checked in with a roster.
type hearer struct {
	had  []grid.Member
	view map[string]grid.Member
	sent int // members
}

func (h *hearer) hear(updates []originapi.Update) {
	for _, update := range updates {
		h.sent += len(update.Members)
		for _, addr := range update.Gone {
			delete(h.view, addr)
		}
		for _, member := range slices.Concat(update.Members, update.Kept.Pick(h.had)) {
			h.view[member.Addr] = member
		}
	}
}

func (h *hearer) agreesWith(r *Roster) bool {
	listed := map[string]grid.Member{}
	for _, host := range r.Hosts() {
		listed[host.Addr] = host.Member
	}
	return maps.Equal(h.view, listed)
}

func TestAfterARestartAHostIsSentOnlyWhatHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, host := New(), hearer{had: fleet(2000), view: map[string]grid.Member{}}
		after := listenAs(t, r, originapi.Hello{Roster: originapi.SumRoster(host.had), Returning: true})
		returners := fleet(1999)
		returners[7].Mbit = 100
		for _, member := range returners {
			must.Pass(t, r.Join(originapi.Hello{Self: member, Returning: true}))
			host.hear(after(time.Millisecond))
		}
		must.Pass(t, r.Join(originapi.Hello{Self: grid.Member{Addr: "new:1"}}))
		r.Leave("h3:1", time.Now())
		host.hear(after(gatheringLull / 2))
		if len(host.view) != 2 || !host.view["h3:1"].Down {
			t.Errorf("while hosts returned it heard of %d, want the newcomer and the one that left", len(host.view))
		}
		host.hear(after(time.Second))
		if !host.agreesWith(r) || host.sent > 40 {
			t.Errorf("it was sent %d members for four changes, and knows %d of 2000", host.sent, len(host.view))
		}
	})
}

func TestAnyHostEndsWithTheOriginsRoster(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, r, all := rand.New(rand.NewPCG(seed, 0)), New(), fleet(60)
			host := hearer{had: all[random.IntN(60):], view: map[string]grid.Member{}}
			after, arrival := func(d time.Duration) []originapi.Update { time.Sleep(d); return nil }, random.IntN(100)
			for step := range 100 {
				if step == arrival {
					after = listenAs(t, r, originapi.Hello{Roster: originapi.SumRoster(host.had), Returning: seed%4 > 0})
				}
				member := all[random.IntN(60)]
				member.Mbit = random.IntN(8) / 7
				if r.Up(member.Addr) {
					r.Leave(member.Addr, time.Now())
				} else if !r.Forget(member.Addr) {
					must.Pass(t, r.Join(originapi.Hello{Self: member, Returning: random.IntN(4) > 0}))
				}
				host.hear(after(time.Duration(random.IntN(40)) * time.Millisecond))
			}
			host.hear(after(2 * time.Second))
			if !host.agreesWith(r) {
				t.Errorf("seed %d: the host has %v", seed, host.view)
			}
		})
	}
}
