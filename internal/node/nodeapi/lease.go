package nodeapi

import (
	"context"
	"net/http"
)

// Lease asks for the right to keep a disk's bytes, as a file's server does when the kernel caches pages. The node recalls it when
// another process changes the disk, and holds that change's reply until the lease has ended.
type Lease struct {
	VM     string `json:"vm"`
	Socket string `json:"socket"` // that of the disk
}

// Leased is a lease that has been granted. It lasts as long as its call's connection.
type Leased struct {
	Recalled <-chan struct{} // for a client, it also closes if the node has gone
	End      func()          // can be repeated
}

// serveLease grants a lease with the reply's header, and recalls it with the first byte after that.
func serveLease(n Node) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var leased Leased
		lease, err := decode[Lease](w, r)
		if err == nil {
			leased, err = n.Lease(r.Context(), *lease)
		}
		if err != nil {
			reply(w, nil, err)
			return
		}
		defer leased.End()
		_ = http.NewResponseController(w).Flush() // these fail only if the caller has gone
		select {
		case <-leased.Recalled:
			_, _ = w.Write([]byte("\n"))
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		case <-r.Context().Done():
		}
	}
}

// Lease implements Node.
func (c Client) Lease(ctx context.Context, l Lease) (Leased, error) {
	ctx, end := context.WithCancel(ctx)
	response, err := c.send(ctx, http.MethodPost, "lease", l) //nolint:bodyclose // closed when the lease ends
	if err != nil {
		end()
		return Leased{}, err
	}
	recalled := make(chan struct{})
	go func() {
		_, _ = response.Body.Read(make([]byte, 1)) // a failure ends the lease too
		close(recalled)
		<-ctx.Done()
		response.Body.Close()
	}()
	return Leased{recalled, end}, nil
}
