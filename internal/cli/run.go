package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"swarmboot/internal/node/hypervisor"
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

// exitStatus ends swarmboot with another program's exit code, and no word of its own.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

type runCommand struct {
	VM string `name:"vm" help:"The VM's name (default: a random one)."`
	diskFlags
	KeepOnFailure bool       `help:"Keep the disk unless the command exits with 0 of its own accord."`
	Command       []verbatim `arg:"" help:"What to run, after --. An argument may begin with {drive}, {uri} or {blockdev}, and {vhost-user} may also follow an equals sign."`
}

// verbatim is an argument with its bytes as they were given. kong would replace those that are not UTF-8.
type verbatim string

// Decode implements kong.MapperValue.
func (v *verbatim) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("argument")
	*v = verbatim(token.String())
	return err
}

// runResult is the last line of the output under --json.
type runResult struct {
	VM       string            `json:"vm"`
	ExitCode int               `json:"exit_code"`
	Trouble  []nodeapi.Trouble `json:"trouble"` // of the whole job, whereas a disk's figures start again with its node
	Disk     *nodeapi.Disk     `json:"disk"`
	Kept     *nodeapi.Disk     `json:"kept,omitempty"`
}

func (c *runCommand) Run(e *env, line *kong.Context) error {
	if _, err := exec.LookPath(string(c.Command[0])); err != nil {
		return wrongValue{err}
	}
	request := nodeapi.Attach{VM: cmp.Or(c.VM, "run-"+strings.ToLower(rand.Text()[:8])), UntilExit: true, KeepOnFailure: c.KeepOnFailure, Pending: c.Resume}
	disk, err := c.attach(e, line, request, func(ctx context.Context, a nodeapi.Attach) (nodeapi.Disk, error) {
		return overRestart(ctx, e, func() (nodeapi.Disk, error) {
			if err := c.node().CheckAge(ctx); err != nil {
				return nodeapi.Disk{}, err
			}
			return c.node().Attach(ctx, a)
		})
	})
	if err != nil {
		return err
	}
	trouble := newTroubleLog(e, disk.VM)
	stopWatching := trouble.watch(c.node(), disk.ID)
	running, stopReporting := context.WithCancel(context.Background())
	code, err := process.Run(e.ctx, c.command(disk), func() {
		if request.Pending {
			go c.reportStart(running, disk.VM)
		}
	})
	stopReporting()
	stopWatching()
	if err != nil {
		c.report(e, disk, nodeapi.JobNotStarted, trouble)
		return err
	}
	outcome := nodeapi.JobPassed
	if code != 0 {
		outcome = nodeapi.JobFailed
	}
	ended := c.report(e, disk, outcome, trouble)
	trouble.see(ended.Disk)
	if e.json {
		fmt.Println() // the command's last line may be unfinished
	}
	err = e.print(runResult{disk.VM, code, trouble.told, cmp.Or(trouble.disk, &disk), ended.Kept}, func(io.Writer) {})
	if code != 0 {
		return exitStatus(code)
	}
	return err
}

// command gives the job its disk. Only the start of an argument or of an option's value is replaced, so that a script's ${uri} stays as it is.
func (c *runCommand) command(disk nodeapi.Disk) *exec.Cmd {
	form := forms(disk)
	var given []string
	for _, argument := range c.Command {
		given = append(given, string(argument))
	}
	cmd := exec.Command(given[0], given[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.Env = append(os.Environ(), "SWARMBOOT_VM_NAME="+disk.VM, "SWARMBOOT_LIBVIRT="+form["libvirt"])
	for name, value := range map[string]string{"uri": form["uri"], "drive": form["qemu"], "blockdev": form["blockdev"], "vhost-user": form["vhost-user"]} {
		cmd.Env = append(cmd.Env, "SWARMBOOT_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+value)
		for i, argument := range given {
			if rest, found := strings.CutPrefix(argument, "{"+name+"}"); found {
				cmd.Args[i] = value + rest
			}
		}
	}
	for i, argument := range given { // hypervisors take this path inside a list of options
		if strings.Contains(argument, "={vhost-user}") {
			cmd.Args[i] = strings.ReplaceAll(argument, "={vhost-user}", "="+hypervisor.OptionValue(disk.VhostUser))
		}
	}
	return cmd
}

// reportStart tries until the node has heard. Until then the node would leave the disk as it was, if this process vanished.
func (c *runCommand) reportStart(ctx context.Context, vm string) {
	for again := true; again; {
		_, err := c.node().Start(ctx, nodeapi.Start{VM: vm})
		again = err != nil && !errors.Is(err, nodeapi.NoDisk) && retry.Sleep(ctx, lookEvery)
	}
}

// report tells the node how the job ended. It only logs a failure: the node ends the tenancy anyway, once it sees that this process has gone.
func (c *runCommand) report(e *env, disk nodeapi.Disk, outcome nodeapi.Outcome, trouble *troubleLog) nodeapi.Detached {
	signalled, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM) // anew: one may have ended the job
	defer stop()
	ctx, cancel := forLastWord(signalled)
	defer cancel()
	if outcome == nodeapi.JobFailed { // the detach may fail with the host's disk, and then says nothing of the job's
		_ = trouble.look(ctx, c.node(), disk.ID) // the detach notices a node that is away
	}
	tries := 0
	result, err := overRestart(ctx, e, func() (nodeapi.Detached, error) {
		tries++
		return c.node().Detach(ctx, nodeapi.Detach{VM: disk.VM, ID: disk.ID, Outcome: outcome})
	})
	if outcome == nodeapi.JobFailed {
		trouble.jobFailed(tries > 1 || errors.Is(err, nodeapi.NodeDown))
	}
	if err != nil && outcome == nodeapi.JobPassed {
		err = errors.Join(err, c.node().NotePassed(disk.ID))
	}
	switch {
	case err != nil:
		e.log.Warn("leaving the disk to the node", "vm", disk.VM, "err", err)
	case result.Kept != nil:
		e.log.Info("the disk is kept until detach --discard", "vm", disk.VM, "uri", result.Kept.URI)
		if outcome != nodeapi.JobNotStarted { // which gives the disk its former ID back
			trouble.follow(ctx, c.node(), result.Kept, disk.ID)
		}
	case !result.Existed && tries == 1: // an earlier try may have ended it
		trouble.follow(ctx, c.node(), nil, disk.ID)
	}
	return result
}

// overRestart repeats a call while the node is down.
func overRestart[Out any](ctx context.Context, e *env, call func() (Out, error)) (Out, error) {
	down := func(err error) bool { return errors.Is(err, nodeapi.NodeDown) && !errors.Is(err, nodeapi.ErrGaveUp) }
	out, err := call()
	if down(err) {
		e.log.Info("waiting for the node", "at_most", nodeapi.Patience, "err", err)
	}
	for deadline := time.Now().Add(nodeapi.Patience); down(err) && time.Now().Before(deadline) && retry.Sleep(ctx, redialEvery); {
		out, err = call()
	}
	return out, err
}
