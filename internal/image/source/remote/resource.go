package remote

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
	"sync/atomic"
	"time"

	"swarmboot/internal/platform/retry"
)

const (
	maxRedirects = 10
	// A server that asks for a longer wait is left to whoever repeats the command.
	maxPause = 5 * time.Minute
	// MaxAsks requests, each after twice the wait for the last, give a server that builds the image on demand a quarter of an hour.
	MaxAsks = 5
)

// A network is how downloads are made.
type network struct {
	Transport  *http.Transport
	FirstPause time.Duration
	Timeout    time.Duration // how long a silent server is first waited for
	tell       func(line string)
}

// Internet is the network of every new Resource. Only tests change it.
var Internet = network{http.DefaultTransport.(*http.Transport), 250 * time.Millisecond, 30 * time.Second, func(string) {}}

var (
	errStalled = errors.New("the server has stopped sending")
	errNotTLS  = errors.New("the server does not speak https")
)

// ErrSilent ends a download once MaxAsks requests have had no answer.
var ErrSilent = errors.New("the server takes the request, but never answers it")

// A Resource is a file on a web server. Its errors name no address, since one may hold a secret.
type Resource struct {
	network
	address   *url.URL
	plainHTTP bool // is allowed
	send      func(*http.Request) (*http.Response, error)

	// encoding is the Content-Encoding of the first reply with the file's bytes, and empty if that had none.
	encoding atomic.Pointer[string]
}

// NewResource makes no request. tell gets lines for the user.
func NewResource(address *url.URL, plainHTTP bool, tell func(line string)) *Resource {
	r := &Resource{network: Internet, address: address, plainHTTP: plainHTTP}
	r.Transport, r.send, r.tell = r.Transport.Clone(), r.RoundTrip, tell
	r.Transport.TLSHandshakeTimeout = 0 // await bounds it.
	// One large download over HTTP/2 takes half as long again, and its window caps a distant server's speed.
	r.Transport.Protocols = new(http.Protocols)
	r.Transport.Protocols.SetHTTP1(true)
	if r.Transport.TLSClientConfig != nil {
		r.Transport.TLSClientConfig.NextProtos = nil
	}
	r.Transport.OnProxyConnectResponse = func(_ context.Context, _ *url.URL, _ *http.Request, reply *http.Response) error {
		if reply.StatusCode == http.StatusOK {
			return nil
		}
		return &proxyError{statusError("the proxy", reply)}
	}
	return r
}

// Encoding returns the Content-Encoding of the first reply with the file's bytes, which must have come.
func (r *Resource) Encoding() string { return *r.encoding.Load() }

// Close drops the connections that are kept for reuse.
func (r *Resource) Close() error {
	r.Transport.CloseIdleConnections()
	return nil
}

// A proxyError is a proxy's refusal to connect. It already says whether to try again.
type proxyError struct{ error }

// A busyError is a server's answer that it cannot send the file now.
type busyError struct {
	error
	pause time.Duration // that it asks for, if any
}

// A mirrorError is a failure that another try may avoid by reaching another mirror, though waiting would not cure it.
type mirrorError struct{ error }

func (e mirrorError) Unwrap() error { return e.error }

// A response has the file's own bytes from start on, unless its status is 416.
type response struct {
	*http.Response
	start int64
	size  int64 // of the whole file; -1 if unknown

	ctx     context.Context
	abort   context.CancelCauseFunc
	timeout time.Duration // for each read of the body
}

