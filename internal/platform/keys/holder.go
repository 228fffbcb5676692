package keys

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"strings"

	"swarmboot/internal/platform/lazy"
)

// Holder is what a farm has signed about a key.
type Holder struct {
	Role   Role   `json:"role,omitempty"`   // empty for the farm's own key
	Label  string `json:"label,omitempty"`  // whose it is, for the logs
	Prefix string `json:"prefix,omitempty"` // a contributor's: how the names that it adds must start
}

var validLabel = lazy.Regexp(`^[A-Za-z0-9._+@-]{0,64}$`)

// Check refuses what no key can be.
func (h Holder) Check() error {
	switch {
	case h.Role != Contributor && h.Role != Reader && !slices.Contains(roles, h.Role):
		return fmt.Errorf("unknown role %q: want node, origin, publisher, contributor or reader", h.Role)
	case (h.Role == Contributor) != (h.Prefix != ""):
		return errors.New("a contributor's key needs a prefix, and no other takes one")
	case !validLabel().MatchString(h.Label):
		return fmt.Errorf("%.80q is not a label: use up to 64 letters, digits and . _ + - @", h.Label)
	}
	return nil
}

// String names the key in a log.
func (h Holder) String() string { return cmp.Or(h.Label, "unlabelled-"+string(h.Role)) }

// MayAdd fails if a name is outside the key's prefix.
func (h Holder) MayAdd(name string) error {
	if !strings.HasPrefix(name, h.Prefix) {
		return fmt.Errorf("%w: this key can only add images whose names start with %s", ErrWrongRole, h.Prefix)
	}
	return nil
}

// derivation differs for any two holders, so that no key's secret fits another's certificate. A label has no space.
func (h Holder) derivation() string {
	return strings.TrimRight("swarmboot role "+string(h.Role)+" "+h.Label+" "+h.Prefix, " ")
}

func (h Holder) subject() pkix.Name {
	return pkix.Name{CommonName: string(h.Role), OrganizationalUnit: strings.Fields(h.Label), Organization: strings.Fields(h.Prefix)}
}

func holderOf(cert *x509.Certificate) Holder {
	name := cert.Subject
	return Holder{Role(name.CommonName), strings.Join(name.OrganizationalUnit, " "), strings.Join(name.Organization, " ")}
}

// Peer is the verified holder of a connection's other side, or zero before the handshake.
func Peer(state tls.ConnectionState) Holder {
	if len(state.PeerCertificates) == 0 {
		return Holder{}
	}
	return holderOf(state.PeerCertificates[0])
}
