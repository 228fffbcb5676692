package store

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"swarmboot/internal/platform/lazy"
)

// Provenance says what an image is and where it came from. The first publish of a name sets it for good. Hosts never get it.
type Provenance struct {
	Labels Labels `json:"labels,omitzero"`
	// Publisher is the label of the key that bound the name, or "store:USER@MACHINE" after `publish --store`.
	Publisher string `json:"publisher,omitempty"`
	// SourceChecksum is the one that the source was checked against, as "sha256:HEX" or "sha512:HEX".
	SourceChecksum string `json:"source_checksum,omitempty"`
	// Publishing is how long the publish had run when it bound the name.
	Publishing time.Duration `json:"publish_ns,omitempty"`
}

// The limits of one image's labels.
const (
	MaxLabels     = 32
	MaxLabelValue = 1024 // bytes
	MaxLabelBytes = 4096 // of all keys and values
)

var (
	validLabelKey = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._/-]{0,127}$`)
	validChecksum = lazy.Regexp(`^(|sha256:[0-9a-f]{64}|sha512:[0-9a-f]{128})$`)
)

// Labels is an immutable map of text. It is kept as JSON, so that records stay comparable, and listing a store parses no labels.
type Labels struct{ object string }

// NewLabels refuses labels that pass a limit.
func NewLabels(labels map[string]string) (Labels, error) {
	if len(labels) == 0 {
		return Labels{}, nil
	} else if len(labels) > MaxLabels {
		return Labels{}, fmt.Errorf("an image has at most %d labels, and these are %d", MaxLabels, len(labels))
	}
	bytes := 0
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		value := labels[key]
		bytes += len(key) + len(value)
		switch {
		case !validLabelKey().MatchString(key):
			return Labels{}, fmt.Errorf("%.200q is not a label's key: use up to 128 letters, digits and . _ / -, starting with a letter or digit", key)
		case len(value) > MaxLabelValue:
			return Labels{}, fmt.Errorf("a label's value has at most %d bytes, and that of %s has %d", MaxLabelValue, key, len(value))
		case strings.ContainsRune(value, utf8.RuneError): // parsers of flags and of JSON put that in place of other bytes
			return Labels{}, fmt.Errorf("the value of %s is not UTF-8", key)
		case strings.ContainsFunc(value, unicode.IsControl):
			return Labels{}, fmt.Errorf("the value of %s has a line break, a tab or another control character: %.80q", key, value)
		}
	}
	if bytes > MaxLabelBytes {
		return Labels{}, fmt.Errorf("an image's labels have at most %d bytes in all, and these have %d", MaxLabelBytes, bytes)
	}
	object, err := json.Marshal(labels)
	return Labels{string(object)}, err
}

// Map returns a copy of the labels.
func (l Labels) Map() map[string]string {
	labels := map[string]string{}
	_ = json.Unmarshal([]byte(l.object), &labels) // anything but an object of strings has no labels
	return labels
}

// EncodedLen is the room that the labels take in a record.
func (l Labels) EncodedLen() int { return len(l.object) }

// MarshalJSON gives an object.
func (l Labels) MarshalJSON() ([]byte, error) { return []byte(cmp.Or(l.object, "{}")), nil }

// UnmarshalJSON checks no limit, so that a release with other limits reads the same log in the same way. See Provenance.Checked.
func (l *Labels) UnmarshalJSON(object []byte) error {
	l.object = string(object)
	return nil
}

// Checked returns what a publisher has sent in its canonical form, or says which limit it passes.
func (p Provenance) Checked() (_ Provenance, err error) {
	if !validChecksum().MatchString(p.SourceChecksum) {
		return p, fmt.Errorf("%.200q is not a checksum", p.SourceChecksum)
	}
	p.Labels, err = NewLabels(p.Labels.Map())
	return p, err
}

// Bare returns the record without its provenance.
func (r Record) Bare() Record {
	r.Provenance = Provenance{}
	return r
}
