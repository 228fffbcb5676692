package diskfile

import (
	"os"
	"slices"
	"testing"

	"swarmboot/test/must"
)

func TestAWriteBackLeavesOutWhatWasWrittenDirectlySinceItsPageWasFilled(t *testing.T) {
	var d directWrites
	page := uint64(os.Getpagesize())
	expect := func(when string, want ...span) {
		t.Helper()
		var got []span
		must.Pass(t, d.writeBack(make([]byte, 2*page), page, func(part []byte, off uint64) error {
			if d.begin(9, span{0, sector}) {
				t.Error("a direct write may overtake a write-back")
			}
			got = append(got, span{off, uint64(len(part))})
			return nil
		}))
		if !slices.Equal(got, want) {
			t.Errorf("%s, it writes %v, want %v", when, got, want)
		}
	}
	whole, around := span{page, 2 * page}, []span{{page, page - sector}, {2*page + sector, page - sector}}
	expect("at first", whole)
	d.begin(1, span{2*page - sector, 2 * sector})
	d.noteFill(whole)
	expect("during the write", around...)
	d.end(1, true)
	expect("after the write", around...)
	d.noteFill(span{page + 1, 1})
	d.noteFill(span{2*page - sector, sector - 1})
	expect("after buffered writes to other bytes of a page", around...) // N3261
	d.noteFill(span{page, page})
	expect("once one page has been filled", span{page, page}, around[1])
	d.noteFill(span{2 * page, page})
	expect("once both have been filled", whole)
	d.begin(2, span{page + 10, 2 * sector})
	d.end(2, true)
	expect("after a zeroing of parts of sectors", span{page, 10}, span{page + 10 + 2*sector, 2*page - 10 - 2*sector}) // N3260
	d.noteFill(whole)
	expect("once that page has been filled", whole)
}
