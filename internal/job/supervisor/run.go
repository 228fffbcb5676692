package supervisor

import (
	"context"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"swarmboot/internal/platform/process"
)

// A sender may address us and the command in separate calls, as timeout(1) and systemd do.
// Signals of one kind that come within this time are one signal.
const signalSpread = 50 * time.Millisecond

// timedOutCode is the one that timeout(1) gives.
const timedOutCode = 124

// Hooks tell Run's caller how far the job has got. Started and Succeeded are needed.
type Hooks struct {
	Started func()
	// TimedOut is called once a command that ran for longer than a Timeout above 0 has been ended. Run then returns 124.
	Timeout  time.Duration
	TimedOut func()
	// GiveUp, once it is closed, has the command ended as if its time were up.
	GiveUp <-chan struct{}
	// Succeeded is called if the command exits with 0. What it has left behind runs on until the call returns, and leftovers lists that.
	// pid was the command's, and still names any session that it began.
	Succeeded func(pid int, leftovers func() []process.ID)
}

// Run runs a job in this process's stead. The command gets each of our signals, and everything
// that it started has ended when Run returns, or ends when we are killed. See journal/job-processes.md.
//
// The exit code is as a shell gives it, except that a job that was told to stop never has 0, but 128
// plus that signal. An error means that the command is not known to have started. ctx can only prevent the start.
func Run(ctx context.Context, cmd *exec.Cmd, hooks Hooks) (code int, err error) {
	signals := catch()
	defer signal.Stop(signals)
	bystander, look := newBystander(), time.Tick(orderDelay)
	defer bystander.dismiss()
	shelter := newShelter()
	defer shelter.end()
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	job, err := startKeeper(cmd, shelter.group(), hooks)
	if err != nil {
		return 0, err
	}
	var received, echoes signalSet // the second has those that the command has had from the terminal, and that we have yet to get
	hearTerminal := func() {
		news := shelter.news() &^ received
		received, echoes = received|news, echoes|news
		signalOwnGroup(news)
	}
	for due, giveUp := shelter.due(), hooks.GiveUp; ; {
		select {
		case <-giveUp:
			giveUp = nil
			job.send(keeperOrder{GiveUp: true})
		case first := <-signals:
			time.Sleep(signalSpread)
			batch := setOf(first.(syscall.Signal)) | collect(signals)
			received |= batch
			job.send(keeperOrder{Signals: batch &^ echoes, BystanderMissed: bystander.missed(batch)})
			echoes &^= batch
		case <-due:
			hearTerminal()
			shelter.follow()
		case <-look:
			bystander.look()
		case end := <-job.ended:
			hearTerminal()
			return failIfStopped(end.code, received|collect(signals)|end.signals), end.err
		}
	}
}

// failIfStopped overrules a command that, like QEMU, exits with 0 when it is told to stop.
func failIfStopped(code int, received signalSet) int {
	if s := received.firstStop(); code == 0 && s != 0 {
		return 128 + int(s)
	}
	return code
}

func exitCode(status syscall.WaitStatus) int {
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}
