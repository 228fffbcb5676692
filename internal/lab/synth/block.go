package synth

import (
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"sync"
)

// A block is one of a few templates, XORed with a repeated byte and stamped in every sector.
// XOR keeps a template's inner repeats but hides it from its other uses, so the data
// compresses like programs do while a block costs little more than a copy.
const (
	// BlockSize is the grain of a generated image.
	BlockSize  = 4096
	sectorSize = 512

	templateCount = 128
	alphabet      = 64 // literals and XOR keys both have six bits
	variants      = templateCount * alphabet

	// These are tuned for zstd's ratio and decoding speed on real images.
	maxLiterals = 6
	minRepeat   = 6
	maxRepeat   = 14
)

type blockTables struct {
	templates [templateCount][BlockSize]byte
	keys      [alphabet][sectorSize]byte
}

var tables = sync.OnceValue(func() *blockTables {
	t, random := new(blockTables), rand.New(rand.NewPCG(1, 1))
	for i := range t.templates {
		var text []byte
		for len(text) < BlockSize {
			for range 1 + random.IntN(maxLiterals) {
				text = append(text, byte(random.IntN(alphabet)))
			}
			if length := minRepeat + random.IntN(maxRepeat-minRepeat+1); len(text) > 4*maxRepeat {
				from := random.IntN(len(text) - length)
				text = append(text, text[from:from+length]...)
			}
		}
		copy(t.templates[i][:], text)
	}
	for key := range t.keys {
		for i := range sectorSize {
			t.keys[key][i] = byte(key)
		}
	}
	return t
})

// fillBlock writes the block with this content number. Neighbouring numbers never share a variant.
func fillBlock(block []byte, salt, content uint64) {
	if content == 0 {
		clear(block[:BlockSize])
		return
	}
	t := tables()
	variant := (content + Mix(salt+content/variants)) % variants
	template, key := &t.templates[variant%templateCount], &t.keys[variant/templateCount]
	stamp := Mix(salt ^ content)
	for at := 0; at < BlockSize; at += sectorSize {
		subtle.XORBytes(block[at:at+sectorSize], template[at:at+sectorSize], key[:])
		binary.LittleEndian.PutUint64(block[at:], stamp+uint64(at))
	}
}

// Mix scrambles a number, one to one (the SplitMix64 finaliser).
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
