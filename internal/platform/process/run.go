package process

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

var passedOn = []os.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2}

// Run runs a command in this process's stead: it gets our signals, and dies if we are killed.
// The exit code is as a shell gives it. ctx can only prevent the start.
func Run(ctx context.Context, cmd *exec.Cmd) (code int, err error) {
	signals := make(chan os.Signal, len(passedOn))
	defer signal.Stop(signals)
	for _, s := range passedOn {
		if !signal.Ignored(s) { // as under nohup, which the command then inherits
			signal.Notify(signals, s)
		}
	}
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	runtime.LockOSThread() // the kernel sends Pdeathsig when the starting thread ends
	defer runtime.UnlockOSThread()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	for {
		select {
		case s := <-signals:
			if typed := (s == syscall.SIGINT || s == syscall.SIGQUIT) && inForeground(); !typed {
				_ = cmd.Process.Signal(s) // it may just have ended
			}
		case err := <-ended:
			if cmd.ProcessState == nil {
				return 0, err
			}
			if status := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
				return 128 + int(status.Signal()), nil
			}
			return cmd.ProcessState.ExitCode(), nil
		}
	}
}

// inForeground reports whether the terminal's Ctrl-C reaches our whole process group, and so the command too.
func inForeground() bool {
	group, err := unix.IoctlGetInt(syscall.Stdin, unix.TIOCGPGRP)
	return err == nil && group == syscall.Getpgrp()
}
