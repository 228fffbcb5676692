package diskfile

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
)

// Path is the resolved value of --socket or --file. It is "" without either.
type Path string

// Of returns the path of one of the VM's disks.
func (p Path) Of(name string) string {
	if name == "" {
		return string(p)
	}
	return string(p) + "." + name
}

// IsAmong reports whether a program's arguments have the path of one of the VM's disks, alone or as an option's value.
func (p Path) IsAmong(arguments []string, disk nodeapi.Disk) bool {
	text := "," + strings.Join(arguments, ",") + ","
	return p != "" && slices.ContainsFunc(disk.All(), func(d nodeapi.NamedDisk) bool {
		return strings.Contains(text, ","+p.Of(d.Name)+",") || strings.Contains(text, "="+hypervisor.OptionValue(p.Of(d.Name))+",")
	})
}

// PathOf returns the path at which any of a VM's disks are mounted, or "".
func PathOf(disk nodeapi.Disk) Path {
	all, _ := mounts() // Check meets the error too
	for _, d := range disk.All() {
		if i := slices.IndexFunc(all, func(mount *mountinfo.Info) bool { return mount.Source == d.Socket }); i >= 0 {
			return Path(strings.TrimSuffix(all[i].Mountpoint, Path("").Of(d.Name)))
		}
	}
	return ""
}

// IsOpen reports whether a process has one of the VM's files open.
func (p Path) IsOpen(disk nodeapi.Disk) bool {
	return slices.ContainsFunc(disk.All(), func(d nodeapi.NamedDisk) bool { return File{Path: p.Of(d.Name), Socket: d.Socket}.IsOpen() })
}

// SocketsOf returns all sockets of a VM, which may be nil.
func SocketsOf(disk *nodeapi.Disk) (sockets []string) {
	if disk != nil {
		for _, d := range disk.All() {
			sockets = append(sockets, d.Socket, d.VhostUser)
		}
	}
	return sockets
}

// Link makes the path lead to a fenced disk's NBD or vhost-user sockets, and returns the disk as it is reached through the path.
func (p Path) Link(ctx context.Context, disk nodeapi.Disk, vhostUser bool) (nodeapi.Disk, error) {
	time.Sleep(process.Tick) // so that whoever finds the link has started after the fence's tick
	linked := disk
	linked.Disks = slices.Clone(disk.Disks)
	for i, d := range disk.All() {
		path, socket := p.Of(d.Name), d.Socket
		if vhostUser {
			socket, d.VhostUser = d.VhostUser, path
		} else {
			d.Socket, d.URI = path, nbd.URI(nodeapi.ExportName(disk.VM, d.Name), path)
		}
		if err := link(ctx, path, socket, SocketsOf(&disk)...); err != nil {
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

// Check refuses a path that is not free for a VM's disks of these names. It may lead to the VM's present disk, which may be nil.
func (p Path) Check(names []string, present *nodeapi.Disk, fits func(path string) error) error {
	for _, name := range names {
		if err := errors.Join(fits(p.Of(name)), Check(p.Of(name), SocketsOf(present)...)); err != nil {
			return err
		}
	}
	return nil
}

// RemoveFiles takes away the files of a disk that has been deleted or kept, also if their server has died or the host has restarted.
func RemoveFiles(ctx context.Context, disk *nodeapi.Disk) error {
	err := Remove(ctx, SocketsOf(disk)...)
	if disk != nil && disk.File != "" {
		for _, d := range disk.All() {
			err = errors.Join(err, RemoveMountPoint(ctx, Path(disk.File).Of(d.Name)))
		}
	}
	return err
}
