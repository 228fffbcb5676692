package cli

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"swarmboot/internal/libvirt"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
)

// libvirtHookCommand takes the arguments of libvirt's QEMU hook, and the domain's XML on its input.
// libvirt kills a guest whose hook fails, so the config file is read only by the commands that the hook runs.
type libvirtHookCommand struct {
	Domain    string   `arg:"" help:"The domain's name."`
	Operation string   `arg:"" help:"What libvirt is doing with it."`
	Details   []string `arg:"" optional:"" help:"libvirt's further arguments."`
}

func (c *libvirtHookCommand) Run(e *env) error {
	hook := libvirt.Hook{Domain: c.Domain, Driver: libvirt.SystemDriver, Commands: hookCommands{e, libvirt.VMName(c.Domain)}}
	err := hook.Run(c.Operation, os.Stdin)
	if errors.As(err, new(libvirt.BadSetting)) {
		return wrongValue{err}
	}
	return err
}

// hookCommands implements libvirt.Commands with attach and detach. Its flags overrule each setting that is meant for other uses of those.
type hookCommands struct {
	e  *env
	vm string
}

func (c hookCommands) Node() (nodeapi.Client, error) {
	line, _, err := parse(c.detachLine())
	if err != nil {
		return nodeapi.Client{}, libvirt.BadSetting{Err: err}
	}
	return line.Host.Detach.node(), nil
}

func (c hookCommands) Attach(request libvirt.DiskRequest) error {
	quiet := *c.e
	quiet.log = slog.New(slog.DiscardHandler)
	if err := runOverRestart(&quiet, c.detachLine()...); err != nil {
		return err
	}
	arguments := []string{"--resume=false"}
	if request.Size != "" {
		arguments = append(arguments, "--size="+request.Size)
	}
	return c.attach(request, append(arguments, "--", request.Image)...)
}

func (c hookCommands) Resume(request libvirt.DiskRequest, record records.VM) error {
	return c.attach(request, "--resume", "--confirmed=false", fmt.Sprint("--size=", record.Size), fmt.Sprint("--overlay-limit=", record.OverlayLimit),
		fmt.Sprint("--read-only=", record.ReadOnly), "--", record.Image)
}

func (c hookCommands) attach(request libvirt.DiskRequest, source ...string) error {
	attach := []string{
		"attach", "--fresh=false", "--format=uri", "--vm=" + c.vm, "--socket=" + request.Socket, "--socket-owner=" + cmp.Or(request.Owner, "libvirt-qemu"),
	}
	return runOverRestart(c.e, append(attach, source...)...)
}

func (c hookCommands) Detach() error { return runOverRestart(c.e, c.detachLine()...) }

func (c hookCommands) detachLine() []string {
	return []string{"detach", "--discard=false", "--keep=false", "--force=false", c.vm}
}

func (c hookCommands) Keep() error {
	return runOverRestart(c.e, "detach", "--keep", "--ttl=0", "--force=false", c.vm)
}

// runOverRestart runs another command, and waits for a node that is restarting. libvirt repeats no hook.
func runOverRestart(e *env, args ...string) error {
	line, command, err := parse(args)
	if err != nil {
		return libvirt.BadSetting{Err: err}
	}
	if attach := &line.Host.Attach; attach.Resume { // a restored guest keeps its further disks, and no argument can empty the config file's list
		attach.Disk = nil
	}
	_, err = overRestart(e.ctx, e, time.Time{}, func() (struct{}, error) { return struct{}{}, command.Run(e) })
	return err
}
