package supervisor

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// keeperClient is Run's side of a keeper.
type keeperClient struct {
	sending sync.Mutex
	orders  *gob.Encoder
	ended   chan ending
}

type ending struct {
	code    int
	signals signalSet
	err     error
}

// startKeeper starts a keeper with cmd's files, folder and environment, and has it start the command.
func startKeeper(cmd *exec.Cmd, group int, hooks Hooks) (*keeperClient, error) {
	if cmd.Err != nil {
		return nil, cmd.Err
	}
	if err := adoptOrphans(); err != nil { // in case the helpers are killed
		return nil, err
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	line := os.NewFile(uintptr(ends[0]), "keeper")
	guard := &exec.Cmd{
		Path: thisProgram, Args: []string{guardName, strconv.Itoa(ends[1])},
		Env: append(cmd.Environ(), oneProcessor), Dir: cmd.Dir, Stdin: cmd.Stdin, Stdout: cmd.Stdout, Stderr: cmd.Stderr,
	}
	// The helpers' end keeps its number. ExtraFiles would displace descriptors that the command is to inherit, such as a tap device.
	_, err = unix.FcntlInt(uintptr(ends[1]), unix.F_SETFD, 0)
	if err == nil {
		err = guard.Start()
	}
	_ = unix.Close(ends[1])
	if err != nil {
		return nil, retry.Later(errors.Join(err, line.Close()))
	}
	c := &keeperClient{orders: gob.NewEncoder(line), ended: make(chan ending, 1)}
	_ = c.orders.Encode(startOrder{cmd.Path, cmd.Args, cmd.Environ(), group, hooks.Timeout}) // if the keeper has died, await finds out
	go func() { c.ended <- c.await(guard, line, hooks) }()
	return c, nil
}

// await returns once both helpers have gone.
func (c *keeperClient) await(guard *exec.Cmd, line *os.File, hooks Hooks) ending {
	defer line.Close()
	id := process.Of(guard.Process.Pid)
	reports := gob.NewDecoder(line)
	start, end := report{}, report{}
	startErr := reports.Decode(&start)
	if startErr == nil && start.Failure == "" {
		hooks.Started()
	}
	endErr := reports.Decode(&end)
	if end.TimedOut {
		end.Code = timedOutCode
		hooks.TimedOut()
	} else if endErr == nil && failIfStopped(end.Code, end.Signals) == 0 {
		hooks.Succeeded(start.Command, end.leftovers)
	}
	c.send(keeperOrder{EndLeftovers: true})
	_, _ = io.Copy(io.Discard, line) // a reset is as good as an end
	guardErr := guard.Wait()
	if guardErr != nil { // both may have been killed
		killDescendants(id.Start, func() bool { return len(descendants(id.Start)) > 0 })
	}
	switch {
	case startErr != nil:
		return ending{err: retry.Later(fmt.Errorf("the job's keeper ended before it started the command: %w", cmp.Or(guardErr, startErr)))}
	case start.Passing:
		return ending{err: retry.Later(errors.New(start.Failure))}
	case start.Failure != "":
		return ending{err: errors.New(start.Failure)}
	case endErr != nil: // the keeper's end has killed the command
		return ending{code: 128 + int(syscall.SIGKILL)}
	}
	return ending{code: end.Code, signals: end.Signals}
}

// leftovers lists the job's processes that still run. If /proc cannot list them, one with no PID stands for them all.
func (r report) leftovers() []process.ID {
	if r.Adopter == 0 {
		return nil
	}
	if !process.ProcIsOurs() {
		return []process.ID{{}}
	}
	return process.ID{PID: r.Adopter}.Descendants()
}

func (c *keeperClient) send(order keeperOrder) {
	c.sending.Lock()
	defer c.sending.Unlock()
	_ = c.orders.Encode(order) // the job may just have ended
}
