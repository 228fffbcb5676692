package nodeapi

import (
	"context"
	"encoding/json"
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

func post(call, body string) int {
	reply := httptest.NewRecorder()
	handler(detacher{}).ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/v1/"+call, strings.NewReader(body)))
	return reply.Code
}

func TestRequestsThatAreInDoubtAreRefused(t *testing.T) {
	for call, bodies := range map[string][]string{
		"detach": {
			`{"vm":"a","archive":true}`, `{"vm":"` + strings.Repeat("a", maxRequest) + `"}`, `{`, `{"vm":"a"} {"keep":true}`,
			`{"vm":"a"}]`, `{"vm":"a","keep":true,"keep":false}`, `{"vm":"a","keep":true,"KEEP":false}`,
		},
		"attach": {`{"owner":{"uid":1}}`, `{"owner":{"gid":1}}`, `{"owner":{"uid":1,"gid":null}}`, `{"owner":{"uid":1,"gid":1,"mode":1}}`},
		"drain":  {``, `null`, `[]`},
		"warm":   {`{}`, `{"image":"a b"}`},
	} {
		for _, body := range bodies {
			if code := post(call, body); code != http.StatusBadRequest {
				t.Errorf("%s %.40s gave status %d", call, body, code)
			}
		}
	}
}

func TestOptionsThatCouldNeverWorkAreRefused(t *testing.T) {
	for _, request := range []interface{ Check() error }{
		Attach{Owner: &Owner{UID: -2}}, Attach{Owner: &Owner{GID: 1 << 32}}, Attach{KeepOnFailure: true},
		Attach{Lifetime: Lifetime{DefaultTTLSeconds: new(-1.0)}}, Detach{Lifetime: Lifetime{TTLSeconds: new(60.0)}},
		Detach{Keep: true, Discard: true}, Detach{Outcome: "won"}, Detach{Outcome: JobFailed, Discard: true},
	} {
		if err := request.Check(); !errors.Is(err, BadRequest) {
			t.Errorf("%+v gave %v", request, err)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(`{"vm":"a","keep":true}`)
	f.Fuzz(func(t *testing.T, body string) {
		if code := post("detach", body); code == http.StatusOK && (!json.Valid([]byte(body)) || !strings.Contains(body, "{")) {
			t.Errorf("%q gave status %d", body, code)
		}
	})
}
