package freelist

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"swarmboot/test/poll"
)

type object struct {
	users atomic.Int32
	_     [1 << 10]byte
}

func newObject() *object { return new(object) }

func TestAnObjectHasOneUserAtATime(t *testing.T) {
	var list List[*object]
	var all sync.WaitGroup
	for range 8 {
		all.Go(func() {
			for range 1000 {
				o := list.Get(newObject)
				users := o.users.Add(1)
				if users != 1 {
					t.Error("two users have one object")
				}
				runtime.Gosched()
				o.users.Add(-1)
				list.Put(o)
			}
		})
	}
	all.Wait()
}

func TestAnIdleObjectIsDroppedAndABusyOneIsReused(t *testing.T) {
	var list List[*object]
	idle, busy := newObject(), newObject()
	watched := weak.Make(idle)
	list.Put(idle)
	poll.Wait{Limit: time.Minute, Every: time.Millisecond}.Until(t, "the idle object is collected", func() bool {
		list.Put(busy)
		again := list.Get(newObject)
		runtime.GC()
		return again == busy && watched.Value() == nil
	})
	runtime.KeepAlive(&list)
}
