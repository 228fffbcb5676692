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
	conns map[weak.Pointer[tls.Conn]]*watched
}

type watched struct {
	peer      *x509.Certificate
	trustedBy *key // the last key that it was checked against
}

// Watch closes a connection, whose handshake is complete, within two seconds of a change to the
// key file that drops the other side's farm.
func (r *Ring) Watch(conn *tls.Conn) {
	if r.path == "" {
		return
	}
	entry := &watched{peer: conn.ConnectionState().PeerCertificates[0]}
	r.watching.mu.Lock()
	defer r.watching.mu.Unlock()
	if r.watching.conns == nil {
		r.watching.conns = map[weak.Pointer[tls.Conn]]*watched{}
		time.AfterFunc(reloadPeriod, r.closeUntrusted)
	}
	r.watching.conns[weak.Make(conn)] = entry
}

// closeUntrusted repeats for as long as there is a connection to watch.
func (r *Ring) closeUntrusted() {
	k, closed := r.current(), 0
	r.watching.mu.Lock()
	defer r.watching.mu.Unlock()
	for pointer, entry := range r.watching.conns {
		conn := pointer.Value()
		if conn != nil && (entry.trustedBy == k || k.verify(entry.peer, "") == nil) {
			entry.trustedBy = k
			continue
		}
		if conn != nil && conn.NetConn().Close() == nil { // a farewell alert could block
			closed++
		}
		delete(r.watching.conns, pointer)
	}
	if closed > 0 {
		slog.Info("closed the connections of a farm that the key no longer trusts", "file", r.path, "connections", closed)
	}
	if len(r.watching.conns) == 0 {
		r.watching.conns = nil
	} else {
		time.AfterFunc(reloadPeriod, r.closeUntrusted)
	}
}
