package originclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptrace"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/originapi"
)

// Confirm has the client's only member look up a name or a tag by itself.
func (c *Client) Confirm(ctx context.Context, question originapi.Confirmation) (originapi.Answer, error) {
	return call[originapi.Answer](ctx, c, c.origins[0], originapi.PathConfirm, question)
}

// Raft carries a message of the log to the client's only member. The reply may have the whole log, so only its beginning
// has a time limit. After that, the connection's pings find a member that has died.
//
// A connection on which the reply does not begin in time is closed, since after a cut TCP may wait as long again before it resends.
// A dial that is slow goes on, for the next call.
func (c *Client) Raft(ctx context.Context, message []byte) ([]byte, error) {
	const timeout, slowestRate = 3 * time.Second, 250_000 // bytes a second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var used net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { used = info.Conn }})
	silent := time.AfterFunc(timeout+time.Duration(len(message))*time.Second/slowestRate, cancel)
	body, err := c.post(ctx, c.origins[0], originapi.PathRaft, bytes.NewReader(message))
	if late := !silent.Stop(); err != nil {
		if conn, ok := used.(*tls.Conn); ok && late {
			conn.NetConn().Close()
		}
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, originapi.MaxReply))
}

// Identify asks the client's only member who it is.
func (c *Client) Identify(ctx context.Context) (originapi.Identity, error) {
	return ask[originapi.Identity](ctx, c, c.origins[0], originapi.PathIdentify, originapi.Purpose{})
}

// Stock returns that of the client's only origin.
func (c *Client) Stock(ctx context.Context, query originapi.StockQuery) (originapi.Stock, error) {
	return ask[originapi.Stock](ctx, c, c.origins[0], originapi.PathStock, query)
}

// Readings opens the stream in which the client's only origin tells which pieces it has reread for an upload.
func (c *Client) Readings(ctx context.Context, upload string) (io.ReadCloser, error) {
	return c.postJSON(ctx, c.origins[0], originapi.PathReadings, upload)
}

// Boots calls take for each boot of an image that the client's only origin keeps and that want accepts.
func (c *Client) Boots(ctx context.Context, digest piece.Name, want func(profile.Summary) bool, take func(originapi.Boot) error) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	list, err := call[[]profile.Summary](ctx, c, c.origins[0], originapi.PathBoots, digest)
	for _, summary := range list {
		if !want(summary) {
			continue
		}
		boot, err := call[originapi.Boot](ctx, c, c.origins[0], originapi.PathBoot, originapi.Boot{Digest: digest, ID: summary.ID})
		if err == nil {
			err = take(boot)
		}
		if err != nil && !errors.Is(err, originapi.ErrNotFound) { // a newer boot may have displaced it
			return err
		}
	}
	return err
}
