package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func (r *rig) collect(retention originclient.Retention) originclient.Collected {
	r.t.Helper()
	result, err := r.client(keys.Publisher).Collect(r.t.Context(), retention)
	must.Pass(r.t, err)
	return result
}

func (r *rig) wantData(record store.Record, want bool) {
	r.t.Helper()
	for _, s := range r.origins {
		if s.hasData(record) != want {
			r.t.Fatalf("origin %s: the data of %s is there: %v", s.addr, record.Name, !want)
		}
	}
}

func TestKeepLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		other := r.publish("other", randomImage(9, 1<<20))
		var rc []store.Record
		for i := range 4 {
			rc = append(rc, r.publish(fmt.Sprint("rc", i), randomImage(byte(i), 1<<20)))
		}
		h := r.joined(0)
		must.Pass(t, h.HandIn(t.Context(), rc[1].Digest, "boot", someBoot))
		must.Pass(t, h.attach(t.Context(), "rc0"))
		r.origins[0].heard("rc0")
		for _, dryRun := range []bool{true, false} {
			result := r.collect(originclient.Retention{KeepLast: 2, Prefix: "rc", DryRun: dryRun})
			if !slices.Equal(result.Removed, []string{"rc1"}) || !slices.Equal(result.InUse, []string{"rc0"}) ||
				result.Origins[r.origins[1].addr].Freed < 1<<20 {
				t.Fatalf("dry run %v: %+v", dryRun, result)
			}
			r.wantData(rc[1], dryRun)
		}
		for _, kept := range []store.Record{other, rc[0], rc[2], rc[3]} {
			r.wantData(kept, true)
		}
		if boots, _ := r.origins[0].library.List(rc[1].Digest); len(boots) > 0 {
			t.Fatal("a collected image's boots are still kept")
		}
		_, _, err := uploadToAll(t.Context(), r.client(keys.Publisher), "rc1", randomImage(1, 1<<20))
		wantError(t, err, originapi.ErrRemoved)

		h.detachAll()
		eventually(t, "the detached image goes", func() bool {
			return slices.Contains(r.collect(originclient.Retention{KeepLast: 2, Prefix: "rc"}).Removed, "rc0")
		})
	})
}

// The host dies before its first report, and only one origin ever heard of the VM.
func TestASilentHostKeepsItsImagesUntilForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		ctx := t.Context()
		record := r.publish("rc", randomImage(1, 1<<20))
		h := r.joined(0, r.origins[0])
		r.awaitRow(h)
		r.origins[1].stop()
		_, err := h.ResolveStale(ctx, catalog.Ref{Name: "rc"})
		must.Pass(t, err)
		r.origins[0].stop()
		h.leave()
		r.start()

		operator := r.client(keys.Publisher)
		later := r.publish("later", randomImage(2, 1<<20))
		_, err = operator.Remove(ctx, []string{"rc", "later"})
		must.Pass(t, err)
		if spares := r.collect(originclient.Retention{}).Origins[r.origins[1].addr].SparedFor; len(spares) != 1 || spares[0].Host != h.addr {
			t.Fatal(spares)
		}
		r.wantOnlyTheGraceToKeep(later) // the restart may have been a restore, which only that host could show
		r.wantData(record, true)

		r.origins[0].stop()
		_, err = r.client(keys.Publisher, r.origins[1]).Collect(ctx, originclient.Retention{})
		wantRetry(t, err)
		r.start()
		r.emptyTrash()
		r.wantData(record, true)

		if was, err := r.client(keys.Publisher).Forget(ctx, h.addr, true); err != nil || !was.Host {
			t.Fatal(was, err)
		}
		r.wantOnlyTheGraceToKeep(record)
	})
}

func TestADamagedLogIsRepairedFromAPeerAndFreesNothing(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"log.json", "state.json", "catalog.json"} {
		t.Run(file, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r := newRig(t, 2)
				r.publishAndRemove("old")
				r.emptyTrash() // by then the store has the tombstone
				s, record := r.origins[0], r.publish("rc", numbered(1))
				h := r.joined(0, s)
				must.Pass(t, h.attach(t.Context(), "rc"))
				r.origins[1].heard("rc")
				h.leave()
				s.stop()
				must.Pass(t, vfs.ReplaceFile(s.disk, "/store/"+file, []byte("{}"), 0o644))
				r.start()
				must.Pass(t, r.remove("rc"))
				r.emptyTrash()
				r.wantData(record, true)
				_, _, err := s.folder().Check(nil)
				must.Pass(t, err)
			})
		})
	}
}

