package identity

import (
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// N2615 to N2617: whoever turns up at another address has discarded a disk that the folder had. gc may believe only the host itself.
func TestOnlyTheSameHostReleasesFromAnotherAddress(t *testing.T) {
	first := Machine{"boot1", []string{"a"}}
	rebooted, otherCard := Machine{"boot2", []string{"a"}}, Machine{"boot1", []string{"b"}}
	at := func(near Nearness) Location {
		return Location{Addr: "h:2", Near: func(string) Nearness { return near }}
	}
	home, guess := Location{Addr: "h:1"}, Location{Addr: "docker:1", Unsure: true}
	type start struct {
		where   Location
		machine Machine
	}
	for name, c := range map[string]struct {
		starts []start
		move   *start
		same   bool
	}{
		"an address that the operator gave":  {starts: []start{{Location{Addr: "h:2"}, first}}},
		"an exact clone at another address":  {starts: []start{{at(Elsewhere), first}}},
		"a better choice":                    {starts: []start{{at(StillThere), rebooted}}, same: true},
		"a new lease":                        {starts: []start{{at(NewLease), rebooted}}, same: true},
		"a lease for a snapshot's new card":  {starts: []start{{at(NewLease), otherCard}}},
		"a change while it runs":             {[]start{{home, first}}, &start{at(Elsewhere), first}, true},
		"a copy of a running machine":        {[]start{{home, first}}, &start{at(NewLease), otherCard}, false},
		"a late network":                     {[]start{{guess, rebooted}}, &start{home, rebooted}, true},
		"a late network with a new lease":    {[]start{{guess, rebooted}}, &start{at(NewLease), rebooted}, true},
		"a clone with a late network":        {[]start{{guess, rebooted}}, &start{at(Elsewhere), rebooted}, false},
		"a clone that restarts before it":    {[]start{{guess, rebooted}, {guess, rebooted}}, &start{at(Elsewhere), rebooted}, false},
		"a snapshot that restarts before it": {starts: []start{{guess, otherCard}, {at(NewLease), otherCard}}},
		"a restart once the network is up":   {starts: []start{{guess, rebooted}, {home, rebooted}}, same: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, disk := newFarm(t), crashfs.New(1)
			open := func(s start, vms ...piece.Name) *Host {
				return Open(Config{FS: disk, Path: "/host.json", Location: s.where, Machine: s.machine, VMs: func() []piece.Name { return vms }, Log: quiet})
			}
			f.do(binding("rc"))
			h := open(start{home, first}, rc)
			must.Do(f.call(h))
			f.do(removal("rc"))
			var last start
			for _, last = range c.starts {
				if h = open(last); (h.ReadyToSpeak() != nil) != last.where.Unsure || h.ReadyToAttach() != nil {
					t.Errorf("at %+v, it may speak: %v; attach: %v", last.where, h.ReadyToSpeak(), h.ReadyToAttach())
				}
			}
			if c.move != nil {
				last = *c.move
				h.Move(last.where, last.machine)
			}
			must.Do(h.ReadyToSpeak())
			must.Do(f.call(h))
			f.expectFreed(0, map[bool][]string{true: {"rc"}}[c.same]...)
			if must.Do(h.Save()); open(start{Location{Addr: last.where.Addr}, last.machine}).State().ID != h.State().ID {
				t.Error("the next run is another host")
			}
		})
	}
}
