package remote

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/streams"
)

func TestAStallIsNoEnd(t *testing.T) {
	r := &response{timeout: time.Millisecond}
	r.ctx, r.abort = context.WithCancelCause(t.Context())
	r.Response = &http.Response{Body: io.NopCloser(streams.ReaderFunc(func([]byte) (int, error) {
		<-r.ctx.Done()
		return 0, io.EOF
	}))}
	if _, err := r.Read(make([]byte, 1)); !retry.Worthwhile(err) {
		t.Errorf("got %v", err)
	}
}
