// Package freelist reuses large objects.
//
// sync.Pool keeps an object for each processor, out of the others' reach, and drops it after two collections. With many processors,
// the large objects that replace those are enough garbage to bring on the next collection. A List has only as many objects as were
// in use at once. See journal/little-memory.md.
package freelist

import (
	"runtime"
	"slices"
	"sync"
)

// List is a stack of free objects, which drops those that lie unused from one collection to the next.
// Its zero value is empty, and it is safe for concurrent use.
type List[T any] struct {
	mu       sync.Mutex
	free     []T
	unused   int  // how many at the bottom have lain there since the last trim
	trimming bool // a trim is due
}

// Get takes the object that was freed last, or else makes one.
func (l *List[T]) Get(create func() T) T {
	l.mu.Lock()
	last := len(l.free) - 1
	if last < 0 {
		l.mu.Unlock()
		return create()
	}
	defer l.mu.Unlock()
	object := l.free[last]
	l.free, l.unused = slices.Delete(l.free, last, last+1), min(l.unused, last)
	return object
}

// Put frees an object. Nobody may hold a reference to it.
func (l *List[T]) Put(object T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = append(l.free, object)
	if !l.trimming {
		l.trimLater()
	}
}

// trimLater needs mu.
func (l *List[T]) trimLater() {
	l.trimming = len(l.free) > 0
	if l.trimming {
		runtime.AddCleanup(new(*byte), (*List[T]).trim, l)
	}
}

func (l *List[T]) trim() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free = slices.Delete(l.free, 0, l.unused)
	l.unused = len(l.free)
	l.trimLater()
}
