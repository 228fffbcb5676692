package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/job"
	"swarmboot/internal/job/supervisor"
	"swarmboot/internal/node/nodeapi"
)

// untilCancelled returns a copy of e whose context ends with parent, or on any signal that cancels a job.
func (e *env) untilCancelled(parent context.Context) (_ *env, stop func()) {
	cancellable := *e
	cancellable.ctx, stop = supervisor.UntilStopped(parent)
	return &cancellable, stop
}

// exitStatus ends swarmboot with another program's exit code, and no word of its own.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

type runCommand struct {
	VM string `name:"vm" help:"The VM's name (default: a random one)."`
	diskFlags
	// KeepOnFailure leaves a failed job's disk to be examined. It is off because kept disks take space. Turn it on where someone
	// will look at failures. See journal/disks-that-end.md.
	KeepOnFailure bool `help:"Keep the disk unless the command exits with 0 of its own accord."`
	// Timeout frees a host from a job that hangs. It is off because only the user knows how long a job may take. Set it for every job
	// that nobody watches. See journal/why-a-storm-is-slow.md.
	Timeout time.Duration `env:"SWARMBOOT_RUN_TIMEOUT" config:"table" placeholder:"DURATION" help:"End the job and exit 124 once its command has run for this long, such as 30m; 0 is never."`
	// Boot spares a job the checks of a resume. It is off because a boot takes many times as long. Turn it on for a command that does not
	// fit the snapshot, or for a disk that has been written to. See journal/snapshots.md.
	Boot bool `help:"If the image is a snapshot, boot its disk, and leave its memory unused."`
	jobCommitFlags
	standaloneFlags
	Command jobCommand `arg:"" help:"What to run, after --. An argument may begin with {drive}, {uri}, {file} or {blockdev}, and {uri}, {file} or {vhost-user} may be an option's value, as in file={uri}. {drive:NAME} and so on stand for a further disk, and {part:PART} for one of the image's parts, as a read-only file."`
}

// runResult is the last line of the output under --json.
type runResult struct {
	VM        string            `json:"vm"`
	ExitCode  int               `json:"exit_code"`
	TimedOut  bool              `json:"timed_out,omitempty"`
	Leftovers []job.Leftover    `json:"leftovers,omitempty"`
	Trouble   []nodeapi.Trouble `json:"trouble"` // of the whole job, whereas a disk's figures start again with its node
	Disk      *nodeapi.Disk     `json:"disk"`
	Kept      *nodeapi.Disk     `json:"kept,omitempty"`
	Committed string            `json:"committed,omitempty"` // the new image's name
	// FromSnapshot means that a guest got the saved memory, and did not boot.
	FromSnapshot bool `json:"from_snapshot,omitempty"`
}

func (c *runCommand) Run(e *env, line *kong.Context) error {
	e, stop := e.untilCancelled(e.ctx)
	defer stop()
	vm := c.nameVM("run")
	commits, err := c.check(line, vm)
	if err != nil {
		return err
	}
	if c.Standalone {
		stop, err := c.startNode(e, line)
		if err != nil {
			return err
		}
		defer stop()
	}
	// A disk that may be committed must outlast a job that cannot reach its node, or is killed.
	request := nodeapi.Attach{VM: vm, KeepOnFailure: c.KeepOnFailure || len(commits) > 0, Commits: len(commits) > 0}
	return c.withJob(e, line, request, commits.forJob(e), func(j *job.Job) error { return c.runJob(e, j) })
}

func (c *runCommand) nameVM(command string) string {
	return cmp.Or(c.VM, command+"-"+strings.ToLower(rand.Text()[:8]))
}

// withJob borrows a disk, and gives use the job on it. use must end or abandon that job.
func (c *runCommand) withJob(e *env, line *kong.Context, request nodeapi.Attach, commits map[nodeapi.Outcome]job.Commit, use func(*job.Job) error) error {
	if c.File == "" && c.Command.parsed().WantsFile() {
		c.anyFile = true
		c.File = verbatim(filepath.Join(os.TempDir(), "swarmboot-"+strings.ToLower(rand.Text()[:16])+".raw"))
	}
	file, err := c.checkFile(e, request.VM)
	if err != nil {
		return err
	}
	if err := c.Command.parsed().CheckFileOption(string(file)); err != nil {
		return wrongValue{err}
	}
	request.File, request.UntilExit, request.Pending = string(file), true, c.Resume
	disk, err := c.attach(e, line, request)
	if err != nil {
		return err
	}
	if file != "" {
		defer removeFiles(context.WithoutCancel(e.ctx), e, &disk)
	}
	disk, releaseParts, err := c.holdParts(e, disk)
	defer releaseParts()
	if err := cmp.Or(err, c.checkDiskNames(disk.Names())); err != nil {
		c.job(e, disk, file, commits).Abandon()
		return err
	}
	return use(c.job(e, disk, file, commits))
}

