package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

const (
	// readyPause lies between the end of one try and the start of the next.
	readyPause = 100 * time.Millisecond
	// shownOutput is how much of the end of a try's output is kept for the user.
	shownOutput = 300
)

// readiness is the wait for a guest to be worth saving.
type readiness struct {
	failure error // of the last try that has ended by itself
	output  string
}

// until repeats a shell command until it succeeds. It leaves the monitor with the events from the start of that try on.
func (r *readiness) until(ctx context.Context, script string, g *guest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-g.monitor.ended:
			cancel()
		case <-ctx.Done():
		}
	}()
	for again := true; again; again = retry.Sleep(ctx, readyPause) {
		if err := checkAlive(g.monitor); err != nil {
			return err
		}
		output, err := try(ctx, script, g.environment)
		if ctx.Err() != nil {
			break
		}
		r.failure, r.output = err, output
		if !errors.As(err, new(*exec.ExitError)) {
			return err
		}
	}
	return errEnded
}

// checkAlive fails for a guest whose QEMU outlasts it, as under -no-shutdown.
func checkAlive(m *monitor) error {
	var state struct{ Status string }
	if err := m.call("query-status", nil, &state); err != nil {
		return err
	}
	m.takeEvents()
	switch state.Status {
	case "shutdown", "guest-panicked", "internal-error", "io-error":
		return fmt.Errorf("the guest stopped before it was ready: QEMU calls it %s", state.Status)
	}
	return nil
}

// try runs the script once, and ends whatever that has left in its process group.
func try(ctx context.Context, script string, environment []string) (output string, _ error) {
	log, err := vfs.MemoryFile(prefix + "ready") // a pipe would stay open in a process that the script leaves
	if err != nil {
		return "", err
	}
	defer log.Close()
	cmd := exec.CommandContext(ctx, "/bin/sh", "-c", script)
	cmd.Env, cmd.Stdout, cmd.Stderr = environment, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL} // without a terminal a prompt fails, and does not hang
	if err := cmd.Start(); err != nil {
		return "", err
	}
	// The shell is not reaped until its group has been killed, so the group's number cannot have gone to another.
	for errors.Is(unix.Waitid(unix.P_PID, cmd.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // the group may be empty
	err = cmd.Wait()
	length, _ := log.Seek(0, io.SeekEnd) // the output is only a hint
	end := make([]byte, min(length, shownOutput))
	n, _ := log.ReadAt(end, length-int64(len(end)))
	return strings.TrimSpace(string(end[:n])), err
}

// lastTry completes a message.
func (r *readiness) lastTry() string {
	switch {
	case r.failure == nil:
		return ""
	case r.output == "":
		return fmt.Sprintf("; --ready last ended with %v", r.failure)
	}
	return fmt.Sprintf("; --ready last ended with %v, after %q", r.failure, r.output)
}
