package process

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// keeperClient is Run's side of a keeper.
type keeperClient struct {
	orders *gob.Encoder
	ended  chan ending
}

type ending struct {
	code int
	err  error
}

// startKeeper starts a keeper with cmd's files, folder and environment, and has it start the command.
func startKeeper(cmd *exec.Cmd) (*keeperClient, error) {
	if cmd.Err != nil {
		return nil, cmd.Err
	}
	if err := adoptOrphans(); err != nil { // in case the keeper is killed
		return nil, err
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	line := os.NewFile(uintptr(ends[0]), "keeper")
	keeper := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{keeperName, strconv.Itoa(ends[1])},
		Env: cmd.Env, Dir: cmd.Dir, Stdin: cmd.Stdin, Stdout: cmd.Stdout, Stderr: cmd.Stderr,
	}
	// The keeper's end keeps its number. ExtraFiles would displace descriptors that the command is to inherit, such as a tap device.
	_, err = unix.FcntlInt(uintptr(ends[1]), unix.F_SETFD, 0)
	if err == nil {
		err = keeper.Start()
	}
	_ = unix.Close(ends[1])
	if err != nil {
		return nil, errors.Join(err, line.Close())
	}
	k := &keeperClient{orders: gob.NewEncoder(line), ended: make(chan ending, 1)}
	_ = k.orders.Encode(startOrder{cmd.Path, cmd.Args}) // if the keeper has died, await finds out
	go func() { k.ended <- await(keeper, line) }()
	return k, nil
}

func await(keeper *exec.Cmd, line *os.File) ending {
	defer line.Close()
	id := Of(keeper.Process.Pid)
	failure, _ := io.ReadAll(line) // a reset is as good as an end
	if err := keeper.Wait(); keeper.ProcessState == nil {
		return ending{err: err}
	}
	if len(failure) > 0 {
		return ending{err: errors.New(string(failure))}
	}
	status := keeper.ProcessState.Sys().(syscall.WaitStatus)
	if status.Signaled() {
		killDescendants(id.Start, func() bool { return len(descendants(id.Start)) > 0 })
	}
	return ending{code: exitCode(status)}
}

// pass hands on signals, of which the whole process group got some.
func (k *keeperClient) pass(signals, groupGot signalSet) {
	for _, s := range passedOn {
		if signals.has(s) {
			_ = k.orders.Encode(signalOrder{s, groupGot.has(s)}) // the job may just have ended
		}
	}
}
