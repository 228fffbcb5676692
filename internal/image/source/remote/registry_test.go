package remote

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"swarmboot/test/must"
)

func TestOnlyARegistryOnLoopbackMayDoWithoutHTTPS(t *testing.T) {
	for host, may := range map[string]bool{"localhost": true, "127.0.0.2": true, "::1": true,
		"192.0.2.1": false, "registry.example": false, "localhost.example": false, "127.0.0.1.example": false} {
		if isLoopback(host) != may {
			t.Errorf("plain http to %s: got %v", host, !may)
		}
	}
}

func TestAHungCredentialHelperDoesNotOutlastACancel(t *testing.T) {
	dir := t.TempDir()
	began, never := filepath.Join(dir, "began"), filepath.Join(dir, "never")
	must.Pass(t, syscall.Mkfifo(began, 0o600), syscall.Mkfifo(never, 0o600))
	// The helper's child keeps its output open until this file is closed.
	defer must.Get(os.OpenFile(never, os.O_RDWR, 0)).Close()
	must.Pass(t, os.WriteFile(filepath.Join(dir, "docker-credential-hung"), fmt.Appendf(nil, "#!/bin/sh\n(: >%q; read -r line) <%q\nexit 1\n", began, never), 0o700))
	t.Setenv("PATH", dir)
	must.Pass(t, os.WriteFile(filepath.Join(dir, "config.json"), []byte(`{"credsStore": "hung"}`), 0o600))
	t.Setenv("DOCKER_CONFIG", dir)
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
