package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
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
	Commits       map[nodeapi.Outcome]Commit
	// Await returns the processes that go on using the disk.
	Await func(ctx context.Context, disk nodeapi.Disk, descendants func() []process.ID) []Leftover

	trouble *troubleLog
}

// Files are a job's disks as ordinary files.
type Files interface {
	// Serve makes the files, which last until stop is called.
	Serve(ctx context.Context) (stop func(), err error)
	// Lost returns the path of a file that is no longer served, or "".
	Lost() string
}

// Verdict says whether a job has passed.
type Verdict struct {
	Code int // the command's, as a shell gives it
	// Overruled says why the job has not passed although Code is 0.
	Overruled error
	Leftovers []Leftover
}

// Leftover is a process that still used the job's disk after the command had exited with 0. The command did not wait for it,
// so its exit code says nothing of that guest. See journal/job-verdicts.md.
type Leftover struct {
	PID  int    `json:"pid"`
	Name string `json:"name,omitempty"`
}

func errLeftovers(left []Leftover) error {
	var names []string
	for _, l := range left {
		names = append(names, strings.TrimSpace(fmt.Sprint("process ", l.PID, " ", l.Name)))
	}
	return fmt.Errorf("the job has not passed: its command exited while the disk was in use by %s; the command must wait for its guest, so leave out -daemonize, or add `wait`",
		strings.Join(names, " and "))
}

var errNoVerdict = errors.New("the command exited with 0, but only the node can tell whether it has left a guest outside its container")

func (j *Job) troubleLog() *troubleLog {
	if j.trouble == nil {
		j.trouble = newTroubleLog(j.Log, j.Disk.VM)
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
			if lost := j.Files.Lost(); lost != "" {
				trouble.tell(nodeapi.Trouble{Kind: nodeapi.Lost, Message: "the file " + lost + " was unmounted, or its server ended, while the job ran"})
			}
		}()
	}
	stopWatching := sync.OnceFunc(trouble.watch(j.Node, j.Disk.ID))
	defer stopWatching()
	running, stopReporting := context.WithCancel(context.Background())
	defer stopReporting()
	_, commits := j.Commits[nodeapi.JobPassed]
	var unheard error // why the node could not say whether the job has left a guest
	verdict.Code, err = supervisor.Run(ctx, j.withDisk(ctx), supervisor.Hooks{
		Started: func() {
			if j.Resumed {
				go j.reportStart(running)
			}
		},
		Succeeded: func(descendants func() []process.ID) {
			stopWatching()
			if ctx.Err() != nil { // a job that was told to stop has failed already
				return
			}
			disk := *cmp.Or(trouble.disk, &j.Disk)
			// Only the node sees guests outside a job's container. For a commit it refuses a disk in use anyway, and a cancel here would delete that.
			if disk.Job != 0 && disk.Job != os.Getpid() && !commits {
				unheard = j.awaitNode(ctx)
			}
			verdict.Leftovers = j.Await(ctx, disk, descendants)
		},
	})
	switch {
	case verdict.Code != 0:
	case len(verdict.Leftovers) > 0:
		verdict.Overruled = errLeftovers(verdict.Leftovers)
	case unheard != nil:
		return Verdict{Overruled: retry.Later(fmt.Errorf("%w: %w", errNoVerdict, unheard))}, nil
	}
	// A server that ended before the node was back would count as a guest that had lost its disk. The job has its verdict by now, so a cancel stops only the commit.
	if j.Files != nil && commits && err == nil && verdict.Code == 0 {
		_ = j.awaitNode(ctx) // the job's end reports a node that stays away
	}
	return verdict, err
}

func (j *Job) awaitNode(ctx context.Context) error {
	_, err := nodeapi.OverRestart(ctx, j.Log, time.Time{}, func() (*nodeapi.Disk, error) { return j.Node.Disk(ctx, j.Disk.VM) })
	return err
}

// reportStart tries until the node has heard. Until then the node would leave the disk as it was, if this process vanished.
func (j *Job) reportStart(ctx context.Context) {
	for again := true; again; {
		_, err := j.Node.Start(ctx, nodeapi.Start{VM: j.Disk.VM})
		again = err != nil && !errors.Is(err, nodeapi.NoDisk) && retry.Sleep(ctx, lookEvery)
	}
}
