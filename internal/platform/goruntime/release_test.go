package goruntime

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"swarmboot/test/poll"
)

func TestABurstsMemoryIsReturned(t *testing.T) {
	debug.FreeOSMemory()
	burst := make([]byte, 256<<20)
	runtime.GC() // so that the next collection is far off
	runtime.KeepAlive(burst)
	go ReturnMemory(t.Context())
	wait := poll.Wait{Limit: 20 * time.Second, Every: 50 * time.Millisecond}
	if !wait.Holds(func() bool { return heldForHeap() <= 48<<20 }) {
		t.Fatalf("%d bytes are still held", heldForHeap())
	}
}
