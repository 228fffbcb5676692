package origin

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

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

func TestEmptyOriginCatchesUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		full, empty := r.origins[0], r.origins[1]
		ctx := t.Context()
		live, removed := r.publish("live", randomImage(1, 4<<20)), r.publish("removed", randomImage(2, 1<<20))
		h := r.joined(0)
		must.Pass(t, h.HandIn(ctx, live.Digest, "boot", someBoot))
		must.Pass(t, h.attach(ctx, "removed"))
		eventually(t, "the boot is on the origin that stays", func() bool {
			boots, _ := full.library.List(live.Digest)
			return len(boots) == 1
		})
		full.heard("removed")
		h.leave()
		_, err := r.client(keys.Publisher).Remove(ctx, []string{"removed"})
		must.Pass(t, err)

		full.stop()
		empty.stop()
		empty.disk, empty.peers = crashfs.New(2), []string{full.addr, empty.addr}
		empty.start()
		alone := r.client(keys.Publisher, empty)
		_, err = alone.ResolveStale(ctx, catalog.Ref{Name: "live"})
		wantRetry(t, err)
		_, _, err = uploadToAll(ctx, alone, "live", randomImage(3, 4096))
		wantRetry(t, err)
		_, err = alone.Collect(ctx, originclient.Retention{})
		wantRetry(t, err)

		r.start()
		eventually(t, "the image resolves", func() bool {
			image, err := alone.ResolveStale(ctx, catalog.Ref{Name: "live"})
			if err != nil {
				wantRetry(t, err)
			}
			return image.Record == live
		})
		eventually(t, "the profile and the removed image that a VM stands on arrive", func() bool {
			boots, _ := empty.library.List(live.Digest)
			return len(boots) == 1 && empty.has("live") && empty.hasData(removed)
		})
		_, err = alone.ResolveStale(ctx, catalog.Ref{Name: "removed"})
		wantError(t, err, originapi.ErrRemoved)
		r.emptyTrash()
		r.wantData(removed, true)
	})
}

func TestARestartedOriginWaitsForItsPeerEvenWithNoList(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.origins[0].publishLocally("first", randomImage(1, 1<<20))
		eventually(t, "the first image is copied", func() bool { return r.origins[1].has("first") })
		r.origins[0].stop()
		r.origins[1].peers = nil
		r.origins[1].restart()
		_, err := r.client(keys.Node, r.origins[1]).ResolveStale(t.Context(), catalog.Ref{Name: "second"})
		wantRetry(t, err)
		r.start()
		r.origins[0].publishLocally("second", randomImage(2, 1<<20))
		eventually(t, "the second image is copied", func() bool { return r.origins[1].has("second") })
	})
}

func TestOldDiskDoesNotBringARemovedNameBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		current, old := r.origins[0], r.origins[1]
		ctx := t.Context()
		r.publish("rc", randomImage(1, 1<<20))
		backup := old.backup()
		_, err := r.client(keys.Publisher).Remove(ctx, []string{"rc"})
		must.Pass(t, err)
		h := r.joined(0)
		eventually(t, "the host hears of the removal", func() bool { return len(h.identity.State().Removed) == 1 })

		current.stop()
		old.stop()
		old.disk = backup
		old.start()
		_, err = h.ResolveStale(ctx, catalog.Ref{Name: "rc"})
		wantError(t, err, originapi.ErrRemoved)
		if image, err := r.joined(1).ResolveStale(ctx, catalog.Ref{Name: "rc"}); err != nil || !image.Unsure {
			t.Fatalf("a host that cannot know of the removal got %+v (%v)", image, err)
		}

		current.start()
		eventually(t, "the tombstone is copied", func() bool { return !old.has("rc") })
		for _, s := range r.origins {
			_, err = r.client(keys.Node, s).ResolveStale(ctx, catalog.Ref{Name: "rc"})
			wantError(t, err, originapi.ErrRemoved)
		}
	})
}

