package store

import (
	"runtime"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// An origin walks whole indexes at each publish, copy and gc, several at once.
func TestAWalkHoldsOneLeafAtATime(t *testing.T) {
	const pieces = 50_000 // their pages take 1.8 MB, and 2.8 MB when parsed
	s, m := open(t, vfs.OS, t.TempDir()), newImage("large", 0, pieces, 1)
	m.pieces = slices.DeleteFunc(m.pieces, func(stored []byte) bool { return stored[1] == '0' }) // a walk needs only the pages
	must.Pass(t, m.upload(s))
	leaves := slices.Concat(must.Get(s.outline(t.Context(), m.Digest, m.Size)).leaves...)
	var before, after runtime.MemStats
	visits := 0
	runtime.ReadMemStats(&before)
	must.Pass(t, s.readLeaves(t.Context(), leaves, func(_ piece.Ref, refs []piece.Ref) error { visits += len(refs); return nil }))
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; visits < pieces || allocated > 1<<20 {
		t.Errorf("%d visits allocated %d bytes", visits, allocated)
	}
}
