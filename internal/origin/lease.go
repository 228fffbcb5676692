package origin

import (
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

// maxLeases bounds the publishers' uploads under way, and apart from them the contributors', so that those can hold up no release.
const maxLeases = 16

// leases are the publishes under way.
type leases struct {
	places, contributors *semaphore.Weighted
	open                 sync.Map // *lease, by its ID
}

// A lease is one publish's.
type lease struct {
	*store.Lease
	lender  atomic.Pointer[lender]          // nil unless the publish is early
	readied atomic.Pointer[originapi.Ready] // what the store was last found to have of the image, which the lease keeps
}

// extent is "" unless the lease has readied the image.
func (l *lease) extent(digest piece.Name) originapi.Extent {
	if readied := l.readied.Load(); readied != nil && readied.Record.Digest == digest {
		return readied.Extent
	}
	return ""
}

// lease keeps gc from the pieces that the publisher asks about, for as long as the request lasts.
func (o *Origin) lease(w http.ResponseWriter, r *http.Request) error {
	id := originapi.LeaseOf(r)
	if id == "" {
		return refused("the lease has no ID")
	}
	if !o.leases.hasPlace(id) {
		places := o.leases.places
		if callerOf(r.Context()).Role == keys.Contributor {
			places = o.leases.contributors
		}
		if err := places.Acquire(r.Context(), 1); err != nil {
			return err
		}
		defer places.Release(1)
	}
	held, err := o.store.NewLease(r.Context())
	if err != nil {
		return err
	}
	defer held.Close()
	held.Proof.Yield = o.yieldToGuests
	if _, taken := o.leases.open.LoadOrStore(id, &lease{Lease: held}); taken {
		return refused("another publish has this lease")
	}
	defer o.leases.open.Delete(id)
	o.tasks.Go(func() { held.Reread(r.Context()) }) // apart, so that a disk that hangs cannot keep the lease open
	if send(w, nil) == nil {
		<-r.Context().Done()
	}
	return nil
}

// hasPlace reports whether an upload has a lease here already, under another of this origin's addresses. Waiting for a second place
// could last for ever.
func (all *leases) hasPlace(id string) bool {
	count := 0
	for other := range all.open.Range {
		if originapi.UploadOf(other.(string)) == originapi.UploadOf(id) {
			count++
		}
	}
	return count > 0 && count < originapi.MaxOrigins
}

// of returns the lease that a request names.
func (all *leases) of(r *http.Request) (*lease, error) {
	if held, open := all.open.Load(originapi.LeaseOf(r)); open {
		return held.(*lease), nil
	}
	return nil, retry.Later(errors.New("the publish has lost its lease"))
}

func (all *leases) haveReadied(digest piece.Name) bool {
	for _, held := range all.open.Range {
		if held.(*lease).extent(digest) != "" {
			return true
		}
	}
	return false
}

func (all *leases) haveRead(digest piece.Name) bool {
	for _, held := range all.open.Range {
		if held.(*lease).extent(digest) == originapi.Sound {
			return true
		}
	}
	return false
}
