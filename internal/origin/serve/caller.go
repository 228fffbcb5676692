package serve

import (
	"context"
	"log/slog"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
)

// Caller is who sent a request.
type Caller struct {
	keys.Holder
	Addr string
}

type callerKey struct{}

// WithCaller returns the context for a request that has been admitted.
func WithCaller(ctx context.Context, from Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, from)
}

// CallerOf takes a context from WithCaller.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

type heardKey struct{}

// WithLastHeard returns the context for a connection, given the function that says when it last brought anything.
func WithLastHeard(ctx context.Context, heard func() time.Time) context.Context {
	return context.WithValue(ctx, heardKey{}, heard)
}

// LastHeard says when a request's caller last sent anything, even the answer to a ping. It takes a context from WithLastHeard.
func LastHeard(ctx context.Context) time.Time { return ctx.Value(heardKey{}).(func() time.Time)() }

// AuthorOf is CallerOf, as the log records it.
func AuthorOf(ctx context.Context) catalog.Author {
	from := CallerOf(ctx)
	return catalog.Author{Key: from.String(), Addr: from.Addr}
}

// Audit logs a request that changes something outside the farm's log, with the key that made it.
func Audit(ctx context.Context, log *slog.Logger, change string, details ...any) {
	AuditBy(log, AuthorOf(ctx), time.Time{}, change, details...)
}

// AuditBy logs a change and its author. The time is zero if it is now.
func AuditBy(log *slog.Logger, author catalog.Author, at time.Time, change string, details ...any) {
	details = append(details, "key", author.Key, "from", author.Addr)
	if !at.IsZero() { // a member that catches up writes the line much later
		details = append(details, "at", at)
	}
	log.Info(change, details...)
}