// flipByte damages the middle of the largest file in a folder.
func flipByte(t *testing.T, dir string) {
	files, err := os.ReadDir(dir)
	must.Pass(t, err)
	var path string
	var largest []byte
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(dir, file.Name()))
		if must.Pass(t, err); len(data) > len(largest) {
			path, largest = filepath.Join(dir, file.Name()), data
		}
	}
	largest[len(largest)/2] ^= 1
	must.Pass(t, os.WriteFile(path, largest, 0o644))
}

func TestRepair(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		damaged := r.origins[0]
		r.publish("rc", randomImage(1, 4<<20))
		damaged.stop()
		flipByte(t, filepath.Join(damaged.dir, "packs"))
		flipByte(t, filepath.Join(damaged.dir, "images"))

		st, err := store.Open(vfs.OS, damaged.dir)
		must.Pass(t, err)
		defer st.Close()
		found, err := st.Verify(t.Context())
		if err != nil || len(found) != 1 {
			t.Fatal(found, err)
		}
		must.Pass(t, r.client(keys.Origin).Repair(t.Context(), st, found[0]))
		damaged.start()
		if !damaged.has("rc") {
			t.Fatal("the image is still damaged")
		}
	})
}

func TestACopyReadsThePiecesThatItReuses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		damaged := r.origins[0]
		record, h := r.publish("rc", randomImage(1, 4<<20)), r.joined(0)
		must.Pass(t, h.attach(t.Context(), "rc"))
		r.origins[1].heard("rc")
		must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"rc"}))
		damaged.stop()
		flipByte(t, filepath.Join(damaged.dir, "packs"))
		flipByte(t, filepath.Join(damaged.dir, "images")) // so verify does not know of the image
		damaged.start()
		eventually(t, "the image is copied", func() bool { return damaged.catalog.Holds("rc") })
		onlooker := must.Get(store.Open(vfs.OS, damaged.dir))
		defer onlooker.Close()
		if refs, err := onlooker.Damaged(t.Context(), record); err != nil || len(refs) > 0 {
			t.Errorf("the copy lacks %v (%v)", refs, err)
		}
	})
}

func TestAnOriginReadsAnImageThatItRecordsByItself(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 1)
		only, record := r.origins[0], r.publish("rc", randomImage(1, 4<<20))
		flipByte(t, filepath.Join(only.dir, "packs"))
		record.Name = "next"
		only.order(catalog.Command{Bind: &catalog.Binding{Record: record}})
		eventually(t, "it has judged the image", func() bool {
			return only.catalog.Holds("next") || len(must.Get(only.store.Missing(t.Context(), record))) > 0
		})
		if only.catalog.Holds("next") {
			t.Error("it counts a rotten image as held")
		}
	})
}

func TestDamageThatAReadFindsIsMended(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		damaged := r.origins[0]
		record := r.publish("rc", randomImage(1, 4<<20))
		flipByte(t, filepath.Join(damaged.dir, "packs"))
		onlooker := must.Get(store.Open(vfs.OS, damaged.dir)) // the origin's own store would have the piece mended at once
		defer onlooker.Close()
		refs, err := onlooker.Damaged(t.Context(), record)
		if err != nil || len(refs) != 1 {
			t.Fatal(refs, err)
		}
		eventually(t, "the piece reads again", func() bool { _, err := damaged.replica.Read(refs[0].Name); return err == nil })
	})
}

// N2760: each origin's request for the piece made the other find its own damage and ask back, as fast as they could and for ever.
func TestOriginsWithTheSameDamageStopAskingEachOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, image := rigOnRealDisks(t, 2), randomImage(1, 1<<20)
		record := r.publish("rc", image)
		r.spoil(image)
		onlooker := must.Get(store.Open(vfs.OS, r.origins[0].dir))
		defer onlooker.Close()
		piece := must.Get(onlooker.Damaged(t.Context(), record))[0].Name
		const allowance = 1 << 20
		budget := &r.origins[1].gate.budget
		budget.Store(allowance)
		if _, err := r.origins[0].replica.Read(piece); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("the read gave %v", err)
		}
		synctest.Wait()
		if used := allowance - budget.Load(); used == 0 || used > 16<<10 {
			t.Errorf("after one read, the other origin was sent %d bytes", used)
		}
	})
}
