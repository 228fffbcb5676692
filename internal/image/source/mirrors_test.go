package source

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/source/remote"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/imagetest"
)

// The server answers its first request only once the client has timed out twice, and lets no other use the link.
func TestARequestIsKeptWhileTheServerBuildsTheImage(t *testing.T) {
	data, impatient := imagetest.Content(1, 1<<20), make(chan struct{})
	release := sync.OnceFunc(func() { close(impatient) })
	address := serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
		if n == 2 {
			release()
		}
		if n > 0 {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		select {
		case <-impatient:
			send(w, r, data, "", len(data))
		case <-r.Context().Done():
		}
	})
	remote.Internet.Timeout = time.Second
	mustDownload(t, Request{Path: address, SHA256: new(piece.Sum(data))}, data)
}

func TestALostRequestIsRepeated(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	answersFrom := func(first int) string {
		return serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
			if n < first {
				<-r.Context().Done()
				return
			}
			send(w, r, data, "", len(data))
		})
	}
	address := answersFrom(1)
	remote.Internet.Timeout = 500 * time.Millisecond
	mustDownload(t, Request{Path: address}, data)

	address = answersFrom(remote.MaxAsks)
	remote.Internet.Timeout = time.Millisecond
	if _, _, err := run(t.Context(), crashfs.New(1), Request{Name: "a", Path: address}); !errors.Is(err, remote.ErrSilent) || !retry.Worthwhile(err) {
		t.Errorf("a server that never answers gave %v", err)
	}
}

func TestAPauseThatEveryConnectionMeetsIsOutwaited(t *testing.T) {
	const timeout = 500 * time.Millisecond
	data := imagetest.Content(1, 1<<20)
	address := serve(t, func(w http.ResponseWriter, _ *http.Request, _ int) {
		_, _ = w.Write(data[:100_000])
		time.Sleep(2 * timeout)
		_, _ = w.Write(data[100_000:])
	})
	remote.Internet.Timeout = timeout
	mustDownload(t, Request{Path: address, SHA256: new(piece.Sum(data))}, data)
}

func TestABadMirrorIsPassedOver(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for name, c := range map[string]struct {
		bad   http.HandlerFunc
		turns string // which requests reach it
	}{
		"not yet synced":  {status(http.StatusNotFound), "x.x.x"},
		"forbidden":       {status(http.StatusForbidden), "xx.x"},
		"building":        {status(http.StatusAccepted), "xxx"},
		"restarting":      {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, "." + strings.Repeat("x", remote.MaxSetbacks+1)},
		"stale":           {func(w http.ResponseWriter, r *http.Request) { send(w, r, imagetest.Content(2, 2<<20), "", 2<<20) }, ".x.x"},
		"stale and short": {func(w http.ResponseWriter, r *http.Request) { send(w, r, imagetest.Content(2, 4096), "", 2<<20) }, ".x"},
		"aligning ranges": {func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Range", fmt.Sprintf("bytes=%d-", 256<<10))
			send(w, r, data, "", len(data))
		}, ".xxxxxxxxxxxxxxxxxxxx"},
	} {
		t.Run(name, func(t *testing.T) {
			mustDownload(t, Request{SHA256: new(piece.Sum(data)), Path: serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
				w.Header().Set("Connection", "close") // Go would repeat a request that fails on a reused connection.
				switch turn := n / 2; {
				case r.URL.Path == "/image":
					http.Redirect(w, r, "/mirror?"+signature, http.StatusFound)
				case turn < len(c.turns) && c.turns[turn] == 'x':
					c.bad(w, r)
				default:
					send(w, r, data, "", 300_000)
				}
			})}, data)
		})
	}
}
