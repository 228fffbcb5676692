package job

import (
	"context"
	"errors"
	"log/slog"
	"os/exec"
	"sync"
	"time"

	"swarmboot/internal/job/supervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// Job is a command with the disk that a node has lent to this process. Call Run and then End, or Abandon if the command has not started.
type Job struct {
	Node    nodeapi.Client
	Log     *slog.Logger
	Disk    nodeapi.Disk // as the node gave it
	Command Command
	// Form names one of the VM's disks in a format such as "uri". It returns "" for a format that the disk lacks.
	Form          func(format, disk string) string
	Files         Files // nil unless the job has its disks as files
	Resumed       bool  // the disk is older than the job
	KeepOnFailure bool
	Timeout       time.Duration // for the command; 0 is none
	Commits       map[nodeapi.Outcome]Commit
	Escort        Escort // nil unless the job makes or resumes a snapshot

	trouble *troubleLog
}

// Files are a job's disks as ordinary files.
type Files interface {
	// Serve makes the files, which last until stop is called.
	Serve(ctx context.Context) (stop func(), err error)
	// CheckWhole says why the disks may lack writes that were meant for their files.
	CheckWhole() error
}

// An Escort acts on a job's guest while the command runs.
type Escort interface {
	// Begin may change the command, of whose arguments the first own are this job's.
	Begin(cmd *exec.Cmd, own int) error
	// Failed is closed once the job is in vain, and End then says why.
	Failed() <-chan struct{}
	End() error
}

func (j *Job) troubleLog() *troubleLog {
	if j.trouble == nil {
		j.trouble = newTroubleLog(j.Log, j.Disk.VM)
		j.trouble.given = j.Disk
	}
	return j.trouble
}

// Run returns once the command and all that it started have ended. An error means that it did not start.
func (j *Job) Run(ctx context.Context) (verdict Verdict, err error) {
	trouble := j.troubleLog()
	if j.Files != nil {
		stopServing, err := j.Files.Serve(ctx)
		if err != nil {
			return verdict, err
		}
		defer stopServing()
		defer func() { // after the watch has ended
			if err := j.Files.CheckWhole(); err != nil {
				j.reportFile(ctx, err)
			}
		}()
	}
	stopWatching := sync.OnceFunc(trouble.watch(j.Node, j.Disk.ID))
	defer stopWatching()
	running, stopReporting := context.WithCancel(context.Background())
	defer stopReporting()
	cmd := j.Cmd(ctx)
	var inVain <-chan struct{}
	if j.Escort != nil {
		if err := j.Escort.Begin(cmd, j.Command.Own); err != nil {
			return verdict, err
		}
		inVain = j.Escort.Failed()
		defer func() {
			if cause := j.Escort.End(); cause != nil {
				verdict = Verdict{Overruled: cause}
			}
		}()
	}
	code, err := supervisor.Run(ctx, cmd, supervisor.Hooks{
		GiveUp: inVain,
		Started: func() {
			if j.Resumed {
				go j.reportStart(running)
			}
		},
		Timeout:  j.Timeout,
		TimedOut: func() { verdict.TimedOut = true },
		Succeeded: func(_ int, descendants func() []process.ID) {
			stopWatching()
			if ctx.Err() == nil { // a job that was told to stop has failed already
				verdict = j.judge(ctx, descendants)
			}
		},
	})
	if code != 0 && !errors.Is(verdict.Overruled, errNoVerdict) { // a signal may have ended the wait for the node
		return Verdict{Code: code, TimedOut: verdict.TimedOut}, err
	}
	return verdict, err
}

// CheckWhole says why the disk may lack writes, as far as Run has seen. The node may have forgotten that.
func (j *Job) CheckWhole() error { return nodeapi.CheckWhole(j.troubleLog().told) }

// reportFile tells the user why the disk may lack writes to its file. It also tells the node, which a later commit asks.
func (j *Job) reportFile(ctx context.Context, cause error) {
	j.trouble.tell(nodeapi.Trouble{Kind: nodeapi.Lost, Message: cause.Error()})
	ctx, cancel := nodeapi.ForLastWord(ctx)
	defer cancel()
	failure := nodeapi.FileFailure{VM: j.Disk.VM, Socket: j.Disk.Socket, Message: cause.Error()}
	_, err := nodeapi.OverRestart(ctx, j.Log, time.Time{}, func() (nodeapi.Disk, error) { return j.Node.FileFailed(ctx, failure) })
	if err != nil && !errors.Is(err, nodeapi.NoDisk) {
		j.Log.Warn("the node has not heard of that, so do not commit this disk", "vm", j.Disk.VM, "err", err)
	}
}

// reportStart tries until the node has heard. Until then the node would leave the disk as it was, if this process vanished.
func (j *Job) reportStart(ctx context.Context) {
	for again := true; again; {
		_, err := j.Node.Start(ctx, nodeapi.Start{VM: j.Disk.VM})
		again = err != nil && !errors.Is(err, nodeapi.NoDisk) && retry.Sleep(ctx, lookEvery)
	}
}
