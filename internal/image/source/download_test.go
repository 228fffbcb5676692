package source

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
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

func mustDownload(t *testing.T, c Request, want []byte) {
	t.Helper()
	disk := imagetest.WithoutReserve(crashfs.New(1))
	c.Name = "a"
	mustRun(t, disk, c)
	imagetest.MustHold(t, disk, "a", want)
}

func TestAReplyThatEndsCleanlyProvesNothing(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	half := func(w http.ResponseWriter, _ *http.Request, _ int) { _, _ = w.Write(data[:len(data)/2]) }
	mustRefuse(t, Request{Path: serve(t, half)}, "states no length")
	mustRefuse(t, Request{Path: serve(t, half), SHA256: new(piece.Sum(data))}, "has SHA-256")
}

func TestAFileOverwrittenUnderOneConnectionIsRefused(t *testing.T) {
	older, newer := imagetest.Content(1, 1<<20), imagetest.Content(2, 1<<20)
	torn, now := slices.Concat(older[:1<<19], newer[1<<19:]), time.Now()
	for name, stamp := range map[string]func(overwritten bool) (tag string, date time.Time){
		"an ETag":     func(o bool) (string, time.Time) { return fmt.Sprintf(`"%v"`, o), time.Time{} },
		"a weak ETag": func(bool) (string, time.Time) { return `W/"1"`, time.Time{} },
		"nothing":     func(bool) (string, time.Time) { return "", time.Time{} },
		"a date": func(o bool) (string, time.Time) {
			return "", now.Add(map[bool]time.Duration{false: -time.Hour, true: -time.Minute}[o])
		},
		"an ETag from this second":     func(bool) (string, time.Time) { return `"1"`, now },
		"a date that is put back":      func(bool) (string, time.Time) { return `"1"`, now.Add(-time.Hour) },
		"a weak ETag and a fixed date": func(o bool) (string, time.Time) { return fmt.Sprintf(`W/"%v"`, o), now.Add(-time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			mustRefuse(t, Request{Path: serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
				tag, date := stamp(n > 0)
				w.Header().Set("ETag", tag)
				w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
				http.ServeContent(w, r, "", date, bytes.NewReader(map[bool][]byte{false: torn, true: newer}[n > 0]))
			})}, "changed on the server")
		})
	}
}

func TestAResumedDownloadNeverJoinsTwoFiles(t *testing.T) {
	older, newer := imagetest.Content(1, 1<<20), imagetest.Content(2, 1<<20)
	for name, isNewer := range map[string]func(request int) bool{
		"replaced":   func(n int) bool { return n > 0 },
		"one mirror": func(n int) bool { return n == 1 },
	} {
		t.Run(name, func(t *testing.T) {
			mustRefuse(t, Request{Path: serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
				send(w, r, map[bool][]byte{false: older, true: newer}[isNewer(n)], `"size-and-date"`, (n+1)*600_000)
			})}, "changed on the server")
		})
	}
}

func TestTwoMirrorsPartsAreJoinedOnlyIfTheyAreOfOneFile(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	for _, tags := range [][]string{{`"a"`, `"b"`}, {"", ""}} {
		mirrors := func(second []byte, most int) Request {
			return Request{Path: serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
				send(w, r, [][]byte{data, second}[n%2], tags[n%2], []int{600_000, most}[n%2])
			})}
		}
		mustRefuse(t, mirrors(imagetest.Content(2, 1<<20), 600_000), "changed on the server")
		mustDownload(t, mirrors(data, len(data)), data)
	}
}

func TestAChecksumSparesASecondReading(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	mustDownload(t, Request{SHA256: new(piece.Sum(data)), Path: serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
		if n > 0 {
			t.Errorf("request %d asks for %q", n, r.Header.Get("Range"))
		}
		send(w, r, data, "", len(data))
	})}, data)
}

// encoded serves a file under a name and a Content-Encoding, which starts at some request.
func encoded(t *testing.T, name, encoding string, from int, file []byte) string {
	return strings.Replace(serve(t, func(w http.ResponseWriter, r *http.Request, n int) {
		if n >= from {
			w.Header().Set("Content-Encoding", encoding)
		}
		w.Header().Set("Content-Length", fmt.Sprint(len(file))) // ServeContent leaves it out of an encoded reply.
		send(w, r, file, `"1"`, len(file)*2/3)
	}), "image", name, 1)
}

