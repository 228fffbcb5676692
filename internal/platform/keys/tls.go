package keys

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ErrWrongKey marks a handshake that failed because of either side's key.
var ErrWrongKey = errors.New("wrong key")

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
			return nil, k.refused()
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

func (k *key) verify(cert *x509.Certificate, want Role) error {
	role := roleOf(cert)
	// Keys with one role and label have the same certificate, so links between nodes need no signature check.
	own := k.certs[role] != nil && k.certs[role].Leaf.Equal(cert)
	if !own && !slices.ContainsFunc(k.trusted(), func(farm []byte) bool { return signedBy(farm, cert) }) {
		return fmt.Errorf("%w: the other side belongs to farm %.20q, and the key here trusts only farm %s",
			ErrWrongKey, cert.Issuer.CommonName, strings.Join(k.info().Trusts, " and "))
	}
	if want != "" && role != want {
		return fmt.Errorf("%w: the other side acts in the %s role, not the %s role", ErrWrongKey, role, want)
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

func (k *key) refused() error {
	return fmt.Errorf("%w: the other side does not trust farm %s, to which the key here belongs", ErrWrongKey, farmID(k.file.Farm))
}
