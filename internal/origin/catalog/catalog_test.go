package catalog

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func checkJoin[T fact[T]](t *testing.T, draw func(*rand.Rand) T) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		a, b, c := draw(random), draw(random), draw(random)
		all := a.join(b).join(c)
		for _, again := range []T{c.join(b).join(a), a.join(c.join(b)), all.join(all), all.join(b)} {
			if !reflect.DeepEqual(all, again) {
				t.Fatalf("%+v, %+v and %+v give %+v or %+v", a, b, c, all, again)
			}
		}
	}
}

func TestFactsJoinInAnyOrder(t *testing.T) {
	checkJoin(t, func(r *rand.Rand) Name {
		if r.IntN(8) == 0 {
			return Name{Seq: r.Uint64N(3)}
		}
		name := bound(store.Record{Digest: piece.Name{byte(r.IntN(3))}, Seq: r.Uint64N(3), Published: time.Unix(r.Int64N(2), 0).UTC(),
			Commit: r.IntN(2) == 0, Unranked: r.IntN(2) == 0})
		name.Notice, name.Unfinished, name.Promoted, name.Shareable = r.Uint64N(3), r.IntN(2) == 0, r.IntN(4) == 0, r.IntN(2) == 0
		return name
	})
	checkJoin(t, func(r *rand.Rand) Host {
		version := r.Uint64N(3)
		h := Host{Statement: Statement{Version: version, Addr: fmt.Sprint(version)}, Horizon: r.Uint64N(3)}
		if r.IntN(3) == 0 {
			return h.forget()
		} else if version == 0 {
			h.Uses = []piece.Name{{byte(r.IntN(3))}}
		}
		return h
	})
	checkJoin(t, func(r *rand.Rand) (tag Tag) {
		run := fmt.Sprint(r.IntN(3))
		for range 1 + r.IntN(3) {
			tag = tag.moved(run, Move{Image: run})
		}
		return tag
	})
}

func TestATagMovedOnBothSidesIsNeverGuessed(t *testing.T) {
	move := func(tag Tag, run string, images ...string) Tag {
		for _, image := range images {
			tag = tag.moved(run, Move{Image: image})
		}
		return tag
	}
	answer := func(run string, tag Tag) Answer {
		return Answer{Record: store.Record{Name: tag.Image()}, Moves: tag[max(0, len(tag)-recentMoves):], Run: run, Origins: 2}
	}
	base := move(nil, "a", "rc1")
	for _, c := range []struct {
		a, b           Tag
		joined, chosen string // "" for a refusal
	}{
		{base, move(base, "b", "rc2"), "rc2", "rc2"},
		{move(base, "a", "rc2"), move(base, "b", "rc2"), "rc2", "rc2"},
		{move(base, "a", "rc2"), move(base, "b", "rc3"), "", ""},
		{move(base, "a", "rc2"), move(base, "b", "rc2", "rc3"), "", ""},
		{base, move(base, "b", slices.Repeat([]string{"rc2"}, 2*recentMoves)...), "rc2", ""},
	} {
		joined := c.a.join(c.b)
		record, sure, err := Choose("latest", []Answer{answer("a", c.a), answer("b", c.b)})
		if joined.Image() != c.joined || record.Name != c.chosen || sure != (err == nil) || err != nil && !retry.Worthwhile(err) {
			t.Errorf("%v and %v: joined to %q, and chose %q (%v)", c.a, c.b, joined.Image(), record.Name, err)
		}
		if image := move(joined, "a", "rc9").Image(); image != "rc9" {
			t.Errorf("a new move gave %q", image)
		}
	}
}

