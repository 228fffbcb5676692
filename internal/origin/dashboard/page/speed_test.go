//go:build !race

package page

import (
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"swarmboot/test/must"
)

// processorTime does not grow while other programs have the processors.
func processorTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// The page waits 3 s for an update. The race detector alone would take two of them.
func TestAThousandHostsAreRenderedBeforeThePageGivesUp(t *testing.T) {
	handler := Handler(largeFarm().View)
	for _, target := range []string{"/", "/?all&q=rc-42"} {
		reply, began := httptest.NewRecorder(), processorTime()
		handler.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil))
		took := processorTime() - began
		t.Logf("%s has %d bytes, and took %v", target, reply.Body.Len(), took)
		if reply.Code != http.StatusOK || took > 3*time.Second {
			t.Errorf("%s gave status %d after %v", target, reply.Code, took)
		}
	}
}
