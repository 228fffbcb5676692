package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/diskpath"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
)

// diskPath is the resolved value of --socket or --file. It is "" without either.
type diskPath string

// of returns the path of one of the VM's disks.
func (p diskPath) of(name string) string {
	if name == "" {
		return string(p)
	}
	return string(p) + "." + name
}

// isAmong reports whether a program's arguments have the path of one of the VM's disks, alone or as an option's value.
func (p diskPath) isAmong(arguments []string, disk nodeapi.Disk) bool {
	text := "," + strings.Join(arguments, ",") + ","
	return p != "" && slices.ContainsFunc(disk.All(), func(d nodeapi.NamedDisk) bool {
		return strings.Contains(text, ","+p.of(d.Name)+",") || strings.Contains(text, "="+hypervisor.OptionValue(p.of(d.Name))+",")
	})
}

// lostFile returns one of the VM's files that is no longer served, or "".
func (p diskPath) lostFile(disk nodeapi.Disk) string {
	for _, d := range disk.All() {
		if (diskpath.File{Path: p.of(d.Name), Socket: d.Socket}).Lost() {
			return p.of(d.Name)
		}
	}
	return ""
}

// isOpen reports whether a process has one of the VM's files open.
func (p diskPath) isOpen(disk nodeapi.Disk) bool {
	return slices.ContainsFunc(disk.All(), func(d nodeapi.NamedDisk) bool { return diskpath.File{Path: p.of(d.Name), Socket: d.Socket}.IsOpen() })
}

func socketsOf(disk *nodeapi.Disk) (sockets []string) {
	if disk != nil {
		for _, d := range disk.All() {
			sockets = append(sockets, d.Socket, d.VhostUser)
		}
	}
	return sockets
}

// checkPath comes before --fresh has deleted anything. A path may lead to the VM's present disk.
func (f *diskFlags) checkPath(e *env, vm, flag string, typed verbatim, fits func(path string) error) (diskPath, error) {
	if typed == "" {
		return "", nil
	}
	resolved, err := diskpath.Resolve(string(typed))
	if err != nil {
		return "", wrongValue{fmt.Errorf("%s: %w", flag, err)}
	}
	present, err := overRestart(e.ctx, e, time.Time{}, func() (*nodeapi.Disk, error) { return f.node().Disk(e.ctx, vm) })
	if err != nil {
		return "", err
	}
	names := []string{""}
	for _, disk := range f.Disk {
		names = append(names, disk.Name)
	}
	if present != nil && !f.Fresh {
		names = append(names, present.Names()...)
		if file, _ := diskpath.FileOf(socketsOf(present)...); file != "" && flag == "--socket" { // Check meets the error too
			return "", wrongValue{fmt.Errorf("--socket: VM %s has the file %s, whose server the disk would then refuse: unmount that file first", vm, file)}
		}
	}
	for _, name := range names {
		path := diskPath(resolved).of(name)
		if err := errors.Join(fits(path), diskpath.Check(path, socketsOf(present)...)); err != nil {
			return "", wrongValue{fmt.Errorf("%s: %w", flag, err)}
		}
	}
	return diskPath(resolved), nil
}

func (f *diskFlags) checkFile(e *env, vm string) (diskPath, error) {
	return f.checkPath(e, vm, "--file", f.File, func(string) error {
		owner, err := f.fileOwner(e.ctx)
		if err != nil {
			return err
		}
		return diskpath.CheckFUSE(owner.UID, owner.GID)
	})
}

// fileOwner has -1 for each ID that --socket-owner does not give.
func (f *diskFlags) fileOwner(ctx context.Context) (*nodeapi.Owner, error) {
	owner, err := lookupOwner(ctx, f.SocketOwner)
	if err != nil {
		return nil, fmt.Errorf("--socket-owner: %w", err)
	}
	return cmp.Or(owner, &nodeapi.Owner{UID: -1, GID: -1}), nil
}

