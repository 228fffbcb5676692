package simulate

import (
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/trace"
)

func TestASequentialReaderIsReadAheadOf(t *testing.T) {
	const reads, length = 200, 64 << 10
	m, err := newImage(t.Context(), 1<<30, 0)
	if err != nil {
		t.Fatal(err)
	}
	g, err := newGuide(t.Context(), m, piece.Ref{})
	if err != nil {
		t.Fatal(err)
	}
	var scan trace.Trace
	for i := range int64(reads) {
		scan = append(scan, trace.Op{Kind: trace.Read, Offset: i * length, Length: length})
	}
	var asked []piece.Ref
	foreseen, next := 0, g.follow(t.Context(), scan, 0)
	for read, ok := next(); ok; read, ok = next() {
		if slices.Contains(asked, read.Pieces[len(read.Pieces)-1]) {
			foreseen++
		}
		asked = slices.Concat(asked, read.Ahead, read.Later)
	}
	if foreseen < reads*9/10 {
		t.Errorf("read-ahead had asked for %d of %d reads", foreseen, reads)
	}
}
