package libvirt

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/vfs"
)

// Commands act on one domain's disk under the host's settings. Each waits for a node that is restarting, since libvirt repeats no hook.
// Each fails with a [BadSetting] if the config file is wrong.
type Commands interface {
	// Node finds the node, and does not call it.
	Node() (nodeapi.Client, error)
	// Attach replaces whatever disk a save, or a crash of the host, has left with a clean one.
	Attach(request DiskRequest) error
	// Resume serves the disk of the record as it is, wherever the domain's tag has moved and whatever the config file now asks for.
	Resume(request DiskRequest, record records.VM) error
	// Detach ends the disk, unless it is kept or in use.
	Detach() error
	// Keep keeps the disk with no time limit.
	Keep() error
}

// BadSetting is a mistake in the domain's XML or in the host's config file.
type BadSetting struct{ Err error }

func (b BadSetting) Error() string { return b.Err.Error() }
func (b BadSetting) Unwrap() error { return b.Err }

// Hook answers libvirt's calls about one domain.
type Hook struct {
	Domain   string // its name
	Driver   Driver
	Commands Commands
}

// Run takes libvirt's operation and the domain's XML. It passes a domain that asks for no disk, and an operation that it does not know.
func (h Hook) Run(operation string, xml io.Reader) error {
	act := map[string]func(Domain) error{
		"restore": h.restore, "prepare": h.prepare, "started": h.started, "stopped": h.stopped, "release": h.release, "migrate": refuseMigration,
	}[operation]
	domain, err := ReadDomain(xml)
	switch {
	case act == nil:
		return nil
	case err != nil:
		return BadSetting{fmt.Errorf("reading the domain's XML from the input: %w", err)}
	case domain.Metadata.Disk == nil:
		return nil
	}
	return act(domain)
}

// prepare gives a restored guest its own disk, and any other a clean one.
func (h Hook) prepare(domain Domain) error {
	if err := domain.CheckStart(); err != nil {
		return BadSetting{err}
	}
	request := *domain.Metadata.Disk
	if err := os.MkdirAll(filepath.Dir(request.Socket), 0o755); err != nil {
		return err
	}
	disk, err := h.disk()
	if err != nil {
		return err
	}
	if err := h.attach(disk, request); err != nil {
		return err
	}
	if err := disk.NoteInherited(domain.stamp()); err != nil {
		return err
	}
	h.Driver.stamp(domain) // Asked for now, the stamp is first in line when the start ends, and so comes before any save.
	return nil
}

func (h Hook) attach(disk hookDisk, request DiskRequest) error {
	if restoring, err := disk.Restoring(); err != nil {
		return err
	} else if !restoring {
		return h.Commands.Attach(request)
	}
	record, err := disk.record()
	if err != nil {
		return err
	}
	return h.Commands.Resume(request, record)
}

func (h Hook) restore(domain Domain) error {
	disk, err := h.disk()
	if err != nil {
		return err
	}
	last, saved, err := disk.Saved()
	if !saved {
		return cmp.Or(err, errors.New("the guest cannot be restored, since this host no longer has its Swarmboot disk; "+
			"`virsh managedsave-remove` lets the domain boot anew"))
	}
	if err := h.Driver.checkRestore(h.Domain, domain, last); err != nil {
		return err
	}
	if record, err := disk.record(); err != nil {
		return err
	} else if record.Kept { // the guest's next stop would delete it
		return fmt.Errorf("the saved guest's disk was kept for inspection; `swarmboot attach %s --vm %s --resume` lets it be restored", record.Image, disk.vm)
	}
	return disk.BeginRestore()
}

// started fails a start whose memory does not go with its disk. libvirt calls no restore for a snapshot's memory, and nothing more
// after a restore that fails early.
func (h Hook) started(domain Domain) error {
	h.Driver.stamp(domain) // The first request waits for only 30 s, which a large guest's start outlasts.
	status, err := h.Driver.Status(h.Domain)
	if err != nil {
		return ignoreOtherDriver(err)
	}
	disk, err := h.disk()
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
func (h Hook) stopped(domain Domain) error {
	status, err := h.Driver.Status(h.Domain)
	began, saving := status.Saving()
	if !saving {
		return ignoreOtherDriver(err)
	}
	disk, err := h.stoppedDisk(domain)
	if err != nil {
		return err
	}
	inherited, err := disk.Inherited()
	if err == nil {
		err = disk.NoteSave(records.Save{Stamp: ownStamp(domain, inherited), Began: began, Ended: time.Now()})
	}
	if err != nil { // release spares a kept disk too
		return errors.Join(err, h.Commands.Keep())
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
func (h Hook) release(domain Domain) error {
	disk, err := h.stoppedDisk(domain)
	if err != nil {
		return err
	}
	if _, saved, err := disk.Saved(); saved || err != nil {
		return errors.Join(err, disk.EndRestore())
	}
	err = h.Commands.Detach()
	if !errors.Is(err, nodeapi.NodeDown) && !errors.Is(err, nodeapi.InUse) && !errors.As(err, new(BadSetting)) {
		return err
	}
	record, unread := disk.record()
	if unread != nil || record.Holder() != nil {
		return errors.Join(err, unread)
	}
	return disk.node.NotePassed(record.ID)
}

// hookDisk is what the hook can reach of a domain's disk while the node is down.
type hookDisk struct {
	records.SavedGuest
	vm   string
	vms  *records.VMs
	node nodeapi.Client
}

func (d hookDisk) record() (records.VM, error) { return d.vms.Load(d.vm) }

func (h Hook) disk() (hookDisk, error) {
	node, err := h.Commands.Node()
	if err != nil {
		return hookDisk{}, err
	}
	return h.diskOn(node), nil
}

// stoppedDisk does without the config file if that is wrong, since libvirt has already stopped or saved the guest.
func (h Hook) stoppedDisk(domain Domain) (hookDisk, error) {
	disk, err := h.disk()
	if err == nil {
		return disk, nil
	}
	socket, unlinked := os.Readlink(domain.Metadata.Disk.Socket)
	if unlinked != nil {
		return disk, errors.Join(err, unlinked)
	}
	return h.diskOn(nodeapi.Client{Data: filepath.Dir(filepath.Dir(socket))}), nil
}

func (h Hook) diskOn(node nodeapi.Client) hookDisk {
	vms := records.VMsIn(vfs.OS, filepath.Join(node.Data, "vms"))
	vm := VMName(h.Domain)
	return hookDisk{vms.SavedGuest(vm), vm, vms, node}
}

func refuseMigration(Domain) error {
	return errors.New("the domain's Swarmboot disk stays on its host, so the guest cannot be migrated")
}

var notInVMName = lazy.Regexp(`[^A-Za-z0-9._-]+`)

// VMName is a domain's name in Swarmboot. The prefix keeps the hook away from others' disks, and a hash keeps shortened names apart.
func VMName(domain string) string {
	name := "libvirt-" + domain
	if records.CheckName(name) == nil {
		return name
	}
	return fmt.Sprintf("%.47s-%.8x", notInVMName().ReplaceAllString(name, "_"), sha256.Sum256([]byte(domain)))
}
