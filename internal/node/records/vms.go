package records

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// VM binds a VM's name to its disks, the first of which is in its own fields. Only its State and OwesTrouble ever change.
type VM struct {
	Name         string         `json:"name"`
	Image        string         `json:"image"`
	Tag          string         `json:"tag,omitempty"` // the one that led to Image
	Unsure       bool           `json:"unsure,omitempty"`
	Digest       piece.Name     `json:"digest"`
	ImageSize    int64          `json:"image_size"`
	Size         int64          `json:"size"` // whole sectors, and at least ImageSize
	ReadOnly     bool           `json:"read_only"`
	OverlayLimit int64          `json:"overlay_limit"`
	Owner        *nodeapi.Owner `json:"owner,omitempty"`
	User         *int           `json:"user,omitempty"` // who made it; nil if an earlier release did not record that
	Attached     time.Time      `json:"attached"`
	Disks        []Disk         `json:"disks,omitempty"` // after the first
	Parts        []index.Part   `json:"parts,omitempty"` // of the first disk's image, without their offsets
	// Ledgered says that its trouble has been saved since it was made. Releases before 0.6.0 saved none.
	Ledgered bool `json:"ledgered,omitempty"`
	// OwesTrouble says that the disk was kept while its ledger had trouble that was not saved.
	OwesTrouble bool `json:"owes_trouble,omitempty"`
	life.State
}

// Since is when the disk's latest guest got it.
func (vm VM) Since() time.Time { return cmp.Or(vm.Resumed, vm.Attached) }

// unsyncedVersion is only read. 0.5.0 and 0.6.0 gave it to the disks that they did not sync; see life.Job.
const unsyncedVersion = 2

// severalVersion marks a VM with several disks. Releases that do not know it refuse the VM. They would otherwise serve only
// the first disk, and let gc free the others' images.
const severalVersion = 3

// fencedVersion marks a disk with a fence. Releases that do not know it refuse the disk, and so cannot let an earlier disk's guest in.
const fencedVersion = 4

// partsVersion marks a disk whose image has parts. Releases that do not know it refuse the disk, and so cannot save it without them.
const partsVersion = 5

func (vm VM) version() int {
	if len(vm.Parts) > 0 {
		return partsVersion
	}
	if vm.Fence != (process.Moment{}) {
		return fencedVersion
	}
	if len(vm.Disks) > 0 {
		return severalVersion
	}
	return version
}

// WholeSectors rounds a size up.
func WholeSectors(size int64) int64 {
	return (size + nodeapi.Sector - 1) / nodeapi.Sector * nodeapi.Sector
}

// Folders on their way in or out have these prefixes, which no VM's name can have.
const (
	arriving = ".new-"
	leaving  = ".gone-"
)

const recordFile = "vm.json"

var vmName = lazy.Regexp(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName refuses a VM name that is not safe as a file name, an export name and part of a URI.
func CheckName(name string) error {
	if len(name) > 64 || !vmName().MatchString(name) {
		return fmt.Errorf("%.80q is not a VM name: use up to 64 letters, digits, dots, dashes and underscores, starting with a letter or digit", name)
	}
	return nil
}

// VMs is a folder with one folder for each VM, which appears and disappears whole.
// Calls for one VM must not overlap.
type VMs struct {
	disk vfs.FS
	dir  string
}

// OpenVMs clears away what a crash left half made, and returns the names of the VMs.
func OpenVMs(disk vfs.FS, dir string) (*VMs, []string, error) {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return nil, nil, err
	}
	// A killed node's last rename may not be durable yet, and this run is about to rely on it.
	if err := errors.Join(disk.SyncDir(dir), disk.SyncDir(filepath.Dir(dir))); err != nil {
		return nil, nil, err
	}
	entries, err := disk.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	var names []string
	for _, entry := range entries {
		switch name := entry.Name(); {
		case strings.HasPrefix(name, arriving), strings.HasPrefix(name, leaving):
			_ = disk.RemoveAll(filepath.Join(dir, name)) // if it stays, it only takes space
		case CheckName(name) == nil:
			_ = disk.SyncDir(filepath.Join(dir, name)) // likewise; Load reports a folder that is unusable
			names = append(names, name)
		}
	}
	return VMsIn(disk, dir), names, nil
}

