package store

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func freeRemoved(s *Store, keep ...piece.Name) Plan {
	removed, _ := s.Removed() // what cannot be listed stays
	return Plan{Free: removed, Keep: keep}
}

func collect(t testing.TB, s *Store, keep ...piece.Name) Report {
	t.Helper()
	report, err := s.Collect(t.Context(), freeRemoved(s, keep...))
	must.Pass(t, err)
	return report
}

func TestCollectReclaimsPartlyDeadPacks(t *testing.T) {
	dir := t.TempDir()
	s, a, b := open(t, vfs.OS, dir), newImage("a", 0, 100, 1), newImage("b", 0, 100, 2)
	must.Pass(t, a.publish(s), b.publish(s))
	reader, before := open(t, vfs.OS, dir), packBytes(t, s)
	preview, err := s.Collect(t.Context(), Plan{Free: []string{"a"}, DryRun: true})
	must.Pass(t, err, s.Remove("a"))
	if report := collect(t, s, a.Digest); report.Freed != 0 || !slices.Equal(report.Spared, []string{"a"}) {
		t.Fatalf("an image in use was collected: %+v", report)
	}
	dry, err := s.Collect(t.Context(), Plan{Free: []string{"a"}, DryRun: true})
	if err != nil || packBytes(t, s) != before {
		t.Fatalf("a dry run changed the store: %v", err)
	}
	report, after := collect(t, s), packBytes(t, s)
	if !reflect.DeepEqual(report, dry) || !reflect.DeepEqual(report, preview) {
		t.Fatalf("did %+v after promising %+v and %+v", report, dry, preview)
	}
	if after > before*55/100 || report.Freed > before-after || report.Freed < (before-after)*99/100 {
		t.Fatalf("went from %d to %d bytes: %+v", before, after, report)
	}
	b.mustBeWhole(t, reader)
	if reader.Has(a.Digest) {
		t.Fatal("the reader still lists a collected piece")
	}
}

func TestCollectSparesUploadsForADay(t *testing.T) {
	s := open(t, vfs.OS, t.TempDir())
	committed, abandoned, underWay := newImage("a", 0, 9, 1), newImage("b", 10, 19, 1), newImage("c", 20, 29, 1)
	must.Pass(t, abandoned.upload(s))
	for i, name := range mustList(t, s, packsDir) {
		old := fmt.Sprintf("%016x-%d.pack", time.Now().Add(-uploadGrace-time.Minute).UnixNano(), i)
		must.Pass(t, s.fs.Rename(s.path(packsDir, name), s.path(packsDir, old)))
	}
	w, err := s.NewWriter()
	must.Pass(t, err, committed.upload(s))
	for _, stored := range underWay.pieces {
		must.Pass(t, w.Add(piece.Sum(stored), stored))
	}
	collect(t, open(t, vfs.OS, s.dir))
	must.Pass(t, w.Commit(), s.Bind(underWay.Record), s.Bind(committed.Record))
	if err := s.Bind(abandoned.Record); !errors.Is(err, ErrIncomplete) {
		t.Fatalf("binding an abandoned upload gave %v", err)
	}
}

func TestCollectFreesAnAbandonedUploadThatCrowdsTheDisk(t *testing.T) {
	disk := crashfs.New(1)
	s, abandoned := open(t, disk, "/store"), newImage("a", 0, 9, 1)
	must.Pass(t, abandoned.upload(s))
	bytes := s.Size()
	disk.SetCapacity(bytes * 3 / 2)
	lease := must.Get(s.NewLease(t.Context()))
	if freed := collect(t, s).Freed; freed > 0 {
		t.Errorf("beside a publish it freed %d bytes", freed)
	}
	lease.Close()
	if freed := collect(t, s).Freed; freed != bytes || freed == 0 {
		t.Errorf("it freed %d bytes of %d", freed, bytes)
	}
}

func TestCollectWaitsForAPublishInAnotherProcess(t *testing.T) {
	dir := t.TempDir()
	finder, err := open(t, vfs.OS, dir).NewFinder(t.Context())
	must.Pass(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	s := open(t, vfs.OS, dir)
	if _, err := s.Collect(ctx, freeRemoved(s)); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	finder.Close()
	collect(t, s)
}

func TestCollectDeletesNothingWhenDamageHidesNeeds(t *testing.T) {
	a, b := newImage("a", 0, 20, 1), newImage("b", 0, 20, 2)
	for name, damage := range map[string]func(*Store){
		"page":   func(s *Store) { flip(t, s, b.pieces[len(b.pieces)-1]) },
		"record": func(s *Store) { must.Pass(t, vfs.ReplaceFile(s.fs, s.recordPath("b"), nil, 0o666)) },
	} {
		s := open(t, crashfs.New(1), "store")
		must.Pass(t, a.publish(s), b.publish(s), s.Remove("a"))
		damage(s)
		before := packBytes(t, s)
		if _, err := s.Collect(t.Context(), freeRemoved(s)); !errors.Is(err, ErrDamaged) || packBytes(t, s) != before {
			t.Fatalf("%s: %v", name, err)
		}
		must.Pass(t, s.Remove("b"))
		if collect(t, s); packBytes(t, s) > before/10 {
			t.Fatalf("%s: %d of %d bytes remain", name, packBytes(t, s), before)
		}
	}
}

func TestPublishersReadersAndCollectorsTogether(t *testing.T) {
	t.Run("no collection gives up", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { workTogether(t, 10*time.Millisecond, nil) })
	})
	// The real clock lets the actors meet at any instruction. On crowded cores, Collect's wait for a gap can run out on it.
	t.Run("in any order", func(t *testing.T) { workTogether(t, 0, ErrPublishing) })
}

