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
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/vfs"
)

// libvirtHookCommand takes the arguments of libvirt's QEMU hook, and the domain's XML on its input.
// libvirt kills a guest whose hook fails, so the config file is read only by the commands that the hook runs.
//
// libvirt calls restore, if it has saved memory, and then prepare and started. It calls stopped and release after any stop or failed start.
type libvirtHookCommand struct {
	Domain    string   `arg:"" help:"The domain's name."`
	Operation string   `arg:"" help:"What libvirt is doing with it."`
	Details   []string `arg:"" optional:"" help:"libvirt's further arguments."`
}

func (c *libvirtHookCommand) Run(e *env) error {
	act := map[string]func(*env, hypervisor.Domain) error{
		"restore": c.restore, "prepare": c.prepare, "started": c.started, "stopped": c.stopped, "release": c.release, "migrate": refuseMigration,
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
	source, err := c.source(e, disk)
	if err != nil {
		return err
	}
	attach := []string{
		"attach", "--fresh=false", "--format=uri", "--vm=" + c.vm(), "--socket=" + disk.Socket, "--socket-owner=" + cmp.Or(disk.Owner, "libvirt-qemu"),
	}
	return runOverRestart(e, append(attach, source...)...)
}

// source returns the arguments with which attach gives a restored guest its own disk, and any other a clean one.
func (c *libvirtHookCommand) source(e *env, request *hypervisor.DiskRequest) ([]string, error) {
	disk, err := c.disk()
	if err != nil {
		return nil, err
	}
	if restoring, err := disk.Restoring(); err != nil {
		return nil, err
	} else if restoring { // the domain's tag may have moved, and the config file may ask for another kind of disk
		record, err := disk.vms.Load(c.vm())
		return []string{
			"--resume", "--confirmed=false", fmt.Sprint("--size=", record.Size), fmt.Sprint("--overlay-limit=", record.OverlayLimit),
			fmt.Sprint("--read-only=", record.ReadOnly), "--", record.Image,
		}, err
	}
	arguments := []string{"--resume=false"}
	if request.Size != "" {
		arguments = append(arguments, "--size="+request.Size)
	}
	quiet := *e
	quiet.log = slog.New(slog.DiscardHandler)
	return append(arguments, "--", request.Image), c.detach(&quiet) // a save, or a crash of the host, may have left the last disk
}

func (c *libvirtHookCommand) restore(_ *env, domain hypervisor.Domain) error {
	disk, err := c.disk()
	if err != nil {
		return err
	}
	began, saved, err := disk.Saved()
	if !saved {
		return cmp.Or(err, errors.New("the guest cannot be restored, since this host no longer has its Swarmboot disk; "+
			"`virsh managedsave-remove` lets the domain boot anew"))
	}
	if err := hypervisor.SystemDriver.CheckRestore(domain, began); err != nil {
		return err
	}
	if record, err := disk.vms.Load(c.vm()); err != nil {
		return err
	} else if record.Kept { // the guest's next stop would delete it
		return fmt.Errorf("the saved guest's disk was kept for inspection; `swarmboot attach %s --vm %s --resume` lets it be restored", record.Image, c.vm())
	}
	return disk.BeginRestore()
}

// started fails a start whose memory does not go with its disk. libvirt calls no restore for a snapshot's memory, and nothing more
// after a restore that fails early.
func (c *libvirtHookCommand) started(*env, hypervisor.Domain) error {
	status, err := hypervisor.SystemDriver.Status(c.Domain)
	if err != nil {
		return ignoreOtherDriver(err)
	}
	disk, err := c.disk()
	if err != nil {
		return err
	}
	restoring, err := disk.Restoring()
	switch old := status.HasOldMemory(); {
	case err != nil:
		return err
	case old && restoring:
		return disk.Forget()
	case old:
		return errors.New("the snapshot has the guest's memory, but not its Swarmboot disk; `virsh start` boots the domain anew")
	case restoring: // the new guest is already running, and may have changed the disk
		return errors.Join(errors.New("a restore that failed has left the saved guest's Swarmboot disk in place; start the domain again for a clean one"),
			disk.Forget())
	}
	return nil
}

// stopped is the only step at which a save shows. It frees the socket's path, which other domains may share.
func (c *libvirtHookCommand) stopped(e *env, domain hypervisor.Domain) error {
	status, err := hypervisor.SystemDriver.Status(c.Domain)
	began, saving := status.Saving()
	if !saving {
		return ignoreOtherDriver(err)
	}
	disk, err := c.stoppedDisk(domain)
	if err != nil {
		return err
	}
	if err := disk.NoteSave(began); err != nil { // release spares a kept disk too
		return errors.Join(err, runOverRestart(e, "detach", "--keep", "--ttl=0", "--force=false", c.vm()))
	}
	return os.Remove(domain.Metadata.Disk.Socket)
}

// ignoreOtherDriver passes a domain that the system's libvirt does not run.
func ignoreOtherDriver(err error) error {
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
		return nil
	}
	return err
}

