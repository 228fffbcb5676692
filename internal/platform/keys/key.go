package keys

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Role is what a key may do.
type Role string

// The roles.
const (
	Node      Role = "node"      // reads images, serves peers, checks in
	Origin    Role = "origin"    // serves the store and the roster
	Publisher Role = "publisher" // publishes, removes and collects images
	// Contributor only adds images under a prefix.
	Contributor Role = "contributor"
	// Reader only looks at the farm and reads images. It is never a host, so it slows nobody and holds back no gc.
	Reader Role = "reader"
)

// roles are those in which the farm's own key can act.
var roles = []Role{Node, Origin, Publisher}

// Errors to test for with errors.Is.
var (
	ErrNoKey     = errors.New("no usable key") // from Load, when the fault is the file's or its path's
	ErrWrongRole = errors.New("wrong role")
)

const fileVersion = 1

// keyFile is the stored form. Without a Certificate, Secret is the farm's own key.
type keyFile struct {
	Version     int      `json:"swarmboot_key"`
	Farm        []byte   `json:"farm"`   // the farm's public key
	Secret      []byte   `json:"secret"` // an Ed25519 seed
	Certificate []byte   `json:"certificate,omitempty"`
	AlsoTrusts  [][]byte `json:"also_trusts,omitempty"` // other farms' public keys
}

// key is a checked keyFile, and the revocations that are known. It never changes.
type key struct {
	file          keyFile
	certs         map[Role]*tls.Certificate
	revoked       map[keyID]Revocation
	revocationSum string
	// issuers only names the trusted farms and the revoked keys to clients; verify decides.
	issuers *x509.CertPool
}

func parse(data []byte) (*key, error) {
	var file keyFile
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		return nil, fmt.Errorf("not a Swarmboot key file, which is JSON as `swarmboot keygen` wrote it: %w", err)
	}
	if file.Version == 0 {
		return nil, errors.New("not a Swarmboot key file; `swarmboot keygen` makes one")
	}
	if file.Version != fileVersion {
		return nil, fmt.Errorf("key file version %d; this Swarmboot reads version %d", file.Version, fileVersion)
	}
	return open(file)
}

func open(file keyFile) (*key, error) {
	damaged := errors.New("the key file is damaged")
	k := &key{file: file, certs: map[Role]*tls.Certificate{}}
	wrongSize := func(farm []byte) bool { return len(farm) != ed25519.PublicKeySize }
	if len(file.Secret) != ed25519.SeedSize || slices.ContainsFunc(k.trusted(), wrongSize) {
		return nil, damaged
	}
	k = k.refusing(nil)
	secret := ed25519.NewKeyFromSeed(file.Secret)
	public := secret.Public().(ed25519.PublicKey)
	if file.Certificate != nil {
		cert, err := x509.ParseCertificate(file.Certificate)
		if err != nil || !signedBy(file.Farm, cert) || !public.Equal(cert.PublicKey) {
			return nil, damaged
		}
		k.certs[roleOf(cert)] = &tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: secret, Leaf: cert}
		return k, nil
	}
	if !bytes.Equal(public, file.Farm) {
		return nil, damaged
	}
	for _, role := range roles {
		cert, err := certify(secret, Holder{Role: role, Label: farmLabel})
		if err != nil {
			return nil, err
		}
		k.certs[role] = cert
	}
	return k, nil
}

// certify derives a holder's key from the farm's and signs it. For a key that never expires, the result is the same every time.
func certify(farm ed25519.PrivateKey, holder Holder) (*tls.Certificate, error) {
	seed, err := hkdf.Key(sha256.New, farm.Seed(), nil, holder.derivation(), ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	secret := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      holder.subject(),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     never,
	}
	if !holder.Expires.IsZero() {
		template.NotBefore, template.NotAfter = time.Now(), holder.Expires
	}
	issuer := &x509.Certificate{Subject: issuerName(farm.Public().(ed25519.PublicKey))}
	raw, err := x509.CreateCertificate(nil, template, issuer, secret.Public(), farm)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(raw)
	return &tls.Certificate{Certificate: [][]byte{raw}, PrivateKey: secret, Leaf: leaf}, err
}

func (k *key) trusted() [][]byte { return append([][]byte{k.file.Farm}, k.file.AlsoTrusts...) }

func (k *key) trusts(farm []byte) bool {
	return slices.ContainsFunc(k.trusted(), func(trusted []byte) bool { return bytes.Equal(trusted, farm) })
}

func (k *key) isFarm() bool { return k.file.Certificate == nil }

func (k *key) holder() Holder {
	if k.isFarm() {
		return Holder{}
	}
	return holderOf(k.anyCert())
}

// anyCert returns one of the key's certificates, which differ only in their roles.
func (k *key) anyCert() *x509.Certificate {
	for _, cert := range k.certs {
		return cert.Leaf
	}
	return nil
}

func (k *key) can(role Role) error {
	if k.certs[role] == nil {
		return fmt.Errorf("%w: this is a key for the %s role, and the %s role is needed here", ErrWrongRole, k.holder().Role, role)
	}
	return nil
}

// farmID is a farm's short name in messages.
func farmID(public []byte) string { return hex.EncodeToString(public[:4]) }

func issuerName(farm []byte) pkix.Name { return pkix.Name{CommonName: farmID(farm)} }

func roleOf(cert *x509.Certificate) Role {
	return Role(strings.TrimPrefix(cert.Subject.CommonName, limited))
}

func signedBy(farm []byte, cert *x509.Certificate) bool {
	return ed25519.Verify(farm, cert.RawTBSCertificate, cert.Signature)
}
