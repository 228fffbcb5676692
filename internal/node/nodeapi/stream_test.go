package nodeapi

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"swarmboot/internal/image/index"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

// lister gives as many ranges as the VM's name says, and then the failure.
type lister struct {
	Client
	failure error
}

func (l lister) Changes(_ context.Context, c Compare) (Changes, error) {
	return Changes{Revision: "r", Data: func(visit func(index.Range) error) error {
		for i := range must.Get(strconv.ParseInt(c.VM, 10, 64)) {
			if err := visit(index.Range{Offset: i, Length: 1}); err != nil {
				return err
			}
		}
		return l.failure
	}}, nil
}

func TestAListArrivesWholeOrAsItsFailure(t *testing.T) {
	for _, failure := range []error{nil, retry.Later(InUse.Errorf("written\nmeanwhile"))} {
		client := Client{Data: t.TempDir()}
		server := &httptest.Server{Listener: must.Get(Listen(Socket(client.Data), nil)), Config: NewServer(lister{failure: failure}, slog.Default())}
		server.Start()
		t.Cleanup(server.Close)
		for _, count := range []int{0, 1, 20_000} {
			changes, err := client.Changes(t.Context(), Compare{VM: strconv.Itoa(count)})
			if failure != nil {
				if !errors.Is(err, InUse) || !retry.Worthwhile(err) || err.Error() != failure.Error() {
					t.Errorf("after %d ranges, the failure is %v", count, err)
				}
			} else if data := must.Get(changes.Data.Collect()); err != nil || len(data) != count || changes.Revision != "r" {
				t.Errorf("%d of %d ranges came: %v", len(data), count, err)
			}
		}
	}
}

func TestAClientThatReadsNoTrailerTakesNoPartForTheWhole(t *testing.T) {
	reply := httptest.NewRecorder()
	handler(lister{failure: errors.New("broken")}).ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/v1/changes", strings.NewReader(`{"vm":"20000"}`)))
	if reply.Code != http.StatusOK || reply.Body.Len() < maxRequest {
		t.Fatal("the reply was held back until its end")
	}
	if json.NewDecoder(reply.Body).Decode(new(any)) == nil {
		t.Error("it is a whole JSON value")
	}
}
