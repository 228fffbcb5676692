package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sys/unix"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/source"
	"swarmboot/internal/job/supervisor"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

const (
	// leftoverPatience is how long a builder's leftovers must leave its files alone before they are ended.
	leftoverPatience = 5 * time.Second
	leftoverPoll     = 20 * time.Millisecond
)

// A builder is the command that writes the files of a publish.
type builder struct {
	*env
	args  []string
	files []string // the disk's, and then the parts'

	succeeded bool
}

// Validate refuses a builder that does not follow --, so that a second file's name is never run by mistake.
func (c *publishCommand) Validate(line *kong.Context) error {
	if len(c.Builder) > 0 && line.Args[len(line.Args)-len(c.Builder)-1] != "--" {
		return fmt.Errorf("it takes one image, and a command that builds it comes last, after --: unexpected argument %s", c.Builder[0])
	}
	return c.releaseFlags.Validate(line)
}

func newBuilder(e *env, command []verbatim, input publish.Config) (*builder, error) {
	b := &builder{env: e, args: jobCommand(command).parsed().Args, files: []string{input.Path}}
	for _, part := range input.Parts {
		b.files = append(b.files, part.Path)
	}
	_, err := exec.LookPath(b.args[0])
	if err := cmp.Or(err, input.CheckBuildable()); err != nil {
		return nil, wrongValue{err}
	}
	return b, nil
}

// run returns nil only if the command has exited with 0, and nothing that it started can still write the files.
// Standard output is kept for the result, so the command writes to standard error.
func (b *builder) run(ctx context.Context) error {
	cmd := exec.Command(b.args[0], b.args[1:]...) //nolint:noctx // the supervisor passes signals on, and ends it if we are killed
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stderr, os.Stderr
	before := b.states()
	var left []source.State // as the command and the leftovers that were waited for left the files
	var unfinished error
	code, err := supervisor.Run(ctx, cmd, supervisor.Hooks{
		Started:   func() {},
		Succeeded: func(pid int, leftovers func() []process.ID) { left, unfinished = b.awaitLeftovers(ctx, pid, leftovers) },
	})
	after := b.states()
	switch {
	case err != nil:
		return err
	case code != 0:
		return fmt.Errorf("%s ended with status %d, so nothing is published", b.args[0], code)
	case slices.Contains(after, source.State{}):
		return fmt.Errorf("%s exited with 0, but there is no %s", b.args[0], b.files[slices.Index(after, source.State{})])
	case unfinished != nil || !slices.Equal(after, left):
		return fmt.Errorf("%s exited while a process that it had started was still at work on %s, so nothing is published; it must wait for that process",
			b.args[0], strings.Join(b.files, " or "))
	}
	for i, file := range b.files {
		if after[i] == before[i] {
			b.remark("%s has left %s as it was", b.args[0], file)
		}
	}
	b.succeeded = true
	return nil
}

func (b *builder) states() (states []source.State) {
	for _, file := range b.files {
		states = append(states, source.StateOf(file))
	}
	return states
}

func (b *builder) refuseWriters() (err error) {
	for _, file := range b.files {
		err = cmp.Or(err, source.RefuseWriters(file))
	}
	return err
}

// awaitLeftovers waits for the processes that the command left behind, as long as they may be writing the files. The rest are
// about to be ended, which must not cut a write short.
func (b *builder) awaitLeftovers(ctx context.Context, pid int, leftovers func() []process.ID) ([]source.State, error) {
	state, since := b.states(), time.Now()
	for {
		running := slices.DeleteFunc(leftovers(), process.ID.Dying)
		if now := b.states(); !slices.Equal(now, state) {
			state, since = now, time.Now()
		}
		switch {
		case len(running) == 0:
			return state, nil
		case time.Since(since) > leftoverPatience && slices.ContainsFunc(running, func(id process.ID) bool { return isBackgroundJob(id, pid) }):
			return state, errors.New("a background job has not ended")
		case time.Since(since) > leftoverPatience:
			b.log.Warn("the builder has left processes behind, which held up the publish and are ended now", "count", len(running), "first", running[0].Name())
			return state, b.refuseWriters()
		case !retry.Sleep(ctx, leftoverPoll):
			return state, ctx.Err()
		}
	}
}

// isBackgroundJob tells a part of the build, which may write however long it has been quiet, from an agent or a daemon.
// Those leave the builder's session, which is ours unless the builder has begun one. In doubt it is the first, since a refusal spends no name.
func isBackgroundJob(leftover process.ID, builderPID int) bool {
	ours, _ := unix.Getsid(0) // which cannot fail
	theirs, err := unix.Getsid(leftover.PID)
	return err != nil || theirs == ours || theirs == builderPID
}

// advise spares the user a second build.
func (b *builder) advise(err error) error {
	if b.succeeded && retry.Worthwhile(err) {
		return fmt.Errorf("%w; %s is built, so leave out the builder when you repeat the command", err, b.files[0])
	}
	return err
}
