package origin

import (
	"context"
	"net/http"
	"sync"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/retry"
)

// hangPeriod is how soon a caller that can do without this origin hears that its disk hangs.
const hangPeriod = 500 * time.Millisecond

// unlessHung makes an origin whose disk hangs look down to the commands that can do without it.
// Other commands wait, since the disk may only be slow.
func (o *Origin) unlessHung(h serve.Handler) serve.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !r.URL.Query().Has(originapi.Optional) {
			return h(w, r)
		}
		if err := o.condition.disk.Hung(); err != nil {
			return retry.Later(err)
		}
		var watching sync.WaitGroup
		defer watching.Wait()
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		watching.Go(func() {
			for retry.Sleep(ctx, hangPeriod) {
				if o.condition.disk.Hung() != nil {
					// The handler may be stuck in a write that will yet be made, so the caller gets no verdict: this resets the stream.
					_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0))
					return
				}
			}
		})
		return h(w, r)
	}
}
