package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"swarmboot/internal/node/hypervisor"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/lazy"
)

// libvirtHookCommand takes the arguments of libvirt's QEMU hook, and the domain's XML on its input.
// libvirt kills a guest whose hook fails, so the config file is read only by the commands that the hook runs.
type libvirtHookCommand struct {
	Domain    string   `arg:"" help:"The domain's name."`
	Operation string   `arg:"" help:"What libvirt is doing with it."`
	Details   []string `arg:"" optional:"" help:"libvirt's further arguments."`
}

func (c *libvirtHookCommand) Run(e *env) error {
	act := map[string]func(*env, hypervisor.Domain) error{
		"prepare": c.prepare, "release": c.release, "restore": refuseOldMemory, "migrate": refuseOldMemory,
	}[c.Operation]
	domain, err := hypervisor.ReadDomain(os.Stdin)
	switch {
	case act == nil:
		return nil
	case err != nil:
		return wrongValue{fmt.Errorf("reading the domain's XML from the input: %w", err)}
	case domain.Metadata.Disk == nil:
		return nil
	}
	return act(e, domain)
}

func (c *libvirtHookCommand) prepare(e *env, domain hypervisor.Domain) error {
	if err := domain.CheckStart(); err != nil {
		return wrongValue{err}
	}
	disk := domain.Metadata.Disk
	if err := os.MkdirAll(filepath.Dir(disk.Socket), 0o755); err != nil {
		return err
	}
	quiet := *e
	quiet.log = slog.New(slog.DiscardHandler)
	if err := c.release(&quiet, domain); err != nil { // a crash of the host may have left the last disk
		return err
	}
	attach := []string{
		"attach", "--fresh=false", "--resume=false", "--vm=" + c.vm(), "--socket=" + disk.Socket, "--socket-owner=" + cmp.Or(disk.Owner, "libvirt-qemu"),
	}
	if disk.Size != "" {
		attach = append(attach, "--size="+disk.Size)
	}
	return runOverRestart(e, append(attach, "--", disk.Image)...)
}

// release uses a plain detach, which spares a disk that is kept or in use. No setting that is meant for other commands may change that.
func (c *libvirtHookCommand) release(e *env, _ hypervisor.Domain) error {
	return runOverRestart(e, "detach", "--discard=false", "--keep=false", "--force=false", c.vm())
}

func refuseOldMemory(*env, hypervisor.Domain) error {
	return errors.New("the domain's Swarmboot disk ends when the domain stops, and stays on its host, so the guest's memory cannot be restored or migrated; " +
		"`virsh managedsave-remove` lets it boot anew")
}

var notInVMName = lazy.Regexp(`[^A-Za-z0-9._-]+`)

// vm is the domain's name in Swarmboot. The prefix keeps the hook away from others' disks, and a hash keeps shortened names apart.
func (c *libvirtHookCommand) vm() string {
	name := "libvirt-" + c.Domain
	if records.CheckName(name) == nil {
		return name
	}
	return fmt.Sprintf("%.47s-%.8x", notInVMName().ReplaceAllString(name, "_"), sha256.Sum256([]byte(c.Domain)))
}

// runOverRestart runs another command, and waits for a node that is restarting. libvirt repeats no hook.
func runOverRestart(e *env, args ...string) error {
	_, command, err := parse(args)
	if err != nil {
		return wrongValue{err}
	}
	_, err = overRestart(e.ctx, e, time.Time{}, func() (struct{}, error) { return struct{}{}, command.Run(e) })
	return err
}
