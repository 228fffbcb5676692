package boot

import (
	"time"

	"swarmboot/internal/node/records"
)

const (
	defaultQuiet = 5 * time.Second
	// LongQuiets is how many times Host.Quiet a lull must last to end a boot for good.
	LongQuiets = 12
	// After a shorter one, the boot goes on if the guest adds one in resumeShare to the pieces that it has read.
	resumeShare = 10
	// A guest that has read under earlyPieces, and under one for each 16 MiB of its image, may be in its firmware or boot menu.
	earlyPieces = 128
)

// progress is how far a guest has come since the node began to serve it.
type progress struct {
	pieces  int       // read for the first time
	last    time.Time // its last new piece or stalled read
	stalled bool      // a read is waiting, or has waited long
	heard   time.Time // since when the node has been running, and so would have heard of more
}

// begun holds from a guest's first read, even if that hangs before it has named a piece.
func (p progress) begun() bool { return p.pieces > 0 || p.stalled }

// bootTimer decides when a boot ended. It reads no clock.
type bootTimer struct {
	records.Boot
	attached time.Time
	quiet    time.Duration
	early    int // with fewer pieces, only a long lull counts
	before   int // pieces read before the node restarted
}

// begin is for a guest that has read nothing yet.
func (t *bootTimer) begin(imageSize int64) {
	t.Phase, t.early = records.Reading, int(min(earlyPieces, imageSize>>24))
}

func (t *bootTimer) advance(now time.Time, p progress) {
	pieces, long := t.before+p.pieces, LongQuiets*t.quiet
	still := func(since time.Time) time.Duration { return min(now.Sub(since), now.Sub(p.heard)) }
	if t.Phase == records.Lull && pieces-t.Pieces > t.Pieces/resumeShare {
		t.Phase = records.Reading
	}
	if t.Phase == records.Reading && p.begun() && (still(p.last) >= long || still(p.last) >= t.quiet && pieces >= t.early) {
		t.Phase, t.Took, t.Pieces = records.Lull, p.last.Sub(t.attached), pieces
	}
	if t.Phase == records.Lull && still(t.attached.Add(t.Took)) >= long {
		t.Phase = records.Over
	}
}

// read returns the boot's length so far, and whether it is in progress.
func (t *bootTimer) read(p progress) (time.Duration, bool) {
	if t.Phase == records.Reading && p.begun() {
		return p.last.Sub(t.attached), true
	}
	return t.Took, false
}
