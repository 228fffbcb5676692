package node

import (
	"context"
	"fmt"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// job is a process in whose name a test calls a node.
type job struct {
	process.ID
	uid int
	end func()
}

// spawn returns the PID of a new idle process. It comes from a shell that was started before any test. A child of this
// process would hold copies of all descriptors until its exec, and so keep other tests' closed ports, locks and connections open.
var spawn = func() func() int {
	shell := exec.Command("sh", "-c", "while read -r order; do (sleep 1000 & echo $!; wait) & done")
	orders, answers := must.Get(shell.StdinPipe()), must.Get(shell.StdoutPipe())
	must.Do(shell.Start())
	var turn sync.Mutex
	return func() (pid int) {
		turn.Lock()
		defer turn.Unlock()
		must.Get(fmt.Fprintln(orders))
		must.Get(fmt.Fscanln(answers, &pid))
		return pid
	}
}()

func newJob(t *testing.T) job {
	id := process.Of(spawn())
	end := sync.OnceFunc(func() {
		must.Pass(t, syscall.Kill(id.PID, syscall.SIGKILL))
		for syscall.Kill(id.PID, 0) == nil { // until it is reaped, which takes real time
			_ = syscall.Nanosleep(&syscall.Timespec{Nsec: 1e6}, nil)
		}
	})
	t.Cleanup(end)
	return job{ID: id, end: end}
}

func (j job) context() context.Context {
	return nodeapi.WithCaller(context.Background(), nodeapi.Caller{Process: j.ID, UID: j.uid})
}
