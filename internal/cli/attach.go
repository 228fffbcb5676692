package cli

import (
	"fmt"
	"io"
	"os/user"
	"strconv"
	"strings"

	"swarmboot/internal/config"
	"swarmboot/internal/control"
	"swarmboot/internal/hypervisor"
)

type attachCommand struct {
	Image string `arg:"" help:"NAME, or NAME@DIGEST to pin the bytes."`
	VM    string `name:"vm" required:"" help:"The VM's name, which is also the NBD export's."`
	dataFlag
	ReadOnly     bool        `help:"Refuse writes."`
	Size         config.Size `placeholder:"SIZE" help:"Make the disk larger than the image; the rest reads as zeros."`
	OverlayLimit config.Size `placeholder:"SIZE" help:"Fail this guest's writes with ENOSPC once they fill this much of the host's disk."`
	SocketOwner  string      `placeholder:"USER[:GROUP]" help:"Who may open the disk's socket (default: the node's user)."`
	Format       string      `enum:"uri,qemu,libvirt,json" default:"uri" help:"What to print: ${enum}."`
}

func (c *attachCommand) Run(e *env) error {
	owner, err := lookupOwner(c.SocketOwner)
	if err != nil {
		return fmt.Errorf("--socket-owner: %w", err)
	}
	disk, err := c.node().Attach(e.ctx, control.Attach{
		VM: c.VM, Image: c.Image, ReadOnly: c.ReadOnly, Size: int64(c.Size), OverlayLimit: int64(c.OverlayLimit), Owner: owner,
	})
	if err != nil {
		return err
	}
	export := hypervisor.Export{Name: disk.VM, Socket: disk.Socket, ReadOnly: disk.ReadOnly}
	result := struct {
		control.Disk
		Blockdev hypervisor.Blockdev `json:"blockdev"`
	}{disk, export.Blockdev()}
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

// lookupOwner reads USER, USER:GROUP or :GROUP, each a name or a number, as chown does.
func lookupOwner(text string) (*control.Owner, error) {
	if text == "" {
		return nil, nil
	}
	userName, groupName, _ := strings.Cut(text, ":")
	uid, err := lookupID(userName, user.Lookup, func(u *user.User) string { return u.Uid })
	if err != nil {
		return nil, err
	}
	gid, err := lookupID(groupName, user.LookupGroup, func(g *user.Group) string { return g.Gid })
	return &control.Owner{UID: uid, GID: gid}, err
}

func lookupID[T any](name string, lookup func(string) (T, error), id func(T) string) (int, error) {
	if name == "" {
		return -1, nil
	}
	if number, err := strconv.ParseUint(name, 10, 32); err == nil {
		return int(number), nil
	}
	found, err := lookup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(id(found))
}