func TestEncodedBytesAreNeverTheDisk(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	for _, sum := range []*piece.Name{nil, new(piece.Sum(data))} {
		for _, from := range []int{0, 1} {
			mustRefuse(t, Request{Format: Raw, SHA256: sum, Path: encoded(t, "disk", "br", from, data)}, `Content-Encoding "br"`)
		}
	}
	mustRefuse(t, Request{Path: encoded(t, "disk", "br, gzip", 0, pack(t, "gzip -1", data))}, `Content-Encoding "br"`)
	mustRefuse(t, Request{Path: encoded(t, "disk", "aws-chunked", 0, data)}, `Content-Encoding "aws-chunked"`)
}

func TestAnEncodingThatCanBeUndoneOrIsFalseDoesNoHarm(t *testing.T) {
	data, table := imagetest.Content(1, 1<<20), partitioned(1<<20)
	packed := pack(t, "gzip -1", data)
	twice := pack(t, "gzip -1", packed)
	for _, c := range []struct {
		name, encoding     string
		sent, summed, want []byte
	}{
		{"disk.raw", "aws-chunked", data, data, data},
		{"disk.raw", "UTF-8", table, nil, table},
		{"disk.raw.gz", "x-gzip", packed, packed, data},
		{"disk.raw.gz", "gzip", packed, nil, data},
		{"disk.raw", "gzip,aws-chunked", packed, packed, data},
		{"disk.raw", "gzip", packed, data, data},
		{"disk.raw.gz", "gzip", twice, packed, data},
	} {
		config := Request{Path: encoded(t, c.name, c.encoding, 0, c.sent), Format: Raw}
		if c.summed != nil {
			config.SHA256 = new(piece.Sum(c.summed))
		}
		mustDownload(t, config, c.want)
	}
	mustFail(t, Request{Path: encoded(t, "disk.raw", "gzip", 0, packed), SHA256: new(piece.Sum(table))}, "has SHA-256 "+piece.Sum(packed).String())
}

func TestASHA512PinsTheSource(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	var sum SHA512
	must.Pass(t, sum.UnmarshalText(fmt.Appendf(nil, "%X", sha512.Sum512(data))))
	imagetest.MustSay(t, new(SHA512).UnmarshalText([]byte(piece.Sum(data).String())), "128 hexadecimal digits")
	once := func() string {
		return serve(t, func(w http.ResponseWriter, r *http.Request, n int) { send(w, r, data[:len(data)>>n], "", len(data)) })
	}
	for _, path := range []func() string{once, func() string { return imagetest.WriteSparse(t, data) }, func() string { return pipe(t, data) }} {
		mustDownload(t, Request{Path: path(), SHA512: &sum}, data)
		mustRefuse(t, Request{Path: path(), SHA512: new(SHA512)}, "has SHA-512")
	}
}

func TestAChecksumOfZerosIsChecked(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	address := serve(t, func(w http.ResponseWriter, r *http.Request, _ int) { send(w, r, data, "", len(data)) })
	for _, path := range []string{imagetest.WriteSparse(t, data), pipe(t, data), address} {
		mustRefuse(t, Request{Path: path, Size: 1 << 20, SHA256: new(piece.Name)}, "has SHA-256")
	}
}

