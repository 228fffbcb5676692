package goruntime

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"swarmboot/internal/platform/retry"
)

// ReturnMemory gives a burst's garbage back to the system once the burst is over, until ctx ends.
// By itself, an idle process collects only every two minutes, and then returns the pages slowly.
func ReturnMemory(ctx context.Context) {
	const burst, quiet, worthwhile = 32 << 20, 16 << 20, 48 << 20 // allocated in all, allocated in a second, and held
	var atRelease, before int64
	for retry.Sleep(ctx, time.Second) {
		allocated := metric("/gc/heap/allocs:bytes")
		if allocated-atRelease > burst && allocated-before < quiet && heldForHeap() > worthwhile {
			runtime.GC() // a pool lets go at the second collection
			debug.FreeOSMemory()
			atRelease = allocated
		}
		before = allocated
	}
}

func heldForHeap() int64 {
	return metric("/memory/classes/heap/objects:bytes") + metric("/memory/classes/heap/free:bytes")
}

func metric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
