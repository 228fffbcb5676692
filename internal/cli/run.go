package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// forLastWord returns a context that leaves a command a second after a signal, to tell the node how it has ended.
func forLastWord(signalled context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(signalled))
	stop := context.AfterFunc(signalled, func() { time.AfterFunc(time.Second, cancel) })
	return ctx, func() { stop(); cancel() }
}

// untilCancelled returns a copy of e whose context ends with parent, or on any signal that cancels a job.
func (e *env) untilCancelled(parent context.Context) (_ *env, stop func()) {
	cancellable := *e
	cancellable.ctx, stop = process.UntilStopped(parent)
	return &cancellable, stop
}

// exitStatus ends swarmboot with another program's exit code, and no word of its own.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

type runCommand struct {
	VM string `name:"vm" help:"The VM's name (default: a random one)."`
	diskFlags
	// KeepOnFailure leaves a failed job's disk to be examined. It is off because the disk must then be synced, which slows the
	// guest's flushes, and kept disks take space. Turn it on where someone will look at failures. See journal/unsynced-disks.md.
	KeepOnFailure bool `help:"Keep the disk unless the command exits with 0 of its own accord."`
	jobCommitFlags
	standaloneFlags
	Command jobCommand `arg:"" help:"What to run, after --. An argument may begin with {drive}, {uri}, {file} or {blockdev}, and {uri}, {file} or {vhost-user} may be an option's value, as in file={uri}. {drive:NAME} and so on stand for a further disk."`
}

// runResult is the last line of the output under --json.
type runResult struct {
	VM        string            `json:"vm"`
	ExitCode  int               `json:"exit_code"`
	Leftovers []leftover        `json:"leftovers,omitempty"`
	Trouble   []nodeapi.Trouble `json:"trouble"` // of the whole job, whereas a disk's figures start again with its node
	Disk      *nodeapi.Disk     `json:"disk"`
	Kept      *nodeapi.Disk     `json:"kept,omitempty"`
	Committed string            `json:"committed,omitempty"` // the new image's name
}

func (c *runCommand) Run(e *env, line *kong.Context) error {
	e, stop := e.untilCancelled(e.ctx)
	defer stop()
	vm := cmp.Or(c.VM, "run-"+strings.ToLower(rand.Text()[:8]))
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
	if c.File == "" && c.Command.wantsFile() {
		c.File = verbatim(filepath.Join(os.TempDir(), "swarmboot-"+strings.ToLower(rand.Text()[:16])+".raw"))
	}
	c.forJob = true
	file, err := c.checkFile(e, vm)
	if err != nil {
		return err
	}
	if err := c.Command.checkFileOption(file); err != nil {
		return err
	}
	// A disk that may be committed must outlast a job that cannot reach its node, or is killed.
	request := nodeapi.Attach{VM: vm, File: string(file), UntilExit: true, KeepOnFailure: c.KeepOnFailure || len(commits) > 0, Pending: c.Resume, Commits: len(commits) > 0}
	disk, err := c.attach(e, line, request)
	if err != nil {
		return err
	}
	if file != "" {
		defer removeFiles(context.WithoutCancel(e.ctx), e, &disk)
	}
	trouble := newTroubleLog(e, disk.VM)
	code, left, err := c.runJob(e, disk, file, trouble)
	if errors.Is(err, errNoVerdict) {
		e.stderr.fail(err)
		code = exitRetry
		if commits[nodeapi.JobFailed] != nil { // the retry needs that name
			commits[nodeapi.JobFailed] = nil
		}
	} else if err != nil {
		c.end(e, disk, nodeapi.JobNotStarted, commits, trouble)
		return err
	}
	if code == 0 && len(left) > 0 {
		code = exitFailed
		e.stderr.fail(errLeftovers(left))
	}
	outcome := nodeapi.JobPassed
	if code != 0 {
		outcome = nodeapi.JobFailed
	}
	if e.json {
		fmt.Println() // the command's last line may be unfinished
	}
	ended := c.end(e, disk, outcome, commits, trouble)
	if ended.commitErr != nil {
		e.stderr.fail(ended.commitErr)
		code = cmp.Or(code, exitCode(ended.commitErr))
	}
	show := e.print
	if ended.committed != "" {
		show = e.printChange
	}
	err = show(runResult{disk.VM, code, left, trouble.told, cmp.Or(trouble.disk, &disk), ended.kept, ended.committed}, func(io.Writer) {})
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
	for _, name := range append(c.Command.diskNames(), c.CommitDisk) {
		if _, err := nodeapi.FindDisk(names, name); err != nil {
			return wrongValue{err}
		}
	}
	return nil
}

