package goruntime

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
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

func TestTheFootprintHasRoomForTheGarbageToCome(t *testing.T) {
	debug.FreeOSMemory()
	held := metric("/memory/classes/total:bytes") - metric("/memory/classes/heap/released:bytes")
	if got := Footprint(); got < held+headroom/2 {
		t.Errorf("the footprint is %d, and the runtime already holds %d", got, held)
	}
}

func TestEveryCollectionIsFollowed(t *testing.T) {
	var looks atomic.Int32
	FollowCollections(t.Context(), func() { looks.Add(1) })
	for deadline := time.Now().Add(10 * time.Second); looks.Load() < 4; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("there were %d looks", looks.Load())
		}
	}
}
