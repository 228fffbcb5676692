package originapi

import (
	"context"
	"errors"
	"io"
	"syscall"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

// The paths that origins use among themselves.
const (
	PathExchange = "/exchange" // catalog.Exchange -> catalog.Exchange
	PathRoll     = "/roll"     // -> []string: the IDs of the hosts that have answered a roll call
	PathStock    = "/stock"    // -> Stock
	PathPieces   = "/pieces"   // []piece.Name -> those that the origin has, see AppendPiece
	PathBoots    = "/boots"    // a digest -> []profile.Summary
	PathBoot     = "/boot"     // Boot without Data -> Boot
)

// Stock is what can be copied from an origin.
type Stock struct {
	Farm   catalog.FarmID `json:"farm,omitempty"`
	Images []store.Record `json:"images"` // removed ones too; the most wanted first
	// Profiles has, for each digest with boots, a number that changes when they do.
	Profiles map[piece.Name]uint64 `json:"profiles,omitempty"`
}

// Exchange trades changes to the catalogue with the client's only origin. Facts may arrive twice, so it tries again if the
// connection turns out to be closed: otherwise a command would fail just after that origin had restarted.
func (c *Client) Exchange(ctx context.Context, request catalog.Exchange) (catalog.Exchange, error) {
	const tries = 3 // the transport may hand out a closed connection once more before it notices
	backoff := retry.Backoff{Pause: 20 * time.Millisecond}
	for try := 1; ; try++ {
		replies, err := askEach[catalog.Exchange](ctx, c, PathExchange, request)
		if !hungUp(err) || try == tries || !retry.Sleep(ctx, backoff.Next()) {
			return replies[c.origins[0]], err
		}
	}
}

// CallRoll has the client's only origin ask its hosts what they use, and returns the IDs of those that said.
func (c *Client) CallRoll(ctx context.Context) ([]string, error) {
	replies, err := askEach[[]string](ctx, c, PathRoll, nil)
	return replies[c.origins[0]], err
}

// hungUp reports whether the other side had closed the connection. That is found at once, unlike silence.
func hungUp(err error) bool {
	return errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// Stock returns that of the client's only origin.
func (c *Client) Stock(ctx context.Context) (Stock, error) {
	replies, err := askEach[Stock](ctx, c, PathStock, nil)
	return replies[c.origins[0]], err
}

// Boots calls take for each boot of an image that an origin keeps and that want accepts.
func (c *Client) Boots(ctx context.Context, digest piece.Name, want func(profile.Summary) bool, take func(Boot) error) error {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	lists, err := each[[]profile.Summary](ctx, c, PathBoots, digest)
	for origin, list := range lists {
		for _, summary := range list {
			if !want(summary) {
				continue
			}
			boot, err := call[Boot](ctx, c, origin, PathBoot, Boot{Digest: digest, ID: summary.ID})
			if err == nil {
				err = take(boot)
			}
			if err != nil && !errors.Is(err, ErrNotFound) { // a newer boot may have displaced it
				return err
			}
		}
	}
	return err
}
