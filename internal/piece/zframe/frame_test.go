package zframe

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"
)

var decoder, _ = zstd.NewReader(nil)

// text alternates random literals and copies, each up to a limit that the seed chooses.
func text(seed uint64, size int) []byte {
	r := rand.New(rand.NewPCG(seed, 0))
	alphabet, literals, copies, distances := 1+r.IntN(1<<r.IntN(9)), 1<<r.IntN(19), 1<<r.IntN(19), 1<<r.IntN(19)
	data := []byte{0}
	for len(data) < size {
		for range r.IntN(literals + 1) {
			data = append(data, byte(r.IntN(alphabet)))
		}
		distance := 1 + r.IntN(min(distances, len(data)))
		for range r.IntN(copies + 1) {
			data = append(data, data[len(data)-distance])
		}
	}
	return data[:size]
}

// crowded has very many sequences: each is a literal, and four bytes at the last distance.
func crowded() []byte {
	data := bytes.Repeat([]byte("abcdefghij"), MaxPlain/10)
	for i := 100; i < len(data); i += 5 {
		data[i] = byte(i * i >> 5)
	}
	return data
}

func samples() (all [][]byte) {
	noise := make([]byte, MaxPlain)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	all = [][]byte{nil, {1}, noise, make([]byte, MaxPlain), crowded(),
		slices.Concat(noise[:maxBlock], noise[maxBlock-maxDistance:maxBlock]),        // the longest distance, into a raw block
		slices.Concat(noise[:maxBlock-1000], make([]byte, 1000), noise[:maxBlock-1]), // the most literals
	}
	for seed := range uint64(200) {
		all = append(all, text(seed, MaxPlain>>(seed%12)))
	}
	return all
}

func roundTrip(t interface{ Fatalf(string, ...any) }, plain []byte) {
	frame := Append([]byte("kept"), plain)
	decoded, err := decoder.DecodeAll(frame[4:], nil)
	if err != nil || !bytes.Equal(decoded, plain) || string(frame[:4]) != "kept" || len(frame[4:]) > len(plain)+len(header)+10 {
		t.Fatalf("%d bytes became %d, and then %d: %v", len(plain), len(frame)-4, len(decoded), err)
	}
}

func TestFramesDecodeToWhatWasEncoded(t *testing.T) {
	for _, plain := range samples() {
		roundTrip(t, plain)
	}
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.IntRange(0, MaxPlain), rapid.IntRange(maxBlock-20, maxBlock+20)).Draw(t, "size")
		roundTrip(t, text(rapid.Uint64().Draw(t, "seed"), size))
	})
}

func FuzzFrames(f *testing.F) {
	f.Add(text(1, 300), uint64(1), uint32(0))
	f.Fuzz(func(t *testing.T, start []byte, seed uint64, size uint32) {
		plain := slices.Concat(start, text(seed, int(size%MaxPlain)))
		roundTrip(t, plain[:min(len(plain), MaxPlain)])
	})
}

func TestTheReferenceDecoderAgrees(t *testing.T) {
	if _, err := exec.LookPath("zstd"); err != nil {
		t.Skip("zstd is not installed")
	}
	var frames, want []byte
	for _, plain := range samples() {
		frames, want = Append(frames, plain), append(want, plain...)
	}
	command := exec.CommandContext(t.Context(), "zstd", "--decompress", "--stdout")
	command.Stdin, command.Stderr = bytes.NewReader(frames), os.Stderr
	if got, err := command.Output(); err != nil || !bytes.Equal(got, want) {
		t.Errorf("it decoded %d bytes of %d: %v", len(got), len(want), err)
	}
}

// A piece's name is the hash of its frame, so a repair must come out the same.
func TestAFrameDoesNotDependOnEarlierOnes(t *testing.T) {
	for _, plain := range samples() {
		used := Append(nil, plain)
		if fresh := encoders.New().(*encoder).appendFrame(nil, plain); !bytes.Equal(used, fresh) {
			t.Fatalf("%d bytes took %d in a used encoder, and %d in a fresh one", len(plain), len(used), len(fresh))
		}
	}
}

func TestAProgramShrinksAboutAsMuchAsAtTheLibrarysBetterLevel(t *testing.T) {
	library, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	path, _ := os.Executable()
	program, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var ours, theirs int
	for plain := range slices.Chunk(program[:2<<20], 60<<10) {
		ours, theirs = ours+len(Append(nil, plain)), theirs+len(library.EncodeAll(plain, nil))
	}
	if ours > theirs+theirs/20 {
		t.Errorf("it took %d bytes, against %d", ours, theirs)
	}
}