func fitsSocket(path string) error {
	if nodeapi.CheckSocketPath(path) != nil {
		return fmt.Errorf("%s is too long for a socket's address: choose a shorter path", path)
	}
	return nil
}

// link makes the path lead to a fenced disk's NBD or vhost-user sockets, and returns the disk as it is reached through the path.
func (p diskPath) link(ctx context.Context, disk nodeapi.Disk, vhostUser bool) (nodeapi.Disk, error) {
	time.Sleep(process.Tick) // so that whoever finds the link has started after the fence's tick
	linked := disk
	linked.Disks = slices.Clone(disk.Disks)
	for i, d := range disk.All() {
		path, socket := p.of(d.Name), d.Socket
		if vhostUser {
			socket, d.VhostUser = d.VhostUser, path
		} else {
			d.Socket, d.URI = path, nbd.URI(nodeapi.ExportName(disk.VM, d.Name), path)
		}
		if err := diskpath.Link(ctx, path, socket, socketsOf(&disk)...); err != nil {
			return disk, err
		}
		if i == 0 {
			linked.Socket, linked.URI, linked.VhostUser = d.Socket, d.URI, d.VhostUser
		} else {
			linked.Disks[i-1] = d
		}
	}
	return linked, nil
}

// endsWithUs is the argument of a job's own file server.
func endsWithUs() string { return fmt.Sprint("--ends-with=", os.Getpid()) }

func isOwnFileServer(id process.ID) bool { return slices.Contains(id.Arguments(), endsWithUs()) }

// serveFiles starts the processes that serve a VM's disks as files, unless some do already. They end with the disk, or through stop.
func (f *diskFlags) serveFiles(ctx context.Context, path diskPath, disk nodeapi.Disk) (stop func(), _ error) {
	owner, err := f.fileOwner(ctx)
	if err != nil {
		return nil, err
	}
	data, err := filepath.Abs(f.Data)
	if err != nil {
		return nil, err
	}
	server := fileProcess(holdFilesVerb, "--config="+os.DevNull, "--data="+data)
	if f.forJob {
		server.Args = append(server.Args, endsWithUs())
	}
	server.Args = append(server.Args, "--", disk.VM)
	served := true
	for _, d := range disk.All() {
		file := diskpath.File{
			Path: path.of(d.Name), Socket: d.Socket, Size: d.Size, ReadOnly: disk.ReadOnly,
			UID: owner.UID, GID: owner.GID, DelaySeconds: hypervisor.ReconnectSeconds,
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
	return func() { f.awaitSignOff(ctx, path, disk); end() }, nil
}

// awaitSignOff lets the server of a job's closed files hang up on a node that answers. After a restart of the node it must first
// come back, or it would count as a guest that had lost its disk.
func (f *diskFlags) awaitSignOff(ctx context.Context, path diskPath, disk nodeapi.Disk) {
	isListed := func() bool {
		ctx, cancel := context.WithTimeout(ctx, leftoverTimeout)
		defer cancel()
		now, _ := f.node().Disk(ctx, disk.VM) // the job's end waits for a node that is away
		return now != nil && now.Refused == "" && slices.ContainsFunc(now.Processes, func(c clients.Client) bool { return isOwnFileServer(process.Of(c.PID)) })
	}
	for end, again := time.Now().Add(nodeapi.Timeout), true; again; {
		again = isListed() && !path.isOpen(disk) && time.Now().Before(end) && retry.Sleep(ctx, leftoverPoll)
	}
}

// removeFiles takes away the files of a disk that has been deleted or kept, also if their server has died or the host has restarted.
func removeFiles(ctx context.Context, e *env, disk *nodeapi.Disk) {
	err := diskpath.Remove(ctx, socketsOf(disk)...)
	if disk != nil && disk.File != "" {
		for _, d := range disk.All() {
			err = errors.Join(err, diskpath.RemoveMountPoint(ctx, diskPath(disk.File).of(d.Name)))
		}
	}
	if err != nil {
		e.log.Warn("leaving the disk's file to its server", "err", err)
	}
}
