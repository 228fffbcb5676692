package nodeapi

import "swarmboot/internal/node/hypervisor"

// Attached is a disk with its descriptions for hypervisors, as the reply to an attach has it.
type Attached struct {
	Disk
	Drive    string              `json:"drive"`
	Libvirt  string              `json:"libvirt"`
	Blockdev hypervisor.Blockdev `json:"blockdev"`
	Device   hypervisor.Device   `json:"device"`
}

// Export describes a disk that is served.
func (d Disk) Export() hypervisor.Export {
	return hypervisor.Export{Name: d.VM, Socket: d.Socket, ReadOnly: d.ReadOnly}
}

// WithForms adds the descriptions.
func (d Disk) WithForms() Attached {
	e := d.Export()
	return Attached{d, e.QEMU(), e.Libvirt(), e.Blockdev(), e.Device()}
}