func TestKeepLastSparesWhatATagCanBeRolledBackTo(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		for i := range 6 {
			r.publishTagged(fmt.Sprint("rc", i), numbered(i), "latest")
		}
		if old := r.collect(originclient.Retention{KeepLast: 1}); !slices.Equal(old.Removed, []string{"rc0", "rc1"}) || len(old.WasTagged) != originclient.DefaultKeepTagged {
			t.Fatalf("gc did %+v", old)
		}
		must.Pass(t, r.tagLatest("rc2", 0))
		if old := r.collect(originclient.Retention{KeepLast: 1, KeepTagged: new(0)}); !slices.Equal(old.Removed, []string{"rc3", "rc4"}) || !slices.Equal(old.Tagged, []string{"rc2"}) {
			t.Errorf("with no earlier image kept, gc did %+v", old)
		}
	})
}

func TestRemoveIsAllOrNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		operator := r.client(keys.Publisher)
		_, err := operator.Remove(t.Context(), []string{"rc", "typo"})
		wantError(t, err, originapi.ErrNotFound)
		r.origins[1].stop()
		_, err = operator.Remove(t.Context(), []string{"rc"})
		wantRetry(t, err)
		r.start()
		if _, err := r.gives("rc"); err != nil || !r.origins[0].has("rc") {
			t.Fatal("a refused removal removed the image")
		}
	})
}

// Each release shares half its bytes with one that is being collected, while an attach races its removal.
func TestCollectBesidePublishesAndAttaches(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		h, operator := r.joined(0), r.client(keys.Publisher)
		ctx, stop := context.WithCancel(t.Context())
		var collector sync.WaitGroup
		defer collector.Wait()
		defer stop()
		// The clock moves only while the collector rests, so it does once a step has outlasted many collections.
		var sinceStep atomic.Int32
		stepped := make(chan struct{}, 1)
		step := func() {
			sinceStep.Store(0)
			select {
			case stepped <- struct{}{}:
			default:
			}
		}
		collector.Go(func() {
			for client := r.client(keys.Publisher); ctx.Err() == nil; {
				if _, err := client.Collect(ctx, originclient.Retention{}); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
				if sinceStep.Add(1) > 30 {
					select {
					case <-stepped:
					case <-time.After(5 * time.Millisecond):
					}
				}
			}
		})
		var attached []store.Record
		for i := range 30 {
			name := fmt.Sprint("rc", i)
			step()
			record := r.publish(name, slices.Concat(randomImage(byte(i), 256<<10), randomImage(byte(i+1), 256<<10)))
			r.wantData(record, true)
			step()
			var attaching sync.WaitGroup
			if i%2 == 0 {
				attaching.Go(func() {
					if err := h.attach(ctx, name); err == nil {
						attached = append(attached, record)
					} else if !errors.Is(err, originapi.ErrRemoved) {
						t.Error(err)
					}
				})
			}
			if i%4 == 0 {
				attaching.Wait()
			}
			_, err := operator.Remove(ctx, []string{name})
			attaching.Wait()
			must.Pass(t, err)
		}
		r.collect(originclient.Retention{})
		for _, record := range attached {
			r.wantData(record, true)
		}
	})
}

func TestKeepLastCountsReleasesThatOnlyAnotherOriginHolds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("old", tinyImage)
		r.origins[0].disk.(*crashfs.FS).SetHook(func(op crashfs.Op) error {
			if op.Changes() && strings.Contains(op.Path, "/incoming/") { // so that it cannot copy the image
				return syscall.ENOSPC
			}
			return nil
		})
		r.origins[1].publishLocally("new", randomImage(1, 4096))
		if old := r.collect(originclient.Retention{KeepLast: 1}); !slices.Equal(old.Removed, []string{"old"}) || r.origins[0].has("new") {
			t.Errorf("gc removed %v", old.Removed)
		}
	})
}
