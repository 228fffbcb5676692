package process

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"swarmboot/test/must"
)

// The supervisor sends a second copy of the group's signal to a command that cannot have handled the first.
func TestACommandInSigwaitMayHaveHandledASignal(t *testing.T) {
	command := exec.Command("python3", "-c", "import signal; signal.pthread_sigmask(signal.SIG_SETMASK, [15]); print(flush=True); signal.sigwait([15])")
	ready := must.Get(command.StdoutPipe())
	must.Do(command.Start())
	defer dismiss(command)
	must.Get(ready.Read([]byte{0}))
	sv := supervisor{command: command.Process.Pid}
	for must.Get(signalsOf(sv.command, "SigBlk:")) != 0 || must.Get(statOf(sv.command)).State != "S" {
		time.Sleep(time.Millisecond)
	}
	sv.lookAtHandlers()
	if !sv.mayHaveHandled(syscall.SIGTERM) {
		t.Error("the command would get TERM twice")
	}
}
