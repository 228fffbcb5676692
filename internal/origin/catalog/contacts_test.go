package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestOnlyAnOriginThatCouldHaveRunUnobservedLeavesUnknownHosts(t *testing.T) {
	closed := errors.Join(ErrSilent, syscall.ECONNREFUSED)
	for name, c := range map[string]struct {
		failure error
		every   time.Duration
		unknown int
	}{
		"its port was closed throughout": {closed, time.Second, 0},
		"it was silent":                  {ErrSilent, time.Second, 1},
		"this origin was paused":         {closed, time.Minute, 1},
	} {
		var failure error
		disk, now := emptyDisk(1), time.Unix(1, 0)
		start := func(run string) *Replica {
			empty := emptyDisk(2)
			return must.Get(Open(Config{Run: run, FS: empty.files, Dir: "/", Shelf: empty, Log: quiet, Now: func() time.Time { return now }}))
		}
		other := start("first")
		r := must.Get(Open(Config{Run: "left", Peers: []string{"lost:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
			Now: func() time.Time { return now },
			Call: func(_ context.Context, _ string, request Exchange) (Exchange, error) {
				if failure != nil {
					return Exchange{}, failure
				}
				return other.Serve(request)
			}}))
		must.Get(r.Sync(always, "lost:1"))
		for range 10 {
			now, failure = now.Add(c.every), c.failure
			_, _ = r.Sync(always, "lost:1")
		}
		other, failure = start("emptied"), nil
		must.Get(r.Sync(always, "lost:1"))
		if hosts := r.Hosts(); len(hosts) != c.unknown {
			t.Errorf("%s, and gc would wait for %v", name, hosts)
		}
	}
}

func TestAnOriginWhoseClockStoodStillHasNotWatched(t *testing.T) {
	for _, suspended := range []time.Duration{0, time.Minute} {
		for _, forgotten := range []bool{false, true} {
			disk, own, outside := emptyDisk(1), time.Unix(1, 0), time.Unix(1e9, 0)
			var other *Replica
			start := func(run string) {
				empty := emptyDisk(2)
				other = must.Get(Open(Config{Run: run, FS: empty.files, Dir: "/", Shelf: empty, Log: quiet, Now: func() time.Time { return outside }}))
			}
			r := must.Get(Open(Config{Run: "left", Peers: []string{"lost:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
				Now: func() time.Time { return own },
				Call: func(_ context.Context, _ string, request Exchange) (Exchange, error) {
					if other == nil {
						return Exchange{}, errors.Join(ErrSilent, syscall.ECONNREFUSED)
					}
					return other.Serve(request)
				}}))
			start("first")
			must.Get(r.Sync(always, "lost:1"))
			other, outside = nil, outside.Add(suspended)
			for range 10 {
				own, outside = own.Add(time.Second), outside.Add(time.Second)
				_, _ = r.Sync(always, "lost:1")
			}
			if forgotten {
				must.Get(r.ForgetOrigin(always, "lost:1"))
			} else {
				start("emptied")
				must.Get(r.Sync(always, "lost:1"))
			}
			want := 0
			if forgotten || suspended > 0 { // a forget brings no clock but the operator's, which may be this origin's
				want = 1
			}
			if hosts := r.Hosts(); len(hosts) != want {
				t.Errorf("suspended for %v, forgotten: %v; gc would wait for %v", suspended, forgotten, hosts)
			}
		}
	}
}

func TestUnknownHostsClaimEveryRemovedImageThatNoGCHasFreed(t *testing.T) {
	for freed, want := range map[bool][]string{true: {"old"}, false: {}} {
		other, disk, now := newOnly(t), emptyDisk(1), time.Unix(1, 0)
		r := must.Get(Open(Config{Run: "left", Peers: []string{"lost:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
			Now:  func() time.Time { return now },
			Call: func(_ context.Context, _ string, request Exchange) (Exchange, error) { return other.Serve(request) }}))
		must.Get(r.Sync(always, "lost:1"))
		must.Pass(t, r.commit(r.removal([]string{"old"})))
		must.Get(r.Sync(always, "lost:1"))
		if freed {
			must.Pass(t, r.PrepareToFree(always, []string{"old"}))
		}
		now = now.Add(time.Minute)
		r.allowForLoss("lost:1")
		if got := r.Unclaimed([]string{"old"}); len(r.Hosts()) != 1 || !slices.Equal(got, want) {
			t.Errorf("freed: %v; %v are unclaimed, and the hosts are %+v", freed, got, r.Hosts())
		}
	}
}

func TestAnAddedOriginThatCallsFirstIsNotTakenForAnothersEmptyDisk(t *testing.T) {
	disk := emptyDisk(1)
	open := func(run string, peers ...string) *Replica {
		return must.Get(Open(Config{Run: run, Peers: peers, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
			Call: func(_ context.Context, addr string, _ Exchange) (Exchange, error) {
				return Exchange{Run: addr + run, Rules: Rules, Count: 5, Opened: 5}, nil
			}}))
	}
	r := open("first", "old:1")
	must.Get(r.Sync(always, "old:1"))
	must.Do(r.SaveContacts())
	r = open("second", "old:1", "added:1") // the old one has restarted too
	must.Get(r.Serve(Exchange{From: "added:1second", Rules: Rules}))
	for _, addr := range []string{"old:1", "added:1", "old:1"} {
		must.Get(r.Sync(always, addr))
	}
	if hosts := r.Hosts(); len(hosts) > 0 {
		t.Errorf("gc would wait for %v", hosts)
	}
}

func TestAnOriginThatIsNotYetAmongThePeersIsNotTakenForAnothersEmptyDisk(t *testing.T) {
	disk, run := emptyDisk(1), "first"
	r := must.Get(Open(Config{Run: "left", Peers: []string{"old:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
		Now: func() time.Time { return time.Unix(int64(len(run))*60, 0) }, // nobody watches the restart
		Call: func(context.Context, string, Exchange) (Exchange, error) {
			return Exchange{Run: run, Rules: Rules, Count: 5, Opened: 5}, nil
		}}))
	for _, run = range []string{"first", "second"} {
		must.Get(r.Sync(always, "old:1"))
		must.Get(r.Serve(Exchange{From: "added", Rules: Rules}))
	}
	if _ = r.Check(always, Quorum{}); len(r.Hosts()) > 0 {
		t.Errorf("gc would wait for %v", r.Hosts())
	}
}

func TestDamagedContactsAlsoCoverAnImageFromAfterTheDamage(t *testing.T) {
	disk := emptyDisk(1)
	open := func() *Replica {
		return must.Get(Open(Config{Run: "left", Peers: []string{"lost:1"}, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
			Call: func(context.Context, string, Exchange) (Exchange, error) {
				return Exchange{Run: "emptied", Rules: Rules}, nil
			}}))
	}
	image := func(name string, seq uint64) Facts {
		return Facts{Names: map[string]Name{name: bound(store.Record{Name: name, Seq: seq})}}
	}
	must.Pass(t, open().commit(image("before", 1)), vfs.ReplaceFile(disk.files, "/"+contactsFile, []byte("rot"), 0o600))
	r := open()
	must.Get(r.Serve(Exchange{Facts: image("after", 2), Rules: Rules})) // from a third origin
	must.Get(r.Sync(always, "lost:1"))
	if rows := slices.Collect(maps.Values(r.Hosts())); len(rows) != 1 || !rows[0].covers(2) {
		t.Errorf("gc would wait for %+v", rows)
	}
}

func TestARestoreOfOnlyTheChangedFilesIsNoticed(t *testing.T) {
	disk, path := emptyDisk(1), "/"+startsFile
	r := must.Get(Open(Config{Run: "only", FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
		Place: func(string) string { return rand.Text() }}))
	backup := must.Get(vfs.ReadFile(disk.files, path))
	r.apply(Facts{Hosts: map[string]Host{"new": {Statement: Statement{Version: 1, Addr: "host:1"}}}})
	must.Pass(t, r.SaveContacts())
	if bytes.Equal(backup, must.Get(vfs.ReadFile(disk.files, path))) {
		t.Errorf("a backup that lacks a host has the same %s, so rsync would leave that in its place", startsFile)
	}
}

func TestAnOriginFreesNothingUntilAllHaveReachedEachOther(t *testing.T) {
	all := []string{"a:1", "b:1", "c:1"}
	for _, unreached := range []string{"a:1", "c:1"} { // by b
		up, q := map[string]*Replica{}, Quorum{Runs: map[string]string{}}
		for _, addr := range all {
			disk := emptyDisk(1)
			q.Runs[addr], up[addr] = addr, must.Get(Open(Config{Run: addr, Peers: all, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet,
				Call: func(_ context.Context, to string, request Exchange) (Exchange, error) { return up[to].Serve(request) }}))
		}
		for _, addr := range all {
			must.Get(up["c:1"].Sync(always, addr))
			if addr != unreached {
				must.Get(up["b:1"].Sync(always, addr))
			}
		}
		if _, _, err := up["a:1"].Collectable(always, q, nil); !errors.Is(err, ErrBusy) {
			t.Errorf("while b could not know whether %s has lost its disk, a gave %v", unreached, err)
		}
		must.Get(up["b:1"].Sync(always, unreached))
		_, _, err := up["a:1"].Collectable(always, q, nil)
		must.Pass(t, err)
	}
}

func TestAListOfHostsFromBeforeAHostsReturnIsNoticed(t *testing.T) {
	for _, restored := range []bool{false, true} {
		disk, path := emptyDisk(1), "/"+hostsFile
		open := func(run string) *Replica {
			return must.Get(Open(Config{Run: run, FS: disk.files, Dir: "/", Shelf: disk, Log: quiet}))
		}
		r, host := open("first"), Host{Statement: Statement{Version: 1, Addr: "host:1"}}
		r.apply(Facts{Hosts: map[string]Host{"id": host.forget()}})
		must.Pass(t, r.SaveContacts())
		backup := must.Get(vfs.ReadFile(disk.files, path))
		host.Version++
		r.apply(Facts{Hosts: map[string]Host{"id": host}})
		must.Pass(t, r.SaveContacts())
		if restored {
			must.Pass(t, vfs.ReplaceFile(disk.files, path, backup, 0o600))
		}
		if rows := slices.Collect(maps.Values(open("second").Hosts())); len(rows) != 1 || IsUnknownHosts(rows[0].Addr) != restored {
			t.Errorf("restored: %v; gc would wait for %+v", restored, rows)
		}
	}
}
