package nodeapi

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/lazy"
)

// MaxDisks is the most disks that one VM has, its first included.
const MaxDisks = 16

// DiskRequest asks for a further disk of a VM. It has either an image or a blank size.
type DiskRequest struct {
	Name  string `json:"name"`
	Image string `json:"image,omitempty"` // NAME or NAME@DIGEST
	Blank int64  `json:"blank,omitempty"` // the size of a disk that reads as zeros
}

// NamedDisk is what one of a VM's disks does not share with the others. The first disk's name is "", and a blank one has no image.
type NamedDisk struct {
	Name      string     `json:"name"`
	Image     string     `json:"image,omitempty"`
	Tag       string     `json:"tag,omitempty"`
	Unsure    bool       `json:"unsure,omitempty"`
	Digest    piece.Name `json:"digest,omitzero"`
	Size      int64      `json:"size"`
	URI       string     `json:"uri,omitempty"`
	Socket    string     `json:"socket,omitempty"`
	VhostUser string     `json:"vhost_user,omitempty"`
}

// All lists the VM's disks in the guest's order.
func (d Disk) All() []NamedDisk {
	first := NamedDisk{"", d.Image, d.Tag, d.Unsure, d.Digest, d.Size, d.URI, d.Socket, d.VhostUser}
	return append([]NamedDisk{first}, d.Disks...)
}

// Names lists the names of the further disks.
func (d Disk) Names() (names []string) {
	for _, disk := range d.Disks {
		names = append(names, disk.Name)
	}
	return names
}

// FindDisk returns a disk's place among all of a VM's, given the names of its further ones. The first disk's name is "".
func FindDisk(names []string, name string) (int, error) {
	if i := slices.Index(names, name); i >= 0 || name == "" {
		return i + 1, nil
	}
	return 0, NoDisk.Errorf("the VM has no disk named %.40q; its named disks are: %s", name, cmp.Or(strings.Join(names, ", "), "none"))
}

// A name fits virtio's serial number, and stays distinct as part of a variable's name.
var diskName = lazy.Regexp(`^[a-z][a-z0-9-]{0,19}$`)

// CheckDisks refuses further disks that could never be made.
func CheckDisks(disks []DiskRequest, readOnly bool) error {
	if len(disks) >= MaxDisks {
		return fmt.Errorf("a VM can have at most %d disks beside its first, not %d", MaxDisks-1, len(disks))
	}
	for i, disk := range disks {
		if !diskName().MatchString(disk.Name) {
			return fmt.Errorf("%.40q is not a disk's name: use up to 20 small letters, digits and dashes, starting with a letter", disk.Name)
		}
		if slices.ContainsFunc(disks[:i], func(earlier DiskRequest) bool { return earlier.Name == disk.Name }) {
			return fmt.Errorf("two disks are named %s", disk.Name)
		}
		if err := disk.check(readOnly); err != nil {
			return fmt.Errorf("disk %s: %w", disk.Name, err)
		}
	}
	return nil
}

func (r DiskRequest) check(readOnly bool) error {
	switch {
	case (r.Image == "") == (r.Blank == 0):
		return errors.New("give either an image or a blank size")
	case r.Image != "":
		_, err := catalog.ParseRef(r.Image)
		return err
	case readOnly:
		return errors.New("a blank disk is of no use under --read-only, which covers all of a VM's disks")
	default:
		return CheckSize(r.Blank)
	}
}
