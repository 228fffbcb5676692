// Package recipe lets a new piece cross a link without the blocks that the receiver has in older pieces, its donors.
//
//	sender                                   receiver
//	Hashes of the piece's blocks      ->     finds donors, and compares their blocks
//	                                  <-     a Plan: which block is where
//	the Plan and the other blocks     ->     puts the piece together, compresses it, and checks its name
//
// Nothing that is stored or served changes, and only the piece's name is trusted. So a hash that misleads costs time, and no more.
// Both ends must compress alike, which [Encoder] shows. See journal/fewer-bytes.md.
package recipe

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"swarmboot/internal/image/piece"
)

const (
	maxBlocks = piece.MaxPlain / piece.BlockSize
	// MaxDonors bounds the reading that one recipe can ask for.
	MaxDonors = 8
	nameBytes = len(piece.Name{})
)

// ErrMalformed means that bytes are no plan or no recipe, or do not fit their donors.
var ErrMalformed = errors.New("a recipe is malformed")

// Encoder is equal in two programs that give the same stored bytes for a piece.
var Encoder = sync.OnceValue(func() piece.Name {
	var sample []byte
	for i := uint64(0); len(sample) < piece.MaxPlain/2; i++ {
		sample = strconv.AppendUint(sample, xxh3.HashSeed(nil, i%977*(i%13))>>(i%50), 10+int(i/4096%27))
	}
	return piece.Sum(piece.Libzstd.Encode(nil, sample))
})

// Hashes returns one for each block of a piece, or none if its last block is short.
func Hashes(plain []byte) []uint64 {
	if len(plain)%piece.BlockSize != 0 {
		return nil
	}
	hashes := make([]uint64, 0, len(plain)/piece.BlockSize)
	for block := range slices.Chunk(plain, piece.BlockSize) {
		hashes = append(hashes, xxh3.Hash(block))
	}
	return hashes
}

// A Plan says where each block of a piece comes from.
type Plan struct {
	Donors []piece.Name
	Blocks []Place
}

// A Place is a block of a donor. Donors count from 1, so the zero Place means that the block must be sent.
type Place struct{ Donor, Block uint8 }

// Borrow takes from a donor those blocks of a piece that have no place yet. Both are given by their Hashes.
func (p *Plan) Borrow(hashes []uint64, donor piece.Name, donorHashes []uint64) {
	if len(p.Donors) == MaxDonors || len(hashes) > maxBlocks {
		return
	} else if p.Blocks == nil {
		p.Blocks = make([]Place, len(hashes))
	}
	number := uint8(len(p.Donors) + 1)
	for i, hash := range hashes {
		if at := slices.Index(donorHashes, hash); at >= 0 && p.Blocks[i] == (Place{}) {
			p.Blocks[i], p.Donors = Place{number, uint8(at)}, append(p.Donors[:number-1], donor)
		}
	}
}

// Append adds the number of donors and of blocks, the donors' names, and the two bytes of each Place.
func (p Plan) Append(data []byte) []byte {
	data = append(data, byte(len(p.Donors)), byte(len(p.Blocks)))
	for _, name := range p.Donors {
		data = append(data, name[:]...)
	}
	for _, place := range p.Blocks {
		data = append(data, place.Donor, place.Block)
	}
	return data
}

// Parse returns the plan with which some bytes start, and what follows it.
func Parse(data []byte) (p Plan, rest []byte, _ error) {
	if len(data) < 2 || data[0] > MaxDonors || data[1] > maxBlocks || len(data) < 2+int(data[0])*nameBytes+2*int(data[1]) {
		return p, nil, ErrMalformed
	}
	p, rest = Plan{make([]piece.Name, data[0]), make([]Place, data[1])}, data[2:]
	for i := range p.Donors {
		p.Donors[i], rest = piece.Name(rest), rest[nameBytes:]
	}
	for i := range p.Blocks {
		p.Blocks[i], rest = Place{rest[0], rest[1]}, rest[2:]
		if int(p.Blocks[i].Donor) > len(p.Donors) {
			return p, nil, ErrMalformed
		}
	}
	return p, rest, nil
}

// Recipe returns the plan, followed by the stored form of the blocks that it gives no place.
func (p Plan) Recipe(plain []byte) ([]byte, error) {
	if len(plain) != len(p.Blocks)*piece.BlockSize {
		return nil, ErrMalformed
	}
	sent, stored := piece.NewBuffer(len(plain))[:0], piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(sent)
	defer piece.Recycle(stored)
	for i, place := range p.Blocks {
		if place == (Place{}) {
			sent = append(sent, plain[i*piece.BlockSize:][:piece.BlockSize]...)
		}
	}
	return append(p.Append(nil), piece.Libzstd.Encode(stored, sent)...), nil
}

// A Cook turns recipes into pieces. It keeps the latest donors decoded, since neighbours share them. It is for one goroutine.
type Cook struct {
	// Read returns a donor's verified stored bytes.
	Read func(piece.Name) ([]byte, error)

	donors []donor // the oldest first
}

type donor struct {
	name  piece.Name
	plain []byte
}

// Donor returns a piece's plain bytes, which last until the next call.
func (c *Cook) Donor(name piece.Name) ([]byte, error) {
	if at := slices.IndexFunc(c.donors, func(d donor) bool { return d.name == name }); at >= 0 {
		return c.donors[at].plain, nil
	}
	stored, err := c.Read(name)
	if err != nil {
		return nil, err
	}
	size, _ := piece.PlainSize(stored) // Decode reports a failure
	plain, err := piece.Decode(piece.NewBuffer(size+piece.Slack), stored)
	if err != nil {
		return nil, err
	}
	if len(c.donors) == MaxDonors {
		piece.Recycle(c.donors[0].plain)
		c.donors = slices.Delete(c.donors, 0, 1)
	}
	c.donors = append(c.donors, donor{name, plain})
	return plain, nil
}

// Make returns the stored bytes that a recipe gives, in buf if that is large enough. They fail unless they have the name.
func (c *Cook) Make(buf []byte, name piece.Name, recipe []byte) ([]byte, error) {
	plan, rest, err := Parse(recipe)
	if err != nil {
		return nil, err
	}
	plain, room := piece.NewBuffer(piece.BufferSize)[:0], piece.NewBuffer(piece.BufferSize)
	defer piece.Recycle(plain)
	defer piece.Recycle(room)
	sent, err := piece.Decode(room, rest)
	if err != nil {
		return nil, err
	}
	for _, place := range plan.Blocks {
		from := sent
		if place.Donor == 0 {
			sent = sent[min(len(sent), piece.BlockSize):]
		} else {
			from, err = c.Donor(plan.Donors[place.Donor-1])
		}
		if err != nil {
			return nil, err
		} else if len(from) < (int(place.Block)+1)*piece.BlockSize {
			return nil, ErrMalformed
		}
		plain = append(plain, from[int(place.Block)*piece.BlockSize:][:piece.BlockSize]...)
	}
	stored := piece.Libzstd.Encode(buf, plain)
	if sum := piece.Sum(stored); sum != name {
		return nil, fmt.Errorf("its recipe gives the piece %s", sum)
	}
	return stored, nil
}

// Close gives the donors' memory back.
func (c *Cook) Close() {
	for _, d := range c.donors {
		piece.Recycle(d.plain)
	}
	c.donors = nil
}
