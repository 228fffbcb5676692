package originapi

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
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
)

// The paths that origins use among themselves.
const (
	PathRaft    = "/council" // a message of package raftlog -> its reply
	PathConfirm = "/confirm" // Confirmation -> Answer, without a plan
	PathStock   = "/stock"   // -> Stock
	PathPieces  = "/pieces"  // []piece.Name -> those that the origin has, see AppendPiece
	PathBoots   = "/boots"   // a digest -> []profile.Summary
	PathBoot    = "/boot"    // Boot without Data -> Boot
)

// Stock is what can be copied from an origin.
type Stock struct {
	Farm   catalog.FarmID `json:"farm,omitempty"`
	Images []store.Record `json:"images"` // removed ones too; the most wanted first
	// Reread names the bootable images whose publishers are gone, and whose every piece this origin has since read from its device.
	Reread []string `json:"reread,omitempty"`
	// Profiles has, for each digest with boots, a number that changes when they do.
	Profiles map[piece.Name]uint64 `json:"profiles,omitempty"`
}

// Confirmation passes a lookup to another member.
type Confirmation struct {
	Name    string          `json:"name"`
	Receipt catalog.Receipt `json:"receipt,omitzero"` // the host's
	Mark    string          `json:"mark,omitempty"`   // that of the asking member's catalogue
}

// Confirm has the client's only member look up a name or a tag by itself.
func (c *Client) Confirm(ctx context.Context, question Confirmation) (Answer, error) {
	return call[Answer](ctx, c, c.origins[0], PathConfirm, question)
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
	body, err := c.post(ctx, c.origins[0], PathRaft, bytes.NewReader(message))
	if late := !silent.Stop(); err != nil {
		if conn, ok := used.(*tls.Conn); ok && late {
			conn.NetConn().Close()
		}
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, MaxReply))
}

// Identify asks the client's only member who it is.
func (c *Client) Identify(ctx context.Context) (Identity, error) {
	return ask[Identity](ctx, c, c.origins[0], PathIdentify, Purpose{})
}

// Stock returns that of the client's only origin.
func (c *Client) Stock(ctx context.Context) (Stock, error) {
	return ask[Stock](ctx, c, c.origins[0], PathStock, nil)
}

// Boots calls take for each boot of an image that the client's only origin keeps and that want accepts.
func (c *Client) Boots(ctx context.Context, digest piece.Name, want func(profile.Summary) bool, take func(Boot) error) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	list, err := call[[]profile.Summary](ctx, c, c.origins[0], PathBoots, digest)
	for _, summary := range list {
		if !want(summary) {
			continue
		}
		boot, err := call[Boot](ctx, c, c.origins[0], PathBoot, Boot{Digest: digest, ID: summary.ID})
		if err == nil {
			err = take(boot)
		}
		if err != nil && !errors.Is(err, ErrNotFound) { // a newer boot may have displaced it
			return err
		}
	}
	return err
}
