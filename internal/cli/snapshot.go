package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/job"
	"swarmboot/internal/node/commit"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/snapshot"
	"swarmboot/internal/upload"
)

type snapshotCommand struct {
	VM string `name:"vm" help:"The VM's name (default: a random one)."`
	diskFlags
	releaseFlags
	Ready   string        `required:"" env:"-" config:"table" placeholder:"COMMAND" help:"A shell command that succeeds once the guest is worth saving. It runs on this host, again and again until then."`
	Timeout time.Duration `env:"SWARMBOOT_SNAPSHOT_TIMEOUT" config:"table" default:"10m" placeholder:"DURATION" help:"Publish nothing and exit 124 unless the guest is saved within this time; 0 is never (default: ${default})."`
	Parent  string        `placeholder:"NAME" help:"The image whose starts predict this one's (default: the snapshot that it shares most with)."`
	// Warm is as for publish. See journal/filling-hosts.md.
	Warm bool `help:"With --to: have every host fetch its share meanwhile, and move the tags and return only when every rack holds the image."`
	// KeepOnFailure is as for run. See journal/disks-that-end.md.
	KeepOnFailure bool       `help:"Keep the disk if the command fails."`
	Command       jobCommand `arg:"" help:"The QEMU command that boots the guest, after --, with {drive} and the other placeholders of run."`
}

func (c *snapshotCommand) Run(e *env, line *kong.Context) error {
	e, stop := e.untilCancelled(e.ctx)
	defer stop()
	run := &runCommand{VM: c.VM, diskFlags: c.diskFlags, KeepOnFailure: c.KeepOnFailure, Timeout: c.Timeout, Command: c.Command}
	if err := cmp.Or(checkFlagsComeFirst(line), c.Command.check(), run.checkDisks()); err != nil {
		return err
	} else if err := c.checkRelease(e.ctx); err != nil {
		return err
	}
	request := nodeapi.Attach{VM: run.nameVM("snapshot"), KeepOnFailure: c.KeepOnFailure}
	return run.withJob(e, line, request, nil, func(j *job.Job) error { return c.save(e, j) })
}

// checkRelease refuses before the boot what would be refused after it. No two boots leave the same memory, so a name serves only once.
func (c *snapshotCommand) checkRelease(ctx context.Context) error {
	if c.Warm && len(c.To) == 0 {
		return errWarmNeedsOrigins
	} else if _, err := c.least(); err != nil {
		return err
	} else if err := store.CheckName(c.Name); err != nil {
		return wrongValue{err}
	} else if len(c.To) == 0 {
		return nil
	}
	client, err := c.connect(c.Warm)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, remarkAfter)
	defer cancel()
	bound, err := client.LookUp(ctx, c.To[0], c.Name)
	switch {
	case err == nil:
		return store.Taken(bound)
	case errors.Is(err, store.ErrRemoved):
		return err
	}
	return nil // the publish meets any other failure, and may find another origin
}

// save runs the job, and publishes what it leaves.
func (c *snapshotCommand) save(e *env, j *job.Job) error {
	var revision string // of the disk, when the guest stopped
	save := &snapshot.Save{
		Ready: c.Ready, Parts: j.Disk.Share, Disks: snapshotDisks(j), Log: e.log,
		Stopped: func(ctx context.Context) error {
			disk, err := diskNow(ctx, e, j)
			if err == nil {
				revision = disk.Revision
			}
			return err
		},
	}
	defer save.Close()
	parts, err := inheritedParts(j.Disk)
	var escort *snapshot.Escort
	var verdict job.Verdict
	if err == nil {
		escort, err = save.Escort()
	}
	if err == nil {
		j.Escort = c.forSocketOwner(e, escort)
		verdict, err = j.Run(e.ctx)
	}
	if err != nil {
		j.Abandon()
		return err
	}
	if save.OnConsole {
		fmt.Println() // the result needs a line of its own
	}
	saved, unsaved := save.Paths()
	for name, path := range saved {
		parts = append(parts, publish.PartFile{Name: name, Path: path})
	}
	if verdict.Code == 0 {
		if cause := cmp.Or(verdict.Overruled, unsaved, withoutAdvice(j.CheckWhole())); cause != nil {
			verdict.Overruled = fmt.Errorf("nothing is published: %w", cause)
		} else {
			verdict.Overruled = c.publishSaved(e, j, revision, parts)
		}
	}
	ended := j.End(e.ctx, verdict)
	switch {
	case verdict.Code == 0:
		return verdict.Overruled
	case verdict.TimedOut:
		e.stderr.fail(fmt.Errorf("nothing is published: %w%s", j.TimeoutError(ended), save.LastTry()))
	default:
		e.stderr.fail(fmt.Errorf("nothing is published: %w", cmp.Or(unsaved, fmt.Errorf("the command exited with %d", verdict.Code))))
	}
	return exitStatus(verdict.Code)
}

