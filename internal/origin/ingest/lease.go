package ingest

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

const (
	// MaxLeases bounds the releases under way. Apart from them, it bounds the commits and the contributors' uploads that are still sending,
	// so that those can hold up no release.
	MaxLeases = 16
	// maxCommits bounds those in all. One that has sent its pieces takes little memory, and shares the rereading with the others that wait.
	maxCommits = 256
)

// leaseTable has the publishes under way.
type leaseTable struct {
	releases, commits, sendingCommits *semaphore.Weighted
	open                              sync.Map // *publish, by its lease's ID
}

// A publish is an upload under way. It lasts as long as its lease.
type publish struct {
	*store.Lease
	ctx     context.Context // ends with the lease
	sent    func()          // says that it has no more pieces to send
	shown   *shown          // nil unless the key has a prefix
	dealing sync.Once
	donors  func() *store.Donors            // loaded only for a publish that asks for plans
	lender  atomic.Pointer[lender]          // nil unless the publish is early
	readied atomic.Pointer[originapi.Ready] // what the store was last found to have of the image, which the lease keeps
}

// extent is "" unless the publish has readied the image.
func (p *publish) extent(digest piece.Name) originapi.Extent {
	if readied := p.readied.Load(); readied != nil && readied.Record.Digest == digest {
		return readied.Extent
	}
	return ""
}

// ready notes a check that has passed. A slower check of the same image that asked for less takes nothing back.
func (p *publish) ready(passed originapi.Ready) {
	if passed.Dealt {
		passed.Extent = originapi.Whole
	}
	for {
		last := p.readied.Load()
		lesser := last != nil && last.Record.Digest == passed.Record.Digest && last.Extent == originapi.Sound
		if lesser || p.readied.CompareAndSwap(last, &passed) {
			return
		}
	}
}

// Lease keeps gc from the pieces that the publisher asks about, for as long as the request lasts.
func (u *Uploads) Lease(w http.ResponseWriter, r *http.Request) error {
	id := originapi.LeaseOf(r)
	if id == "" {
		return serve.Refused("the lease has no ID")
	}
	sent, leave, err := u.leases.takePlace(r)
	if err != nil {
		return err
	}
	defer leave()
	held, err := u.config.Store.NewLease(r.Context())
	if err != nil {
		return err
	}
	defer held.Close()
	held.Proof.Yield = u.config.Guests.Yield
	if _, taken := u.leases.open.LoadOrStore(id, &publish{Lease: held, ctx: r.Context(), sent: sent, shown: u.newShown(r), donors: sync.OnceValue(u.config.Store.Donors)}); taken {
		return serve.Refused("another publish has this lease")
	}
	defer u.leases.open.Delete(id)
	u.config.Tasks.Go(func() { held.Reread(r.Context()) }) // apart, so that a disk that hangs cannot keep the lease open
	if serve.Send(w, nil) == nil {
		<-r.Context().Done()
	}
	return nil
}

// takePlace waits until a request may have a lease.
func (all *leaseTable) takePlace(r *http.Request) (sent, leave func(), _ error) {
	take := func(places *semaphore.Weighted) (func(), error) {
		return sync.OnceFunc(func() { places.Release(1) }), places.Acquire(r.Context(), 1)
	}
	if all.hasPlace(originapi.LeaseOf(r)) {
		return func() {}, func() {}, nil
	} else if serve.CallerOf(r.Context()).Role != keys.Contributor && !r.URL.Query().Has(originapi.CommitParameter) {
		leave, err := take(all.releases)
		return func() {}, leave, err
	}
	leaveCommits, err := take(all.commits)
	if err != nil {
		return nil, nil, err
	}
	sent, err = take(all.sendingCommits)
	if err != nil {
		leaveCommits()
		return nil, nil, err
	}
	return sent, func() { sent(); leaveCommits() }, nil
}

// hasPlace reports whether an upload has a lease here already, under another of this origin's addresses. Waiting for a second place
// could last for ever.
func (all *leaseTable) hasPlace(id string) bool {
	count := 0
	for other := range all.open.Range {
		if originapi.UploadOf(other.(string)) == originapi.UploadOf(id) {
			count++
		}
	}
	return count > 0 && count < originapi.MaxOrigins
}

// of returns the publish whose lease a request names.
func (all *leaseTable) of(r *http.Request) (*publish, error) {
	if held, open := all.open.Load(originapi.LeaseOf(r)); open {
		return held.(*publish), nil
	}
	return nil, retry.Later(errors.New("the publish has lost its lease"))
}

// Readied reports whether a publish under way has passed a check of an image, which its lease then keeps.
func (u *Uploads) Readied(digest piece.Name) bool {
	for _, held := range u.leases.open.Range {
		if held.(*publish).extent(digest) != "" {
			return true
		}
	}
	return false
}

func (all *leaseTable) haveRead(digest piece.Name) bool {
	for _, held := range all.open.Range {
		if held.(*publish).extent(digest) == originapi.Sound {
			return true
		}
	}
	return false
}

// Leases lists the IDs of the open leases.
func (u *Uploads) Leases() (ids []string) {
	for id := range u.leases.open.Range {
		ids = append(ids, id.(string))
	}
	return ids
}
