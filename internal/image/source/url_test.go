package source

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source/remote"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
	"swarmboot/test/must"
)

const signature = "signature=a%2Fsecret"

// A reply answers the request with this number, counted from 0.
type reply func(w http.ResponseWriter, r *http.Request, number int)

// serve returns a signed address on a server that downloads trust.
func serve(t *testing.T, answer reply) string {
	var requests atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || r.URL.RawQuery != signature || r.ProtoMajor != 1 {
			t.Errorf("got %s %s %s", r.Method, r.URL, r.Proto)
		}
		answer(w, r, int(requests.Add(1)-1))
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.EnableHTTP2, server.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	server.StartTLS()
	if !internetIsShared {
		usual := remote.Internet
		remote.Internet.Transport, remote.Internet.FirstPause = server.Client().Transport.(*http.Transport), 0
		t.Cleanup(func() { remote.Internet = usual })
	}
	t.Cleanup(server.Close)
	return server.URL + "/image?" + signature
}

var internetIsShared bool

// shareInternet lets a test's parallel subtests call serve, since all its servers have one certificate.
func shareInternet(t *testing.T) {
	serve(t, nil)
	internetIsShared = true
	t.Cleanup(func() { internetIsShared = false })
}

// dropping closes the connection after some bytes.
type dropping struct {
	http.ResponseWriter
	left int
}

func (d *dropping) Write(p []byte) (int, error) {
	n, err := d.ResponseWriter.Write(p[:min(len(p), d.left)])
	if d.left -= n; n < len(p) {
		d.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

// send serves a file as a full web server does, up to a number of bytes.
func send(w http.ResponseWriter, r *http.Request, data []byte, tag string, most int) {
	w.Header().Set("ETag", tag)
	http.ServeContent(&dropping{w, most}, r, "", time.Time{}, bytes.NewReader(data))
}

func TestADownloadSurvivesItsServer(t *testing.T) {
	data := imagetest.Content(1, 3<<20+512)
	raw := imagetest.WriteSparse(t, data)
	imagetest.QEMU(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, raw+".qcow2")
	qcow2, err := os.ReadFile(raw + ".qcow2")
	must.Pass(t, err)
	t.Setenv("TMPDIR", t.TempDir())
	for _, file := range [][]byte{data, qcow2} {
		elsewhere := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Referer() != "" {
				t.Error("the signed address went to another server")
			}
			send(w, r, file, `"1"`, 1<<20)
		}))
		defer elsewhere.Close()
		for name, answer := range map[string]reply{
			"whole":   func(w http.ResponseWriter, r *http.Request, _ int) { send(w, r, file, "", len(file)) },
			"drops":   func(w http.ResponseWriter, r *http.Request, _ int) { send(w, r, file, `"1"`, 200_000) },
			"no ETag": func(w http.ResponseWriter, r *http.Request, n int) { send(w, r, file, "", (n+1)<<20) },
			"redirects": func(w http.ResponseWriter, r *http.Request, _ int) {
				http.Redirect(w, r, elsewhere.URL, http.StatusFound)
			},
			"no ranges": func(w http.ResponseWriter, r *http.Request, n int) {
				r.Header.Del("Range")
				send(w, r, file, `"1"`, (n+1)<<20)
			},
			"short ranges": func(w http.ResponseWriter, r *http.Request, n int) {
				if r.Header.Get("Range") != "" {
					r.Header.Set("Range", fmt.Sprint(r.Header.Get("Range"), (n+1)<<20))
				}
				send(w, r, file, `"1"`, 1<<20+1)
			},
			"busy": func(w http.ResponseWriter, r *http.Request, n int) {
				if n%3 < 2 {
					w.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				send(w, r, file, `"1"`, 1<<20)
			},
		} {
			for _, sum := range []*piece.Name{nil, new(piece.Sum(file))} {
				t.Run(name, func(t *testing.T) {
					disk := crashfs.New(1)
					mustRun(t, disk, Request{Name: "a", Path: serve(t, answer), SHA256: sum})
					imagetest.MustHold(t, disk, "a", data)
				})
			}
		}
	}
	if left, err := os.ReadDir(os.TempDir()); err != nil || len(left) > 0 {
		t.Error(left, err)
	}
}

