package boot

import (
	"testing"
	"time"

	"swarmboot/internal/node/records"
)

func TestWhenABootEnds(t *testing.T) {
	for name, c := range map[string]struct {
		reads      map[int]int // new pieces, by second
		paused     [2]int
		took, lull int // the boot's length, and the first second in which it counted as done
	}{
		"no lull":                      {reads: map[int]int{1: 500, 4: 500}, took: 4, lull: 9},
		"a lull after the kernel":      {reads: map[int]int{2: 300, 20: 500, 24: 500}, took: 24, lull: 7},
		"stray reads after the boot":   {reads: map[int]int{2: 1000, 30: 20, 50: 20}, took: 2, lull: 7},
		"a job long after the boot":    {reads: map[int]int{2: 1000, 70: 5000}, took: 2, lull: 7},
		"a boot menu":                  {reads: map[int]int{1: 2, 31: 1000}, took: 31, lull: 36},
		"a probe":                      {reads: map[int]int{1: 2}, took: 1, lull: 61},
		"a paused node hears no guest": {reads: map[int]int{2: 1000, 101: 5}, paused: [2]int{3, 100}, took: 101, lull: 106},
	} {
		at := func(second int) time.Time { return time.Unix(int64(second), 0) }
		timer := bootTimer{Boot: records.Boot{Phase: records.Reading}, attached: at(0), quiet: defaultQuiet, early: earlyPieces}
		p, lull := progress{heard: at(0)}, 0
		for second := 0; second < 200; second++ {
			if second == c.paused[0] {
				second, p.heard = c.paused[1], at(c.paused[1])
			}
			if pieces := c.reads[second]; pieces > 0 {
				p.pieces, p.last = p.pieces+pieces, at(second)
			}
			if timer.advance(at(second), p); lull == 0 && timer.Phase != records.Reading {
				lull = second
			}
		}
		if took, booting := timer.read(p); took != time.Duration(c.took)*time.Second || booting || lull != c.lull || timer.Phase != records.Over {
			t.Errorf("%s: took %v, first lull at %d s, phase %s", name, took, lull, timer.Phase)
		}
	}
}

func TestAGuestWhoseFirstReadHangsIsBooting(t *testing.T) {
	timer := bootTimer{Boot: records.Boot{Phase: records.Reading}, attached: time.Unix(0, 0), quiet: defaultQuiet}
	p := progress{last: time.Unix(20, 0), stalled: true} // it waits for the index, so it has named no piece
	timer.advance(p.last, p)
	if took, booting := timer.read(p); took != 20*time.Second || !booting {
		t.Errorf("took %v, booting %v", took, booting)
	}
}
