package process

import (
	"context"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"syscall"
	"time"
)

// A sender may address us and the command in separate calls, as timeout(1) and systemd do.
// Signals of one kind that come within this time are one signal.
const signalSpread = 50 * time.Millisecond

var (
	stopping = []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT}
	passedOn = append(slices.Clip(stopping), syscall.SIGUSR1, syscall.SIGUSR2)
)

// signalSet has the kernel's layout: bit n-1 stands for signal n.
type signalSet uint64

func setOf(signals ...syscall.Signal) (set signalSet) {
	for _, s := range signals {
		set |= 1 << (s - 1)
	}
	return set
}

func (set signalSet) has(s syscall.Signal) bool { return set&setOf(s) != 0 }

// Run runs a job in this process's stead. The command gets each of our signals once, and everything
// that it started has ended when Run returns, or ends when we are killed. See journal/job-processes.md.
//
// The exit code is as a shell gives it, except that a job that was told to stop never has 0, but 128
// plus that signal. An error means that the command did not start. ctx can only prevent the start.
func Run(ctx context.Context, cmd *exec.Cmd) (code int, err error) {
	signals := make(chan os.Signal, 4*len(passedOn))
	defer signal.Stop(signals)
	catch(signals)
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	group := newWitness()
	defer group.dismiss()
	job, err := startKeeper(cmd)
	if err != nil {
		return 0, err
	}
	var received signalSet
	for {
		select {
		case first := <-signals:
			time.Sleep(signalSpread)
			batch := setOf(first.(syscall.Signal)) | drain(signals)
			received |= batch
			job.pass(batch, group.saw(batch))
		case end := <-job.ended:
			signal.Stop(signals) // waits for the signals on their way
			return failIfStopped(end.code, received|drain(signals)|group.pending()), end.err
		}
	}
}

// catch leaves alone a signal that is ignored, as under nohup, so that the command inherits that.
func catch(signals chan<- os.Signal) {
	for _, s := range passedOn {
		if !signal.Ignored(s) {
			signal.Notify(signals, s)
		}
	}
}

func drain(signals <-chan os.Signal) (set signalSet) {
	for range len(signals) {
		set |= setOf((<-signals).(syscall.Signal))
	}
	return set
}

// failIfStopped overrules a command that, like QEMU, exits with 0 when it is told to stop.
func failIfStopped(code int, received signalSet) int {
	if i := slices.IndexFunc(stopping, received.has); code == 0 && i >= 0 {
		return 128 + int(stopping[i])
	}
	return code
}

func exitCode(status syscall.WaitStatus) int {
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}
