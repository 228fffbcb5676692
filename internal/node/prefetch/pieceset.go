package prefetch

import "swarmboot/internal/image/piece"

// pieceSet holds pieces of one image by their offsets, with a bit for each block. Neighbours share a word,
// so a guest that reads in sequence seldom waits for memory here. The zero value is empty.
type pieceSet struct {
	words map[int64]uint64
	count int
}

func wordAndBit(offset int64) (word int64, bit uint64) {
	block := offset / piece.BlockSize
	return block / 64, 1 << (block % 64)
}

func (s *pieceSet) has(offset int64) bool {
	word, bit := wordAndBit(offset)
	return s.words[word]&bit != 0
}

// add takes a piece that the set lacks.
func (s *pieceSet) add(offset int64) {
	if s.words == nil {
		s.words = map[int64]uint64{}
	}
	word, bit := wordAndBit(offset)
	s.words[word] |= bit
	s.count++
}