// VMsIn returns the VMs of a folder that OpenVMs has already put in order. It touches no file.
func VMsIn(disk vfs.FS, dir string) *VMs { return &VMs{disk: disk, dir: dir} }

// Overlay is the folder of a VM's overlay.
func (s *VMs) Overlay(name string) string { return filepath.Join(s.dir, name, "overlay") }

// Clients is the folder that says which processes use a VM's disk.
func (s *VMs) Clients(name string) string { return filepath.Join(s.dir, name, "clients") }

// Ledger is the file that says what a VM's guests have been through.
func (s *VMs) Ledger(name string) string { return filepath.Join(s.dir, name, "ledger.json") }

// Load reads a VM's record.
func (s *VMs) Load(name string) (VM, error) {
	path := filepath.Join(s.dir, name, recordFile)
	vm, err := statefile.Read[VM](s.disk, path, version, unsyncedVersion, severalVersion, fencedVersion, partsVersion)
	if err == nil && vm.Name != name {
		return VM{}, fmt.Errorf("the folder %s holds the record of VM %q", filepath.Join(s.dir, name), vm.Name)
	}
	vm.Size = WholeSectors(vm.Size)      // a record may hold the image's size as it is
	vm.Socket = cmp.Or(vm.Socket, vm.ID) // older records have one name for both
	if vm.Job != nil && vm.Job.HostPID {
		vm.Job.Process.Namespace = process.HostNamespace
	}
	if file, err := s.disk.Stat(path); err == nil && vm.TTL != 0 && !vm.Renewed.IsZero() && file.ModTime().After(vm.Renewed) {
		vm.Renewed = file.ModTime()
	}
	return vm, err
}

// Create durably makes a VM's record and empty overlay, or neither.
func (s *VMs) Create(vm VM) (err error) {
	staging, final := filepath.Join(s.dir, arriving+vm.Name), filepath.Join(s.dir, vm.Name)
	if err := s.disk.RemoveAll(staging); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = s.disk.RemoveAll(staging)
		}
	}()
	// Both folders exist before the write syncs the outer one.
	if err := s.disk.MkdirAll(s.Overlay(arriving+vm.Name), 0o700); err != nil {
		return err
	}
	var both errgroup.Group
	both.Go(func() error { return overlay.Create(s.disk, s.Overlay(arriving+vm.Name)) })
	both.Go(func() error { return statefile.Write(s.disk, filepath.Join(staging, recordFile), vm.version(), vm) })
	if err := both.Wait(); err != nil {
		return err
	}
	if err := s.disk.Rename(staging, final); err != nil {
		return err
	}
	if err := s.disk.SyncDir(s.dir); err != nil {
		return errors.Join(err, s.Remove(vm.Name))
	}
	return nil
}

// Update durably replaces a VM's record.
func (s *VMs) Update(vm VM) error {
	return statefile.Write(s.disk, filepath.Join(s.dir, vm.Name, recordFile), vm.version(), vm)
}

// Renew notes a later start of a VM's time to live than its record has, as the time of that file. It waits for no device.
func (s *VMs) Renew(name string, at time.Time) error {
	return os.Chtimes(filepath.Join(s.dir, name, recordFile), time.Time{}, at)
}

// Remove durably deletes a VM's record and overlay. After an error it can be repeated.
func (s *VMs) Remove(name string) error {
	gone := filepath.Join(s.dir, leaving+name)
	if _, err := s.disk.Stat(filepath.Join(s.dir, name)); !errors.Is(err, fs.ErrNotExist) {
		if err := s.disk.RemoveAll(gone); err != nil {
			return err
		}
		if err := s.disk.Rename(filepath.Join(s.dir, name), gone); err != nil {
			return err
		}
	}
	if err := s.disk.SyncDir(s.dir); err != nil {
		return err
	}
	return s.disk.RemoveAll(gone)
}
