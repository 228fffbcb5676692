package supervisor

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
)

// guard starts the keeper, and ends the job if the keeper fails or Run's process goes.
func guard(line *os.File) (code int) {
	catch()
	keeper, err := startGuarded(line)
	if err != nil {
		_ = gob.NewEncoder(line).Encode(failureReport(err)) // Run may have gone
		return 1
	}
	done := make(chan int, 2)
	go func() {
		var status syscall.WaitStatus
		_, _ = syscall.Wait4(keeper, &status, 0, nil) // it is our child, and our handlers restart the call
		done <- exitCode(status)
	}()
	go func() { // the keeper would notice too, unless it is stopped with its group
		for hangUp := []unix.PollFd{{Fd: int32(line.Fd()), Events: unix.POLLRDHUP}}; hangUp[0].Revents == 0; {
			_, _ = unix.Poll(hangUp, -1) // a signal interrupts it
		}
		// Under nohup it gets time to give the terminal back, which cannot be done from our session.
		for end := time.Now().Add(graceTime); signal.Ignored(syscall.SIGHUP) && time.Now().Before(end); time.Sleep(killPoll) {
			if stat, _ := process.Stat(keeper); stat.State == "T" {
				break
			}
		}
		done <- 1
	}()
	code = <-done
	if code != 0 {
		killDescendants(0, func() bool { return len(descendants(0)) > 0 })
		removeEndingCgroups()
	}
	return code
}

// startGuarded leaves the keeper in Run's process group, and has it wait until we are out of that.
func startGuarded(line *os.File) (keeper int, err error) {
	var gate [2]int
	if err := errors.Join(adoptOrphans(), os.NewSyscallError("pipe", unix.Pipe(gate[:]))); err != nil {
		return 0, err
	}
	defer unix.Close(gate[0])
	defer unix.Close(gate[1])
	unix.CloseOnExec(gate[1])
	keeper, err = spawn(thisProgram, []string{keeperName, strconv.Itoa(int(line.Fd())), strconv.Itoa(gate[0])}, os.Environ(), nil)
	_, _ = unix.Setsid() // only a group's leader would be refused
	return keeper, err
}

// spawn starts a child with every descriptor that we inherited, such as a tap device, under its number.
func spawn(path string, args, env []string, sys *syscall.SysProcAttr) (pid int, err error) {
	pid, err = syscall.ForkExec(path, args, &syscall.ProcAttr{Env: env, Files: []uintptr{0, 1, 2}, Sys: sys})
	if err != nil {
		return 0, &os.PathError{Op: "fork/exec", Path: path, Err: err}
	}
	if stat, err := process.Stat(pid); err == nil && stat.PPID == os.Getpid() && process.DiedBeforeExec(stat.Flags) { // which ForkExec takes for success
		return 0, fmt.Errorf("a signal came before %s started", path)
	}
	return pid, nil
}
