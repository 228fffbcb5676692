package origin

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/http"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/serve"
	"swarmboot/internal/platform/keys"
)

// A backup lacks the revocations that came after it. So while a member's log is a backup's, it answers only the farm's own key,
// which cannot be revoked. Other keys may only do what can end that state or repair it: members compare logs, and hosts check in
// with their revocations and receipts. See journal/copied-logs.md.

// checkKey fails for a key that may have been revoked without this member's knowledge.
func (o *Origin) checkKey(holder keys.Holder) error {
	if holder.IsFarm() {
		return nil
	}
	return o.checkRestored()
}

// unlessRestored also ends the requests that are under way when the member takes a backup's log.
func (o *Origin) unlessRestored(h serve.Handler) serve.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		holder := serve.CallerOf(r.Context()).Holder
		if holder.IsFarm() {
			return h(w, r)
		}
		original := o.farm.WhileOriginal()
		if err := o.checkRestored(); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(original, cancel)()
		reply := &checkedReply{ResponseWriter: w, check: o.checkRestored}
		err := h(reply, r.WithContext(ctx))
		if err != nil && r.URL.Path != originapi.PathChange { // Even "not found" is an answer, but a change's outcome must stay unknown.
			return cmp.Or(o.checkRestored(), err)
		}
		return cmp.Or(err, reply.refusal)
	}
}

// checkedReply sends nothing once a check has failed.
type checkedReply struct {
	http.ResponseWriter
	check   func() error
	refusal error
}

func (c *checkedReply) Write(p []byte) (int, error) {
	c.refusal = cmp.Or(c.refusal, c.check())
	if c.refusal != nil {
		return 0, c.refusal
	}
	return c.ResponseWriter.Write(p)
}

func (c *checkedReply) Unwrap() http.ResponseWriter { return c.ResponseWriter }

// giveViewUnlessRestored still tells members of each other's health, which the operator needs for the restore.
func (o *Origin) giveViewUnlessRestored(r *http.Request, query originapi.WatchQuery) (dashboard.View, error) {
	view, from := o.View(query), serve.CallerOf(r.Context()).Holder
	if err := o.checkKey(from); err != nil && (from.Role != keys.Origin || !query.Brief) {
		return dashboard.View{}, err
	}
	return view, nil
}

// serveLink sends pieces for as long as the caller's key can be trusted.
func (o *Origin) serveLink(conn *tls.Conn) {
	key := keys.Peer(conn.ConnectionState())
	if !key.IsFarm() {
		original := o.farm.WhileOriginal()
		if original.Err() != nil {
			return
		}
		defer context.AfterFunc(original, func() { conn.NetConn().Close() })()
	}
	o.pieceServer.ServeOnly(conn, func(name piece.Name) bool { return o.teams().MayRead(key, name) })
}