// job describes the job that the flags ask for, on the disk that the node has given it.
func (c *runCommand) job(e *env, disk nodeapi.Disk, file diskfile.Path, commits map[nodeapi.Outcome]job.Commit) *job.Job {
	form := forms(disk, file)
	j := &job.Job{
		Node: c.node(), Log: e.log, Disk: disk, Command: c.Command.parsed(), Resumed: c.Resume, KeepOnFailure: c.KeepOnFailure, Commits: commits,
		Timeout: c.Timeout,
		Form:    func(format, disk string) string { return form[qualified(format, disk)] },
	}
	if file != "" {
		files := c.mounts(file, disk)
		files.EndsWithCaller, files.Except = true, j.Command.DisksWithoutFile()
		for _, name := range files.Except {
			delete(form, qualified("file", name))
		}
		j.Files = files
	}
	return j
}

// runJob runs the job to its end, and prints what became of it.
func (c *runCommand) runJob(e *env, j *job.Job) error {
	resumed := c.resumeIfSnapshot(e, j)
	verdict, err := j.Run(e.ctx)
	if err != nil {
		j.Abandon()
		return err
	}
	fromSnapshot := resumed()
	code := verdict.Code
	if verdict.Overruled != nil {
		e.stderr.fail(verdict.Overruled)
		code = exitCode(verdict.Overruled)
	}
	if e.json {
		fmt.Println() // the command's last line may be unfinished
	}
	ended := j.End(e.ctx, verdict)
	if verdict.TimedOut {
		e.stderr.fail(j.TimeoutError(ended))
	}
	if ended.CommitErr != nil {
		e.stderr.fail(ended.CommitErr)
		code = cmp.Or(code, exitCode(ended.CommitErr))
	}
	show := e.print
	if ended.Committed != "" {
		show = e.printChange
	}
	err = show(runResult{j.Disk.VM, code, verdict.TimedOut, verdict.Leftovers, ended.Trouble, ended.Disk, ended.Kept, ended.Committed, fromSnapshot}, func(io.Writer) {})
	if code != 0 {
		return exitStatus(code)
	}
	return err
}

// check refuses a job that could never work, and returns its commits.
func (c *runCommand) check(line *kong.Context, vm string) (jobCommits, error) {
	if err := cmp.Or(checkFlagsComeFirst(line), c.Command.check()); err != nil {
		return nil, err
	}
	commits, err := c.plan(line, vm, c.Data)
	return commits, cmp.Or(err, c.checkDisks())
}

// checkFlagsComeFirst refuses a flag that follows the command, and so may be meant for it. As ours, --fresh would delete a disk.
func checkFlagsComeFirst(line *kong.Context) error {
	begun := false
	for _, word := range line.Path {
		begun = begun || word.Positional != nil && word.Positional.Name == "command"
		if begun && word.Flag != nil && !word.Resolved {
			return wrongValue{fmt.Errorf("--%s may be the command's flag or ours: put ours first, then --, and then the command", word.Flag.Name)}
		}
	}
	return nil
}

// checkDisks comes before --fresh has deleted anything. A resumed VM may have disks that no flag names, so its check waits for the node's answer.
func (c *runCommand) checkDisks() error {
	disks, err := c.furtherDisks()
	if err != nil || c.Resume {
		return err
	}
	var names []string
	for _, disk := range disks {
		names = append(names, disk.Name)
	}
	return c.checkDiskNames(names)
}

// checkDiskNames refuses a job that names a further disk which its VM lacks.
func (c *runCommand) checkDiskNames(names []string) error {
	for _, name := range append(c.Command.parsed().DiskNames(), c.CommitDisk) {
		if _, err := nodeapi.FindDisk(names, name); err != nil {
			return wrongValue{err}
		}
	}
	return nil
}

// overRestart is nodeapi.OverRestart with the command's log.
func overRestart[Out any](ctx context.Context, e *env, waitEnds time.Time, call func() (Out, error)) (Out, error) {
	return nodeapi.OverRestart(ctx, e.log, waitEnds, call)
}
