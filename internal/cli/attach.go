package cli

import (
	"fmt"
	"io"

	"swarmboot/internal/config"
	"swarmboot/internal/control"
	"swarmboot/internal/hypervisor"
	"swarmboot/internal/node"
)

type attachCommand struct {
	Image string `arg:"" help:"NAME, or NAME@DIGEST to pin the bytes."`
	VM    string `name:"vm" required:"" help:"The VM's name, which is also the NBD export's."`
	dataFlag
	ReadOnly     bool        `help:"Refuse writes."`
	Size         config.Size `placeholder:"SIZE" help:"Make the disk larger than the image; the rest reads as zeros."`
	OverlayLimit config.Size `placeholder:"SIZE" help:"Fail this guest's writes with ENOSPC once they fill this much of the host's disk."`
	SocketOwner  string      `placeholder:"USER[:GROUP]" help:"Who may open the disk's socket (default: the node's user)."`
	Resume       bool        `xor:"old" help:"Go on with the VM's disk, although it has been written to or kept."`
	Fresh        bool        `xor:"old" help:"If the VM has a disk, delete it and make a clean one."`
	Format       string      `enum:"uri,qemu,libvirt,json" default:"uri" help:"What to print: ${enum}."`
}

func (c *attachCommand) Run(e *env) error {
	owner, err := lookupOwner(e.ctx, c.SocketOwner)
	if err != nil {
		return wrongValue{fmt.Errorf("--socket-owner: %w", err)}
	}
	if err := node.CheckSize(int64(c.Size)); err != nil {
		return wrongValue{fmt.Errorf("--size: %w", err)}
	}
	disk, err := c.node().Attach(e.ctx, control.Attach{
		VM: c.VM, Image: c.Image, ReadOnly: c.ReadOnly, Size: int64(c.Size), OverlayLimit: int64(c.OverlayLimit), Owner: owner,
		Resume: c.Resume, Fresh: c.Fresh,
	})
	if err != nil {
		return err
	}
	if folder := barrier(disk.Socket, owner); folder != "" {
		e.log.Warn("the socket's owner may be unable to pass through a folder on the way to it: use chmod o+x", "folder", folder)
	}
	export := hypervisor.Export{Name: disk.VM, Socket: disk.Socket, ReadOnly: disk.ReadOnly}
	result := struct {
		control.Disk
		Blockdev hypervisor.Blockdev `json:"blockdev"`
		Device   hypervisor.Device   `json:"device"`
	}{disk, export.Blockdev(), export.Device()}
	e.json = e.json || c.Format == "json"
	return e.print(result, func(w io.Writer) {
		switch c.Format {
		case "qemu":
			fmt.Fprintln(w, export.QEMU())
		case "libvirt":
			fmt.Fprintln(w, export.Libvirt())
		default:
			fmt.Fprintln(w, disk.URI)
		}
	})
}
