package nodeapi

import (
	"context"
	"net/http"
)

// Lease asks for the right to keep a disk's bytes, as a file's server does when the kernel caches pages. The node recalls it when
// another process changes the disk, and holds that change's reply until the lease is released.
type Lease struct {
	VM     string `json:"vm"`
	Socket string `json:"socket"` // that of the disk
	// Mount is the same for all servers of one mounted file, and Number rises with each of their leases.
	Mount  uint64 `json:"mount"`
	Number int64  `json:"number"`
	// Device is the mount's, as MAJOR:MINOR. Its pages stay even if it loses its server for good.
	Device string `json:"device"`
}

// serveLease grants a lease with the reply's header, and recalls it with the first byte after that.
func serveLease(n Node) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var recalled <-chan struct{}
		lease, err := decode[Lease](w, r)
		if err == nil {
			recalled, err = n.Lease(r.Context(), *lease)
		}
		if err != nil {
			reply(w, nil, err)
			return
		}
		_ = http.NewResponseController(w).Flush() // these fail only if the caller has gone
		select {
		case <-recalled:
			_, _ = w.Write([]byte("\n"))
		case <-r.Context().Done():
		}
	}
}

// Lease implements Node. The channel also closes if the node goes or ctx ends, neither of which releases the lease.
func (c Client) Lease(ctx context.Context, l Lease) (<-chan struct{}, error) {
	response, err := c.send(ctx, http.MethodPost, "lease", l) //nolint:bodyclose // closed at the recall
	if err != nil {
		return nil, err
	}
	recalled := make(chan struct{})
	go func() {
		_, _ = response.Body.Read(make([]byte, 1)) // a failure is a recall too
		close(recalled)
		response.Body.Close()
	}()
	return recalled, nil
}

// Release implements Node. It ends the mount's leases up to that number.
func (c Client) Release(ctx context.Context, l Lease) (struct{}, error) {
	return call[struct{}](ctx, c, http.MethodPost, "release", l)
}
