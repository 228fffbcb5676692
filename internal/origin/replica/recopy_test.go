package replica

import (
	"testing"
	"time"
)

func TestAnImageThatGCFreesJustAfterItsCopyIsCopiedAgain(t *testing.T) {
	c, copies := &copier{}, 0
	for range 2 { // it is lacking in each round
		c.nextFailed = map[job]time.Time{}
		c.try(job{peer: "b:1", what: "image rc"}, func() error { copies++; return nil })
		c.failed = c.nextFailed
	}
	if copies != 2 {
		t.Errorf("it was copied %d times", copies)
	}
}
