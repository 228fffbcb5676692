package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// idlerProgram waits on its input, and leaves its signals as it finds them. A copy of this program would not do, since Go unblocks them.
var idlerProgram = "cat"

// startIdler starts a process of another program that does nothing, with our signals blocked, or returns nil.
func startIdler(leadsGroup bool) *exec.Cmd {
	idler := exec.Command(idlerProgram)
	idler.Dir, idler.Env = "/", []string{}
	idler.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: leadsGroup}
	_, err := idler.StdinPipe()
	if err == nil {
		whileBlocked(setOf(passedOn...), func() { err = idler.Start() }) // a child inherits its thread's mask
	}
	if err != nil {
		return nil
	}
	return idler
}

// pendingOf returns the signals that an idler has had. In doubt, it has had none.
func pendingOf(idler *exec.Cmd) (pending signalSet) {
	if idler == nil {
		return 0
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", idler.Process.Pid))
	_, field, _ := strings.Cut(string(status), "ShdPnd:")
	_, _ = fmt.Sscanf(field, "%x", &pending)
	return pending & setOf(passedOn...)
}

func dismiss(idler *exec.Cmd) {
	if idler != nil {
		_ = idler.Process.Kill() // it may have ended
		_ = idler.Wait()
	}
}