// slowSyncs gives a publish or a collection a length on a virtual clock.
type slowSyncs struct {
	vfs.FS
	delay time.Duration
}

func (s slowSyncs) SyncDir(path string) error {
	time.Sleep(s.delay)
	return s.FS.SyncDir(path)
}

// workTogether gives each actor its own Store, as separate processes would have. A collection may fail only with the excuse.
func workTogether(t *testing.T, syncTime time.Duration, excuse error) {
	dir := t.TempDir()
	actor := func() *Store {
		s := open(t, vfs.OS, dir)
		s.fs = slowSyncs{s.fs, syncTime}
		return s
	}
	kept := newImage("kept", 0, 60, 3)
	first := newImage("first", 0, 60, 1)
	must.Pass(t, first.publish(open(t, vfs.OS, dir)), kept.publish(open(t, vfs.OS, dir)), open(t, vfs.OS, dir).Remove("first"))
	ctx, stop := context.WithCancel(t.Context())
	var background, publishers sync.WaitGroup
	for range 2 {
		reader, collector := actor(), actor()
		reader.files.limit = 1
		background.Go(func() {
			for ctx.Err() == nil {
				kept.mustBeReadable(t, reader)
				time.Sleep(time.Millisecond)
			}
		})
		background.Go(func() {
			for ctx.Err() == nil {
				if _, err := collector.Collect(ctx, freeRemoved(collector)); err != nil && ctx.Err() == nil && !errors.Is(err, excuse) {
					t.Error(err)
				}
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for p := range 3 {
		s := actor()
		publishers.Go(func() {
			for i := range 8 {
				m := newImage(fmt.Sprint("image-", p, "-", i), i+p, 60, 1+i%3)
				err := m.publish(s)
				for errors.Is(err, ErrIncomplete) { // it counted on a removed image's pieces
					err = m.publish(s)
				}
				must.Pass(t, err)
				m.mustBeWhole(t, s)
				must.Pass(t, s.Remove(m.Name))
			}
		})
	}
	publishers.Wait()
	stop()
	background.Wait()
	last := actor()
	collect(t, last) // nobody has left a pin behind
	kept.mustBeWhole(t, last)
}

func TestStoreMatchesAModel(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		disk := crashfs.New(rapid.Uint64().Draw(r, "seed"))
		s, live, removed := open(t, disk, "store"), map[string]testImage{}, map[string]bool{}
		names := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f", "g"})
		r.Repeat(map[string]func(*rapid.T){
			"publish": func(r *rapid.T) {
				m := newImage(names.Draw(r, "name"), rapid.IntRange(0, 9).Draw(r, "from"), 24, rapid.IntRange(1, 4).Draw(r, "step"))
				var want error
				if old, bound := live[m.Name]; removed[m.Name] {
					want = ErrRemoved
				} else if bound && old.Digest != m.Digest {
					want = ErrTaken
				} else {
					live[m.Name] = m
				}
				if err := m.publish(s); !errors.Is(err, want) {
					r.Fatalf("got %v, want %v", err, want)
				}
			},
			"remove": func(r *rapid.T) {
				name := names.Draw(r, "name")
				must.Pass(t, s.Remove(name))
				delete(live, name)
				removed[name] = true
			},
			"collect": func(*rapid.T) { collect(t, s) },
			"crash":   func(*rapid.T) { disk = disk.Crash(); s = open(t, disk, "store") },
			"": func(r *rapid.T) {
				if images, err := s.Images(); err != nil || len(images) != len(live) {
					r.Fatalf("%d images, want %d: %v", len(images), len(live), err)
				}
				for _, m := range live {
					m.mustBeWhole(t, s)
				}
			},
		})
	})
}

// N3211: the report had only the work of the last try, and that try took what was left of the removed image for an upload.
func TestARepeatedCollectionReportsAllThatItHasFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plain, _, _ := halfRemovedAndSaved(t, crashfs.New(1))
		want := collect(t, plain).Freed
		for moment := 2; ; moment++ {
			s, _, kept := halfRemovedAndSaved(t, crashfs.New(1))
			before, plan, calls, unpin := packBytes(t, s), freeRemoved(s), 0, func() {}
			plan.Named = func() []Record {
				if calls++; calls == moment && !s.content.isHeld() {
					unpin = must.Get(s.Pin(t.Context()))
				}
				return nil
			}
			report, err := s.Collect(t.Context(), plan)
			unpin()
			if errors.Is(err, ErrPublishing) {
				report, err = s.Collect(t.Context(), plan)
			}
			must.Pass(t, err)
			kept.mustBeWhole(t, s)
			// It reckons with a footer for each rewritten pack, although several may share a new one.
			if freed := before - packBytes(t, s); report.Freed > freed || report.Freed < freed-int64(report.Rewritten*footerBytes) {
				t.Errorf("held up at call %d, gc freed %d bytes, and reports %+v", moment, freed, report)
			}
			if report.Freed < want*9/10 {
				t.Errorf("held up at call %d, gc freed %d bytes of %d", moment, report.Freed, want)
			}
			if again := collect(t, s); again.Freed != 0 {
				t.Errorf("the next gc reports %+v", again)
			}
			if calls < moment {
				return
			}
		}
	})
}
