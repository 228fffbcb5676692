package diskfile

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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

// Mounts says how a VM's disks are served as files.
type Mounts struct {
	Data           string        // the node's folder
	Owner          nodeapi.Owner // with -1 for each ID that is the caller's own
	EndsWithCaller bool
}

// signOffTimeout limits each look at a node that a server may have yet to leave.
const signOffTimeout, signOffPoll = 2 * time.Second, 20 * time.Millisecond

// Start starts the processes that serve a VM's disks as files, unless some do already. They end with the disk, or through stop.
func (m Mounts) Start(ctx context.Context, path Path, disk nodeapi.Disk) (stop func(), _ error) {
	data, err := filepath.Abs(m.Data)
	if err != nil {
		return nil, err
	}
	server := fileProcess(holderVerb, "--config="+os.DevNull, "--data="+data)
	if m.EndsWithCaller {
		server.Args = append(server.Args, endsWithUs())
	}
	server.Args = append(server.Args, "--", disk.VM)
	served := true
	for _, d := range disk.All() {
		file := File{
			Path: path.Of(d.Name), Socket: d.Socket, Size: d.Size, ReadOnly: disk.ReadOnly,
			UID: m.Owner.UID, GID: m.Owner.GID, DelaySeconds: hypervisor.ReconnectSeconds,
		}
		server.Args, served = append(server.Args, file.String()), served && file.Served()
	}
	if served {
		return func() {}, nil
	}
	server.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output, err := server.StdoutPipe()
	if err != nil {
		return nil, err
	}
	server.Stderr = server.Stdout
	if err := server.Start(); err != nil {
		return nil, err
	}
	end := func() { _, _ = syscall.Kill(-server.Process.Pid, syscall.SIGTERM), server.Wait() } // they may have ended with the disk
	said, _ := io.ReadAll(output)                                                              // a failure cuts the last word off
	if !bytes.HasSuffix(said, []byte(filesReady)) {
		end()
		return nil, fmt.Errorf("serving the disk as a file: %s", bytes.TrimSpace(said))
	}
	return func() { m.awaitSignOff(ctx, path, disk); end() }, nil
}

// awaitSignOff lets the server of a job's closed files hang up on a node that answers. After a restart of the node it must first
// come back, or it would count as a guest that had lost its disk.
func (m Mounts) awaitSignOff(ctx context.Context, path Path, disk nodeapi.Disk) {
	isListed := func() bool {
		ctx, cancel := context.WithTimeout(ctx, signOffTimeout)
		defer cancel()
		now, _ := (nodeapi.Client{Data: m.Data}).Disk(ctx, disk.VM) // the job's end waits for a node that is away
		return now != nil && now.Refused == "" && slices.ContainsFunc(now.Processes, func(c clients.Client) bool { return IsOwnServer(process.Of(c.PID)) })
	}
	for end, again := time.Now().Add(nodeapi.Timeout), true; again; {
		again = isListed() && !path.IsOpen(disk) && time.Now().Before(end) && retry.Sleep(ctx, signOffPoll)
	}
}
