package deflate64

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// numbers has no match of 258 bytes, the one length on which deflate and Deflate64 differ.
func numbers(count int) (text []byte) {
	for i := range count {
		text = fmt.Appendf(text, "%d%s", i*i, strings.Repeat("-", i%199))
	}
	return text
}

// deflated leaves the stream open at the end of a byte.
func deflated(plain []byte, level int) []byte {
	var packed bytes.Buffer
	packer := must.Get(flate.NewWriter(&packed, level))
	must.Get(packer.Write(plain))
	must.Do(packer.Flush())
	return packed.Bytes()
}

// lastBlock has the fixed codes. Its bits are written in the order in which they are read.
func lastBlock(text string) []byte {
	text = strings.ReplaceAll("1 10"+text+"0000000", " ", "")
	block := make([]byte, (len(text)+7)/8)
	for i, bit := range []byte(text) {
		block[i/8] |= (bit - '0') << (i % 8)
	}
	return block
}

func unpack(packed ...[]byte) ([]byte, error) {
	return io.ReadAll(NewReader(bytes.NewReader(slices.Concat(packed...))))
}

func TestEveryKindOfBlockIsRead(t *testing.T) {
	want := numbers(15_000)
	for _, level := range []int{flate.HuffmanOnly, flate.NoCompression, flate.BestSpeed, flate.DefaultCompression} {
		if got, err := unpack(deflated(want, level), lastBlock("")); err != nil || !bytes.Equal(got, want) {
			t.Errorf("level %d gave %d other bytes, and %v", level, len(got), err)
		}
	}
}

func TestTheLongestMatchReachesBackOverTheWholeWindow(t *testing.T) {
	match, plain := lastBlock("11000101 1111111111111111 11111 11111111111111"), numbers(15_000)
	for _, size := range []int{windowBytes, batchBytes - 1, batchBytes, len(plain)} {
		window := plain[size-windowBytes : size]
		if got, err := unpack(deflated(plain[:size], flate.HuffmanOnly), match); err != nil || !bytes.Equal(got, slices.Concat(plain[:size], window, window[:2])) {
			t.Errorf("after %d bytes, it gave %d other ones, and %v", size, len(got), err)
		}
	}
	if _, err := unpack(deflated(plain[:windowBytes-1], flate.BestSpeed), match); !errors.Is(err, errDamaged) {
		t.Errorf("a match from before the start gave %v", err)
	}
}

func TestABrokenStreamFails(t *testing.T) {
	packed := slices.Concat(deflated(numbers(9), flate.NoCompression), deflated(numbers(200), flate.DefaultCompression), lastBlock(""))
	for at := range packed {
		if _, err := unpack(packed[:at]); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("cut at %d, it gave %v", at, err)
		}
	}
	random, noticed := rand.New(rand.NewPCG(1, 64)), 0
	for range 3000 {
		damaged := slices.Clone(packed)
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		if _, err := unpack(damaged); err != nil {
			noticed++
		}
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}
