package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"swarmboot/internal/job/supervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// Commit makes an image of a job's disk.
type Commit struct {
	Name string
	// Publish commits the disk that has this ID. The node refuses an incomplete one, unless the commit is that of a failed job.
	Publish func(ctx context.Context, id string) error
}

// Ending is what became of a job's disk.
type Ending struct {
	Disk      *nodeapi.Disk     // as last seen
	Trouble   []nodeapi.Trouble // of the whole job, whereas a disk's figures start again with its node
	Kept      *nodeapi.Disk
	Committed string // the new image's name
	CommitErr error
}

// Abandon gives back the disk of a job whose command has not started.
func (j *Job) Abandon() {
	ctx, stop := supervisor.UntilStopped(context.Background())
	defer stop()
	j.end(ctx, nodeapi.JobNotStarted, Commit{}, j.KeepOnFailure)
}

// End gives the disk back, and commits it if the verdict calls for that.
func (j *Job) End(ctx context.Context, verdict Verdict) Ending {
	switch {
	case verdict.Code == 0 && verdict.Overruled == nil:
		return j.end(ctx, nodeapi.JobPassed, j.Commits[nodeapi.JobPassed], false)
	case errors.Is(verdict.Overruled, errNoVerdict):
		// The node has had its time. A retry needs the names of both commits, and the disk may be worth committing by hand.
		over, cancel := context.WithCancel(ctx)
		cancel()
		_, wanted := j.Commits[nodeapi.JobPassed]
		return j.end(over, nodeapi.JobFailed, Commit{}, wanted || j.KeepOnFailure)
	}
	ctx, stop := supervisor.UntilStopped(context.Background()) // a signal may have ended the job, so only another cuts its end short
	defer stop()
	return j.end(ctx, nodeapi.JobFailed, j.Commits[nodeapi.JobFailed], j.KeepOnFailure)
}

// end takes keep for whether a disk that the job holds for a commit is to outlast that.
func (j *Job) end(ctx context.Context, outcome nodeapi.Outcome, commit Commit, keep bool) (end Ending) {
	disk, trouble := j.Disk, j.troubleLog()
	request := nodeapi.Detach{VM: disk.VM, ID: disk.ID, Outcome: outcome}
	if commit.Publish != nil && outcome == nodeapi.JobPassed {
		request.Outcome, request.Keep = "", true
	}
	detached, err := j.report(ctx, request)
	end.Kept = detached.Kept
	if commit.Publish != nil {
		if err == nil {
			err = j.commitKept(ctx, commit, end.Kept, outcome)
		}
		if err == nil {
			end.Committed = commit.Name
		} else {
			end.CommitErr = fmt.Errorf("committing the disk of VM %s as %s: %w", disk.VM, commit.Name, err)
		}
	}
	if len(j.Commits) > 0 && end.Kept != nil && end.Kept.ID == disk.ID {
		wanted := keep || end.CommitErr != nil
		released, _, err := j.tellNode(ctx, nodeapi.Detach{VM: disk.VM, ID: disk.ID, Release: true, Discard: !wanted})
		if err == nil {
			end.Kept = released.Kept
		}
	}
	if end.Kept != nil {
		j.Log.Info("the disk is kept until detach --discard", "vm", disk.VM, "uri", end.Kept.URI)
	}
	end.Disk, end.Trouble = cmp.Or(trouble.disk, &disk), trouble.told
	return end
}

// commitKept publishes the disk that the job has left, unless ctx has ended. That of a job that passed needs the node's
// word that it is whole, and no trouble that only this process has seen.
func (j *Job) commitKept(ctx context.Context, commit Commit, kept *nodeapi.Disk, outcome nodeapi.Outcome) error {
	seen := j.trouble.told
	if kept == nil {
		return cmp.Or(nodeapi.CheckWhole(seen), errors.New("the node did not hand over the job's disk"))
	}
	if ctx.Err() != nil {
		return retry.Later(fmt.Errorf("the job was cancelled: %w", context.Cause(ctx)))
	}
	if err := nodeapi.CheckWhole(seen); err != nil && outcome == nodeapi.JobPassed {
		return err
	}
	_, err := nodeapi.OverRestart(ctx, j.Log, time.Time{}, func() (struct{}, error) { return struct{}{}, commit.Publish(ctx, kept.ID) })
	return err
}

// tellNode logs a failure, after which the node ends the tenancy anyway, once it sees that this process has gone.
func (j *Job) tellNode(ctx context.Context, request nodeapi.Detach) (result nodeapi.Detached, tries int, err error) {
	ctx, cancel := nodeapi.ForLastWord(ctx)
	defer cancel()
	result, err = nodeapi.OverRestart(ctx, j.Log, time.Time{}, func() (nodeapi.Detached, error) {
		tries++
		return j.Node.Detach(ctx, request)
	})
	if err != nil && request.Outcome == nodeapi.JobPassed || request.Release && request.Discard && errors.Is(err, nodeapi.NodeDown) {
		err = errors.Join(err, j.Node.NotePassed(request.ID))
	}
	if err != nil {
		j.Log.Warn("leaving the disk to the node", "vm", request.VM, "err", err)
	}
	return result, tries, err
}

// report tells the node how the job ended, and takes its last word on the job's trouble.
func (j *Job) report(signalled context.Context, request nodeapi.Detach) (nodeapi.Detached, error) {
	ctx, cancel := nodeapi.ForLastWord(signalled)
	defer cancel()
	trouble := j.trouble
	if request.Outcome == nodeapi.JobFailed { // the detach may fail with the host's disk, and then says nothing of the job's
		trouble.look(ctx, j.Node, request.ID) // the detach notices a node that is away
	}
	result, tries, err := j.tellNode(signalled, request)
	if request.Outcome == nodeapi.JobFailed {
		trouble.jobFailed(tries > 1 || errors.Is(err, nodeapi.NodeDown))
	}
	trouble.see(result.Disk)
	trouble.sumUpStall()
	switch {
	case err != nil:
	case result.Kept != nil:
		if request.Outcome != nodeapi.JobNotStarted { // which gives the disk its former ID back
			trouble.follow(ctx, j.Node, result.Kept, request.ID)
		}
	case !result.Existed && tries == 1: // an earlier try may have ended it
		trouble.follow(ctx, j.Node, nil, request.ID)
	}
	return result, err
}
