// Package brief gives one processor to the commands that run for every guest. They only wait for the node or for a job,
// and with more processors the runtime spends a fifth of their time on waking threads. See journal/command-start.md.
//
// It acts as it is initialised. It imports so little that this comes before the libraries' initialisers, and before that of
// platform/process, in which a job's helpers run.
package brief

import (
	"os"
	"runtime"
)

// usual is how many processors the program had at first, or 0 if it still has them.
var usual int

func init() {
	if len(os.Args) > 1 && isBrief(os.Args[0], os.Args[1]) {
		usual = runtime.GOMAXPROCS(1)
	}
}

func isBrief(program, command string) bool {
	switch command {
	case "attach", "detach", "run", "status", "vms":
		return true
	}
	return program == "job-guard" || program == "job-keeper"
}

// End gives the processors back, for a command that has come to heavy work.
func End() { runtime.GOMAXPROCS(usual) }
