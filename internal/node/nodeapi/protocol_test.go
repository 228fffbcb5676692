package nodeapi

import (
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

func TestANodeOfAnotherProtocolIsGivenNoCommand(t *testing.T) {
	other := http.NewServeMux()
	other.HandleFunc("/v1/", func(_ http.ResponseWriter, r *http.Request) { t.Errorf("it was given %s", r.URL.Path) })
	client := serve(t, other)
	_, attachErr := client.Attach(t.Context(), Attach{Resume: true})
	_, detachErr := client.Detach(t.Context(), Detach{})
	for _, err := range []error{attachErr, detachErr} {
		if !retry.Worthwhile(err) || !strings.Contains(err.Error(), "another release than this command") {
			t.Errorf("got %v", err)
		}
	}
}
