package originclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/network"
	"swarmboot/internal/platform/retry"
)

const (
	// Patience is enough for the four round trips of a view, through a queue of over 10 s.
	Patience = time.Minute
	// signOfLife is well within the silence after which an origin pings, since the ping would wait in the same queue.
	signOfLife = 500 * time.Millisecond
)

// MayBeSlow reports whether some origin, of those whose errors are joined, was silent and did not refuse the connection.
func MayBeSlow(err error) bool {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		return slices.ContainsFunc(joined.Unwrap(), MayBeSlow)
	}
	return errors.Is(err, ErrSilent) && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) ||
		errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) || strings.Contains(err.Error(), "client connection lost"))
}

// WatchPatiently is Watch for origins whose links may be full, which is when an operator most needs the view. It asks for the view
// compressed, takes no silence for death, and starts again if a connection breaks. Once an origin has answered, the others get callTimeout.
func WatchPatiently[View any](ctx context.Context, c *Client, query originapi.WatchQuery) (map[string]View, error) {
	request, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	patient := newClient(c.origins, c.ring, c.transport.TLSClientConfig.Clone())
	defer patient.Close()
	patient.transport.HTTP2, patient.transport.DisableCompression = &http.HTTP2Config{}, false
	patient.transport.DialTLSContext = func(_ context.Context, _, addr string) (net.Conn, error) {
		raw, err := network.Current.Dial(patient.life, net.Dialer{}, "tcp", addr)
		if err != nil {
			return nil, err
		}
		return patient.secure(patient.life, raw)
	}
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	return AtOnce(c.origins, func(origin string) (View, error) {
		for {
			view, err := exchange[View](ctx, patient, origin, originapi.PathWatch, io.MultiReader(bytes.NewReader(request), spaces{ctx}))
			if err == nil {
				time.AfterFunc(callTimeout, cancel)
			}
			if !MayBeSlow(err) || !retry.Sleep(ctx, signOfLife) {
				return view, err
			}
		}
	})
}

// spaces keeps a request going, so that the origin hears from its caller while the reply waits in the link's queue.
type spaces struct{ ctx context.Context }

func (s spaces) Read(p []byte) (int, error) {
	if !retry.Sleep(s.ctx, signOfLife) {
		return 0, io.EOF
	}
	return copy(p, " "), nil
}
