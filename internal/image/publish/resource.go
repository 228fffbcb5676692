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
	"strconv"
	"strings"
	"time"

	"swarmboot/internal/platform/retry"
)

const (
	maxRedirects = 10
	// A server that asks for a longer wait is left to whoever repeats the command.
	maxPause = 5 * time.Minute
)

// A network is how downloads are made.
type network struct {
	transport          *http.Transport
	firstPause, stalls time.Duration
}

var internet = network{http.DefaultTransport.(*http.Transport), 250 * time.Millisecond, 30 * time.Second}

var (
	errStalled = errors.New("the server has stopped sending")
	errNotTLS  = errors.New("the server does not speak https")
)

// A resource is a file on a web server. Its errors name no address, since one may hold a secret.
type resource struct {
	network
	address   *url.URL
	plainHTTP bool // is allowed
	send      func(*http.Request) (*http.Response, error)
}

func newResource(address *url.URL, plainHTTP bool) *resource {
	r := &resource{network: internet, address: address, plainHTTP: plainHTTP}
	r.transport, r.send = r.transport.Clone(), r.RoundTrip
	// One large download over HTTP/2 takes half as long again, and its window caps a distant server's speed.
	r.transport.Protocols = new(http.Protocols)
	r.transport.Protocols.SetHTTP1(true)
	if r.transport.TLSClientConfig != nil {
		r.transport.TLSClientConfig.NextProtos = nil
	}
	r.transport.OnProxyConnectResponse = func(_ context.Context, _ *url.URL, _ *http.Request, reply *http.Response) error {
		if reply.StatusCode == http.StatusOK {
			return nil
		}
		return &proxyError{statusError("the proxy", reply)}
	}
	return r
}

// Close drops the connections that are kept for reuse.
func (r *resource) Close() error {
	r.transport.CloseIdleConnections()
	return nil
}

// A proxyError is a proxy's refusal to connect. It already says whether to try again.
type proxyError struct{ error }

// A waitError says when to try again.
type waitError struct {
	error
	pause time.Duration
}

// A response has the file's own bytes from start on, unless its status is 416.
type response struct {
	*http.Response
	start int64
	size  int64 // of the whole file; -1 if unknown

	ctx    context.Context
	abort  context.CancelCauseFunc
	stall  *time.Timer
	stalls time.Duration
}

// get asks for the file from an offset on. The server may send it from its start instead.
func (r *resource) get(ctx context.Context, from int64) (*response, error) {
	reply := &response{stalls: r.stalls}
	reply.ctx, reply.abort = context.WithCancelCause(ctx)
	reply.stall = time.AfterFunc(r.stalls, func() { reply.abort(errStalled) })
	defer reply.stall.Stop()
	var err error
	reply.Response, err = r.follow(reply.ctx, from) //nolint:bodyclose // close does
	if err != nil {
		reply.abort(nil)
		return nil, err
	}
	if err := reply.locate(from); err != nil {
		reply.close()
		return nil, err
	}
	return reply, nil
}

// follow starts at the given address each time, because the one that it redirects to may have expired.
// http.Client would pass addresses on as Referer, quote them in errors, and forget the password on the way.
func (r *resource) follow(ctx context.Context, from int64) (*http.Response, error) {
	address := r.address
	for range maxRedirects + 1 {
		reply, err := r.ask(ctx, address, from)
		if err != nil || reply.StatusCode/100 != 3 || reply.Header.Get("Location") == "" {
			return reply, err
		}
		reply.Body.Close()
		address, err = reply.Location()
		if err != nil {
			return nil, errors.New("the server redirects to an address that is not a valid URL")
		}
		if address.User == nil && address.Scheme == r.address.Scheme && strings.EqualFold(address.Host, r.address.Host) {
			address.User = r.address.User
		}
	}
	return nil, fmt.Errorf("it redirects in a loop, or more than %d times", maxRedirects)
}

