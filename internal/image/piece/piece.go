// Package piece defines the unit that is stored, sent and verified, and the one
// interface through which the rest of Swarmboot asks the swarm for it.
package piece

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/zeebo/xxh3"
)

const (
	// BlockSize is the grain at which images are cut.
	BlockSize = 4096
	// MaxPlain bounds a decoded piece.
	MaxPlain = 256 << 10
	// MaxStored bounds an encoded piece: a codec byte and at most the plain bytes.
	MaxStored = MaxPlain + 1
	// Slack is the spare room after a decoded piece that makes decoding a fifth faster.
	Slack = 64
	// BufferSize fits any piece, with Slack.
	BufferSize = MaxPlain + Slack
)

// Name is the SHA-256 of a piece's stored bytes.
type Name [sha256.Size]byte

// Sum names stored bytes.
func Sum(stored []byte) Name { return sha256.Sum256(stored) }

// Key is the name's first 64 bits. It places and hints; it never proves identity.
func (n Name) Key() uint64 { return binary.BigEndian.Uint64(n[:]) }

// String is the name in hexadecimal.
func (n Name) String() string { return hex.EncodeToString(n[:]) }

// MarshalText writes the name in hexadecimal.
func (n Name) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText reads 64 hexadecimal digits.
func (n *Name) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(n) {
		return fmt.Errorf("%.80q is not a digest: want 64 hexadecimal digits", text)
	}
	*n = Name(raw)
	return nil
}

// Ref is what a request needs to know about a piece.
type Ref struct {
	Name Name `json:"name"`
	// Size is the stored length, or 0 if unknown. It only paces transfers.
	Size uint32 `json:"size"`
	// Stripe, unless it is 0, is shared by pieces that are read together, so that they can travel together. It is never stored.
	Stripe uint32 `json:"-"`
}

// Route is the key that picks the hosts and the origin through which the piece comes.
func (r Ref) Route() uint64 {
	if r.Stripe == 0 {
		return r.Name.Key()
	}
	return xxh3.Hash(binary.BigEndian.AppendUint32(make([]byte, 0, 4), r.Stripe))
}

// Urgency orders requests in every queue; lower values go first.
type Urgency uint8

// The urgencies, most pressing first.
const (
	Demand Urgency = iota // a guest is waiting
	Soon                  // a guest is about to ask
	Bulk                  // most boots will ask
	Idle                  // only when nothing else is moving

	Urgencies = int(Idle) + 1
)

// Source supplies pieces.
type Source interface {
	// Get returns stored bytes that hash to ref.Name. They are shared: do not change them.
	Get(ctx context.Context, ref Ref, need Need) ([]byte, error)
}

// Orderer is a Source that can ask for several pieces in one exchange.
type Orderer interface {
	// Order starts to fetch pieces that are about to be passed to Get, and never waits. They are wanted until end is called.
	Order(refs []Ref, need Need) (end func())
}
