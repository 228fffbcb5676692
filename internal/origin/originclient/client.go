package originclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/gate"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
)

const (
	handshakeTimeout = 5 * time.Second
	// An origin that sends nothing for pingAfter is pinged, and dropped pingTimeout later.
	pingAfter   = 2 * time.Second
	pingTimeout = 5 * time.Second
	// callTimeout bounds the calls that do little work.
	callTimeout = 10 * time.Second
	// transferTimeout bounds the copying of a batch of pieces, or of one image's boots.
	transferTimeout = 5 * time.Minute
)

// Client talks to a farm's origins, over one connection each.
type Client struct {
	origins   []string // sorted, so that all hosts prefer the same one
	ring      *keys.Ring
	transport *http.Transport
	optional  bool // see Optional

	// expected has further addresses that the operator has given for the farm's origins. See Expect.
	expected []string

	host   Host     // nil unless the client is a host's
	absent sync.Map // the error of each origin whose last check-in failed, or that a command did without
	drains sync.Map // for each origin, the grid.Drain with which it last listed this host
	// reports has, for each origin, the channel by which ReportNow wakes its check-in.
	reports sync.Map

	life       context.Context // ends at Close
	end        context.CancelFunc
	mu         sync.Mutex     // orders new stragglers before Close
	stragglers sync.WaitGroup // calls that may outlive their caller
}

// NewClient returns a client that acts in a role. It connects when first used.
func NewClient(origins []string, ring *keys.Ring, as keys.Role) (*Client, error) {
	origins = slices.Compact(slices.Sorted(slices.Values(origins)))
	if len(origins) == 0 || len(origins) > originapi.MaxOrigins {
		return nil, fmt.Errorf("want 1 to %d origins, not %d", originapi.MaxOrigins, len(origins))
	}
	for _, origin := range origins {
		if err := originapi.CheckAddress(origin); err != nil {
			return nil, fmt.Errorf("origin %w", err)
		}
	}
	config, err := ring.Client(as, keys.Origin)
	if err != nil {
		return nil, err
	}
	return newClient(origins, ring, config), nil
}

// NewPeer returns one member's client for another. The ring must have served in the origin's role, and so cannot lose it.
func NewPeer(addr string, ring *keys.Ring) *Client {
	config, _ := ring.Client(keys.Origin, keys.Origin)
	return newClient([]string{addr}, ring, config)
}

func newClient(origins []string, ring *keys.Ring, config *tls.Config) *Client {
	c := &Client{origins: origins, ring: ring, transport: &http.Transport{
		TLSClientConfig:    config,
		MaxConnsPerHost:    1,
		DisableCompression: true,
		Protocols:          new(http.Protocols),
		HTTP2:              &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout, MaxReadFrameSize: 256 << 10},
	}}
	config.NextProtos = []string{"h2"}
	c.transport.DialTLSContext = c.dial
	c.transport.Protocols.SetHTTP2(true)
	c.life, c.end = context.WithCancel(context.Background())
	return c
}

// briefly bounds a call that does little work. Slow name servers do not use up its time.
func briefly(ctx context.Context, origins ...string) (context.Context, context.CancelFunc) {
	gate.Learn(ctx, origins...)
	return context.WithTimeout(ctx, callTimeout)
}

// dial makes a connection that Close ends, whether or not net/http thinks it idle.
func (c *Client) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	raw, err := gate.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return c.secure(ctx, raw)
}

func (c *Client) secure(ctx context.Context, raw net.Conn) (net.Conn, error) {
	conn := tls.Client(ownedConn{gate.Paced(raw), context.AfterFunc(c.life, func() { raw.Close() })}, c.transport.TLSClientConfig)
	watch := c.ring.Watcher()
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	watch(conn)
	return conn, nil
}

type ownedConn struct {
	net.Conn
	disown func() bool
}

func (c ownedConn) Close() error {
	c.disown()
	return c.Conn.Close()
}

// Close abandons unfinished calls and drops the connections.
func (c *Client) Close() {
	c.mu.Lock()
	c.end()
	c.mu.Unlock()
	c.stragglers.Wait()
	c.transport.CloseIdleConnections() // also ends any dial
}

// post sends one request to one origin. The caller closes the reply.
func (c *Client) post(ctx context.Context, origin, path string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+origin+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(originapi.HeaderVersion, originapi.Version)
	if c.optional {
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&"+originapi.Optional, "&")
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, c.unreachable(origin, err)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, fmt.Errorf("origin %s: %w", origin, originapi.ReadError(response))
	}
	return response.Body, nil
}

// noControl is how crypto/tls words a server's refusal of the control protocol. It has no exported type.
const noControl = "remote error: tls: no application protocol"

// unreachable describes a broken connection, which is worth retrying unless a key or the address is at fault.
// An origin whose own key has ended is as good as down, so hosts go on without it.
func (c *Client) unreachable(origin string, err error) error {
	if strings.Contains(err.Error(), noControl) {
		return fmt.Errorf("%s is not an origin: it may be a host (%w)", origin, err)
	}
	if strings.Contains(err.Error(), "INTERNAL_ERROR; received from peer") { // net/http does not export its type
		err = fmt.Errorf("it broke off its answer, as it does when its disk hangs: see `swarmboot farm` (%w)", err)
	}
	err = fmt.Errorf("origin %s: %w", origin, c.ring.Explain(err))
	if errors.Is(err, keys.ErrWrongKey) && !errors.Is(err, keys.ErrPeerKeyEnded) {
		return err
	}
	return retry.Later(silence{err})
}

// silence is ErrSilent, in other words.
type silence struct{ error }

func (s silence) Unwrap() []error { return []error{s.error, ErrSilent} }

func (c *Client) postJSON(ctx context.Context, origin, path string, request any) (io.ReadCloser, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	return c.post(ctx, origin, path, bytes.NewReader(body))
}

// call exchanges JSON with one origin.
func call[Reply any](ctx context.Context, c *Client, origin, path string, request any) (reply Reply, err error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	return exchange[Reply](ctx, c, origin, path, bytes.NewReader(encoded))
}

// exchange is call for a request that is JSON already.
func exchange[Reply any](ctx context.Context, c *Client, origin, path string, request io.Reader) (reply Reply, err error) {
	body, err := c.post(ctx, origin, path, request)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	if err := json.NewDecoder(io.LimitReader(body, originapi.MaxReply)).Decode(&reply); err != nil {
		return reply, c.unreachable(origin, err)
	}
	return reply, nil
}

// ask is call for a request that does little work.
func ask[Reply any](ctx context.Context, c *Client, origin, path string, request any) (Reply, error) {
	ctx, cancel := briefly(ctx, origin)
	defer cancel()
	return call[Reply](ctx, c, origin, path, request)
}

// poll passes each value of a long reply to take, until that has had the last.
func poll[Value any](ctx context.Context, c *Client, origin, path string, request any, take func(Value) (last bool)) error {
	body, err := c.postJSON(ctx, origin, path, request)
	if err != nil {
		return err
	}
	defer body.Close()
	for values := json.NewDecoder(body); ; {
		var value Value
		if err := values.Decode(&value); err != nil {
			return c.unreachable(origin, err)
		} else if take(value) {
			return nil
		}
	}
}
