package disks

import (
	"context"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/origin/originapi"
)

// Disks lists the VMs' disks by name.
func (t *Table) Disks(context.Context) ([]nodeapi.Disk, error) {
	disks := []nodeapi.Disk{}
	for _, v := range t.allVMs() {
		disks = append(disks, t.describe(v))
	}
	return disks, nil
}

// Disk describes one VM's disk, or returns nil.
func (t *Table) Disk(_ context.Context, name string) (*nodeapi.Disk, error) {
	v := t.vmNamed(name)
	if v == nil {
		return nil, nil
	}
	return new(t.describe(v)), nil
}

// Names lists all the VMs, in order.
func (t *Table) Names() (names []string) {
	for _, v := range t.allVMs() {
		names = append(names, v.record.Name)
	}
	return names
}

// Guests names the VMs whose disks are not kept, or are being committed by their jobs.
// One whose record cannot be read counts only while a process may be waiting for it.
func (t *Table) Guests() []string {
	names := []string{}
	for _, v := range t.allVMs() {
		if (!v.record.Kept || v.record.Commit != nil) && (!v.unread || len(v.clients.List()) > 0) {
			names = append(names, v.record.Name)
		}
	}
	return names
}

// Digests lists what every disk stands on, kept and refused ones too, and what every share has.
func (t *Table) Digests() []piece.Name {
	digests := t.shares.Digests()
	for _, v := range t.allVMs() {
		digests = append(digests, v.record.Digests()...)
	}
	return digests
}

// Activity returns every VM's figures, for the origins.
func (t *Table) Activity() (all []originapi.VM) {
	for _, v := range t.allVMs() {
		all = append(all, v.activity())
	}
	return all
}

// Layers returns a served VM's overlay and boot. It lets the tests of a whole node look at a disk without becoming its client.
func (t *Table) Layers(name string) (*overlay.Disk, *boot.Boot) {
	v := t.vmNamed(name)
	return v.disk, v.boot
}

func (t *Table) describe(v *vm) nodeapi.Disk {
	r := v.record
	disk := nodeapi.Disk{
		ID: r.ID, TTLSeconds: r.TTL.Seconds(), DefaultTTL: r.TTL != 0 && r.TTLFrom == life.Default, Expires: v.expiry(), InDoubt: r.Job == nil && v.clients.InDoubt(),
		VM: r.Name, User: r.User, Image: r.Image, Tag: r.Tag, Unsure: r.Unsure, Digest: r.Digest, Size: r.Size, ReadOnly: r.ReadOnly || r.Kept, Kept: r.Kept,
		File: r.File, Attached: r.Attached, Renewed: r.Renewed, OverlayLimit: r.OverlayLimit, Activity: v.activity(), Processes: v.clients.List(),
	}
	for _, d := range r.Disks {
		disk.Disks = append(disk.Disks, nodeapi.NamedDisk{Name: d.Name, Image: d.Image, Tag: d.Tag, Unsure: d.Unsure, Digest: d.Digest, Size: d.Size})
	}
	disk = t.withParts(disk, r)
	disk.Trouble, disk.Rewritten = v.trouble(disk.Activity), v.rewritten()
	if r.Job != nil {
		disk.Job, disk.Doomed, disk.Guests = r.Job.Process.PID, v.doomed.of(r.Job), v.clients.Guests()
	}
	for _, client := range disk.Processes {
		disk.Clients += max(client.Connections, 1)
	}
	if v.refused != nil && !v.detaching() {
		disk.Refused = v.refused.Error()
		return disk
	}
	if v.disk != nil {
		disk.Written, disk.Revision, disk.OverlayBytes = v.disk.Written(), v.disk.Revision(), v.disk.Usage()
	}
	return t.withSockets(disk, r)
}

// rewritten reports whether an inherited disk has been written in its present tenancy.
func (v *vm) rewritten() bool { return v.record.ID != "" && v.ledger.Written().ID == v.record.ID }

// withSockets adds where each of a VM's disks is served.
func (t *Table) withSockets(disk nodeapi.Disk, r records.VM) nodeapi.Disk {
	disk.Socket, disk.VhostUser = t.socket(r, 0), t.vhostUserSocket(r, 0)
	disk.URI = nbd.URI(r.Name, disk.Socket)
	for i := range disk.Disks {
		d := &disk.Disks[i]
		d.Socket, d.VhostUser = t.socket(r, 1+i), t.vhostUserSocket(r, 1+i)
		d.URI = nbd.URI(d.Name, d.Socket)
	}
	return disk
}

func (v *vm) activity() originapi.VM {
	r := v.record
	out := originapi.VM{Name: r.Name, Image: r.Image, Digest: r.Digest, Attached: r.Attached, Resumed: r.Resumed, Kept: r.Kept, Tag: r.Tag,
		Refused: v.refused != nil && !v.detaching()}
	for _, d := range r.Disks {
		out.Disks = append(out.Disks, originapi.NamedDisk{Name: d.Name, Image: d.Image, Tag: d.Tag})
	}
	if v.boot != nil {
		v.boot.Fill(&out)
	}
	return out
}
