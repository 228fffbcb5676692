package goruntime

import (
	"runtime"
	"testing"
	"time"
)

func TestTheCollectorFollowsTheHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	const budget = 128 << 20
	Collector(budget)
	if goal := metric("/gc/heap/goal:bytes"); goal < headroom || goal > budget {
		t.Errorf("an empty heap is collected at %d bytes", goal)
	}
	large := make([]byte, 2*budget)
	for deadline := time.Now().Add(10 * time.Second); metric("/gc/gomemlimit:bytes") <= int64(len(large)); runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("the limit stays below the live heap")
		}
	}
	runtime.KeepAlive(large)
}
