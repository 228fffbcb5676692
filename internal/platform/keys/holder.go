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
	"time"

	"swarmboot/internal/platform/lazy"
)

// Holder is what a farm has signed about a key.
type Holder struct {
	Role    Role      `json:"role,omitempty"`   // empty for the farm's own key
	Label   string    `json:"label,omitempty"`  // whose it is, for the logs
	Prefix  string    `json:"prefix,omitempty"` // how the names and tags that it uses must start
	Expires time.Time `json:"expires,omitzero"` // in whole seconds; zero for never
}

const (
	// farmLabel is on the certificates with which the farm's own key acts. No issued key can have it, so no revocation shuts that key out.
	farmLabel = "(farm)"
	// unlabelled and a role make the name of a key with no label.
	unlabelled = "unlabelled-"
)

var validLabel = lazy.Regexp(`^[A-Za-z0-9._+@-]{1,64}$`)

// Check refuses what no key can be.
func (h Holder) Check() error {
	switch {
	case !h.Role.valid():
		return fmt.Errorf("unknown role %q: want node, origin, publisher, contributor or reader", h.Role)
	case h.Role == Contributor && h.Prefix == "":
		return errors.New("a contributor's key needs a prefix")
	case h.Prefix != "" && (h.Role == Node || h.Role == Origin):
		return errors.New("hosts and origins handle every image, so their keys take no prefix")
	case h.Label != "":
		return CheckName(h.Label)
	}
	return nil
}

func (r Role) valid() bool { return r == Contributor || r == Reader || slices.Contains(roles, r) }

// CheckName refuses what no issued key can be called.
func CheckName(name string) error {
	if name == farmLabel {
		return errors.New(farmLabel + " stands for the farm's own key, which only a rotation replaces")
	} else if !validLabel().MatchString(name) {
		return fmt.Errorf("%.80q is not a label: use up to 64 letters, digits and . _ + - @", name)
	}
	return nil
}

// IsLabel reports whether a key's name is one that a person chose.
func IsLabel(name string) bool {
	role, cut := strings.CutPrefix(name, unlabelled)
	return name != "" && name != farmLabel && (!cut || !Role(role).valid())
}

// String names the key in a log, and in a revocation.
func (h Holder) String() string { return cmp.Or(h.Label, unlabelled+string(h.Role)) }

// IsFarm reports whether a peer holds the farm's own key.
func (h Holder) IsFarm() bool { return h.Label == farmLabel }

// Covers reports whether a name or a tag is within the key's prefix.
func (h Holder) Covers(name string) bool { return strings.HasPrefix(name, h.Prefix) }

// MayUse is Covers with the reason.
func (h Holder) MayUse(name string) error {
	if !h.Covers(name) {
		return fmt.Errorf("%w: this key can only use images and tags whose names start with %s", ErrWrongRole, h.Prefix)
	}
	return nil
}

// derivation differs for any two holders, so that no key's secret fits another's certificate. A label has no space.
// Certificates are public, so without the expiry in it an expired key could borrow its successor's.
func (h Holder) derivation() string {
	text := "swarmboot role " + string(h.Role) + " " + h.Label + " " + h.Prefix
	if !h.Expires.IsZero() {
		text += fmt.Sprint(" ", h.Expires.Unix())
	}
	return strings.TrimRight(text, " ")
}

// limited comes before the role of a reader or a publisher that has a prefix. An origin of 0.6.0 would ignore the prefix, but refuses that role.
const limited = "limited-"

func (h Holder) subject() pkix.Name {
	role := string(h.Role)
	if h.Prefix != "" && h.Role != Contributor {
		role = limited + role
	}
	return pkix.Name{CommonName: role, OrganizationalUnit: strings.Fields(h.Label), Organization: strings.Fields(h.Prefix)}
}

func holderOf(cert *x509.Certificate) Holder {
	name := cert.Subject
	holder := Holder{Role: roleOf(cert), Label: strings.Join(name.OrganizationalUnit, " "), Prefix: strings.Join(name.Organization, " ")}
	if cert.NotAfter.Before(never) {
		holder.Expires = cert.NotAfter
	}
	return holder
}

// Peer is the verified holder of a connection's other side, or zero before the handshake.
func Peer(state tls.ConnectionState) Holder {
	if len(state.PeerCertificates) == 0 {
		return Holder{}
	}
	return holderOf(state.PeerCertificates[0])
}
