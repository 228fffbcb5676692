package store

import (
	"crypto/sha256"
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

// sealOf records that some stored bytes were seen to have this name and this content. While it
// still matches, they need not be hashed or decoded again. Only damage can change them, so XXH3 will do for that part.
func sealOf(name piece.Name, stored []byte, c Content) key {
	checksum := xxh3.Hash128(stored).Bytes()
	return keyOf(sha256.Sum256(append(append(append(make([]byte, 0, 80), name[:]...), c.Hash[:]...), checksum[:]...)))
}
