package guest

import (
	"bytes"
	"testing"

	"swarmboot/internal/lab/trace"
)

var journalled = trace.Trace{
	{Kind: trace.Write, Offset: 0, Length: 512}, {Kind: trace.Flush},
	{Kind: trace.Write, Offset: 512, Length: 512}, {Kind: trace.Read, Length: 512},
	{Kind: trace.Write, Offset: 1024, Length: 512}, {Kind: trace.Write, Offset: 1536, Length: 512},
}

func blankGuest() *Guest { return New(Config{Image: bytes.NewReader(make([]byte, 2048))}) }

func TestAResumedGuestForgivesOnlyWhatWasNotFlushed(t *testing.T) {
	written, writer := make([]byte, 2048), blankGuest().model
	for at := 0; at < len(written); at += 512 {
		writer.compose(written[at:at+512], int64(at))
	}
	g := blankGuest()
	if rest, err := g.recall([]byte(journalHeader+"+++P"), journalled); err != nil || len(rest) != 3 {
		t.Fatalf("got %v, %v", rest, err)
	}
	for i, allowed := range []struct{ old, new bool }{{false, true}, {true, true}, {true, true}, {true, false}} {
		ifOld, _, _ := g.model.check(make([]byte, 512), int64(i)*512)
		ifNew, _, _ := g.model.check(written[i*512:][:512], int64(i)*512)
		if (ifOld == 0) != allowed.old || (ifNew == 0) != allowed.new {
			t.Errorf("sector %d has %d wrong bytes if old, and %d if new", i, ifOld, ifNew)
		}
	}
}

func FuzzJournal(f *testing.F) {
	f.Add([]byte("+-XP+"))
	f.Add([]byte("++++++"))
	f.Fuzz(func(t *testing.T, events []byte) {
		g := blankGuest()
		_, err := g.recall(append([]byte(journalHeader), events[:min(len(events), 64)]...), journalled)
		if err == nil && bytes.IndexByte(events[:min(len(events), 64)], readWrong) >= 0 && g.result.WrongBytes == 0 {
			t.Error("a wrong read was forgotten")
		}
	})
}
