package diskfile

import (
	"os"
	"testing"
)

// N3262.
func TestOnlyAPageThatWasReadAfterADirectWriteCanMissABufferedOne(t *testing.T) {
	page := uint64(os.Getpagesize())
	first, beside, second, both := span{0, sector}, span{sector, sector}, span{page, sector}, span{0, 2 * page}
	var r refills
	expect := func(when string, write span, want bool) {
		t.Helper()
		if got := r.endWrite(write); got != want {
			t.Errorf("%s, missed = %v", when, got)
		}
	}
	r.noteRead(both)
	expect("with no direct write", first, false)
	r.noteDirectWrite(first)
	expect("with no read", beside, false)
	r.noteRead(both)
	expect("after a direct write and a read", beside, true)
	expect("at the next write", beside, false)
	r.noteRead(both)
	expect("on another page", second, false)
	r.noteRead(both)
	r.noteDirectWrite(second)
	expect("if a direct write has begun since the read", beside, false)
	if !r.isExposed(beside) || r.isExposed(span{2 * page, page}) {
		t.Error("just the pages of direct writes should be exposed")
	}
}
