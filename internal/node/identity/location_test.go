package identity

import (
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// N2615 to N2617, N3300 and N3301: whoever turns up at another address has discarded a disk that the folder had.
// gc may believe only the host itself.
func TestOnlyTheSameHostReleasesFromAnotherAddress(t *testing.T) {
	first := Machine{"boot1", []string{"a"}}
	rebooted, otherCard := Machine{"boot2", []string{"a"}}, Machine{"boot1", []string{"b"}}
	has := func(own string) func(string) bool { return func(addr string) bool { return addr == own } }
	home, elsewhere, better := Location{Addr: "h:1"}, Location{Addr: "h:2", Has: has("h:2")}, Location{Addr: "h:2", Has: has("h:1")}
	guess := Location{Addr: "docker:1", Unsure: true}
	unplugged := Location{Addr: "h:1", Unsure: true, Has: has("")} // with no address at all, a node guesses its last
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
		"an exact clone at another address":  {starts: []start{{elsewhere, first}}},
		"a better choice":                    {starts: []start{{better, rebooted}}, same: true},
		"a clone with another lease":         {starts: []start{{elsewhere, rebooted}}},
		"a lease for a snapshot's new card":  {starts: []start{{elsewhere, otherCard}}},
		"a change while it runs":             {[]start{{home, first}}, &start{elsewhere, first}, true},
		"a copy of a running machine":        {[]start{{home, first}}, &start{elsewhere, otherCard}, false},
		"a late network":                     {[]start{{guess, rebooted}}, &start{home, rebooted}, true},
		"a late network and a better choice": {[]start{{guess, rebooted}}, &start{better, rebooted}, true},
		"a clone with a late network":        {[]start{{guess, rebooted}}, &start{elsewhere, rebooted}, false},
		"no address until its own":           {[]start{{unplugged, rebooted}}, &start{home, rebooted}, true},
		"a clone with no address at first":   {[]start{{unplugged, rebooted}}, &start{elsewhere, rebooted}, false},
		"a clone that restarts before it":    {[]start{{guess, rebooted}, {guess, rebooted}}, &start{elsewhere, rebooted}, false},
		"a snapshot that restarts before it": {starts: []start{{guess, otherCard}, {elsewhere, otherCard}}},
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
