package recipe

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

// content has no two blocks alike, and half of each is zeros.
func content(seed uint64, length int) []byte {
	data, random := make([]byte, length), rand.NewChaCha8([32]byte{byte(seed)})
	for block := range slices.Chunk(data, piece.BlockSize) {
		must.Get(random.Read(block[:len(block)/2]))
	}
	return data
}

// pantry has more donors than a plan or a cook can hold.
func pantry() (cook *Cook, names []piece.Name, plains [][]byte) {
	stored := map[piece.Name][]byte{}
	for seed := range uint64(MaxDonors + 3) {
		plain := content(seed, 3*piece.BlockSize)
		data := piece.Libzstd.Encode(nil, plain)
		names, plains, stored[piece.Sum(data)] = append(names, piece.Sum(data)), append(plains, plain), data
	}
	return &Cook{Read: func(name piece.Name) ([]byte, error) {
		if stored[name] == nil {
			return nil, fs.ErrNotExist
		}
		return stored[name], nil
	}}, names, plains
}

func TestARecipeGivesItsPieceAndADamagedOneGivesNoOther(t *testing.T) {
	cook, names, plains := pantry()
	defer cook.Close()
	blocks := slices.Collect(slices.Chunk(slices.Concat(append(plains, content(99, 8*piece.BlockSize))...), piece.BlockSize))
	rapid.Check(t, func(r *rapid.T) {
		var plain []byte
		for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(blocks)-1), 1, maxBlocks).Draw(r, "blocks") {
			plain = append(plain, blocks[i]...)
		}
		var plan Plan
		for i, name := range names {
			plan.Borrow(Hashes(plain), name, Hashes(plains[i]))
		}
		want, recipe := piece.Libzstd.Encode(nil, plain), must.Get(plan.Recipe(plain))
		if got, err := cook.Make(nil, piece.Sum(want), recipe); err != nil || !bytes.Equal(got, want) {
			r.Fatalf("the plan %v gave %v", plan, err)
		}
		recipe[rapid.IntRange(0, len(recipe)-1).Draw(r, "at")] = rapid.Byte().Draw(r, "value")
		recipe = recipe[:len(recipe)-rapid.IntRange(0, 1).Draw(r, "cut")*rapid.IntRange(0, len(recipe)).Draw(r, "by")]
		if got, err := cook.Make(nil, piece.Sum(want), recipe); err == nil && !bytes.Equal(got, want) {
			r.Fatal("a damaged recipe gave other bytes")
		}
	})
}
