package serve

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"swarmboot/internal/platform/retry"
)

type recorderWithDeadline struct{ http.ResponseWriter }

func (recorderWithDeadline) SetReadDeadline(time.Time) error { return nil }

func TestARequestThatStallsIsNotBlamed(t *testing.T) {
	for worthRetrying, body := range map[bool]io.Reader{true: iotest.ErrReader(os.ErrDeadlineExceeded), false: strings.NewReader("{]")} {
		err := Read(recorderWithDeadline{httptest.NewRecorder()}, httptest.NewRequest(http.MethodPost, "/", body),
			func(r io.Reader) error { return json.NewDecoder(r).Decode(new(any)) })
		if err == nil || retry.Worthwhile(err) != worthRetrying {
			t.Errorf("got %v, which should be worth retrying: %v", err, worthRetrying)
		}
	}
}
