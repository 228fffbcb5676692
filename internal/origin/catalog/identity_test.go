package catalog

import (
	"context"
	"errors"
	"math"
	"syscall"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// unseal makes a ledger that has just been opened run as an earlier release's would.
func unseal(l *Ledger) *Ledger {
	id := l.page.Former.ID
	if id == "" {
		id = l.page.ID[:16]
	}
	l.page.ID, l.page.Secret, l.page.Former, l.unsaved = id, "", Former{}, true
	_ = l.Save()
	return l
}

func heirOf(l *Ledger) Heir { return Heir{l.Statement().ID, l.Page().Former} }

// forge tries every way in which the holder of a node key can speak for an ID.
func forge(r *Replica, id string, released ...string) {
	own := ledgerOn(crashfs.New(1), "forger:1").Statement()
	for _, secret := range []string{"", id, own.Secret} {
		caller := Caller{id, secret, Statement{Version: math.MaxInt64, Addr: "h:1", Released: released, Hearsay: Hearsay{Removals: 1}}}
		_, _ = r.Resolve("rc0", &caller)
		r.Hear(caller)
	}
	r.Succeed(id)
	for other := range r.Hosts() {
		r.Inherit(always, Heir{other, Former{ID: id}})
	}
}

func TestOnlyAHostsSecretSpeaksForIt(t *testing.T) {
	o := newOnly(t)
	o.publish("rc", false)
	l, idle := ledgerOn(crashfs.New(1), "h:1", must.Get(o.Image("rc")).Digest), ledgerOn(crashfs.New(2), "h:2")
	forge(o.Replica, l.Page().ID, "rc") // before the origin has heard of it
	o.must(o.Admit(l.Statement()))
	o.Hear(l.Statement())
	must.Get(o.Remove(always, Quorum{}, []string{"rc"}))
	o.releases(idle)
	forge(o.Replica, l.Page().ID, "rc")
	o.expectFree(0)
}

func TestAnUpgradedHostTakesItsClaimsToItsNewID(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	o.publish("rc", false)
	old := unseal(ledgerOn(disk, "h:1"))
	record := must.Get(o.Resolve("rc", new(old.Statement()))).Record
	o.must(errors.Join(old.Take(record), old.Save()))

	l := ledgerOn(disk, "h:1")
	must.Get(l.Recall("rc"))
	o.apply(Facts{Hosts: map[string]Host{l.Page().ID: {Statement: l.Statement().Statement}}}) // as from an origin that lacks the image
	o.Inherit(always, heirOf(l))
	if hosts := o.Hosts(); len(hosts) != 1 || !sealed(l.Page().ID) {
		t.Fatalf("the host %s became %v", l.Page().ID, hosts)
	}
	must.Get(o.Remove(always, Quorum{}, []string{"rc"}))
	o.Hear(Caller{ID: old.Page().ID, Statement: Statement{Version: math.MaxInt64, Addr: "h:1", Released: []string{"rc"}}})
	o.expectFree(0)
	o.releases(l)
	o.expectFree(1)
}

func TestAFormerIDStaysWhileAnOriginIsSilent(t *testing.T) {
	o, other, disk := newOnly(t), newOnly(t), crashfs.New(1)
	other.Replica.Run, other.Peers = "other", []string{"other:1"}
	o.Peers, o.Call = []string{"other:1"}, func(_ context.Context, _ string, request Exchange) (Exchange, error) {
		if other == nil {
			return Exchange{}, ErrSilent
		}
		return other.Serve(request)
	}
	must.Get(o.Sync(always, "other:1"))
	o.Hear(unseal(ledgerOn(disk, "h:1")).Statement())
	l, away := ledgerOn(disk, "h:1"), other
	o.Hear(l.Statement())
	other = nil
	if o.Inherit(always, heirOf(l)); len(o.Hosts()) != 2 {
		t.Fatalf("without the other origin's horizons, the hosts became %v", o.Hosts())
	}
	other = away
	if o.Inherit(always, heirOf(l)); len(o.Hosts()) != 1 {
		t.Errorf("once it answers, the hosts are %v", o.Hosts())
	}
}

func TestAnUpgradedCopyInheritsNothingFromItsOriginal(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	o.publish("rc", false)
	unseal(ledgerOn(disk, "h:1"))
	copied := disk.Crash()
	o.Hear(unseal(ledgerOn(disk, "h:1", must.Get(o.Image("rc")).Digest)).Statement())
	must.Get(o.Remove(always, Quorum{}, []string{"rc"}))
	for range 2 * trailRuns {
		twin := ledgerOn(copied, "h:1")
		twin.Accepted()
		o.releases(twin)
		o.Inherit(always, heirOf(twin))
		o.expectFree(0)
	}
}

func TestAHostThatIsUpgradedOnAFullDiskSpeaksUnderItsFormerID(t *testing.T) {
	o, disk := newOnly(t), crashfs.New(1)
	former := unseal(ledgerOn(disk, "h:1")).Statement()
	o.Hear(former)
	failing(disk, crashfs.Write, syscall.ENOSPC)
	l := ledgerOn(disk, "h:1", piece.Name{1})
	o.must(l.ReadyToSpeak())
	o.Hear(l.Statement())
	o.Inherit(always, heirOf(l))
	if hosts := o.Hosts(); len(hosts) != 1 || len(hosts[former.ID].Uses) != 1 {
		t.Fatalf("the origin has %v", hosts)
	}
	failing(disk, crashfs.Write, nil)
	o.must(l.Save())
	o.Hear(l.Statement())
	o.Inherit(always, heirOf(l))
	if hosts := o.Hosts(); len(hosts) != 1 || len(hosts[l.Page().ID].Uses) != 1 {
		t.Errorf("once it has room, the origin has %v", hosts)
	}
}

// The silent origin may have let the former ID attach a later image.
func TestNoHostInheritsWhileAnOriginIsSilent(t *testing.T) {
	p, heir := newPair(t), Heir{idOf("secret"), Former{ID: "AAAAAAAAAAAAAAAA", Version: 1}}
	a, host := p.up["a:1"], Host{Statement: Statement{Version: 1, Addr: "h:1"}}
	a.apply(Facts{Hosts: map[string]Host{heir.ID: host, heir.Former.ID: host}})
	host.Horizon = 7
	p.up["b:1"].apply(Facts{Hosts: map[string]Host{heir.Former.ID: host}})
	for _, answers := range []bool{false, true} {
		p.alter = func(string, Exchange) bool { return answers }
		a.Inherit(always, heir)
		if former, now := a.Host(heir.Former.ID), a.Host(heir.ID); former.Forgotten != answers || (now.Horizon == host.Horizon) != answers {
			t.Errorf("the other origin answers: %v; the former ID has %+v, and its heir %+v", answers, former, now)
		}
	}
}
