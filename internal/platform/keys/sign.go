package keys

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"slices"
)

// Sign returns a signature of a message in a role, with the certificate that anyone of the farm needs to check it.
// It is "" if the key lacks the role.
func (r *Ring) Sign(as Role, message []byte) string {
	cert := r.current().certs[as]
	if cert == nil {
		return ""
	}
	last := r.lastSigned.Load()
	if last == nil || last.cert != cert || last.message != string(message) {
		signature := slices.Concat(ed25519.Sign(cert.PrivateKey.(ed25519.PrivateKey), message), cert.Leaf.Raw)
		last = &signed{cert, string(message), base64.StdEncoding.EncodeToString(signature)}
		r.lastSigned.Store(last)
	}
	return last.signature
}

// signed is kept because an origin gives every host that checks in the same receipt.
type signed struct {
	cert               *tls.Certificate
	message, signature string
}

// Signed reports whether a key of a trusted farm has signed a message in a role. A revoked key's signatures are void, since a thief
// may have made them. An expired key's stand.
func (r *Ring) Signed(as Role, message []byte, signature string) bool {
	raw, err := base64.StdEncoding.DecodeString(signature)
	if err != nil || len(raw) < ed25519.SignatureSize {
		return false
	}
	cert, err := x509.ParseCertificate(raw[ed25519.SignatureSize:])
	if err == nil {
		err = r.current().verify(cert, as)
	}
	return (err == nil || errors.Is(err, errExpired)) && cert.CheckSignature(x509.PureEd25519, message, raw[:ed25519.SignatureSize]) == nil
}
