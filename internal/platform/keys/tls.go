package keys

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// ErrWrongKey marks a handshake that failed because of either side's key.
var ErrWrongKey = errors.New("wrong key")

// ErrPeerKeyEnded is the ErrWrongKey of a machine of this farm whose key has expired or is revoked. Nothing is wrong on this side.
var ErrPeerKeyEnded = fmt.Errorf("%w: the other side's key", ErrWrongKey)

// ErrOwnKeyEnded is the ErrWrongKey of a client whose own key has expired or is revoked.
var ErrOwnKeyEnded = fmt.Errorf("%w: this side's key", ErrWrongKey)

var (
	errRevoked = errors.New("has been revoked")
	errExpired = errors.New("expired")
)

// Server returns a configuration that acts in a role and accepts any role of a trusted farm.
// Set NextProtos and the like on the value returned, not on a clone.
func (r *Ring) Server(as Role) (*tls.Config, error) {
	config, err := r.config(as, "")
	if err != nil {
		return nil, err
	}
	config.ClientAuth = tls.RequireAnyClientCert
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		k, now := r.current(), config.Clone()
		now.Certificates, now.ClientCAs = []tls.Certificate{*k.certs[as]}, k.issuers
		return now, nil
	}
	return config, nil
}

// Client returns a configuration that acts in a role and accepts only a server in the role want.
func (r *Ring) Client(as, want Role) (*tls.Config, error) {
	config, err := r.config(as, want)
	if err != nil {
		return nil, err
	}
	config.InsecureSkipVerify = true // VerifyConnection checks the farm's signature instead of a host name
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		// The server would refuse only after the client's handshake had ended, when the cause is easily lost.
		k := r.current()
		if request.SupportsCertificate(k.certs[as]) != nil {
			return nil, k.untrusted()
		} else if err := k.checkOwn(request); err != nil {
			return nil, fmt.Errorf("%w %w", ErrOwnKeyEnded, err)
		}
		return k.certs[as], nil
	}
	return config, nil
}

func (r *Ring) config(as, want Role) (*tls.Config, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.key.can(as); err != nil {
		return nil, err
	}
	r.inUse[as] = true
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return fmt.Errorf("%w: the other side has none", ErrWrongKey)
			}
			return r.current().verify(state.PeerCertificates[0], want)
		},
	}, nil
}

// signerOf returns the trusted farm that has signed a certificate, or nil.
func (k *key) signerOf(cert *x509.Certificate) []byte {
	// Hosts that share a key have the same certificate, so links between them need no signature check.
	if own := k.certs[roleOf(cert)]; own != nil && own.Leaf.Equal(cert) {
		return k.file.Farm
	}
	for _, farm := range k.trusted() {
		if signedBy(farm, cert) {
			return farm
		}
	}
	return nil
}

// checkLive fails if a farm's certificate is revoked or has expired. The error starts with the key's name.
func (k *key) checkLive(farm []byte, cert *x509.Certificate) error {
	name := holderOf(cert).String()
	if k.hasRevoked(keyID{string(farm), name}) {
		return fmt.Errorf("%s %w", name, errRevoked)
	} else if expired(cert) {
		return fmt.Errorf("%s %w at %s", name, errExpired, cert.NotAfter.Format(time.RFC3339))
	}
	return nil
}

// checkOwn is checkLive for this key, by what a server's handshake says is revoked.
func (k *key) checkOwn(request *tls.CertificateRequestInfo) error {
	id := keyID{string(k.file.Farm), holderOf(k.anyCert()).String()}
	notice := encodeName(id.notice())
	if slices.ContainsFunc(request.AcceptableCAs, func(name []byte) bool { return slices.Equal(name, notice) }) {
		return fmt.Errorf("%s %w", id.name, errRevoked)
	}
	return k.checkLive(k.file.Farm, k.anyCert())
}

// namePool makes a server list some names when it asks for the client's certificate.
func namePool(names []pkix.Name) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, name := range names {
		encoded := encodeName(name)
		pool.AddCert(&x509.Certificate{Raw: encoded, RawSubject: encoded})
	}
	return pool
}

func encodeName(name pkix.Name) []byte {
	encoded, _ := asn1.Marshal(name.ToRDNSequence()) // it has only ASCII text
	return encoded
}

func (k *key) verify(cert *x509.Certificate, want Role) error {
	role, farm := roleOf(cert), k.signerOf(cert)
	if farm == nil {
		return fmt.Errorf("%w: the other side belongs to farm %.20q, and the key here trusts only farm %s",
			ErrWrongKey, cert.Issuer.CommonName, strings.Join(k.info().Trusts, " and "))
	}
	if want != "" && role != want {
		return fmt.Errorf("%w: the other side acts in the %s role, not the %s role", ErrWrongKey, role, want)
	}
	if err := k.checkLive(farm, cert); err != nil {
		return fmt.Errorf("%w %w", ErrPeerKeyEnded, err)
	}
	return nil
}

// refusal is how crypto/tls words the alert that follows a failed verify. It has no exported type.
const refusal = "remote error: tls: bad certificate"

// Explain turns a client's refusal of this server's key into ErrWrongKey, and leaves other errors alone.
func (r *Ring) Explain(err error) error {
	if err != nil && strings.Contains(err.Error(), refusal) {
		return r.current().refused()
	}
	return err
}

// refused gives the likely cause of an alert, which itself names none.
func (k *key) refused() error {
	if k.isFarm() {
		return k.untrusted()
	}
	return fmt.Errorf("%w, or holds that key to be revoked or expired", k.untrusted())
}

func (k *key) untrusted() error {
	return fmt.Errorf("%w: the other side does not trust farm %s, to which the key here belongs", ErrWrongKey, farmID(k.file.Farm))
}
