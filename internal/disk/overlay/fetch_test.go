package overlay

import (
	"context"
	"testing"

	"swarmboot/test/must"
)

type fetchingBase struct {
	memoryBase
	asked *span
}

func (b fetchingBase) Fetch(_ context.Context, off, length int64) { *b.asked = span{off, off + length} }

func TestAFetchLeavesOutWhatTheGuestHasWrittenAtEitherEnd(t *testing.T) {
	var asked span
	d := must.Get(open(created(t, 1), dir, fetchingBase{image, &asked}, diskSize, tiny))
	defer d.Close()
	must.Pass(t, d.Zero(0, 50), d.WriteAt(noise(1, 100), 100), d.Zero(200, 100), d.WriteAt(noise(2, 100), 500), d.Zero(600, 100))
	for read, want := range map[span]span{
		{0, 800}: {50, 800}, {60, 800}: {60, 800}, {150, 650}: {300, 500}, {60, 700}: {60, 500}, {300, 500}: {300, 500},
		{100, 300}: {}, {baseSize - 10, baseSize + 10}: {baseSize - 10, baseSize}, {baseSize, baseSize + 10}: {},
	} {
		asked = span{}
		if d.Fetch(t.Context(), read.off, read.end-read.off); asked != want {
			t.Errorf("for %v the base was asked for %v, want %v", read, asked, want)
		}
	}
}
