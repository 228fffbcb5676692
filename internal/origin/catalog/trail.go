package catalog

import (
	"errors"
	"math/rand/v2"
	"slices"
)

// ErrCloned tells a host to take a new ID.
var ErrCloned = errors.New("a copy of this host's data folder has used its ID, so it takes a new one")

const (
	// VersionsPerRun is how far apart the versions of two runs begin. It spares a host a write for each statement.
	VersionsPerRun = 1 << 32
	// TrailRuns is how many runs a trail keeps once every origin has accepted it. Each costs 20 bytes in every statement.
	TrailRuns = 8
)

// A Trail is what a data folder has been through. Two copies of a folder leave different trails, however alike their machines are.
// It has a step for each of the node's latest runs: a random mark in the upper half and, in the lower, how many attaches that run began.
// It is replaced, never changed in place.
type Trail []uint64

// Started adds a new run.
func (t Trail) Started() Trail { return append(slices.Clone(t), uint64(rand.Uint32())<<32) }

// Shortened keeps the last TrailRuns.
func (t Trail) Shortened() Trail { return t[max(0, len(t)-TrailRuns):] }

// Took counts an attach in the latest run.
func (t Trail) Took() Trail {
	t = slices.Clone(t)
	t[len(t)-1]++
	return t
}

func sameRun(a, b uint64) bool { return a>>32 == b>>32 }

// agrees is continues for a statement that may have been overtaken by a later one of the same process.
func (s Statement) agrees(known Statement) bool {
	return s.continues(known) || s.Run == known.Run && s.Version < known.Version && known.continues(s)
}

// continues reports whether the folder that made s can have been through an earlier statement, or is still in its run.
// If not, one of the two is a copy, and neither speaks for the other.
func (s Statement) continues(earlier Statement) bool {
	if len(s.Trail) == 0 || len(earlier.Trail) == 0 { // the oldest stored rows have none
		return true
	}
	last := earlier.Trail[len(earlier.Trail)-1]
	if i := slices.IndexFunc(s.Trail, func(step uint64) bool { return sameRun(step, last) }); i >= 0 {
		return s.Trail[i] >= last || i == len(s.Trail)-1
	}
	// A trail is shortened only once every origin has accepted it, so what it no longer reaches back to has been compared.
	return s.Version/VersionsPerRun >= earlier.Version/VersionsPerRun+uint64(len(s.Trail))
}
