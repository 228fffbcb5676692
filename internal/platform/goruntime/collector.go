// Package goruntime adjusts and observes the Go runtime of a daemon.
package goruntime

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
)

const (
	// headroom is the garbage allowed between collections. A storm passes hundreds of megabytes
	// through a heap that starts almost empty, which by default would be collected every few.
	headroom = 24 << 20
	// leastHeap is the runtime's smallest goal at GOGC=100. It scales with the percentage.
	leastHeap = 4 << 20
)

// Collector paces garbage collection so that the runtime holds at most budget bytes, unless GOGC or GOMEMLIMIT is set.
func Collector(budget int64) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	FollowCollections(context.Background(), func() {
		live := metric("/gc/heap/live:bytes")
		debug.SetGCPercent(int(garbage(live) * 100 / max(live, leastHeap)))
		// The limit rises with a heap that really is large, where a fixed one would have the collector run without pause.
		debug.SetMemoryLimit(max(budget, live+live/8+16<<20))
	})
}

// garbage is how far a heap may grow before it is collected again.
func garbage(live int64) int64 { return max(headroom, live/3) }

// FollowCollections calls look now and after each collection, until ctx ends. look must be brief.
func FollowCollections(ctx context.Context, look func()) {
	// The runtime's goroutine is outside any test's bubble, so it must not touch ctx.
	var ended atomic.Bool
	context.AfterFunc(ctx, func() { ended.Store(true) })
	follow(&ended, look)
}

func follow(ended *atomic.Bool, look func()) {
	if !ended.Load() {
		look()
		runtime.AddCleanup(new(*byte), func(look func()) { follow(ended, look) }, look)
	}
}

// Footprint is the memory that the runtime holds, or will hold by its next collection if that is more.
// A heap can get there within milliseconds, so whoever shares a budget with it must leave this much.
func Footprint() int64 {
	live := metric("/gc/heap/live:bytes")
	held := metric("/memory/classes/total:bytes") - metric("/memory/classes/heap/released:bytes")
	return held + max(0, live+garbage(live)-heldForHeap())
}
