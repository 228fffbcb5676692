package supervisor

import (
	"os/exec"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// The keeper sends a second copy of the group's signal to a command that cannot have handled the first.
func TestACommandInSigwaitMayHaveHandledASignal(t *testing.T) {
	command := exec.Command("python3", "-c", "import signal; signal.pthread_sigmask(signal.SIG_SETMASK, [15]); print(flush=True); signal.sigwait([15])")
	ready := must.Get(command.StdoutPipe())
	must.Do(command.Start())
	defer dismiss(command)
	must.Get(ready.Read([]byte{0}))
	k := keeper{command: command.Process.Pid}
	for must.Get(signalsOf(k.command, "SigBlk:")) != 0 || must.Get(process.Stat(k.command)).State != "S" {
		time.Sleep(time.Millisecond)
	}
	k.lookAtHandlers()
	if !k.mayHaveHandled(syscall.SIGTERM) {
		t.Error("the command would get TERM twice")
	}
}
