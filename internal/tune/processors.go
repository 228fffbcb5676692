package tune

import (
	"os"
	"runtime"
)

// Processors returns a function that fits the runtime's threads to the number of disks that a node
// serves, unless GOMAXPROCS is set. Threads that have nothing to do spin, and wake each other.
func Processors() func(disks int) {
	available := runtime.GOMAXPROCS(0)
	return func(disks int) {
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.GOMAXPROCS(min(available, max(4, 2*disks)))
		}
	}
}