// await asks for the file from an offset on. A silent server may have lost the request, or may be building the image,
// which hanging up would cancel. So the request is repeated beside the earlier ones, and the first answer wins.
func (r *Resource) await(ctx context.Context, from int64) (*response, error) {
	type outcome struct {
		reply *response
		err   error
	}
	outcomes := make(chan outcome, MaxAsks)
	var asked []*response
	var winner *response
	pending := 0
	defer func() {
		for _, reply := range asked {
			if reply != winner {
				reply.abort(nil)
			}
		}
		for range pending {
			if late := <-outcomes; late.err == nil {
				late.reply.close()
			}
		}
	}()
	for began, wait := time.Now(), r.Timeout; len(asked) < MaxAsks; wait *= 2 {
		reply := new(response)
		reply.ctx, reply.abort = context.WithCancelCause(ctx)
		asked, pending = append(asked, reply), pending+1
		go func() { outcomes <- outcome{reply, r.get(reply, from)} }()
		for timedOut := time.After(wait); timedOut != nil; {
			select {
			case <-timedOut:
				timedOut = nil
				r.tell(fmt.Sprintf("the server has not answered in %v; still waiting", time.Since(began).Round(time.Second)))
			case o := <-outcomes:
				pending--
				if o.err == nil {
					winner = o.reply
					return winner, nil
				} else if pending == 0 { // A repeat may fail only because the link works once.
					return nil, o.err
				}
			}
		}
	}
	return nil, retry.Later(ErrSilent)
}

// get makes one request. The server may send the file from an earlier offset than the one that is asked for.
// It starts at the given address each time, because the one that it redirects to may have expired.
// http.Client would pass addresses on as Referer, quote them in errors, and forget the password on the way.
func (r *Resource) get(reply *response, from int64) (err error) {
	address := r.address
	for redirects := range maxRedirects + 1 {
		reply.Response, err = r.ask(reply.ctx, address, from) //nolint:bodyclose // close does
		if err == nil && reply.StatusCode/100 == 3 && reply.Header.Get("Location") != "" {
			reply.Body.Close()
			address, err = reply.Location()
			if err != nil {
				return errors.New("the server redirects to an address that is not a valid URL")
			}
			if address.User == nil && address.Scheme == r.address.Scheme && strings.EqualFold(address.Host, r.address.Host) {
				address.User = r.address.User
			}
			continue
		}
		if err == nil {
			err = r.accept(reply, from)
		}
		if err != nil && (redirects > 0 || r.encoding.Load() != nil) { // It was sent to a mirror, or has worked before.
			return mirrorError{err}
		}
		return err
	}
	return fmt.Errorf("it redirects in a loop, or more than %d times", maxRedirects)
}

// accept closes a reply unless it has more of the same file.
func (r *Resource) accept(reply *response, from int64) error {
	err := reply.locate(from)
	if err == nil && reply.StatusCode != http.StatusRequestedRangeNotSatisfiable {
		encoding := strings.ToLower(strings.Join(reply.Header.Values("Content-Encoding"), ","))
		if encoding == "identity" {
			encoding = ""
		}
		if !r.encoding.CompareAndSwap(nil, &encoding) && *r.encoding.Load() != encoding {
			err = fmt.Errorf("the server sends it with Content-Encoding %.20q, and at first with %.20q", encoding, *r.encoding.Load())
		}
	}
	if err != nil {
		reply.Body.Close()
	}
	return err
}

func (r *Resource) ask(ctx context.Context, address *url.URL, from int64) (*http.Response, error) {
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
	reply, err := n.Transport.RoundTrip(request)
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
	case r.StatusCode == http.StatusPartialContent:
		part, whole, _ := strings.Cut(r.Header.Get("Content-Range"), "/")
		if _, err := fmt.Sscanf(part, "bytes %d-", &r.start); err != nil || r.start < 0 || r.start > from {
			return fmt.Errorf("asked for the bytes from %d, the server sent %.60q", from, part)
		}
		r.size = -1
		if size, err := strconv.ParseInt(whole, 10, 64); err == nil { // It may be "*".
			r.size = size
		}
	case r.StatusCode != http.StatusRequestedRangeNotSatisfiable || from == 0:
		return statusError("the server", r.Response)
	}
	return nil
}

func statusError(who string, reply *http.Response) error {
	status := reply.StatusCode
	err := fmt.Errorf("%s answered %d %s", who, status, http.StatusText(status))
	switch {
	case status >= 500 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests || status == http.StatusAccepted:
		pause := retryAfter(reply)
		if pause > 0 {
			err = fmt.Errorf("%w, and asks for a wait of %v", err, pause)
		}
		return retry.Later(busyError{err, pause})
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
	defer time.AfterFunc(r.timeout, func() { r.abort(errStalled) }).Stop()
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
