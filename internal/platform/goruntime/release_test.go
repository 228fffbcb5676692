package goruntime

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestABurstsMemoryIsReturned(t *testing.T) {
	debug.FreeOSMemory()
	burst := make([]byte, 256<<20)
	runtime.GC() // so that the next collection is far off
	runtime.KeepAlive(burst)
	go ReturnMemory(t.Context())
	for deadline := time.Now().Add(20 * time.Second); heldForHeap() > 48<<20; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are still held", heldForHeap())
		}
	}
}
