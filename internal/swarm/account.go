package swarm

import (
	"context"
	"sync/atomic"
)

// Account sums the nanoseconds that calls of Get have waited, by who supplied the piece.
// A wait that nobody ended counts against the origins.
type Account struct{ Peer, Origin, Disk atomic.Int64 }

type accountKey struct{}

// WithAccount makes Get charge its waiting to an account.
func WithAccount(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

func accountOf(ctx context.Context) *Account {
	if account, ok := ctx.Value(accountKey{}).(*Account); ok {
		return account
	}
	return new(Account)
}

func (a *Account) network(fromOrigin bool) *atomic.Int64 {
	if fromOrigin {
		return &a.Origin
	}
	return &a.Peer
}
