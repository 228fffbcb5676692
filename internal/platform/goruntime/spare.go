package goruntime

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// spareThreads are one to wait for the network, and one for what that wakes.
const spareThreads = 2

var spare atomic.Int64

// SpareThreads is for a program that keeps all its Cores busy, and also uses the network. With every thread at work, the runtime
// would look at the sockets only every 10 ms. See journal/reading-beside-sending.md.
var SpareThreads = sync.OnceFunc(func() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + spareThreads)
	spare.Store(spareThreads)
})

// Cores is how many goroutines should compute at once.
func Cores() int { return max(1, runtime.GOMAXPROCS(0)-int(spare.Load())) }