func TestTheFirstReleasesHoldsLastUntilTheirHostsReturn(t *testing.T) {
	disk := emptyDisk(1)
	for i, name := range []string{"held", "remembered"} {
		disk.records[name], disk.removed[name] = store.Record{Name: name, Digest: piece.Name{byte(1 + i)}}, true
	}
	err := errors.Join(statefile.Write(disk.files, "/"+firstHolds, 1, map[piece.Name][]string{{1}: {"a:1"}}),
		statefile.Write(disk.files, "/"+firstRemembered, 1, map[piece.Name][]string{{2}: {"b:1"}}),
		statefile.Write(disk.files, "/"+firstPeers, 1, map[string]bool{"gone:1": false}))
	var r *Replica
	expect := func(free ...string) {
		t.Helper()
		if r != nil {
			err = errors.Join(err, r.SaveHosts())
		}
		var openErr error
		r, openErr = Open(Config{Run: "run", Peers: []string{"gone:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet})
		r.vouch(map[string]Member{"gone:1": 1})
		plan, _, gcErr := r.Collectable(always, Quorum{}, nil)
		if err := errors.Join(err, openErr, gcErr); err != nil || !slices.Equal(plan.Free, free) {
			t.Fatalf("gc would free %v, want %v (%v)", plan.Free, free, err)
		}
	}
	expect()
	both := []string{"held", "remembered"}
	r.Hear(Caller{ID: "stranger", Statement: Statement{Version: 1, Addr: "b:1", Released: both}})
	r.Hear(Caller{ID: "A", Statement: Statement{Version: 1, Addr: "a:1", Uses: []piece.Name{{1}}, Released: both[1:]}})
	r.Succeed("a:1")
	expect()
	r.Succeed("b:1")
	expect("remembered")
}

func TestARemovalDuringGCsMeetingWaitsForTheNextGC(t *testing.T) {
	var a, b *Replica
	open := func(run string, peers ...string) *Replica {
		disk := emptyDisk(1)
		disk.records["rc"] = store.Record{Name: "rc", Digest: piece.Name{1}, Seq: 1}
		r, err := Open(Config{Run: run, Peers: peers, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
			Call: func(_ context.Context, _ string, request Exchange) (Exchange, error) {
				reply, err := b.Serve(request)
				_, attachErr := b.Resolve("rc", &Caller{ID: "host", Statement: Statement{Version: 1, Addr: "h:1"}})
				return reply, errors.Join(err, attachErr, a.commit(a.removal([]string{"rc"})))
			}})
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
	a, b = open("a", "b:1"), open("b", "a:1")
	b.noteReply("a:1", Exchange{Run: "a"})
	if plan, _, err := a.Collectable(always, Quorum{Runs: map[string]string{"b:1": "b"}}, nil); err != nil || len(plan.Free) > 0 {
		t.Errorf("gc would free %v (%v)", plan.Free, err)
	}
}

// Neither origin has its own address among its peers.
func TestAForgottenOriginCountsOnlyOnceItIsTakenBack(t *testing.T) {
	up := map[string]*Replica{}
	open := func(addr, peer string) *Replica {
		own := emptyDisk(1)
		own.records["rc"] = store.Record{Name: "rc", Digest: piece.Name{1}, Seq: 1}
		up[addr], _ = Open(Config{Run: addr, Peers: []string{peer}, FS: own.files, Dir: "/", Shelf: own, Log: quiet,
			Call: func(_ context.Context, to string, request Exchange) (Exchange, error) {
				if up[to] == nil {
					return Exchange{}, errNoAnswer
				}
				return up[to].Serve(request)
			}})
		return up[addr]
	}
	a := open("a:1", "b:1")
	if _, err := a.ForgetOrigin(always, "b:1"); err != nil || len(a.Sought()) > 0 {
		t.Fatalf("it still calls %v (%v)", a.Sought(), err)
	}
	b, both := open("b:1", "a:1"), Quorum{Runs: map[string]string{"a:1": "a:1", "b:1": "b:1"}}
	if err := b.Check(always, both); !retry.Worthwhile(err) {
		t.Errorf("it would decide a command that the other knows nothing of: %v", err)
	}
	if answer, err := b.Resolve("rc", nil); err != nil || !answer.Lone {
		t.Errorf("it answered %+v (%v), though commands do without it", answer, err)
	}
	_, err := a.Sync(always, a.Sought()[0])
	if err = errors.Join(err, b.Check(always, both)); err != nil || a.Origins() != 2 {
		t.Errorf("%d origins (%v)", a.Origins(), err)
	}
}

// slowShelf lets something happen while a removal is being written.
type slowShelf struct {
	*simDisk
	meanwhile func()
}

func (s slowShelf) Remove(names ...string) error {
	s.meanwhile()
	return s.simDisk.Remove(names...)
}

func TestAChangeReachesAnOriginThatRejoinsDuringTheDecision(t *testing.T) {
	var a, b *Replica
	open := func(run string, meanwhile func(), peers ...string) *Replica {
		disk := emptyDisk(1)
		disk.records["rc"] = store.Record{Name: "rc", Digest: piece.Name{1}, Seq: 1}
		return must.Get(Open(Config{Run: run, Peers: peers, FS: disk.files, Dir: "/", Shelf: slowShelf{disk, meanwhile}, Log: quiet,
			Call: func(_ context.Context, _ string, request Exchange) (Exchange, error) { return b.Serve(request) }}))
	}
	a, b = open("a", func() { a.apply(Facts{Members: map[string]Member{"b:1": 2}}) }, "b:1"), open("b", func() {}, "a:1")
	a.apply(Facts{Members: map[string]Member{"b:1": 1}})
	a.vouch(map[string]Member{"b:1": 1})
	must.Get(a.Remove(always, Quorum{}, []string{"rc"}))
	if answer, err := b.Resolve("rc", nil); !errors.Is(err, store.ErrRemoved) {
		t.Errorf("after rm, a member answered %+v (%v)", answer, err)
	}
}

func TestAnOriginThatKnowsNoOtherHeedsAWitness(t *testing.T) {
	disk := emptyDisk(1)
	disk.records["rc"] = store.Record{Name: "rc", Digest: piece.Name{1}, Seq: 1}
	r, err := Open(Config{Run: "run", FS: disk.files, Dir: "/", Shelf: disk, Log: quiet})
	if err != nil {
		t.Fatal(err)
	}
	r.Hear(Caller{ID: "witness", Statement: Statement{Version: 1, Addr: "h:1", Hearsay: Hearsay{Removals: 1}}})
	if _, err := r.Resolve("rc", &Caller{ID: "new", Statement: Statement{Version: 1, Addr: "h:2"}}); !retry.Worthwhile(err) {
		t.Errorf("a backup from before the origins met answered: %v", err)
	}
}

func TestAHostReleasesOnlyWhatItHasSaved(t *testing.T) {
	disk, record := crashfs.New(1), store.Record{Name: "rc", Digest: piece.Name{1}}
	open := func(place string) *Ledger {
		return OpenLedger(LedgerConfig{FS: disk, Path: "/host.json", Place: place, VMs: func() []piece.Name { return nil }, Log: quiet})
	}
	l := open("here")
	if err := errors.Join(l.Take(record), l.Save()); err != nil {
		t.Fatal(err)
	}
	l.Drop(record.Digest)
	if l.Doom("origin", []store.Record{record}); len(l.Statement().Released) > 0 {
		t.Error("it released an image that a restart would let it attach")
	}
	if err := l.Save(); err != nil || len(l.Statement().Released) != 1 {
		t.Errorf("it says %+v (%v)", l.Statement(), err)
	}
	if again := open("here").Statement(); again.ID != l.Page().ID || again.Version <= l.Statement().Version {
		t.Errorf("%+v follows %+v", again, l.Statement())
	}
	if copied := open("there"); copied.Page().ID == l.Page().ID || !IsID(copied.Page().ID) || !errors.Is(copied.Take(record), store.ErrRemoved) {
		t.Errorf("a copy is %+v", copied.Page())
	}
}

func FuzzParseRef(f *testing.F) {
	f.Add("rc@" + piece.Sum(nil).String())
	f.Add("rc@0123456789AB")
	f.Add("rc@")
	f.Fuzz(func(t *testing.T, text string) {
		ref, err := ParseRef(text)
		if err == nil && text != ref.Name && (!strings.EqualFold(text, ref.Name+"@"+ref.Digest) || len(ref.Digest) < ShortDigest) {
			t.Fatalf("%q became %+v", text, ref)
		}
	})
}
