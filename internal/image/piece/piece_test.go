package piece

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"
)

// sample draws bytes from an alphabet; 256 letters make them incompressible.
func sample(seed uint64, length, letters int) []byte {
	random, data := rand.New(rand.NewPCG(seed, 0)), make([]byte, length)
	for i := 0; i < length; i++ {
		if i > 64 && letters < 256 && random.IntN(8) == 0 {
			i += copy(data[i:], data[random.IntN(i-16):][:16]) - 1
		} else {
			data[i] = byte(random.IntN(letters))
		}
	}
	return data
}

func TestEncodingIsReversibleBoundedAndRepeatable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		plain := sample(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, MaxPlain).Draw(t, "length"),
			rapid.SampledFrom([]int{1, 16, 250, 256}).Draw(t, "letters"))
		codec := rapid.SampledFrom([]Codec{Raw, Zstd, ZstdSmall, LZ4}).Draw(t, "codec")
		stored := codec.Encode(nil, plain)
		if len(stored) > len(plain)+1 {
			t.Fatalf("%d bytes grew to %d", len(plain), len(stored))
		}
		if got, err := Decode(make([]byte, 100), stored); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("decoding gave %d bytes: %v", len(got), err)
		}
		// Digests rest on this: what an encoder has seen before must not matter.
		codec.Encode(nil, plain[len(plain)/3:])
		if !bytes.Equal(codec.Encode(make([]byte, BufferSize), plain), stored) {
			t.Fatal("a second encoding differs")
		}
	})
}

func TestDecodeRefusesBadInput(t *testing.T) {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	good := Zstd.Encode(nil, sample(1, MaxPlain, 16))
	for name, stored := range map[string][]byte{
		"empty":       nil,
		"too long":    make([]byte, MaxStored+1),
		"new codec":   {9, 1, 2},
		"truncated":   good[:len(good)/2],
		"a bomb":      encoder.EncodeAll(make([]byte, MaxPlain+1), []byte{byte(Zstd)}),
		"short LZ4":   LZ4.Encode(nil, sample(1, 3000, 16))[:900],
		"an LZ4 bomb": {byte(LZ4), 0, 0, 0, 1, 0},
		"two frames":  append(bytes.Clone(good), Zstd.Encode(nil, make([]byte, 5000))[1:]...),
	} {
		if _, err := Decode(nil, stored); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestNameAsText(t *testing.T) {
	const abc = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"
	var name Name
	if err := name.UnmarshalText([]byte(abc)); err != nil || name != Sum([]byte("abc")) || name.String() != abc {
		t.Fatal(name, err)
	}
	for _, bad := range []string{"", abc[1:], abc + "00", strings.Replace(abc, "b", "g", 1)} {
		if name.UnmarshalText([]byte(bad)) == nil {
			t.Errorf("accepted %q", bad)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Zstd.Encode(nil, sample(1, 3000, 16)))
	f.Add(LZ4.Encode(nil, sample(1, 3000, 16)))
	f.Add(Raw.Encode(nil, sample(1, 30, 256)))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if plain, err := Decode(nil, stored); err == nil && len(plain) > MaxPlain {
			t.Fatalf("decoded %d bytes", len(plain))
		}
	})
}
