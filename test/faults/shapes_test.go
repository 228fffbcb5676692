package faults

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
)

// Hosts measure their links only in their first seconds, and only while they have processors to spare. So no other farm may start beside this one (N3901).
func TestASlowHostGivesUpItsShareAndRemembersThat(t *testing.T) {
	rigtest.NeedRoot(t)
	f := newFarm(t, "gen:64MiB", rig.Config{Hosts: 5, Namespaces: true, HostMbit: 600,
		Network: shape.Network{Links: []shape.Link{{Mbit: 10, Target: "host0"}}}})
	slow, fast := f.Hosts[0], f.Hosts[1:]
	f.up()
	f.until("the fast hosts share all pieces among themselves", func() bool {
		sum := 0.0
		for _, m := range fast {
			sum += f.status(m).Share
		}
		return sum == 1 && f.status(slow).Share == 0
	})
	f.boot(fast, scan(16*mib))

	f.must(slow.Only().Stop(), f.Origins.Stop(), fast.Stop(), slow.Only().Start())
	f.await(slow.Only(), 1)
	if status := f.status(slow); status.Mbit == 0 || status.Share != 0 {
		t.Errorf("after a restart it knows a speed of %d Mb/s, and has a share of %.2f", status.Mbit, status.Share)
	}
}

func TestASiteKeepsToItselfUntilItHasNoOtherSource(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "gen:128MiB", rig.Config{Hosts: 4, NodeFlags: []string{noFill}})
	east, west := f.Hosts[:2], f.Hosts[2:]
	for site, machines := range map[string]rig.Group{"east": {east[0], east[1], f.Origins[0]}, "west": {west[0], west[1], f.Origins[1]}} {
		for _, m := range machines {
			m.Flags = []string{"--site", site}
		}
	}
	sent := func(hosts rig.Group) int64 { return f.status(hosts[0]).Sent + f.status(hosts[1]).Sent }
	f.up()

	f.boot(east, scan(64*mib))
	var view dashboard.Farm
	out, err := f.admin("farm", "--json")
	f.must(err, json.Unmarshal([]byte(out), &view))
	fromOrigin := map[string]int64{}
	for _, origin := range view.Origins {
		fromOrigin[origin.Addr] = origin.Bytes
	}
	// On a busy machine, a late read may also ask the far origin.
	if own, far := fromOrigin[f.Origins[0].Addr], fromOrigin[f.Origins[1].Addr]; far >= own/4 || sent(west) > 0 {
		t.Errorf("the east took %d bytes from its own origin, %d from the west's, and %d from its hosts", own, far, sent(west))
	}

	f.must(f.Origins[1].Only().Kill())
	f.boot(west, scan(mib))
	if f.status(west[0]).FromOrigins+f.status(west[1]).FromOrigins == 0 {
		t.Error("a site that lost its origin did not turn to the other")
	}
	f.must(f.Origins[0].Only().Kill())
	f.bootStale(west, scan(64*mib))
}

func TestHostsAgreeAfterMovingBetweenSitesAndRacksUnderGuests(t *testing.T) {
	t.Parallel()
	f := newFarm(t, "gen:64MiB", rig.Config{Hosts: 5, NodeFlags: []string{noFill}})
	f.up()
	sites := []string{"east", "west", "east", "lone"}
	for i, site := range sites {
		guests := f.launch(f.Hosts, scan(int64(i+1)*8*mib))
		guests.underWay()
		host, origin := f.Hosts[i], f.Origins[i%2]
		host.Flags, origin.Flags = []string{noFill, "--site", site, "--rack", fmt.Sprint("moved", i)}, []string{"--site", site}
		f.must(rig.Group{host, origin}.Restart())
		guests.finish(f.Hosts)
	}
	saved := func(host *rig.Machine) []grid.Member {
		return records.OpenHint[[]grid.Member](vfs.OS, filepath.Join(host.Data, "roster.json"), slog.Default()).Get()
	}
	f.until("every host has saved the same roster, with every move", func() bool {
		roster := saved(f.Hosts[0])
		for i, site := range sites {
			if !slices.ContainsFunc(roster, func(m grid.Member) bool { return m.Addr == f.Hosts[i].Addr && m.Site == site && !m.Down }) {
				return false
			}
		}
		return !slices.ContainsFunc(f.Hosts, func(host *rig.Machine) bool { return !slices.Equal(saved(host), roster) })
	})
}
