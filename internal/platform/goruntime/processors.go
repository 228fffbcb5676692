package goruntime

import (
	"os"
	"runtime"
)

const threadsPerCore = 8

// Processors returns a function that fits the runtime's threads to the number of disks that a node
// serves, unless GOMAXPROCS is set. Threads that have nothing to do spin, and wake each other. But a disk is served
// fastest by a thread of its own, which mostly sleeps, so there may be more threads than cores.
func Processors() func(disks int) {
	available := runtime.GOMAXPROCS(0)
	return func(disks int) {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(min(threadsPerCore*available, max(4, 2*disks)))
		}
	}
}