// release ends the disk, unless a saved guest counts on it. The node does that later if it stays away, the disk is in use or the config file is wrong.
func (c *libvirtHookCommand) release(e *env, domain hypervisor.Domain) error {
	disk, err := c.stoppedDisk(domain)
	if err != nil {
		return err
	}
	if _, saved, err := disk.Saved(); saved || err != nil {
		return errors.Join(err, disk.EndRestore())
	}
	err = c.detach(e)
	if !errors.Is(err, nodeapi.NodeDown) && !errors.Is(err, nodeapi.InUse) && !errors.As(err, new(wrongValue)) {
		return err
	}
	record, unread := disk.vms.Load(c.vm())
	if unread != nil || record.Holder() != nil {
		return errors.Join(err, unread)
	}
	return disk.node.NotePassed(record.ID)
}

// detach is a plain one, which spares a disk that is kept or in use. No setting that is meant for other commands may change that.
func (c *libvirtHookCommand) detach(e *env) error { return runOverRestart(e, c.detachLine()...) }

func (c *libvirtHookCommand) detachLine() []string {
	return []string{"detach", "--discard=false", "--keep=false", "--force=false", c.vm()}
}

// hookDisk is what the hook can reach of a domain's disk while the node is down.
type hookDisk struct {
	records.SavedGuest
	vms  *records.VMs
	node nodeapi.Client
}

func (c *libvirtHookCommand) disk() (hookDisk, error) {
	line, _, err := parse(c.detachLine())
	if err != nil {
		return hookDisk{}, wrongValue{err}
	}
	return c.diskOn(line.Host.Detach.node()), nil
}

// stoppedDisk does without the config file if that is wrong, since libvirt has already stopped or saved the guest.
func (c *libvirtHookCommand) stoppedDisk(domain hypervisor.Domain) (hookDisk, error) {
	disk, err := c.disk()
	if err == nil {
		return disk, nil
	}
	socket, unlinked := os.Readlink(domain.Metadata.Disk.Socket)
	if unlinked != nil {
		return disk, errors.Join(err, unlinked)
	}
	return c.diskOn(nodeapi.Client{Data: filepath.Dir(filepath.Dir(socket))}), nil
}

func (c *libvirtHookCommand) diskOn(node nodeapi.Client) hookDisk {
	vms := records.VMsIn(vfs.OS, filepath.Join(node.Data, "vms"))
	return hookDisk{vms.SavedGuest(c.vm()), vms, node}
}

func refuseMigration(*env, hypervisor.Domain) error {
	return errors.New("the domain's Swarmboot disk stays on its host, so the guest cannot be migrated")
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
	line, command, err := parse(args)
	if err != nil {
		return wrongValue{err}
	}
	if attach := &line.Host.Attach; attach.Resume { // a restored guest keeps its further disks, and no argument can empty the config file's list
		attach.Disk = nil
	}
	_, err = overRestart(e.ctx, e, time.Time{}, func() (struct{}, error) { return struct{}{}, command.Run(e) })
	return err
}
