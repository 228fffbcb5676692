package goruntime

import (
	"os"
	"runtime"

	"github.com/prometheus/procfs"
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

// Busy reports whether the machine's other tasks could fill half of the cores that this process has.
func Busy() bool {
	var stat procfs.Stat
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = proc.Stat() // with no /proc, it seems idle
	}
	return stat.ProcessesRunning > uint64(1+runtime.NumCPU()/2)
}
