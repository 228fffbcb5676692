package planes

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// text mixes literals of a skewed alphabet with matches of every kind of length and distance.
func text(seed uint64, length int) []byte {
	random, data := rand.New(rand.NewPCG(seed, 0)), make([]byte, 0, length)
	upTo := func(bits int) int { return 1 + random.IntN(1<<random.IntN(bits+1)) }
	literalBits, matchBits, letterBits := random.IntN(13), random.IntN(13), random.IntN(12)
	for len(data) < length {
		for range upTo(literalBits) {
			data = append(data, byte(upTo(letterBits)))
		}
		distance := min(len(data), upTo(17))
		for range upTo(matchBits) {
			data = append(data, data[len(data)-distance])
		}
	}
	return data[:length]
}

// Each has been used before, and the two in different ways.
var fast, slow = &decoder{loops: fastest()}, &decoder{loops: portable}

// decodeBothWays fails the test if the two kinds of loops disagree, or if either writes outside its destination.
func decodeBothWays(t interface{ Fatal(...any) }, encoded []byte, spare int) ([]byte, error) {
	size, err := PlainSize(encoded)
	if err != nil || size > MaxPlain {
		return nil, errMalformed
	}
	var results [2][]byte
	var errs [2]error
	for i, d := range []*decoder{fast, slow} {
		d.input[len(encoded)%MaxPlain] = byte(i)
		guard := bytes.Repeat([]byte{0xa5 + byte(i)}, 256)
		buf := slices.Concat(guard, bytes.Repeat([]byte{byte(i)}, int(size)+spare), guard)
		results[i] = buf[len(guard):][: size : int(size)+spare]
		if errs[i] = d.decode(results[i], encoded); !bytes.HasPrefix(buf, guard) || !bytes.HasSuffix(buf, guard) {
			t.Fatal("a write went outside the destination")
		}
	}
	if (errs[0] == nil) != (errs[1] == nil) || errs[0] == nil && !bytes.Equal(results[0], results[1]) {
		t.Fatal("the loops disagree: ", errs)
	}
	return results[0], errs[0]
}

func TestAnyTextComesBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.OneOf(rapid.IntRange(0, 300), rapid.IntRange(0, MaxPlain), rapid.IntRange(MaxPlain-9, MaxPlain)).Draw(t, "length")
		plain := text(rapid.Uint64().Draw(t, "seed"), length)
		encoded := Append(nil, plain)
		if got, err := decodeBothWays(t, encoded, rapid.SampledFrom([]int{0, Slack - 1, Slack}).Draw(t, "spare")); err != nil || !bytes.Equal(got, plain) {
			t.Fatal("it decodes differently: ", err)
		}
		Append(nil, text(1, MaxPlain))
		if !bytes.Equal(Append(nil, plain), encoded) {
			t.Fatal("the encoder remembers")
		}
	})
}

func TestAnyCountsGetACompleteCode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var plane []byte
		for b, bits := range rapid.MapOfN(rapid.Byte(), rapid.IntRange(0, 14), 1, 256).Draw(t, "counts") {
			plane = append(plane, bytes.Repeat([]byte{b}, min(1<<bits, MaxPlain-len(plane)))...)
		}
		slices.Sort(plane)
		length, rest, ok := fast.readPlane(&fast.planes[0], append(fast.input[:0], appendPlane(nil, plane)...))
		if !ok || len(rest) > 0 || !bytes.Equal(fast.planes[0][:length], plane) {
			t.Fatal("it decodes differently")
		}
	})
}

func TestDamageStaysInsideTheDestination(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for seed := range uint64(100) {
		encoded := Append(nil, text(seed, 1+random.IntN(8000)))
		if _, err := decodeBothWays(t, encoded[:random.IntN(len(encoded))], Slack); err == nil {
			t.Fatal("a part was accepted")
		}
		for range 100 {
			damaged := slices.Clone(encoded)
			damaged[random.IntN(len(damaged))] = byte(random.Uint32())
			_, _ = decodeBothWays(t, damaged, Slack)
		}
	}
}

// stored builds an encoding from planes that are not coded.
func stored(size uint64, planes ...string) []byte {
	out := binary.AppendUvarint(nil, size)
	for _, plane := range planes {
		out = append(binary.AppendUvarint(out, uint64(len(plane))<<1), plane...)
	}
	return out
}

func TestStepsMustAddUp(t *testing.T) {
	if got, err := decodeBothWays(t, stored(7, "ab", "\x02", "\x85", "\x01", "\x00"), Slack); err != nil || string(got) != "abababa" {
		t.Fatal(got, err)
	}
	for fault, encoded := range map[string][]byte{
		"a match from before the start": stored(7, "ab", "\x02", "\x85", "\x02", "\x00"),
		"a match past the end":          stored(6, "ab", "\x02", "\x85", "\x01", "\x00"),
		"too few bytes":                 stored(8, "ab", "\x02", "\x85", "\x01", "\x00"),
		"too few literals":              stored(7, "a", "\x02", "\x85", "\x01", "\x00"),
		"too few lengths":               stored(7, "ab", "\x02", "", "\x01", "\x00"),
		"too few distances":             stored(7, "ab", "\x02", "\x85", "\x01", ""),
		"a sixth plane":                 stored(7, "ab", "\x02", "\x85", "\x01", "\x00", ""),
	} {
		if _, err := decodeBothWays(t, encoded, Slack); err == nil {
			t.Error("accepted", fault)
		}
	}
}

// Stores hold pieces for good, so this never changes.
func TestAStoredPieceStillDecodes(t *testing.T) {
	encoded, _ := hex.DecodeString("ec04d70205ffeede0c433453c433f0ffefce000c000c0009000900090009000a00090002c1f9d15859dec9df5f9300a77761" +
		"69adb9931ce6b6ef00ad60ce2917fc4246bc59b4be920812b9dd4094617a2b71e68c0f60164f7f67297c0d0fcacbbacb79bd" +
		"3beeca6680fb14fa95083e6669a80aab000000000a7f7f2dff1702d50201")
	if got, err := decodeBothWays(t, encoded, Slack); err != nil || !bytes.Equal(got, goldenText()) {
		t.Fatal(got, err)
	}
}

func goldenText() (data []byte) {
	for i := range 170 {
		data = append(data, 'a'+byte(i*i*i*i/7%1009%11))
	}
	return slices.Concat(data, make([]byte, 300), data[:150])
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(Append(nil, text(seed, 3000)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeBothWays(t, data, Slack)
		data = data[:min(len(data), MaxPlain)]
		if got, err := decodeBothWays(t, Append(nil, data), Slack); err != nil || !bytes.Equal(got, data) {
			t.Fatal("it decodes differently: ", err)
		}
	})
}
