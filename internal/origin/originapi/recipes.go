package originapi

import (
	"encoding/binary"
	"errors"

	"swarmboot/internal/image/piece"
)

// PathPlans asks which blocks of some new pieces need not be sent: Blocks -> Plans. The answer names pieces of any image.
const PathPlans = "/plans"

// PathDonors has an origin spare the donors of some plans from gc: []piece.Name -> []bool, whether it cannot read each.
const PathDonors = "/donors"

// recipeBit, in the length of a piece in a stream, says that a recipe stands in its place.
const recipeBit = 1 << 31

// AppendRecipe is AppendPiece for a recipe. Only an origin that has answered PathPlans takes one.
func AppendRecipe(data []byte, name piece.Name, recipe []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(data, name[:]...), recipeBit|uint32(len(recipe))), recipe...)
}

// Blocks has the recipe.Hashes of each of some pieces.
type Blocks []BlockHashes

// BlockHashes are one string in JSON, like Contents.
type BlockHashes []uint64

// MarshalText implements encoding.TextMarshaler.
func (list BlockHashes) MarshalText() ([]byte, error) {
	return packList(list, 8, binary.BigEndian.AppendUint64)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (list *BlockHashes) UnmarshalText(text []byte) (err error) {
	*list, err = unpackList(text, 8, binary.BigEndian.Uint64)
	if len(*list) > piece.MaxPlain/piece.BlockSize {
		return errors.New("no piece has so many blocks")
	}
	return err
}

// Plans is the answer to Blocks.
type Plans struct {
	Encoder piece.Name `json:"encoder"` // the origin's recipe.Encoder
	// Plans has a recipe.Plan for each piece, or none at all if the origin has no processor to spare.
	Plans [][]byte `json:"plans"`
}
