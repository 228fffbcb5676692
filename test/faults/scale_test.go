package faults

import (
	"testing"

	"swarmboot/internal/lab/rig"
)

func TestEveryGuestMissesTheSameHead(t *testing.T) {
	for _, c := range []struct {
		name       string
		coldJoin   bool
		originMbit float64
	}{
		{name: "on running hosts"},
		{name: "as the hosts start", coldJoin: true},
		{name: "with overloaded origins", originMbit: 20},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFarm(t, "gen:48MiB", rig.Config{Hosts: swarmSize, Namespaces: c.originMbit > 0, OriginMbit: c.originMbit})
			if c.coldJoin {
				f.must(f.Origins.Start())
				f.until("the origins serve", func() bool { _, err := f.admin("images"); return err == nil })
				f.must(f.Hosts.Start())
			} else {
				f.up()
			}
			storm := f.launch(f.Hosts, scan(48*mib))
			storm.retriesAttach = c.coldJoin
			storm.finishInTime(f.Hosts)
			_, stored := f.pieces()
			copies := float64(f.originsSent()) / float64(stored)
			if t.Logf("each piece left the origins %.2f times", copies); copies < 1 || copies > 1.2 {
				t.Error("want 1 to 1.2")
			}
		})
	}
}

func TestTheOnlyHolder(t *testing.T) {
	for name, harm := range map[string]func(rig.Group) error{
		"is paused": rig.Group.Pause,
		"crawls":    func(g rig.Group) error { return g.Slow(2) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, "gen:32MiB", rig.Config{Hosts: swarmSize, Namespaces: name == "crawls"})
			holder, others := f.Hosts[:1], f.Hosts[1:]
			f.start(holder)
			f.boot(holder, scan(32*mib))
			f.up()
			for _, m := range others {
				if cache := f.status(m).Cache; cache.Pieces > 0 {
					t.Fatalf("%s is a holder too: %+v", m.Name, cache)
				}
			}
			f.must(harm(holder))
			f.launch(others, scan(32*mib)).finishInTime(others)
		})
	}
}
