package origin

import (
	"cmp"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

// maxLeases bounds the publishes under way.
const maxLeases = 16

// A tenancy is the lease of one publish.
type tenancy struct {
	*store.Lease
	pinnedBy string // describes a publisher that keeps gc away altogether
}

// lease keeps gc from the pieces that the publisher asks about, for as long as the request lasts.
// A publisher of an earlier release does not say which requests are its own, so it keeps gc from all pieces.
func (o *Origin) lease(w http.ResponseWriter, r *http.Request) error {
	if err := o.leases.Acquire(r.Context(), 1); err != nil {
		return err
	}
	defer o.leases.Release(1)
	id, pinnedBy := originapi.LeaseOf(r), ""
	if id == "" {
		unpin, err := o.store.Pin(r.Context())
		if err != nil {
			return err
		}
		defer unpin()
		id, pinnedBy = rand.Text(), "one from "+r.RemoteAddr+" since "+time.Now().UTC().Format(time.RFC3339)
	}
	lease, err := o.store.NewLease(r.Context())
	if err != nil {
		return err
	}
	defer lease.Close()
	if _, taken := o.tenancies.LoadOrStore(id, &tenancy{lease, pinnedBy}); taken {
		return refused("another publish has this lease")
	}
	defer o.tenancies.Delete(id)
	if send(w, nil) == nil {
		<-r.Context().Done()
	}
	return nil
}

// leaseOf returns the lease that a request names. For one that names none, it is any of an earlier release's publishers', or nil.
func (o *Origin) leaseOf(r *http.Request) (*store.Lease, error) {
	if id := originapi.LeaseOf(r); id != "" {
		if held, open := o.tenancies.Load(id); open {
			return held.(*tenancy).Lease, nil
		}
		return nil, retry.Later(errors.New("the publish has lost its lease"))
	}
	for _, held := range o.tenancies.Range {
		if held := held.(*tenancy); held.pinnedBy != "" {
			return held.Lease, nil
		}
	}
	return nil, nil
}

// publishers says who keeps gc waiting.
func (o *Origin) publishers() string {
	var who []string
	for _, held := range o.tenancies.Range {
		if description := held.(*tenancy).pinnedBy; description != "" {
			who = append(who, description)
		}
	}
	slices.Sort(who)
	return cmp.Or(strings.Join(who, ", "), "one with --store on the origin's machine, or a copy from another origin")
}
