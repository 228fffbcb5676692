// Package seal tells whether bytes read back from a disk are those that this process wrote,
// several times faster than SHA-256 does.
//
// A tag is AES-GMAC under a random key. Two different strings of at most 256 KiB get the same tag
// with a chance below 2^-113, whoever chose them. That holds only while keys and tags stay in
// memory, since all tags share a nonce: never store or send one.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
)

// Tag stands for some bytes under one Key.
type Tag [16]byte

// Key makes and checks tags. It is safe for concurrent use.
type Key struct {
	gcm   cipher.AEAD
	nonce [12]byte
}

// NewKey returns a random key.
func NewKey() *Key {
	secret := make([]byte, 16)
	_, _ = rand.Read(secret)
	// Neither constructor can fail with a key of this length.
	block, _ := aes.NewCipher(secret)
	gcm, _ := cipher.NewGCM(block)
	return &Key{gcm: gcm}
}

// Make sets tag to stand for data.
func (k *Key) Make(tag *Tag, data []byte) { k.gcm.Seal(tag[:0], k.nonce[:], nil, data) }

// Matches reports whether tag stands for data.
func (k *Key) Matches(tag *Tag, data []byte) bool {
	_, err := k.gcm.Open(nil, k.nonce[:], tag[:], data)
	return err == nil
}
