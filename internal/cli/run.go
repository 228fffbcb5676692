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
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// restartTime is how long run waits for a node that is not there, before its command and after it.
const restartTime = 15 * time.Second

// exitStatus ends swarmboot with another program's exit code, and no word of its own.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

type runCommand struct {
	VM string `name:"vm" help:"The VM's name (default: a random one)."`
	diskFlags
	KeepOnFailure bool     `help:"Keep the disk unless the command exits with 0 of its own accord."`
	Command       []string `arg:"" help:"What to run, after --. An argument may begin with {drive}, {uri} or {blockdev}, and {vhost-user} may also follow an equals sign."`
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
	if _, err := exec.LookPath(c.Command[0]); err != nil {
		return wrongValue{err}
	}
	request := nodeapi.Attach{VM: cmp.Or(c.VM, "run-"+strings.ToLower(rand.Text()[:8])), UntilExit: true, KeepOnFailure: c.KeepOnFailure, Pending: c.Resume}
	disk, err := c.attach(e, line, request, func(ctx context.Context, a nodeapi.Attach) (nodeapi.Disk, error) {
		return overRestart(ctx, e, c.node().Attach, a)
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
		c.report(e, disk, nodeapi.JobNotStarted)
		return err
	}
	outcome := nodeapi.JobPassed
	if code != 0 {
		outcome = nodeapi.JobFailed
	}
	ended := c.report(e, disk, outcome)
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
	cmd := exec.Command(c.Command[0], c.Command[1:]...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.Env = append(os.Environ(), "SWARMBOOT_VM_NAME="+disk.VM, "SWARMBOOT_LIBVIRT="+form["libvirt"])
	for name, value := range map[string]string{"uri": form["uri"], "drive": form["qemu"], "blockdev": form["blockdev"], "vhost-user": form["vhost-user"]} {
		cmd.Env = append(cmd.Env, "SWARMBOOT_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))+"="+value)
		for i, argument := range c.Command {
			if rest, found := strings.CutPrefix(argument, "{"+name+"}"); found {
				cmd.Args[i] = value + rest
			}
		}
	}
	for i, argument := range c.Command { // hypervisors take this path inside a list of options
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
func (c *runCommand) report(e *env, disk nodeapi.Disk, outcome nodeapi.Outcome) nodeapi.Detached {
	result, err := overRestart(context.WithoutCancel(e.ctx), e, c.node().Detach, nodeapi.Detach{VM: disk.VM, ID: disk.ID, Outcome: outcome})
	if err != nil {
		e.log.Warn("leaving the disk to the node", "vm", disk.VM, "err", err)
	} else if result.Kept != nil {
		e.log.Info("the disk is kept until detach --discard", "vm", disk.VM, "uri", result.Kept.URI)
	}
	return result
}

// overRestart repeats a call while the node is down.
func overRestart[In, Out any](ctx context.Context, e *env, call func(context.Context, In) (Out, error), in In) (Out, error) {
	out, err := call(ctx, in)
	if errors.Is(err, nodeapi.NodeDown) {
		e.log.Info("waiting for the node", "at_most", restartTime, "err", err)
	}
	for deadline := time.Now().Add(restartTime); errors.Is(err, nodeapi.NodeDown) && time.Now().Before(deadline) && retry.Sleep(ctx, 50*time.Millisecond); {
		out, err = call(ctx, in)
	}
	return out, err
}
