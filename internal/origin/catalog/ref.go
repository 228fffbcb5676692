package catalog

import (
	"encoding/hex"
	"fmt"
	"strings"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

// ShortDigest is how many digits of a digest are shown, and the fewest that a Ref takes.
const ShortDigest = 12

// Ref is NAME, TAG, or either with @DIGEST.
type Ref struct {
	Name   string `json:"name"`
	Digest string `json:"digest,omitempty"` // its first digits, in lower case
}

// ParseRef reads a Ref.
func ParseRef(text string) (Ref, error) {
	name, digest, pinned := strings.Cut(text, "@")
	ref, longest := Ref{name, strings.ToLower(digest)}, hex.EncodedLen(len(piece.Name{}))
	if pinned && (len(digest) < ShortDigest || len(digest) > longest || strings.Trim(ref.Digest, "0123456789abcdef") != "") {
		return ref, fmt.Errorf("%.80q is not a digest: give its first %d to %d hexadecimal digits", digest, ShortDigest, longest)
	}
	return ref, store.CheckName(name)
}

// Allows reports whether a digest is the one that the Ref asks for, if it asks for any.
func (ref Ref) Allows(digest piece.Name) bool { return strings.HasPrefix(digest.String(), ref.Digest) }

// Check is Allows with the reason.
func (ref Ref) Check(record store.Record) error {
	if !ref.Allows(record.Digest) {
		return fmt.Errorf("image %q has digest %s, not %s", ref.Name, record.Digest, ref.Digest)
	}
	return nil
}
