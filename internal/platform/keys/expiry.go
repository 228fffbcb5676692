package keys

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"time"
)

// longestNotice is how long before its expiry a key can be due.
const longestNotice = 30 * 24 * time.Hour

// never is X.509's date for a certificate that does not expire.
var never = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// expired ignores the start of a certificate's life, so a clock that is behind refuses no key.
func expired(cert *x509.Certificate) bool { return time.Now().After(cert.NotAfter) }

// Standing is a key's name, and how long it lasts.
type Standing struct {
	Name    string    `json:"name"` // as logs give it, and as `revoke` takes it
	Expires time.Time `json:"expires,omitzero"`
	// Due means that the key should be replaced: it is in the last third of its life, and in its last 30 days.
	Due bool `json:"due,omitempty"`
}

func (s Standing) String() string {
	if s.Expires.IsZero() {
		return s.Name
	}
	text := s.Name + ", good until " + s.Expires.Format(time.RFC3339)
	if s.Due {
		text += ", so replace it now"
	}
	return text
}

// Standing describes the key in use.
func (r *Ring) Standing() Standing { return r.current().standing() }

// PeerStanding describes the key of a connection's other side, after the handshake.
func PeerStanding(state *tls.ConnectionState) Standing { return standingOf(state.PeerCertificates[0]) }

func (k *key) standing() Standing { return standingOf(k.anyCert()) }

func standingOf(cert *x509.Certificate) Standing {
	holder := holderOf(cert)
	notice := min(cert.NotAfter.Sub(cert.NotBefore)/3, longestNotice)
	return Standing{holder.String(), holder.Expires, time.Until(cert.NotAfter) < notice}
}

// warnIfDue logs once for each key. The caller holds mu.
func (r *Ring) warnIfDue() {
	if s := r.key.standing(); s.Due && s != r.warnedOf {
		r.warnedOf = s
		slog.Warn("this key is due to be replaced: issue a new one with `swarmboot keygen`", "file", r.path, "key", s.Name, "expires", s.Expires)
	}
}