func TestADownloadThatFailsNamesTheCause(t *testing.T) {
	data, other := imagetest.Content(1, 1<<20), imagetest.Content(2, 1<<20)
	base := imagetest.WriteSparse(t, data)
	imagetest.QEMU(t, "qemu-img", "create", "-f", "qcow2", "-b", base, "-F", "raw", base+".top")
	overlay, err := os.ReadFile(base + ".top")
	must.Pass(t, err)
	status := func(code int) reply {
		return func(w http.ResponseWriter, _ *http.Request, _ int) { w.WriteHeader(code) }
	}
	whole := func(file []byte) reply {
		return func(w http.ResponseWriter, r *http.Request, _ int) { send(w, r, file, "", len(file)) }
	}
	redirect := func(scheme string) reply {
		return func(w http.ResponseWriter, r *http.Request, _ int) {
			http.Redirect(w, r, scheme+r.Host+r.RequestURI, http.StatusFound)
		}
	}
	changes := func(before, after string) reply {
		return func(w http.ResponseWriter, r *http.Request, n int) {
			if n == 0 {
				send(w, r, data, before, 100_000)
			}
			send(w, r, other, after, len(other))
		}
	}
	for _, c := range []struct {
		answer reply
		sum    *piece.Name
		want   string
		later  bool
	}{
		{answer: status(http.StatusNotFound), want: "404 Not Found"},
		{answer: status(http.StatusForbidden), want: "may have expired"},
		{answer: status(http.StatusBadGateway), want: "502", later: true},
		{answer: whole(nil), want: "is empty"},
		{answer: whole([]byte("<html>Sign in</html>")), want: "a web page"},
		{answer: whole(data), sum: new(piece.Sum(other)), want: "has SHA-256"},
		{answer: whole(overlay), want: "never followed"},
		{answer: redirect("https://"), want: "in a loop"},
		{answer: redirect("http://"), want: "not secure"},
		{answer: changes(`"1"`, `"2"`), want: "changed on the server"},
		{answer: changes(`W/"1"`, `W/"1"`), want: "changed on the server"},
		{answer: changes(`"1"`, `"1"`), sum: new(piece.Sum(data)), want: "has SHA-256"},
		{want: "can only start again", later: true, answer: func(w http.ResponseWriter, r *http.Request, n int) {
			r.Header.Del("Range")
			send(w, r, data, `"1"`, 100_000-n)
		}},
		{want: "states no length", answer: func(w http.ResponseWriter, _ *http.Request, _ int) {
			w.Header().Set("Transfer-Encoding", "identity")
			_, _ = w.Write(data)
		}},
	} {
		t.Run(c.want, func(t *testing.T) {
			disk := crashfs.New(1)
			_, _, err := run(t.Context(), disk, Request{Name: "a", Path: serve(t, c.answer), SHA256: c.sum, FollowBacking: true})
			if imagetest.MustSay(t, err, c.want); strings.Contains(fmt.Sprint(err), "secret") || retry.Worthwhile(err) != c.later || disk.Used() > 0 {
				t.Errorf("%v left %d bytes; worth retrying: %v", err, disk.Used(), retry.Worthwhile(err))
			}
		})
	}
	address := serve(t, whole(data))
	mustRefuse(t, Request{Path: strings.Replace(address, "https", "http", 1)}, "not secure")
	remote.Internet.Transport = new(http.Transport)
	mustRefuse(t, Request{Path: address}, "certificate")
}

func TestAStalledDownloadIsResumedOrInterrupted(t *testing.T) {
	data := imagetest.Content(1, 3<<20)
	stalls := func(then func()) reply {
		return func(w http.ResponseWriter, r *http.Request, n int) {
			if n > 0 {
				send(w, r, data, "", len(data))
				return
			}
			w.Header().Set("Content-Length", fmt.Sprint(len(data)))
			_, _ = w.Write(data[:1<<20])
			then()
			<-r.Context().Done()
		}
	}
	ctx, interrupt := context.WithCancel(t.Context())
	_, _, err := run(ctx, crashfs.New(1), Request{Name: "a", Path: serve(t, stalls(interrupt))})
	imagetest.MustSay(t, err, "canceled")

	disk, address := crashfs.New(1), serve(t, stalls(func() {}))
	remote.Internet.Timeout = 500 * time.Millisecond
	mustRun(t, disk, Request{Name: "a", Path: address})
	imagetest.MustHold(t, disk, "a", data)
}
