package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/test/must"
)

func TestATokenThatIsCutShortIsAskedForAgain(t *testing.T) {
	r, data := startRegistry(t), content(1, 1<<20)
	r.push("v1", tarOf(member{"disk/a", data}))
	var asked atomic.Int32
	host := r.front(func(w http.ResponseWriter, request *http.Request) bool {
		const reply = `{"token": "secret-token"}`
		switch {
		case request.URL.Path == "/token":
			w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
			_, _ = io.WriteString(w, reply[:min(len(reply), 10*int(asked.Add(1)-1))]) // each reply gets further
		case request.Header.Get("Authorization") == "Bearer secret-token":
			return false
		default:
			w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm="https://%s/token"`, request.Host))
			w.WriteHeader(http.StatusUnauthorized)
		}
		return true
	})
	mustDownload(t, Config{Path: "oci://" + host + "/farm/disks:v1"}, data)
}

func TestAHungCredentialHelperDoesNotOutlastACancel(t *testing.T) {
	dir := t.TempDir()
	began, never := filepath.Join(dir, "began"), filepath.Join(dir, "never")
	must.Pass(t, syscall.Mkfifo(began, 0o600), syscall.Mkfifo(never, 0o600))
	// The helper's child keeps its output open until this file is closed.
	defer must.Get(os.OpenFile(never, os.O_RDWR, 0)).Close()
	helper := saveAs(t, "docker-credential-hung", fmt.Appendf(nil, "#!/bin/sh\n(: >%q; read -r line) <%q\nexit 1\n", began, never))
	must.Pass(t, os.Chmod(helper, 0o700))
	t.Setenv("PATH", filepath.Dir(helper))
	dockerConfig(t, `{"credsStore": "hung"}`)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _, _ = os.ReadFile(began); cancel() }()
	failure := make(chan error, 1)
	go func() { _, err := dockerCredential(ctx, "registry.example.com"); failure <- err }()
	select {
	case err := <-failure:
		if !errors.Is(err, context.Canceled) {
			t.Errorf("it gives %v", err)
		}
	case <-time.After(time.Minute):
		t.Error("it waits for the helper's child")
	}
}
