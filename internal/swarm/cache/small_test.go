package cache

import (
	"fmt"
	"testing"

	"swarmboot/internal/image/piece"
)

func TestSmallPiecesAreChargedTheMemoryThatTheyTake(t *testing.T) {
	const buffer = 1 << 20
	c := &Cache{config: Config{Buffer: buffer}, unwritten: map[uint64]*held{}}
	for n := range 10_000 {
		stored := fmt.Append(piece.NewBuffer(1)[:0], n)
		c.Give(piece.Sum(stored), stored, Used)
	}
	taken := 0
	for _, h := range c.unwritten {
		taken += cap(h.stored)
	}
	if taken > buffer || len(c.unwritten) < buffer/(2*heldCost) {
		t.Errorf("%d pieces take %d bytes in a buffer of %d", len(c.unwritten), taken, buffer)
	}
}
