package faults

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/trace"
)

// Hosts run one at a time here, so that none counts what it relays.
func TestWarming(t *testing.T) {
	t.Parallel()
	// Placement brings the warm host all 12.6 MB that the release adds. So a boot must need well over four times that: it needs 61.6 MB.
	const image, scale = "gen:512MiB", 0.2
	f := newFarm(t, image, rig.Config{Hosts: 3})
	veteran, cold, told := f.Hosts[0], f.Hosts[1], f.Hosts[2]
	// The cap would stop warming on publish too. The veteran is alone, so its share is the whole image.
	cold.Flags, told.Flags = []string{noFill}, []string{noFill}
	f.start(veteran.Only())
	for vm := range 3 {
		f.boot(veteran.Only(), f.boots(scale, 0))
		f.must(veteran.Detach(t.Context(), fmt.Sprint("vm", vm+1)))
	}
	f.until("the first release is placed", func() bool { return len(f.status(veteran).Placing) == 0 })
	before := f.fetched(veteran)
	old, _ := f.pieces()

	f.release("rc2", image+",release=2")
	f.until("the host warms the new release unasked", func() bool { return strings.Contains(veteran.Log(), "msg=warmed image=rc2") })
	ahead, next := f.fetched(veteran)-before, f.boots(scale, 0)(100)
	pieces, added := f.pieces()
	for key := range old {
		added -= int64(pieces[key].Size)
	}
	if ahead > added+added/25 { // the plan comes on top
		t.Errorf("the host fetched %d bytes ahead of a release that adds %d", ahead, added)
	}
	boot := func(m *rig.Machine) (fetched int64) {
		f.boot(m.Only(), func(int) trace.Trace { return next })
		defer func() { f.must(m.Only().Stop()) }()
		return f.fetched(m)
	}
	warmBytes := boot(veteran) - before

	f.start(cold.Only())
	if bytes := f.fetched(cold); bytes > 0 {
		t.Errorf("a host that nobody asked fetched %d bytes", bytes)
	}
	coldBytes := boot(cold)
	if t.Logf("a cold host fetched %d bytes, and a warm one %d, %d of them ahead", coldBytes, warmBytes, ahead); ahead == 0 || warmBytes > coldBytes/4 {
		t.Error("want at most a quarter, and some of it ahead")
	}

	f.start(told.Only())
	out, err := told.Run(t.Context(), "warm", "rc2", "--wait")
	f.must(err)
	ahead = f.fetched(told)
	if all := boot(told); out != "rc2 is warm" || ahead < all*3/4 {
		t.Errorf("warm --wait said %q after %d of a boot's %d bytes", out, ahead, all)
	}
}

func TestAPlacedImageOutlivesTheOrigins(t *testing.T) {
	t.Parallel()
	f := stormFarm(t, rig.Config{})
	f.up()
	f.boot(f.Hosts, scan(mib))
	audits := f.audit(f.Hosts)
	refs, _ := f.pieces()
	for key := range refs {
		f.until("some host holds each piece", func() bool { return slices.ContainsFunc(audits, func(a *audit) bool { return a.holds(key) }) })
	}
	f.must(f.Origins.Kill())
	f.bootStale(f.Hosts, f.boots(stormScale, 0))
	f.bootStale(f.Hosts[:1], scan(128*mib))
}
