package keys

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"sync"
	"time"
	"weak"
)

// watchList holds connections weakly, so their owners need not say when they end.
type watchList struct {
	mu    sync.Mutex
	conns map[weak.Pointer[tls.Conn]]*watched // nil unless keepWatching is due
}

type watched struct {
	peer      *x509.Certificate
	own       ownKey // with which this side began the handshake
	signer    []byte // the peer's farm, once its signature has been checked
	trustedBy *key   // the last key that it was checked against
}

// ownKey is as much of a key as decides when it ends.
type ownKey struct {
	keyID
	expires time.Time
}

func (k *key) own() ownKey {
	cert := k.anyCert()
	return ownKey{keyID{string(k.file.Farm), holderOf(cert).String()}, cert.NotAfter}
}

// Watcher is called before a handshake, and what it returns afterwards. The connection is then closed once the other side's key is
// revoked, and within two seconds of that key's expiry, or of a change to the key file that drops its farm.
//
// The other side knows only the key that the handshake showed. So this side closes the connection when it takes a key of another
// name, which may be revoked without its hearing of it, or when a renewed key expires first. A publisher would not hear of
// that either, and cannot resume an upload, so its connection lasts for as long as the new key is not known to have ended.
func (r *Ring) Watcher() (watch func(*tls.Conn)) {
	if r.path == "" {
		return func(*tls.Conn) {}
	}
	before := r.current()
	return func(conn *tls.Conn) {
		r.watch(conn, &watched{peer: conn.ConnectionState().PeerCertificates[0], own: before.own()})
		if r.current() != before {
			r.closeUntrusted()
		}
	}
}

func (r *Ring) watch(conn *tls.Conn, entry *watched) {
	r.watching.mu.Lock()
	defer r.watching.mu.Unlock()
	if r.watching.conns == nil {
		r.watching.conns = map[weak.Pointer[tls.Conn]]*watched{}
		time.AfterFunc(reloadPeriod, r.keepWatching)
	}
	r.watching.conns[weak.Make(conn)] = entry
}

// keepWatching repeats for as long as there is a connection to watch.
func (r *Ring) keepWatching() {
	r.closeUntrusted()
	r.watching.mu.Lock()
	defer r.watching.mu.Unlock()
	if len(r.watching.conns) == 0 {
		r.watching.conns = nil
	} else {
		time.AfterFunc(reloadPeriod, r.keepWatching)
	}
}

func (r *Ring) closeUntrusted() {
	r.watching.mu.Lock()
	defer r.watching.mu.Unlock()
	k, closed := r.current(), 0 // under the lock, so that no connection in the list is newer than k
	own, live := k.own(), k.checkLive(k.file.Farm, k.anyCert()) == nil
	for pointer, entry := range r.watching.conns {
		conn := pointer.Value()
		if conn != nil && entry.passes(k) && (entry.own.standsFor(own) || live && entry.publishes()) {
			continue
		}
		if conn != nil && conn.NetConn().Close() == nil { // a farewell alert could block
			closed++
		}
		delete(r.watching.conns, pointer)
	}
	if closed > 0 {
		slog.Info("closed the connections of keys that are revoked, expired, replaced, or of a farm that the key no longer trusts", "file", r.path, "connections", closed)
	}
}

// standsFor reports whether a connection that was made with one key may go on under another.
func (made ownKey) standsFor(now ownKey) bool {
	return made.keyID == now.keyID && (made.expires.Equal(now.expires) || time.Now().Before(now.expires))
}

func (w *watched) publishes() bool {
	role := holderOf(w.peer).Role
	return role == Publisher || role == Contributor
}

// passes checks the peer's signature only once, since an origin has thousands of connections.
func (w *watched) passes(k *key) bool {
	if w.trustedBy == k {
		return !expired(w.peer)
	}
	if w.signer == nil {
		w.signer = k.signerOf(w.peer)
	}
	w.trustedBy = k
	return k.trusts(w.signer) && k.checkLive(w.signer, w.peer) == nil
}