func (r *resource) ask(ctx context.Context, address *url.URL, from int64) (*http.Response, error) {
	if address.Scheme != "https" && (address.Scheme != "http" || !r.plainHTTP) {
		return nil, fmt.Errorf("%s://%s is not secure: use https, or http with --sha256", address.Scheme, address.Host)
	}
	request := (&http.Request{Method: http.MethodGet, URL: address, Header: http.Header{"Accept-Encoding": {"identity"}}}).WithContext(ctx)
	if from > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", from))
	}
	if address.User != nil {
		password, _ := address.User.Password()
		request.SetBasicAuth(address.User.Username(), password)
	}
	return r.send(request)
}

// RoundTrip says of each failure whether to try again.
func (n *network) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := n.transport.RoundTrip(request)
	if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
		return nil, errNotTLS
	}
	if refusal, ok := errors.AsType[*proxyError](err); ok {
		return nil, refusal.error
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || err == nil {
		return reply, err
	}
	return nil, retry.Later(cmp.Or(context.Cause(request.Context()), err))
}

// locate finds which of the file's bytes the body holds.
func (r *response) locate(from int64) error {
	switch {
	case r.StatusCode == http.StatusOK:
		r.size = r.ContentLength
	case r.StatusCode == http.StatusPartialContent && from > 0:
		part, whole, _ := strings.Cut(r.Header.Get("Content-Range"), "/")
		if !strings.HasPrefix(part, fmt.Sprintf("bytes %d-", from)) {
			return fmt.Errorf("asked for the bytes from %d, the server sent %.60q", from, part)
		}
		r.start, r.size = from, -1
		if size, err := strconv.ParseInt(whole, 10, 64); err == nil { // it may be "*"
			r.size = size
		}
	case r.StatusCode == http.StatusRequestedRangeNotSatisfiable && from > 0:
		return nil
	default:
		return statusError("the server", r.Response)
	}
	for _, encoding := range r.Header.Values("Content-Encoding") {
		if encoding != "" && !strings.EqualFold(encoding, "identity") {
			return fmt.Errorf("the server sends it with Content-Encoding %.20q, so its bytes are not the image's: store it without one", encoding)
		}
	}
	return nil
}

func statusError(who string, reply *http.Response) error {
	status := reply.StatusCode
	err := fmt.Errorf("%s answered %d %s", who, status, http.StatusText(status))
	switch {
	case status >= 500 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests:
		if pause := retryAfter(reply); pause > 0 {
			err = &waitError{fmt.Errorf("%w, and asks for a wait of %v", err, pause), pause}
		}
		return retry.Later(err)
	case who == "the server" && isRefusal(status):
		return fmt.Errorf("%w; a signed link may have expired, or lost its quotes", err)
	}
	return err
}

func retryAfter(reply *http.Response) time.Duration {
	text := reply.Header.Get("Retry-After")
	if when, err := http.ParseTime(text); err == nil {
		return when.Sub(serverTime(reply))
	}
	seconds, _ := strconv.ParseUint(text, 10, 32) // zero if there is none, and the largest if it is too large
	return time.Duration(seconds) * time.Second
}

func serverTime(reply *http.Response) time.Time {
	if date, err := http.ParseTime(reply.Header.Get("Date")); err == nil {
		return date
	}
	return time.Now()
}

// Read reads the body. Only time spent here counts as a stall.
func (r *response) Read(p []byte) (int, error) {
	r.stall.Reset(r.stalls)
	defer r.stall.Stop()
	n, err := r.Body.Read(p)
	if err != nil {
		// A server may end its reply cleanly when it sees the connection being aborted.
		err = cmp.Or(context.Cause(r.ctx), err)
	}
	if err != io.EOF { //nolint:errorlint // only the bare value means a clean end
		err = retry.Later(err)
	}
	return n, err
}

func (r *response) close() {
	r.Body.Close()
	r.abort(nil)
}
