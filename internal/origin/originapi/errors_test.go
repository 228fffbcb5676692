package originapi

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"swarmboot/internal/platform/retry"
)

func TestAReplyThatBreaksOffIsWorthRetrying(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusInternalServerError, http.StatusConflict} {
		body := io.MultiReader(strings.NewReader(`{"error":"the ori`), iotest.ErrReader(io.ErrUnexpectedEOF))
		if err := ReadError(&http.Response{StatusCode: status, Body: io.NopCloser(body)}); !retry.Worthwhile(err) {
			t.Errorf("status %d gave %v", status, err)
		}
	}
	if err := ReadError(&http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader("<html>"))}); retry.Worthwhile(err) {
		t.Errorf("another program's reply gave %v", err)
	}
}
