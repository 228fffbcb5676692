package await

import (
	"sync/atomic"
	"time"

	"swarmboot/internal/platform/goruntime"
)

// RawLimit bounds a wait that Go's scheduler is not told of. Its signal to yield normally ends one sooner.
// It is 0 while the runtime has fewer Ps than when the threads were claimed, and so none to spare.
func RawLimit() time.Duration {
	if int(threads.Load()) > goruntime.Dedicated() {
		return 0
	}
	return rawLimit
}

const rawLimit = 50 * time.Millisecond

var threads atomic.Int32

// ClaimThread reports whether a connection may wait outside Go's poller, so that the kernel wakes the very thread that serves
// the request. Such a wait can keep a P from other goroutines for 10 ms, so at most half of the Ps are spent this way.
func ClaimThread() bool {
	if int(threads.Add(1)) <= goruntime.Dedicated() {
		return true
	}
	ReleaseThread()
	return false
}

// ReleaseThread undoes a claim that succeeded.
func ReleaseThread() { threads.Add(-1) }
