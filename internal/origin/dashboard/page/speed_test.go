//go:build !race

package page

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// The page waits 3 s for an update. The race detector alone would take two of them.
func TestAThousandHostsAreRenderedBeforeThePageGivesUp(t *testing.T) {
	handler := Handler(largeFarm().View)
	for _, target := range []string{"/", "/?all&q=rc-42"} {
		reply, began := httptest.NewRecorder(), time.Now()
		handler.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
		took := time.Since(began)
		t.Logf("%s has %d bytes, and took %v", target, reply.Body.Len(), took)
		if reply.Code != http.StatusOK || took > 3*time.Second {
			t.Errorf("%s gave status %d after %v", target, reply.Code, took)
		}
	}
}
