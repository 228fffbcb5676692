package catalog

import (
	"crypto/sha256"
	"encoding/base32"

	"swarmboot/internal/platform/lazy"
)

// IsID reports whether a text has the form of a host's ID. The shorter ones were stored before IDs had secrets.
var IsID = lazy.Matcher(`^[A-Z2-7]{16}([A-Z2-7]{8})?$`)

const idLength = 24

// HostID is the ID that a secret proves. Every host has the same key, so that proves none.
func HostID(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return base32.StdEncoding.EncodeToString(sum[:])[:idLength]
}

// HasSecret reports whether an ID has a secret.
func HasSecret(id string) bool { return len(id) == idLength && IsID(id) }

// Caller is a host as it speaks to an origin.
type Caller struct {
	ID     string `json:"id"`
	Secret string `json:"secret,omitempty"` // no origin keeps it, or passes it on
	Statement
	Receipt Receipt  `json:"receipt,omitzero"`
	Formers []Former `json:"formers,omitempty"`
	// LastWords are those of the IDs under which the host has left, since no origin may have heard them.
	LastWords []LastWord `json:"last_words,omitempty"`
}

func (c Caller) proven() bool { return HostID(c.Secret) == c.ID }

// Former is an ID without a secret that a folder had stored, and where the folder stood when it gave that up.
// The host's new ID takes over its claims.
type Former struct {
	ID      string `json:"id"`
	Version uint64 `json:"version"`
	Trail   Trail  `json:"trail"`
}

// continues reports whether a host's row is that of the folder which gave the ID up, and not of a copy.
func (f Former) continues(row Host) bool {
	return !HasSecret(f.ID) && row.admits(Statement{Version: f.Version, Trail: f.Trail})
}
