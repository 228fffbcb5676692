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
	signer    []byte // the peer's farm, once its signature has been checked
	trustedBy *key   // the last key that it was checked against
}

// Watch closes a connection, whose handshake is complete, once the other side's key is revoked. It also does so within two seconds
// of that key's expiry, or of a change to the key file that drops its farm.
func (r *Ring) Watch(conn *tls.Conn) {
	if r.path == "" {
		return
	}
	entry := &watched{peer: conn.ConnectionState().PeerCertificates[0]}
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
	k, closed := r.current(), 0
	r.watching.mu.Lock()
	defer r.watching.mu.Unlock()
	for pointer, entry := range r.watching.conns {
		conn := pointer.Value()
		if conn != nil && entry.passes(k) {
			continue
		}
		if conn != nil && conn.NetConn().Close() == nil { // a farewell alert could block
			closed++
		}
		delete(r.watching.conns, pointer)
	}
	if closed > 0 {
		slog.Info("closed the connections of keys that are revoked, expired, or of a farm that the key no longer trusts", "file", r.path, "connections", closed)
	}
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
