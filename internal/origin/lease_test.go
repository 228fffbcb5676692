package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/ingest"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// stalling is an upload that stalls once it has asked about every piece.
type stalling struct {
	*upload.Upload
	meanwhile func()
}

func (s stalling) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	s.meanwhile()
	return s.Upload.Finish(ctx, r)
}

func TestGCBesideAPublishFreesOnlyWhatThatDoesNotReuse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, reused := newRig(t, 2), randomImage(1, 1<<20)
		r.publish("reused", reused)
		other := r.publish("other", randomImage(2, 1<<20))
		must.Pass(t, r.remove("reused"), r.remove("other"))
		gc := func() { must.Get(r.client(keys.Publisher).Collect(t.Context(), originclient.Retention{})) }
		must.Get(publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(append(reused, randomImage(3, 4<<20)...)), Name: "new",
			To: func(ctx context.Context) (publish.Destination, error) {
				u, err := upload.Start(ctx, r.client(keys.Publisher), upload.Options{})
				return stalling{u, gc}, err
			}}))
		for _, s := range r.origins {
			if !s.has("new") || s.hasData(other) {
				t.Errorf("%s has the new image: %v, and the removed one: %v", s.addr, s.has("new"), s.hasData(other))
			}
		}
	})
}

func TestContributorsHoldUpNoRelease(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		for i := range ingest.MaxLeases {
			r.origins[0].holdLeaseAs(t.Context(), keys.Contributor, fmt.Sprint(i))
		}
		r.origins[0].holdLease(t.Context())
	})
}

// bootableAndUnread returns an origin that has recorded the farm's second image, which is only bootable, and has not read it.
func bootableAndUnread(t *testing.T) (*site, store.Record) {
	r := newRig(t, 2)
	s, record := r.origins[1], r.publish("first", tinyImage)
	record.Name = "second"
	must.Get(s.uploads.Ready(s.holdLease(t.Context()), originapi.Ready{Record: record, Extent: originapi.Whole}))
	record = s.order(catalog.Command{Bind: &catalog.Binding{Record: record, Rereaders: 2}}).Image
	must.Pass(t, s.replica.Shelve(record))
	return s, record
}

func TestARestartDoesNotMakeAnUnreadImageCount(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, record := bootableAndUnread(t)
		readsPack := func(op crashfs.Op) bool { return op.Kind == crashfs.Read && strings.Contains(op.Path, "/packs/") }
		mend := s.hangOn(readsPack)
		s.order(catalog.Command{Bind: &catalog.Binding{Record: record}})
		disk := s.backup()
		mend()
		restarted := ingest.New(ingest.Config{FS: disk, Dir: "/store", Catalog: catalog.New(time.Now), Tasks: chores.New(quiet)})
		if !restarted.IsUnread(record.Name) {
			t.Error("after a power cut, it would count as holding an image that it has not read")
		}
	})
}

func TestAnOriginThatWasDroppedBetweenTheStagesReadsBeforeItCounts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, record := bootableAndUnread(t)
		var read atomic.Bool
		s.failOn(func(op crashfs.Op) bool {
			if op.Kind == crashfs.Read && strings.Contains(op.Path, "/packs/") {
				read.Store(true)
			}
			return false
		})
		s.order(catalog.Command{Bind: &catalog.Binding{Record: record}})
		eventually(t, "the origin holds the image", func() bool { return s.correct(s.catalog.Listings())[1].Held })
		if !read.Load() {
			t.Error("it counts as holding an image that it has not read")
		}
	})
}

func TestNoNameIsBoundToPiecesThatGCHasFreed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("old", randomImage(1, 1<<20))
		u := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{})) // its lease keeps nothing, as if it had been lost
		defer u.Close()
		must.Pass(t, r.remove("old"))
		must.Get(r.client(keys.Publisher).Collect(t.Context(), originclient.Retention{}))
		record.Name = "new"
		_, err := u.Finish(t.Context(), record)
		if _, unbound := s.catalog.Image("new"); !retry.Worthwhile(err) || !errors.Is(unbound, store.ErrNotFound) {
			t.Errorf("the publish gave %v, and its name %v", err, unbound)
		}
	})
}

// holdLease keeps a lease open until ctx ends, and returns a publisher's request that names it.
func (s *site) holdLease(ctx context.Context) *http.Request {
	return s.holdLeaseAs(ctx, keys.Publisher, "a")
}

func (s *site) holdLeaseAs(ctx context.Context, role keys.Role, id string) *http.Request {
	t := s.rig.t
	var leasing sync.WaitGroup
	t.Cleanup(leasing.Wait)
	ctx = serve.WithCaller(ctx, serve.Caller{Holder: keys.Holder{Role: role}})
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, originapi.PathLease+"?lease="+id, nil)
	leasing.Go(func() { _ = s.uploads.Lease(patientWriter{httptest.NewRecorder()}, request) })
	eventually(t, "the lease is open", func() bool { return slices.Contains(s.uploads.Leases(), id) })
	return request
}

func TestGCSaysWhichPublishItWaitsFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s := r.origins[0]
		defer must.Get(s.store.Pin(t.Context()))()
		ctx, giveUp := context.WithCancelCause(t.Context())
		defer giveUp(nil)
		_, err := r.client(keys.Publisher).Collect(ctx, originclient.Retention{Waiting: giveUp})
		want := "origin " + s.addr + ": gc has to wait for the publishes under way: one with --store on the origin's machine"
		if said := fmt.Sprint(context.Cause(ctx)); err == nil || !strings.HasPrefix(said, want) {
			t.Errorf("gc said %q, and gave %v", said, err)
		}
	})
}

func TestGCKeepsWhatAProvedCommitHasOfItsParent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("parent", randomImage(1, 1<<20))
		must.Pass(t, r.remove("parent"))
		record.Name, record.Commit = "debug", true
		must.Get(s.uploads.Ready(s.holdLease(t.Context()), originapi.Ready{Record: record, Extent: originapi.Sound}))
		if must.Get(s.store.Collect(t.Context(), store.Plan{Free: []string{"parent"}})); !s.hasData(record) {
			t.Error("gc freed it")
		}
	})
}

func TestAnUploadTakesOnePlaceUnderAllOfAnOriginsAddresses(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newRig(t, 1).origins[0]
		for i := range ingest.MaxLeases - 1 {
			s.holdLeaseAs(t.Context(), keys.Publisher, fmt.Sprint(i))
		}
		s.holdLeaseAs(t.Context(), keys.Publisher, "a@first:1")
		s.holdLeaseAs(t.Context(), keys.Publisher, "a@second:1")
	})
}

func TestNoNameIsBoundOnPacksWhoseFolderIsUnsynced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("first", tinyImage)
		s.failOn(func(op crashfs.Op) bool { return op.Kind == crashfs.SyncDir && strings.HasSuffix(op.Path, "packs") })
		record.Name = "second"
		if _, err := s.uploads.Ready(s.holdLease(t.Context()), originapi.Ready{Record: record, Extent: originapi.Whole}); err == nil {
			t.Error("the origin vouches for packs whose names it has not synced")
		}
	})
}

type patientWriter struct{ *httptest.ResponseRecorder }

func (patientWriter) SetWriteDeadline(time.Time) error { return nil }

func TestGCKeepsAnImageWhoseNameIsBeingBound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("old", randomImage(1, 1<<20))
		must.Pass(t, r.remove("old"))
		record.Name = "new"
		ctx, killPublisher := context.WithCancel(t.Context())
		defer killPublisher()
		request := s.holdLease(ctx)
		must.Get(s.uploads.Ready(request, originapi.Ready{Record: record, Extent: originapi.Sound}))
		save := s.hangOn(s.savesChange("new"))
		var binding errgroup.Group
		binding.Go(func() error {
			_, err := s.change(request, catalog.Command{ID: "a", Bind: &catalog.Binding{Record: record}})
			return err
		})
		eventually(t, "the entry is proposed", func() bool { return s.isPending("new") })
		killPublisher()
		eventually(t, "its lease ends", func() bool { return !slices.Contains(s.uploads.Leases(), originapi.LeaseOf(request)) })
		plan := s.catalog.Plan(nil, []string{"old"})
		if _, err := s.store.Collect(t.Context(), plan); !errors.Is(err, store.ErrPublishing) {
			t.Errorf("gc gave %v", err)
		}
		save()
		must.Pass(t, binding.Wait())
		if must.Get(s.store.Collect(t.Context(), plan)); !s.hasData(record) {
			t.Error("gc freed it")
		}
	})
}

// N3213: the plan left out the images whose records the origin had last seen, and the store those whose records were gone.
func TestGCKeepsAnImageWhoseRecordHasJustGone(t *testing.T) {
	for _, state := range []string{"live", "in the trash"} {
		t.Run(state, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, image := newRig(t, 1), randomImage(1, 4<<20)
				r.publish("old", image)
				s, record := r.origins[0], r.publish("part", image[:1<<20])
				must.Pass(t, r.remove("old"))
				if state != "live" {
					must.Pass(t, r.remove("part"))
				}
				plan := s.catalog.Plan(nil, []string{"old"})
				must.Pass(t, s.disk.Remove(s.dir+"/images/part.json"))
				if must.Get(s.store.Collect(t.Context(), plan)).Freed == 0 {
					t.Error("gc freed nothing")
				} else if !s.hasData(record) {
					t.Error("gc freed it")
				}
			})
		})
	}
}

// N3040: a release waited for a place behind 16 commits that had the farm's key, and further commits waited for their rereading.
func TestCommitsHoldUpNeitherAReleaseNorEachOthersRereading(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		s, client, record := r.origins[0], r.client(keys.Publisher), r.publish("base", tinyImage)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for i := range 2 * ingest.MaxLeases {
			commit := client.Upload(s.addr, fmt.Sprint(i))
			must.Get(commit.TakeForCommit(ctx))
			if i < ingest.MaxLeases { // the others are still sending
				must.Pass(t, commit.Ready(ctx, record, originapi.Sound))
			}
		}
		must.Get(client.Upload(s.addr, "release").Take(ctx))
	})
}
