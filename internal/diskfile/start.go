package diskfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// endsWithUs is the argument of a job's own file server.
func endsWithUs() string { return fmt.Sprint("--ends-with=", os.Getpid()) }

// IsOwnServer reports whether a process serves files that end with this one.
func IsOwnServer(id process.ID) bool { return slices.Contains(id.Arguments(), endsWithUs()) }

// Mounts are a VM's disks as files.
type Mounts struct {
	Data           string // the node's folder
	Disk           nodeapi.Disk
	Path           Path
	Except         []string      // the names of disks that get no file, so that their sockets take writes
	Owner          nodeapi.Owner // with -1 for each ID that is the caller's own
	EndsWithCaller bool
}

func (m Mounts) files() (files []File) {
	for _, d := range m.Disk.All() {
		if !slices.Contains(m.Except, d.Name) {
			files = append(files, File{
				Path: m.Path.Of(d.Name), Socket: d.Socket, Size: d.Size, ReadOnly: m.Disk.ReadOnly,
				UID: m.Owner.UID, GID: m.Owner.GID, DelaySeconds: hypervisor.ReconnectSeconds,
			})
		}
	}
	return files
}

// CheckWhole says why the disks may lack writes that were meant for their files.
func (m Mounts) CheckWhole() error {
	for _, file := range m.files() {
		if err := file.checkWhole(); err != nil {
			return err
		}
	}
	return nil
}

// exitRetry is the holder's exit code for a failure that may pass, as it is any command's.
const exitRetry = 75

// signOffTimeout limits each look at a node that a server may have yet to leave.
const signOffTimeout, signOffPoll = 2 * time.Second, 20 * time.Millisecond

// Serve starts the processes that serve those of the files that have none. They end with the disk, or through stop.
func (m Mounts) Serve(ctx context.Context) (stop func(), _ error) {
	data, err := filepath.Abs(m.Data)
	if err != nil {
		return nil, err
	}
	server := fileProcess(holderVerb, "--config="+os.DevNull, "--data="+data)
	if m.EndsWithCaller {
		server.Args = append(server.Args, endsWithUs())
	}
	unserved := slices.DeleteFunc(m.files(), File.Served)
	if len(unserved) == 0 {
		return func() {}, nil
	}
	server.Args = append(server.Args, "--", m.Disk.VM)
	for _, file := range unserved {
		server.Args = append(server.Args, file.String())
	}
	_, end, err := startDetached(server)
	if err != nil {
		return nil, fmt.Errorf("serving the disk as a file: %w", err)
	}
	return func() { m.awaitSignOff(ctx); end() }, nil
}

// startDetached starts a process in a session of its own, and returns what that has printed before it called sayReady.
func startDetached(cmd *exec.Cmd) (said string, end func(), _ error) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return "", nil, err
	}
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		return "", nil, err
	}
	end = func() { _, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM), cmd.Wait() } // they may have ended with the disk
	all, _ := io.ReadAll(output)                                                        // a failure cuts the last word off
	said, ready := strings.CutSuffix(string(all), filesReady)
	if ready {
		return said, end, nil
	}
	end()
	err = errors.New(strings.TrimSpace(said))
	if cmd.ProcessState.ExitCode() == exitRetry {
		err = retry.Later(err)
	}
	return "", nil, err
}

// awaitSignOff lets the server of a job's closed files hang up on a node that answers. After a restart of the node it must first
// come back, or it would count as a guest that had lost its disk.
func (m Mounts) awaitSignOff(ctx context.Context) {
	isListed := func() bool {
		ctx, cancel := context.WithTimeout(ctx, signOffTimeout)
		defer cancel()
		now, _ := (nodeapi.Client{Data: m.Data}).Disk(ctx, m.Disk.VM) // the job's end waits for a node that is away
		return now != nil && now.Refused == "" && slices.ContainsFunc(now.Processes, func(c clients.Client) bool { return IsOwnServer(process.Of(c.PID)) })
	}
	for end, again := time.Now().Add(nodeapi.Timeout), true; again; {
		again = isListed() && !m.Path.IsOpen(m.Disk) && time.Now().Before(end) && retry.Sleep(ctx, signOffPoll)
	}
}
