package bucket

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/platform/retry"
	"swarmboot/test/must"
)

// serve points the AWS_ variables at a server of the test's own, and clears the others.
func serve(t *testing.T, handler http.HandlerFunc) {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	bundle := filepath.Join(t.TempDir(), "ca.pem")
	must.Pass(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{"ENDPOINT_URL": server.URL, "CA_BUNDLE": bundle, "ACCESS_KEY_ID": "id", "SECRET_ACCESS_KEY": "secret"} {
		t.Setenv("AWS_"+name, value)
	}
}

func list(t *testing.T) ([]Object, error) {
	folder, err := Open("s3://farm/backups/")
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return folder.List(t.Context(), "")
}

const page = `<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>backups/a</Key><Size>3</Size></Contents></ListBucketResult>`

func TestTheVariablesSignARequest(t *testing.T) {
	serve(t, func(w http.ResponseWriter, r *http.Request) {
		signature := r.Header.Get("Authorization")
		if r.URL.Path != "/farm" || r.Header.Get("X-Amz-Security-Token") != "token" || !strings.Contains(signature, "=id/") || !strings.Contains(signature, "/eu-west-3/s3/") {
			t.Errorf("got %v with %v", r.URL, r.Header)
		}
		must.Get(io.WriteString(w, page))
	})
	t.Setenv("AWS_SESSION_TOKEN", "token")
	t.Setenv("AWS_DEFAULT_REGION", "eu-west-3")
	if objects, err := list(t); err != nil || len(objects) != 1 || objects[0].Name != "a" {
		t.Errorf("got %v, %v", objects, err)
	}
}

func TestWithoutCredentialsItLooksForNone(t *testing.T) {
	serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/farm" || r.Header.Get("Authorization") != "" {
			t.Errorf("got %v with %v", r.URL, r.Header)
		}
		w.WriteHeader(http.StatusForbidden)
	})
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", os.Getenv("AWS_ENDPOINT_URL")) // so that such a request would reach only this test
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	for profile, want := range map[string]string{"": "403", "work": "AWS_PROFILE is not enough"} {
		t.Setenv("AWS_PROFILE", profile)
		if _, err := list(t); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "set AWS_ACCESS_KEY_ID") {
			t.Errorf("with the profile %q: %v", profile, err)
		}
	}
}

func TestNoOtherAnswerPassesForAListing(t *testing.T) {
	for want, answer := range map[string]http.HandlerFunc{
		"not a whole page": func(w http.ResponseWriter, _ *http.Request) {
			must.Get(io.WriteString(w, strings.Replace(page, "false", "true", 1)))
		},
		"AWS_ENDPOINT_URL": func(w http.ResponseWriter, _ *http.Request) { must.Get(io.WriteString(w, "<html></html>")) },
		`AWS_REGION to "eu-north-1"`: func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("X-Amz-Bucket-Region", "eu-north-1")
			w.WriteHeader(http.StatusMovedPermanently)
		},
	} {
		serve(t, answer)
		if _, err := list(t); err == nil || retry.Worthwhile(err) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

// N3583: each of 7 tries waited for a minute, and each of 12 once the server had answered before.
func TestACallGivesUpOnASilentServer(t *testing.T) {
	serve(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	folder := must.Get(Open("s3://farm/backups"))
	defer folder.Close()
	folder.patience = 50 * time.Millisecond
	var dials atomic.Int32
	folder.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dials.Add(1)
		return folder.dial(ctx, network, address)
	}
	if _, err := folder.List(t.Context(), ""); !errors.Is(err, errStalled) || !retry.Worthwhile(err) || dials.Load() >= triesOfUnknown {
		t.Errorf("after %d tries: %v", dials.Load(), err)
	}
}

func TestNoMessageShowsAPassword(t *testing.T) {
	serve(t, func(http.ResponseWriter, *http.Request) { t.Error("there was a request") })
	_, inAddress := Open("s3://me:hunter2@farm/backups")
	t.Setenv("AWS_ENDPOINT_URL", strings.Replace(os.Getenv("AWS_ENDPOINT_URL"), "//", "//me:hunter2@", 1))
	_, inEndpoint := list(t)
	for _, err := range []error{inAddress, inEndpoint} {
		if err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("got %v", err)
		}
	}
}
