// Package goruntime adjusts and observes the Go runtime of a daemon.
package goruntime

import (
	"os"
	"runtime"
	"runtime/debug"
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
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		adjust(budget)
	}
}

// adjust runs again after each collection.
func adjust(budget int64) {
	percent, limit := pace(metric("/gc/heap/live:bytes"), budget)
	debug.SetGCPercent(percent)
	debug.SetMemoryLimit(limit)
	runtime.AddCleanup(new(*byte), adjust, budget)
}

// pace lets the limit rise with a heap that really is large, where a fixed one would have the collector run without pause.
func pace(live, budget int64) (percent int, limit int64) {
	return int(max(headroom*100/max(live, leastHeap), 33)), max(budget, live+live/3+16<<20)
}
