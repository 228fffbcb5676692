package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

// stalling is an upload that stalls once it has asked about every piece.
type stalling struct {
	*originapi.Upload
	meanwhile func()
}

func (s stalling) Finish(ctx context.Context, r store.Record) (store.Record, error) {
	s.meanwhile()
	return s.Upload.Finish(ctx, r)
}

func TestGCBesideAPublishFreesOnlyWhatThatDoesNotReuse(t *testing.T) {
	t.Parallel()
	r, reused := newRig(t, 2), randomImage(1, 1<<20)
	r.publish("reused", reused)
	other := r.publish("other", randomImage(2, 1<<20))
	must.Pass(t, r.remove("reused"), r.remove("other"))
	gc := func() { must.Get(r.client(keys.Publisher).Collect(t.Context(), originapi.Retention{})) }
	must.Get(publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(append(reused, randomImage(3, 4<<20)...)), Name: "new",
		To: func(ctx context.Context) (publish.Destination, error) {
			u, err := r.client(keys.Publisher).Upload(ctx, 0)
			return stalling{u, gc}, err
		}}))
	for _, s := range r.origins {
		if !s.has("new") || s.hasData(other) {
			t.Errorf("%s has the new image: %v, and the removed one: %v", s.addr, s.has("new"), s.hasData(other))
		}
	}
}

func TestNoNameIsBoundToPiecesThatGCHasFreed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	s, record := r.origins[0], r.publish("old", randomImage(1, 1<<20))
	u := must.Get(r.client(keys.Publisher).Upload(t.Context(), 0)) // its lease keeps nothing, as if it had been lost
	defer u.Close()
	must.Pass(t, r.remove("old"))
	must.Get(r.client(keys.Publisher).Collect(t.Context(), originapi.Retention{}))
	record.Name = "new"
	_, err := u.Finish(t.Context(), record)
	if _, unbound := s.catalog.Image("new"); !retry.Worthwhile(err) || !errors.Is(unbound, store.ErrNotFound) {
		t.Errorf("the publish gave %v, and its name %v", err, unbound)
	}
}

// holdLease keeps a lease open until the test ends. The request names it, if the query does.
func (s *site) holdLease(t *testing.T, query string) *http.Request {
	var leasing sync.WaitGroup
	t.Cleanup(leasing.Wait)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, originapi.PathLease+query, nil)
	leasing.Go(func() { _ = s.lease(patientWriter{httptest.NewRecorder()}, request) })
	eventually(t, "the lease is open", func() bool {
		lease, _ := s.leaseOf(request)
		return lease != nil
	})
	return request
}

func TestAPublisherOfAnEarlierReleaseKeepsGCAway(t *testing.T) {
	t.Parallel()
	s := newRig(t, 1).origins[0]
	request := s.holdLease(t, "")
	if _, err := s.store.Collect(t.Context(), store.Plan{}); !errors.Is(err, store.ErrPublishing) || !strings.Contains(s.publishers(), request.RemoteAddr) {
		t.Errorf("gc gave %v, and would name %s", err, s.publishers())
	}
}

func TestGCSaysWhichPublishItWaitsFor(t *testing.T) {
	t.Parallel()
	for _, intoStore := range []bool{false, true} {
		t.Run(fmt.Sprint("into the store: ", intoStore), func(t *testing.T) {
			t.Parallel()
			r, want := newRig(t, 1), "one with --store on the origin's machine"
			s := r.origins[0]
			if intoStore {
				defer must.Get(s.store.Pin(t.Context()))()
			} else {
				want = "one from " + s.holdLease(t, "").RemoteAddr + " since "
			}
			ctx, giveUp := context.WithCancelCause(t.Context())
			defer giveUp(nil)
			_, err := r.client(keys.Publisher).CollectAloud(ctx, originapi.Retention{}, giveUp)
			want = "origin " + s.addr + ": gc has to wait for the publishes under way: " + want
			if said := fmt.Sprint(context.Cause(ctx)); err == nil || !strings.HasPrefix(said, want) {
				t.Errorf("gc said %q, and gave %v", said, err)
			}
		})
	}
}

func TestGCKeepsWhatAProvedCommitHasOfItsParent(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	s, record := r.origins[0], r.publish("parent", randomImage(1, 1<<20))
	must.Pass(t, r.remove("parent"))
	must.Get(s.proveImage(s.holdLease(t, "?lease=a"), record))
	if must.Get(s.store.Collect(t.Context(), store.Plan{Free: []string{"parent"}})); !s.hasData(record) {
		t.Error("gc freed it")
	}
}

type patientWriter struct{ *httptest.ResponseRecorder }

func (patientWriter) SetWriteDeadline(time.Time) error { return nil }

// The publisher has been killed, so it has no lease.
func TestGCKeepsAnImageWhoseNameIsBeingBound(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	s, record := r.origins[0], r.publish("old", randomImage(1, 1<<20))
	must.Pass(t, r.remove("old"))
	record.Name = "new"
	ctx := context.WithValue(t.Context(), callerKey{}, caller{Holder: keys.Holder{Role: keys.Publisher}})
	must.Get(s.bind(ctx, catalog.Quorum{Min: 1}, record, func(ctx context.Context, q catalog.Quorum, record store.Record) (store.Record, error) {
		if _, err := s.store.Collect(ctx, store.Plan{Free: []string{"old"}, Named: s.catalog.Unrecorded}); !errors.Is(err, store.ErrPublishing) {
			t.Errorf("gc gave %v", err)
		}
		return s.catalog.Bind(ctx, q, record)
	}))
	if !s.hasData(record) {
		t.Error("gc freed it")
	}
}
