package nodeapi

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"swarmboot/internal/platform/retry"
)

// detacher fails as the VM's name says.
type detacher struct{ Client }

func (detacher) Detach(_ context.Context, d Detach) (Detached, error) {
	switch d.VM {
	case "busy":
		return Detached{}, retry.Later(InUse.Errorf("busy"))
	case "broken":
		return Detached{}, errors.New("broken")
	}
	return Detached{VM: d.VM}, nil
}

func TestErrorsKeepTheirWordsAndWhetherToRetry(t *testing.T) {
	client := Client{Data: t.TempDir()}
	listener, err := Listen(Socket(client.Data), nil)
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: NewServer(detacher{}, slog.Default())}
	server.Start()
	defer server.Close()
	for vm, worthwhile := range map[string]bool{"busy": true, "broken": false} {
		if _, err := client.Detach(t.Context(), Detach{VM: vm}); err == nil || err.Error() != vm || retry.Worthwhile(err) != worthwhile || errors.Is(err, InUse) != worthwhile {
			t.Errorf("%s gave %v", vm, err)
		}
	}
}

func post(body string) int {
	reply := httptest.NewRecorder()
	handler(detacher{}).ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/v1/detach", strings.NewReader(body)))
	return reply.Code
}

func TestUnknownOptionsAndLargeRequestsAreRefused(t *testing.T) {
	for _, body := range []string{`{"vm":"a","archive":true}`, `{"vm":"` + strings.Repeat("a", maxRequest) + `"}`, `{`} {
		if code := post(body); code != http.StatusBadRequest {
			t.Errorf("%.40s gave status %d", body, code)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(`{"vm":"a","keep":true}`)
	f.Fuzz(func(t *testing.T, body string) {
		if code := post(body); code == http.StatusOK && !strings.Contains(body, "{") && !strings.Contains(body, "null") {
			t.Errorf("%q gave status %d", body, code)
		}
	})
}
