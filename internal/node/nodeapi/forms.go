package nodeapi

import (
	"cmp"

	"swarmboot/internal/node/hypervisor"
)

// Forms are a disk's descriptions for hypervisors.
type Forms struct {
	Drive    string              `json:"drive"`
	Libvirt  string              `json:"libvirt"`
	Blockdev hypervisor.Blockdev `json:"blockdev"`
	Device   hypervisor.Device   `json:"device"`
}

// Attached is a VM's disks with their forms, as the reply to an attach has them.
type Attached struct {
	Disk
	Forms
	Disks []AttachedDisk `json:"disks,omitempty"`
}

// AttachedDisk is a further disk with its forms.
type AttachedDisk struct {
	NamedDisk
	Forms
}

// ExportName is what NBD clients call a VM's disk, and the serial number that vhost-user-blk shows.
func ExportName(vm, disk string) string { return cmp.Or(disk, vm) }

// Exports describes the disks of a VM that is served, in the order of All.
func (d Disk) Exports() (exports []hypervisor.Export) {
	for i, disk := range d.All() {
		exports = append(exports, hypervisor.Export{Name: ExportName(d.VM, disk.Name), Socket: disk.Socket, ReadOnly: d.ReadOnly, Index: i})
	}
	return exports
}

// Export describes the first of them.
func (d Disk) Export() hypervisor.Export { return d.Exports()[0] }

// TextForms returns the ways to name each disk to a program, by the value of `attach --format`, in the order of All.
func (d Disk) TextForms() (forms []map[string]string) {
	disks := d.All()
	for i, e := range d.Exports() {
		forms = append(forms, map[string]string{
			"uri": disks[i].URI, "qemu": e.QEMU(), "libvirt": e.Libvirt(), "blockdev": e.NamedBlockdev(), "vhost-user": disks[i].VhostUser,
		})
	}
	return forms
}

// WithForms adds the descriptions.
func (d Disk) WithForms() Attached {
	formsOf := func(e hypervisor.Export) Forms { return Forms{e.QEMU(), e.Libvirt(), e.Blockdev(), e.Device()} }
	exports := d.Exports()
	out := Attached{Disk: d, Forms: formsOf(exports[0])}
	for i, disk := range d.Disks {
		out.Disks = append(out.Disks, AttachedDisk{disk, formsOf(exports[1+i])})
	}
	return out
}
