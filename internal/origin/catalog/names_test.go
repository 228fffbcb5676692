package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// pair is two origins whose messages arrive at once.
type pair struct {
	*testing.T
	up    map[string]*Replica
	disks map[string]*simDisk
	// alter, if set, sees each request, and may keep it from arriving.
	alter func(to string, request Exchange) bool
}

func newPair(t *testing.T) *pair {
	p := &pair{T: t, up: map[string]*Replica{}, disks: map[string]*simDisk{"a:1": emptyDisk(1), "b:1": emptyDisk(2)}}
	p.start("a:1", "a")
	p.start("b:1", "b")
	p.meet()
	return p
}

func (p *pair) start(addr, run string) {
	disk := p.disks[addr]
	p.up[addr] = must.Get(Open(Config{Run: run, Peers: []string{"a:1", "b:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
		Call: func(_ context.Context, to string, request Exchange) (Exchange, error) {
			if p.alter != nil && !p.alter(to, request) {
				return Exchange{}, errNoAnswer
			}
			return p.up[to].Serve(overTheWire(request))
		}}))
}

func (p *pair) all() Quorum {
	return Quorum{Runs: map[string]string{"a:1": p.up["a:1"].Run, "b:1": p.up["b:1"].Run}}
}

func (p *pair) meet() {
	must.Pass(p, errors.Join(p.up["a:1"].Check(always, p.all()), p.up["b:1"].Check(always, p.all())))
}

func (p *pair) publish(record store.Record) store.Record {
	for _, addr := range sortedKeys(p.up) {
		record = must.Get(p.up[addr].Bind(always, p.all(), record))
	}
	for addr, r := range p.up {
		p.disks[addr].records[record.Name] = record
		must.Pass(p, r.Look())
	}
	return record
}

func TestACommitStaysOneWhenAnOlderOriginPassesItOn(t *testing.T) {
	o := newOnly(t)
	o.publish("debug", true)
	stripped := must.Get(o.Image("debug"))
	stripped.Commit = false
	must.Get(o.Serve(Exchange{Facts: Facts{Farm: o.farm, Names: map[string]Name{"debug": bound(stripped)}}}))
	if !must.Get(o.Image("debug")).Commit {
		t.Error("it became a release with no tag")
	}
}

func TestAnOlderOriginsTagStillMakesARelease(t *testing.T) {
	o := newOnly(t)
	o.publish("fixed", true)
	must.Get(o.Serve(Exchange{Facts: Facts{Farm: o.farm, Tags: map[string]Tag{theTag: Tag{}.moved("old", Move{Image: "fixed"})}}}))
	if o.restart(); must.Get(o.Image("fixed")).Commit {
		t.Error("a tagged commit is no release")
	}
}

func TestImagesFromStoresThatWereApartPushNoneOfEachOtherOut(t *testing.T) {
	o := newOnly(t)
	for i, name := range []string{"late", "rc1", "rc2", "rc3"} { // the first went into an empty store, after the others
		o.disk.records[name] = store.Record{Name: name, Digest: piece.Name{byte(i)}, Seq: max(1, uint64(i)), Unranked: true}
	}
	o.must(o.Look())
	if old := must.Get(o.Retire(always, Quorum{}, Retention{KeepLast: 1})); slices.Contains(old.Removed, "late") {
		t.Errorf("--keep-last removed %v", old.Removed)
	}
}

func TestALateMessageFromALostDiskDisputesNothing(t *testing.T) {
	p := newPair(t)
	var late Exchange
	p.alter = func(_ string, request Exchange) bool {
		late = request
		return len(request.Names) == 0
	}
	if _, err := p.up["a:1"].Bind(always, p.all(), store.Record{Name: "rc", Digest: piece.Name{1}}); err == nil {
		t.Fatal("the name was bound with no word to the other origin")
	}
	p.alter, p.disks["a:1"] = nil, emptyDisk(3)
	p.start("a:1", "a2")
	p.meet()
	confirmed := p.publish(store.Record{Name: "rc", Digest: piece.Name{2}})
	_, _ = p.up["b:1"].Serve(late)
	if record, err := p.up["b:1"].Image("rc"); err != nil || record != confirmed {
		t.Errorf("the confirmed name gives %+v: %v", record, err)
	}
}

// freedOnOne has a host release an image, and stop saying so once the only origin that it hears has freed it.
func freedOnOne(t *testing.T) (p *pair, record store.Record) {
	p = newPair(t)
	a := p.up["a:1"]
	record = p.publish(store.Record{Name: "rc", Digest: piece.Name{1}})
	a.Hear(Caller{ID: "host", Statement: Statement{Version: 1, Addr: "h:1", Uses: []piece.Name{record.Digest}}})
	must.Pass(t, a.SaveHosts())
	must.Get(a.Remove(always, p.all(), []string{"rc"}))
	a.Hear(Caller{ID: "host", Statement: Statement{Version: 2, Addr: "h:1", Released: []string{"rc"}}})
	if plan, _, err := a.Collectable(always, p.all(), nil); err != nil || len(plan.Free) != 1 {
		t.Fatalf("gc frees %v (%v)", plan.Free, err)
	}
	must.Pass(t, a.PrepareToFree(always, []string{"rc"}))
	delete(p.disks["a:1"].records, "rc")
	must.Pass(t, a.Look())
	a.Hear(Caller{ID: "host", Statement: Statement{Version: 3, Addr: "h:1"}})
	return p, record
}

func TestVerifyNeedsNothingThatGCHasFreed(t *testing.T) {
	p, _ := freedOnOne(t)
	if needed := must.Get(Needed(p.disks["a:1"].files, "/", nil)); len(needed) > 0 {
		t.Errorf("verify would look for %v", needed)
	}
}

func TestAnOriginKilledDuringGCStillKnowsWhatWasReleased(t *testing.T) {
	p, record := freedOnOne(t)
	p.disks["b:1"] = p.disks["b:1"].afterPowerLoss()
	p.start("b:1", "b2")
	p.meet()
	b := p.up["b:1"]
	must.Pass(t, b.SaveHosts())
	needed := must.Get(Needed(p.disks["b:1"].files, "/", []store.Record{record}))
	if plan, spares, err := b.Collectable(always, p.all(), nil); err != nil || len(plan.Free) != 1 || len(needed) > 0 {
		t.Errorf("gc spares %v, and verify needs %v (%v)", spares, needed, err)
	}
}

func TestAnOriginWithDamagedFilesDoesNotNeedWhatAnotherHasFreed(t *testing.T) {
	p, record := freedOnOne(t)
	files := p.disks["b:1"].files
	for _, name := range []string{contactsFile, releasesFile} {
		must.Pass(t, vfs.ReplaceFile(files, "/"+name, []byte("damaged"), 0o600))
	}
	p.start("b:1", "b2")
	p.meet()
	b := p.up["b:1"]
	must.Pass(t, b.SaveHosts())
	if needed := must.Get(Needed(files, "/", []store.Record{record})); len(needed) > 0 {
		t.Errorf("verify would look for %v", needed)
	}
	_, spares, err := b.Collectable(always, p.all(), nil)
	if err != nil || len(b.Hosts()) != 2 || len(spares) != 1 || spares[0].ID != "host" {
		t.Errorf("gc spares it for %+v of %+v (%v); want only for the host whose release is lost", spares, b.Hosts(), err)
	}
}

func TestAReleaseSpeaksForNoOtherHost(t *testing.T) {
	p, record := freedOnOne(t)
	b := p.up["b:1"]
	b.apply(Facts{Hosts: map[string]Host{"late": {Statement: Statement{Version: 1, Addr: "h:2"}, Horizon: record.Seq}}}) // through a backup
	if plan, _, err := b.Collectable(always, p.all(), nil); err != nil || len(plan.Free) > 0 {
		t.Errorf("gc frees %v (%v)", plan.Free, err)
	}
}

func TestImagesNumberedByOriginsThatWereApartPushNoneOfEachOtherOut(t *testing.T) {
	p := newPair(t)
	p.alter = func(string, Exchange) bool { return false }
	var records []store.Record
	for i, addr := range []string{"a:1", "a:1", "b:1"} {
		alone := Quorum{Runs: map[string]string{"a:1": "", "b:1": "", addr: p.up[addr].Run}, Min: 1}
		records = append(records, must.Get(p.up[addr].Bind(always, alone, store.Record{Name: fmt.Sprint("rc", i), Digest: piece.Name{byte(i)}})))
	}
	p.alter = nil
	for _, record := range records {
		p.publish(record)
	}
	if old := must.Get(p.up["a:1"].Retire(always, p.all(), Retention{KeepLast: 1})); slices.Contains(old.Removed, "rc2") {
		t.Errorf("--keep-last removed %v", old.Removed)
	}
}

func TestWhatABackupSparesIsCopiedToAnOriginThatKnowsBetter(t *testing.T) {
	p, record := freedOnOne(t)
	if _, spared := p.up["b:1"].Stock(); len(spared) > 0 {
		t.Errorf("an origin that knows of the release offers %v", spared)
	}
	p.disks["b:1"] = emptyDisk(3)
	p.disks["b:1"].records["rc"] = record
	p.start("b:1", "b2")
	p.meet()
	if _, spared := p.up["b:1"].Stock(); len(spared) != 1 || !p.up["a:1"].Lacks(record) {
		t.Errorf("the backup spares %v, and the other origin would not copy that", spared)
	}
}