// diskEnd is what became of a job's disk.
type diskEnd struct {
	kept      *nodeapi.Disk
	committed string
	commitErr error
}

// end gives the disk back, and commits it if the outcome calls for that.
func (c *runCommand) end(e *env, disk nodeapi.Disk, outcome nodeapi.Outcome, commits jobCommits, trouble *troubleLog) (end diskEnd) {
	if outcome != nodeapi.JobPassed { // a signal may have ended the job, so only another cuts its end short
		var stop func()
		e, stop = e.untilCancelled(context.Background())
		defer stop()
	}
	commit := commits[outcome]
	request := nodeapi.Detach{VM: disk.VM, ID: disk.ID, Outcome: outcome}
	if commit != nil && outcome == nodeapi.JobPassed {
		request.Outcome, request.Keep = "", true
	}
	detached, err := c.report(e, request, trouble)
	end.kept = detached.Kept
	if commit != nil {
		if err == nil {
			err = commitKept(e, commit, end.kept, outcome, trouble.told)
		}
		if err == nil {
			end.committed = commit.Name
		} else {
			end.commitErr = fmt.Errorf("committing the disk of VM %s as %s: %w", disk.VM, commit.Name, err)
		}
	}
	if len(commits) > 0 && end.kept != nil && end.kept.ID == disk.ID {
		wanted := c.KeepOnFailure && outcome != nodeapi.JobPassed || end.commitErr != nil
		released, _, err := c.tellNode(e, nodeapi.Detach{VM: disk.VM, ID: disk.ID, Release: true, Discard: !wanted})
		if err == nil {
			end.kept = released.Kept
		}
	}
	if end.kept != nil {
		e.log.Info("the disk is kept until detach --discard", "vm", disk.VM, "uri", end.kept.URI)
	}
	return end
}

var errNoVerdict = errors.New("the command exited with 0, but only the node can tell whether it has left a guest outside its container")

// runJob returns once the command and all that it started have ended. Any error but errNoVerdict means that it did not start.
func (c *runCommand) runJob(e *env, disk nodeapi.Disk, file diskfile.Path, trouble *troubleLog) (code int, left []leftover, err error) {
	if err := c.checkDiskNames(disk.Names()); err != nil {
		return 0, nil, err
	}
	if file != "" {
		stopServing, err := c.serveFiles(e.ctx, file, disk)
		if err != nil {
			return 0, nil, err
		}
		defer stopServing()
		defer func() { // after the watch has ended
			if lost := file.LostFile(disk); lost != "" {
				trouble.tell(nodeapi.Trouble{Kind: nodeapi.Lost, Message: "the file " + lost + " was unmounted, or its server ended, while the job ran"})
			}
		}()
	}
	stopWatching := sync.OnceFunc(trouble.watch(c.node(), disk.ID))
	defer stopWatching()
	running, stopReporting := context.WithCancel(context.Background())
	defer stopReporting()
	var unheard error // why the node could not say whether the job has left a guest
	code, err = process.Run(e.ctx, c.Command.withDisk(e, disk, file), process.Hooks{
		Started: func() {
			if c.Resume {
				go c.reportStart(running, disk.VM)
			}
		},
		Succeeded: func(descendants func() []process.ID) {
			stopWatching()
			if e.ctx.Err() != nil { // a job that was told to stop has failed already
				return
			}
			users := diskUsers{node: c.node(), file: file, disk: *cmp.Or(trouble.disk, &disk)}
			// Only the node sees guests outside a job's container. For a commit it refuses a disk in use anyway, and a cancel here would delete that.
			if users.disk.Job != 0 && !users.sharesPIDs() && c.Commit == "" {
				unheard = c.awaitNode(e, disk.VM)
			}
			left = users.await(e.ctx, descendants)
		},
	})
	if unheard != nil && code == 0 && len(left) == 0 {
		return 0, nil, fmt.Errorf("%w: %w", errNoVerdict, unheard)
	}
	// A server that ended before the node was back would count as a guest that had lost its disk. The job has its verdict by now, so a cancel stops only the commit.
	if file != "" && c.Commit != "" && err == nil && code == 0 {
		_ = c.awaitNode(e, disk.VM) // the job's end reports a node that stays away
	}
	return code, left, err
}

