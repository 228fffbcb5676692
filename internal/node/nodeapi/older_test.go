package nodeapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

// serve answers a client's calls with a handler.
func serve(t *testing.T, handler http.Handler) Client {
	client := Client{Data: t.TempDir()}
	server := &httptest.Server{Listener: must.Get(Listen(Socket(client.Data), nil)), Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return client
}

func TestAnOlderNodeRefusesWhatItWouldGetWrong(t *testing.T) {
	client := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { // as the second release does
		var known struct {
			VM, Image    string
			Keep, Resume bool
			UntilExit    bool    `json:"until_exit"`
			TTLSeconds   float64 `json:"ttl_seconds"`
		}
		decoder := json.NewDecoder(r.Body)
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&known); err != nil {
			reply(w, nil, BadRequest.Errorf("the node does not understand the request: %w", err))
			return
		}
		fmt.Fprint(w, "{}")
	}))
	never := Lifetime{TTLSeconds: new(0.0)}
	_, resumeErr := client.Attach(t.Context(), Attach{Resume: true, UntilExit: true, Pending: true})
	_, attachErr := client.Attach(t.Context(), Attach{Lifetime: never})
	_, keepErr := client.Detach(t.Context(), Detach{Keep: true, Lifetime: never})
	for _, err := range []error{resumeErr, attachErr, keepErr} {
		if !retry.Worthwhile(err) || !strings.Contains(err.Error(), "older than this command") {
			t.Errorf("got %v", err)
		}
	}
	must.Get(client.Detach(t.Context(), Detach{Keep: true, Lifetime: Lifetime{TTLSeconds: new(60.0)}}))
}
