package keys

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
)

// MaxRevocations bounds a server's handshake, which has about 40 bytes for each and cannot exceed 64 KiB.
const MaxRevocations = 1000

// A Revocation is a farm's signed word that its keys of one name are void for good. It proves itself, so anyone may pass it on.
// The set of revocations only grows, so two machines agree by taking the union, and need no log. See journal/revocation.md.
type Revocation struct {
	Farm      []byte `json:"farm"` // the public key
	Name      string `json:"name"` // as Holder.String gives it
	Signature []byte `json:"signature"`
}

// A keyID is a name within one farm. After a rotation, the new farm may use the name again.
type keyID struct{ farm, name string }

// FarmID is the short name of the farm that signed it.
func (v Revocation) FarmID() string { return farmID(v.Farm) }

func (v Revocation) id() keyID { return keyID{string(v.Farm), v.Name} }

// claim is what the signature covers. No certificate starts like it.
func (id keyID) claim() []byte {
	return fmt.Appendf(nil, "swarmboot revocation 1 %x %s", id.farm, id.name)
}

// notice is the name by which a server's handshake tells a client that its key is revoked.
func (id keyID) notice() pkix.Name {
	sum := sha256.Sum256(id.claim())
	return pkix.Name{CommonName: "revoked " + hex.EncodeToString(sum[:8])}
}

// Revoke signs a revocation, which has no effect until a ring learns it. It needs the farm's key.
func (r *Ring) Revoke(name string) (Revocation, error) {
	k := r.current()
	if !k.isFarm() {
		return Revocation{}, fmt.Errorf("%w: only the farm's key can revoke keys, and this is a key for the %s role", ErrWrongRole, k.holder().Role)
	} else if err := CheckName(name); err != nil {
		return Revocation{}, err
	}
	v := Revocation{Farm: k.file.Farm, Name: name}
	v.Signature = ed25519.Sign(ed25519.NewKeyFromSeed(k.file.Secret), v.id().claim())
	return v, nil
}

// Learn takes in those revocations that a trusted farm has signed, and reports whether any was new.
// When it returns, the connections of the revoked keys are closed.
func (r *Ring) Learn(revocations []Revocation) (learned bool) {
	news := r.LearnQuietly(revocations)
	for _, v := range news {
		slog.Info("a key is revoked", "key", v.Name, "farm", v.FarmID())
	}
	return len(news) > 0
}

// LearnQuietly is Learn for a command, to which the same revocations are new in every run. It returns those that it took in.
func (r *Ring) LearnQuietly(revocations []Revocation) []Revocation {
	k := r.current()
	news := slices.DeleteFunc(slices.Clone(revocations), func(v Revocation) bool {
		return k.hasRevoked(v.id()) || !k.trusts(v.Farm) || !ed25519.Verify(v.Farm, v.id().claim(), v.Signature)
	})
	r.Recall(news)
	return news
}

// Recall is Learn for what Revocations returned in an earlier run. It keeps those of a farm that is not trusted at present,
// in case an older key file is put back.
func (r *Ring) Recall(revocations []Revocation) {
	if len(revocations) == 0 {
		return
	}
	r.mu.Lock()
	all := map[keyID]Revocation{}
	maps.Copy(all, r.key.revoked)
	for _, v := range revocations {
		all[v.id()] = v
	}
	r.key = r.key.refusing(all)
	r.mu.Unlock()
	r.closeUntrusted()
}

// Revocations lists all that the ring has learned, by name.
func (r *Ring) Revocations() []Revocation { return r.current().revocations() }

// RevocationSum is equal on two rings that trust the same farms exactly if they refuse the same keys. It is "" if that is none.
func (r *Ring) RevocationSum() string { return r.current().revocationSum }

func (k *key) revocations() []Revocation {
	return slices.SortedFunc(maps.Values(k.revoked), func(a, b Revocation) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), bytes.Compare(a.Farm, b.Farm))
	})
}

func (k *key) hasRevoked(id keyID) bool {
	_, revoked := k.revoked[id]
	return revoked
}

// refusing returns the same key with a set of revocations, which must not change afterwards.
func (k *key) refusing(revoked map[keyID]Revocation) *key {
	next := &key{file: k.file, certs: k.certs, revoked: revoked}
	var names, notices []pkix.Name
	for _, farm := range k.trusted() {
		names = append(names, issuerName(farm))
	}
	sum := sha256.New()
	for _, v := range next.revocations() {
		if k.trusts(v.Farm) {
			notices = append(notices, v.id().notice())
			sum.Write(v.Signature)
		}
	}
	if len(notices) > 0 {
		next.revocationSum = hex.EncodeToString(sum.Sum(nil)[:12])
	}
	next.issuers = namePool(append(names, notices[:min(len(notices), MaxRevocations)]...))
	return next
}