func TestUnusualServersAreUnderstood(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	size := len(data)
	unknownTotal := func(w http.ResponseWriter, r *http.Request, _ int) {
		var from int
		if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from); err != nil {
			send(w, r, data, `"1"`, 1000)
		}
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/*", from, size-1))
		w.WriteHeader(http.StatusPartialContent)
		_, _ = w.Write(data[from:])
	}
	mustDownload(t, Request{Path: serve(t, unknownTotal)}, data)

	dropsAtTheEnd := func(w http.ResponseWriter, r *http.Request, n int) {
		if n == 0 {
			_, _ = (&dropping{w, size}).Write(append(data[:size:size], 0))
		}
		send(w, r, data, "", size)
	}
	mustDownload(t, Request{Path: serve(t, dropsAtTheEnd), SHA256: new(piece.Sum(data))}, data)

	mirrors := func(w http.ResponseWriter, r *http.Request, n int) {
		send(w, r, data, fmt.Sprintf(`"%d"`, n), (n+1)*300_000)
	}
	mustDownload(t, Request{Path: serve(t, mirrors)}, data)
}

func TestAPasswordGoesOnlyToItsServer(t *testing.T) {
	data := imagetest.Content(1, 1<<20)
	elsewhere := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, _, given := r.BasicAuth(); given {
			t.Error("the password went to another server")
		}
		send(w, r, data, `"1"`, len(data))
	}))
	defer elsewhere.Close()
	address := serve(t, func(w http.ResponseWriter, r *http.Request, _ int) {
		if _, password, _ := r.BasicAuth(); password != "secret" {
			w.WriteHeader(http.StatusUnauthorized)
		} else if r.URL.Path == "/image" {
			http.Redirect(w, r, "https://"+r.Host+"/private?"+signature, http.StatusFound)
		} else {
			http.Redirect(w, r, elsewhere.URL, http.StatusFound)
		}
	})
	mustDownload(t, Request{Path: strings.Replace(address, "//", "//me:secret@", 1)}, data)
}

func TestRetryAfterIsObeyed(t *testing.T) {
	data, start := imagetest.Content(1, 1<<20), time.Now()
	mustDownload(t, Request{Path: serve(t, func(w http.ResponseWriter, r *http.Request, _ int) {
		if time.Since(start) >= time.Second {
			send(w, r, data, `"1"`, len(data))
			return
		}
		w.Header().Set("Retry-After", "1")
		w.WriteHeader(http.StatusTooManyRequests)
	})}, data)

	_, _, err := run(t.Context(), crashfs.New(1), Request{Name: "a", Path: serve(t, func(w http.ResponseWriter, _ *http.Request, n int) {
		if n > 0 {
			t.Error("it did not wait")
		}
		w.Header().Set("Retry-After", start.Add(time.Hour).UTC().Format(http.TimeFormat))
		w.WriteHeader(http.StatusServiceUnavailable)
	})})
	if imagetest.MustSay(t, err, "asks for a wait of"); !retry.Worthwhile(err) {
		t.Error("it is not worth retrying")
	}
}

func TestAProxyIsAskedAgainOnlyIfThatMayHelp(t *testing.T) {
	address := serve(t, nil)
	for status, want := range map[int]int64{http.StatusForbidden: 1, http.StatusProxyAuthRequired: 1, http.StatusBadGateway: remote.MaxOutage} {
		var asked atomic.Int64
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			asked.Add(1)
			w.WriteHeader(status)
		}))
		defer proxy.Close()
		remote.Internet.Transport.Proxy = func(*http.Request) (*url.URL, error) { return url.Parse(proxy.URL) }
		_, _, err := run(t.Context(), crashfs.New(1), Request{Name: "a", Path: address})
		imagetest.MustSay(t, err, fmt.Sprint("the proxy answered ", status))
		if asked.Load() != want || retry.Worthwhile(err) != (want > 1) {
			t.Errorf("%v: asked %d times", err, asked.Load())
		}
	}
}

func TestNoMessageHoldsALinksSecrets(t *testing.T) {
	address := serve(t, func(w http.ResponseWriter, r *http.Request, _ int) {
		w.Header().Set("Location", "https://"+r.Host+"/100%.raw?"+signature)
		w.WriteHeader(http.StatusFound)
	})
	withPassword := strings.Replace(address, "//", "//me:secret@", 1)
	for _, path := range []string{withPassword, `"` + withPassword + `"`, " " + address, address + "\r",
		" https://me:secret/x@example.com/disk.raw", "'https://secret@example.com/disk.raw'",
		"me:secret@example.com/disk.raw", "me:secret/secret@example.com/disk.raw",
		"https//me:secret@example.com/disk.raw", "https;//secret@example.com/disk.raw", "https/me:secret@example.com/disk.raw",
		strings.TrimPrefix(address, "https://"), strings.Replace(address, "//", "/", 1), "http" + strings.Replace(address, "?", "%3F", 1)[5:]} {
		_, _, err := run(t.Context(), crashfs.New(1), Request{Name: "a", Path: path})
		if err == nil || strings.Contains(err.Error(), "secret") || retry.Worthwhile(err) {
			t.Errorf("%q: %v", path, err)
		}
	}
}

func TestAPackedOrUnfinishedFileIsNoRawDisk(t *testing.T) {
	for want, start := range map[string]string{"lzma": "\x5d\x00\x00\x04\x00", "lzop": "\x89LZO\x00\r\n\x1a\n", "lzip": "LZIP\x01\x0c"} {
		mustRefuse(t, Request{Path: imagetest.WriteSparse(t, patched(map[int]string{0: start}))}, "an "+want+" file")
	}
	blank := patched(nil)
	address := serve(t, func(w http.ResponseWriter, r *http.Request, _ int) { send(w, r, blank, "", len(blank)) })
	for _, name := range []string{"disk.qcow2", "disk.img.XZ", "disk.br", "disk.iso"} {
		file := filepath.Join(t.TempDir(), name)
		must.Pass(t, os.WriteFile(file, blank, 0o600))
		for _, path := range []string{file, strings.Replace(address, "image", name, 1)} {
			mustRefuse(t, Request{Path: path}, "unfinished download")
			mustRefuse(t, Request{Path: path, Format: Raw}, "unfinished download")
			mustDownload(t, Request{Path: path, ForceRaw: true}, blank)
		}
	}
}