func (c *runCommand) awaitNode(e *env, vm string) error {
	_, err := overRestart(e.ctx, e, time.Time{}, func() (*nodeapi.Disk, error) { return c.node().Disk(e.ctx, vm) })
	return err
}

// reportStart tries until the node has heard. Until then the node would leave the disk as it was, if this process vanished.
func (c *runCommand) reportStart(ctx context.Context, vm string) {
	for again := true; again; {
		_, err := c.node().Start(ctx, nodeapi.Start{VM: vm})
		again = err != nil && !errors.Is(err, nodeapi.NoDisk) && retry.Sleep(ctx, lookEvery)
	}
}

// tellNode logs a failure, after which the node ends the tenancy anyway, once it sees that this process has gone.
func (c *runCommand) tellNode(e *env, request nodeapi.Detach) (result nodeapi.Detached, tries int, err error) {
	ctx, cancel := forLastWord(e.ctx)
	defer cancel()
	result, err = overRestart(ctx, e, time.Time{}, func() (nodeapi.Detached, error) {
		tries++
		return c.node().Detach(ctx, request)
	})
	if err != nil && request.Outcome == nodeapi.JobPassed || request.Release && request.Discard && errors.Is(err, nodeapi.NodeDown) {
		err = errors.Join(err, c.node().NotePassed(request.ID))
	}
	if err != nil {
		e.log.Warn("leaving the disk to the node", "vm", request.VM, "err", err)
	}
	return result, tries, err
}

// report tells the node how the job ended, and takes its last word on the job's trouble.
func (c *runCommand) report(e *env, request nodeapi.Detach, trouble *troubleLog) (nodeapi.Detached, error) {
	ctx, cancel := forLastWord(e.ctx)
	defer cancel()
	if request.Outcome == nodeapi.JobFailed { // the detach may fail with the host's disk, and then says nothing of the job's
		_ = trouble.look(ctx, c.node(), request.ID) // the detach notices a node that is away
	}
	result, tries, err := c.tellNode(e, request)
	if request.Outcome == nodeapi.JobFailed {
		trouble.jobFailed(tries > 1 || errors.Is(err, nodeapi.NodeDown))
	}
	trouble.see(result.Disk)
	switch {
	case err != nil:
	case result.Kept != nil:
		if request.Outcome != nodeapi.JobNotStarted { // which gives the disk its former ID back
			trouble.follow(ctx, c.node(), result.Kept, request.ID)
		}
	case !result.Existed && tries == 1: // an earlier try may have ended it
		trouble.follow(ctx, c.node(), nil, request.ID)
	}
	return result, err
}

// overRestart repeats a call while the node is down, for as long as a restart takes or until waitEnds. Until then, a node that has held
// the call for a while has come back, and may restart again.
func overRestart[Out any](ctx context.Context, e *env, waitEnds time.Time, call func() (Out, error)) (Out, error) {
	out, err := call()
	deadline := time.Now().Add(nodeapi.Timeout)
	mayReturn := func() bool {
		return errors.Is(err, nodeapi.NodeDown) && (time.Now().Before(waitEnds) || time.Now().Before(deadline) && !errors.Is(err, nodeapi.ErrGaveUp))
	}
	if mayReturn() {
		e.log.Info("waiting for the node", "at_most", max(nodeapi.Timeout, time.Until(waitEnds).Round(time.Second)), "err", err)
	}
	for mayReturn() && retry.Sleep(ctx, redialEvery) {
		began := time.Now()
		out, err = call()
		if now := time.Now(); now.Sub(began) > time.Second && now.Before(waitEnds) {
			deadline = now.Add(nodeapi.Timeout)
		}
	}
	return out, err
}
