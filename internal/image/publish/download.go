package publish

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/platform/retry"
)

const (
	maxRedirects = 10
	// A download is given up after this many connections in a row bring nothing new. The pauses between them double.
	maxSetbacks = 8
)

// A network is how downloads are made.
type network struct {
	transport          http.RoundTripper
	firstPause, stalls time.Duration
}

var internet = network{http.DefaultTransport, 250 * time.Millisecond, 30 * time.Second}

var (
	errStalled = errors.New("the server has stopped sending")
	errChanged = errors.New("the file changed on the server during the download")
)

// A download is a file on a web server, read once from its start over as many connections as that takes.
// It ends cleanly only at the file's end. Its errors leave out the address's query, which may be a secret.
type download struct {
	network
	ctx     context.Context
	address *url.URL
	summed  bool // the whole will be checked, so its parts need not be

	offset int64
	soFar  *xxh3.Hasher
	first  *version // as the first reply described the file

	body  io.ReadCloser // nil between connections
	stall *time.Timer
	abort context.CancelCauseFunc
	cause func() error
}

// version tells one content of a file from another.
type version struct {
	size int64  // -1 if unknown
	tag  string // a strong ETag, or empty
}

// Read goes on after any failure that may pass.
func (d *download) Read(p []byte) (n int, err error) {
	backoff := retry.Backoff{Pause: d.firstPause}
	for setbacks := 1; ; setbacks++ {
		if err = nil; d.body == nil {
			err = d.connect()
		}
		if err == nil {
			n, err = d.receive(p)
			_, _ = d.soFar.Write(p[:n])
			d.offset += int64(n)
		}
		if errors.Is(err, io.EOF) && !retry.Worthwhile(err) && d.offset < d.first.size {
			err = retry.Later(io.ErrUnexpectedEOF) // it sent only a part of the range
		}
		if !retry.Worthwhile(err) {
			return n, err
		}
		if d.hangUp(); n > 0 {
			return n, nil
		}
		if setbacks == maxSetbacks {
			return 0, fmt.Errorf("%d tries in a row got no further than byte %d: %w", setbacks, d.offset, err)
		}
		if setbacks > 1 && !retry.Sleep(d.ctx, backoff.Next()) {
			return 0, d.ctx.Err()
		}
	}
}

// receive reads from the connection. Only time spent here counts as a stall.
func (d *download) receive(p []byte) (int, error) {
	d.stall.Reset(d.stalls)
	defer d.stall.Stop()
	n, err := d.body.Read(p)
	if err != nil && err != io.EOF { //nolint:errorlint // only the bare value means a clean end
		err = retry.Later(cmp.Or(d.cause(), err))
	}
	return n, err
}

func (d *download) hangUp() {
	if d.body != nil {
		d.body.Close()
		d.body = nil
	}
	d.abort(nil)
}

// connect starts at the given address each time, because the one that it redirects to may have expired.
func (d *download) connect() error {
	ctx, abort := context.WithCancelCause(d.ctx)
	d.abort, d.cause = abort, func() error { return context.Cause(ctx) }
	d.stall = time.AfterFunc(d.stalls, func() { abort(errStalled) })
	defer d.stall.Stop()
	request := (&http.Request{Method: http.MethodGet, URL: d.address, Header: http.Header{"Accept-Encoding": {"identity"}}}).WithContext(ctx)
	if d.offset > 0 && (d.summed || d.first.tag != "") {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	var refusal error
	client := http.Client{Transport: d.transport, CheckRedirect: func(next *http.Request, via []*http.Request) error {
		refusal = d.checkRedirect(next, via)
		return refusal
	}}
	reply, err := client.Do(request) //nolint:bodyclose // hangUp or the end of ctx does
	if failure, ok := errors.AsType[*url.Error](err); ok {
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || refusal != nil {
			return failure.Err
		}
		return retry.Later(cmp.Or(d.cause(), failure.Err))
	}
	d.body = reply.Body
	return d.accept(reply)
}

func (d *download) checkRedirect(next *http.Request, via []*http.Request) error {
	next.Header.Del("Referer")
	if len(via) > maxRedirects {
		return fmt.Errorf("it redirects in a loop, or more than %d times", maxRedirects)
	}
	return d.checkScheme(next.URL)
}

func (d *download) checkScheme(address *url.URL) error {
	if address.Scheme == "https" || address.Scheme == "http" && d.summed {
		return nil
	}
	return fmt.Errorf("%s://%s is not secure: use https, or http with --sha256", address.Scheme, address.Host)
}

// accept checks that a reply is of the same file as the first, and skips what has already been read.
func (d *download) accept(reply *http.Response) error {
	var start, last int64
	got := version{size: reply.ContentLength, tag: reply.Header.Get("ETag")}
	if strings.HasPrefix(got.tag, "W/") {
		got.tag = ""
	}
	switch status := reply.StatusCode; {
	case status == http.StatusPartialContent && reply.Request.Header.Get("Range") != "":
		if _, err := fmt.Sscanf(reply.Header.Get("Content-Range"), "bytes %d-%d/%d", &start, &last, &got.size); err != nil || start != d.offset {
			return fmt.Errorf("asked for the bytes from %d, the server sent %.60q", d.offset, reply.Header.Get("Content-Range"))
		}
	case status >= 500 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests:
		return retry.Later(fmt.Errorf("the server answered %d %s", status, http.StatusText(status)))
	case status == http.StatusUnauthorized || status == http.StatusForbidden:
		return fmt.Errorf("the server answered %d %s; a signed link may have expired, or lost its quotes", status, http.StatusText(status))
	case status != http.StatusOK:
		return fmt.Errorf("the server answered %d %s", status, http.StatusText(status))
	}
	switch {
	case !d.summed && got.size < 0 && reply.ProtoMajor == 1 && len(reply.TransferEncoding) == 0:
		return errors.New("the server states no length, so a dropped connection would go unnoticed: give --sha256")
	case d.offset == 0:
		d.first = &got
	case min(got.size, d.first.size) >= 0 && got.size != d.first.size, start > 0 && !d.summed && got.tag != d.first.tag:
		return errChanged
	case start == 0:
		return d.skip()
	}
	d.first.size = max(d.first.size, got.size)
	return nil
}

// skip reads the file's start again, from a server that has sent it again.
func (d *download) skip() error {
	again := xxh3.New()
	if _, err := io.CopyN(again, readerFunc(d.receive), d.offset); err != nil {
		return retry.Later(fmt.Errorf("the server can only start again from the beginning, and then: %w", err))
	} else if again.Sum128() != d.soFar.Sum128() {
		return errChanged
	}
	return nil
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
