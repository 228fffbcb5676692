package store

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"lukechampine.com/blake3"

	"swarmboot/internal/image/piece"
)

// Content stands for plain bytes.
type Content struct {
	Hint [16]byte // XXH3-128; a match only nominates a piece
	Hash [32]byte // BLAKE3
}

// ErrMiscoded means that a new piece does not have the content that it was made from.
var ErrMiscoded = errors.New("a piece does not decode to what was encoded; suspect this machine's memory")

// A hasher takes 18 KiB.
var hashers = sync.Pool{New: func() any { return blake3.New(len(Content{}.Hash), nil) }}

// Describe hashes plain bytes.
func Describe(plain []byte) Content {
	c, hash := Content{Hint: xxh3.Hash128(plain).Bytes()}, hashers.Get().(*blake3.Hasher)
	defer hashers.Put(hash)
	hash.Reset()
	for part := range slices.Chunk(plain, 48<<10) { // a longer write would be spread over goroutines
		_, _ = hash.Write(part)
	}
	hash.Sum(c.Hash[:0])
	return c
}

// IsIn reports whether stored bytes decode to the content. It catches accidents, such as a faulty encoder, and not forgeries.
func (c Content) IsIn(stored []byte) bool {
	buf := piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(buf)
	_, sound := c.decode(buf, stored)
	return sound
}

func (c Content) decode(buf, stored []byte) (plain []byte, sound bool) {
	plain, err := piece.Decode(buf, stored)
	return plain, err == nil && xxh3.Hash128(plain).Bytes() == c.Hint
}

// Tally stands for a piece with this content, in a sum by which two parties compare what they saw in many pieces.
func (c Content) Tally(name piece.Name) uint64 { return xxh3.HashSeed(c.Hash[:], name.Key()) }

// checksumOf stands for stored bytes that have been verified. Only damage can change them, so XXH3 will do.
func checksumOf(stored []byte) key { return xxh3.Hash128(stored).Bytes() }

// attestationOf records that the stored bytes with a checksum were seen to have this name and this content.
// While it still matches, they need not be hashed or decoded again.
func attestationOf(name piece.Name, checksum key, c Content) key {
	return keyOf(sha256.Sum256(append(append(append(make([]byte, 0, 80), name[:]...), c.Hash[:]...), checksum[:]...)))
}
