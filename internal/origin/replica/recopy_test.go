package replica

import "testing"

func TestAnImageThatGCFreesJustAfterItsCopyIsCopiedAgain(t *testing.T) {
	c, copies := &copier{}, 0
	for range 2 { // it is lacking in each round
		c.nextDone = map[job]attempt{}
		c.try(job{peer: "b:1", what: "image rc"}, func() error { copies++; return nil })
		c.done = c.nextDone
	}
	if copies != 2 {
		t.Errorf("it was copied %d times", copies)
	}
}
