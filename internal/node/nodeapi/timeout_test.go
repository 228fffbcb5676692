package nodeapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

func TestAStoppedNodeIsGivenUpAndLeftNoCommand(t *testing.T) {
	client := Client{Data: t.TempDir(), timeout: 300 * time.Millisecond}
	listener := must.Get(Listen(Socket(client.Data), nil)) // a stopped process's socket still takes connections
	defer listener.Close()
	if _, err := client.Detach(t.Context(), Detach{VM: "precious"}); !errors.Is(err, ErrGaveUp) || !errors.Is(err, NodeDown) || !retry.Worthwhile(err) {
		t.Errorf("got %v", err)
	}
	conn := must.Get(listener.Accept())
	defer conn.Close()
	if left := must.Get(io.ReadAll(conn)); strings.Contains(string(left), "precious") {
		t.Errorf("the node wakes up to %q", left)
	}
}

func TestACallWaitsForANodeThatAnswersOthers(t *testing.T) {
	probed := make(chan struct{}, 1000)
	client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			probed <- struct{}{}
		} else {
			must.Get(io.ReadAll(r.Body))
			for range probesPerTimeout + 2 {
				select {
				case <-probed:
				case <-r.Context().Done():
				}
			}
		}
		fmt.Fprint(w, "null")
	}))
	client.timeout = 2 * time.Second
	must.Get(client.Detach(t.Context(), Detach{VM: "vm"}))
}
