// Package quicksum tells whether bytes read back from a disk are those that this process wrote,
// thirty times faster than SHA-256 does.
//
// A sum is XXH3-128 under a random seed, and stays in memory, where damage cannot reach it.
// It guards against faults, not forgery: bytes from another machine need piece.Sum.
package quicksum

import (
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// Sum stands for some bytes, within this process only.
type Sum xxh3.Uint128

var seed = rand.Uint64()

// Of returns data's sum.
func Of(data []byte) Sum { return Sum(xxh3.Hash128Seed(data, seed)) }