// withoutAdvice leaves out the way to commit an incomplete disk, which no snapshot can take.
func withoutAdvice(err error) error {
	if errors.Is(err, nodeapi.Incomplete) {
		cause, _, _ := strings.Cut(err.Error(), "; `commit")
		return errors.New(cause)
	}
	return err
}

// inheritedParts are those of the image that boots, such as a kernel, so that the same command finds them in the snapshot.
func inheritedParts(disk nodeapi.Disk) (parts []publish.PartFile, _ error) {
	all := []publish.PartFile{{Name: snapshot.MemoryPart}, {Name: snapshot.StatePart}, {Name: snapshot.DescriptionPart}}
	for _, part := range disk.Parts {
		switch {
		case snapshot.IsOwnPart(part.Name) && isSnapshot(disk): // the new ones take their place
		case snapshot.IsOwnPart(part.Name):
			return nil, wrongValue{fmt.Errorf("the image has a part named %s, which a snapshot needs for the guest: publish it under another name", part.Name)}
		case part.Path == "":
			return nil, fmt.Errorf("the snapshot needs the image's part %s, which has no file", part.Name)
		default:
			parts = append(parts, publish.PartFile{Name: part.Name, Path: part.Path})
		}
	}
	return parts, publish.CheckParts(append(all, parts...))
}

// publishSaved publishes the job's disk with the parts, if it still has that revision. It comes before the job's end, which reopens the disk.
func (c *snapshotCommand) publishSaved(e *env, j *job.Job, revision string, parts []publish.PartFile) error {
	for _, name := range j.Disk.Names() {
		changes, err := j.Node.Changes(e.ctx, nodeapi.Compare{VM: j.Disk.VM, ID: j.Disk.ID, Disk: name})
		if err == nil && changes.Written == nil {
			err = fmt.Errorf("the node is too old to say whether the disk %s has been written to: restart it with this release", name)
		} else if err == nil && *changes.Written {
			err = snapshot.FurtherDiskWritten(name)
		}
		if err != nil {
			return fmt.Errorf("nothing is published: %w", withoutAdvice(err))
		}
	}
	patch, release, err := commit.Open(e.ctx, j.Node, nodeapi.Compare{VM: j.Disk.VM, ID: j.Disk.ID}, e.log)
	if err != nil {
		return fmt.Errorf("nothing is published: %w", withoutAdvice(err))
	}
	defer release()
	// The patch confirms that the disk stays as it was when it was opened, and no revision ever comes back.
	if disk, err := diskNow(e.ctx, e, j); err != nil {
		return err
	} else if disk.Revision != revision {
		return retry.Later(errors.New("nothing is published: since the guest was saved, the command has written to its disk or the node has restarted"))
	}
	e.log.Warn("a snapshot holds whatever secrets were in the guest's memory, and anyone who may read the image can read them")
	patch.Release = true
	audience := originapi.Followers
	if c.Warm {
		audience = originapi.Everyone
	}
	return c.publish(e, publish.Config{Patch: patch, Parts: parts, Parent: c.Parent}, upload.Options{Audience: audience})
}
