package disks

import (
	"context"
	"slices"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/shares"
)

// This file joins the VMs to the shares of their images.

// Share implements nodeapi.Sharer.
func (t *Table) Share(ctx context.Context, request nodeapi.ShareUse) (func(nodeapi.ShareLink), error) {
	return t.shares.Share(ctx, request)
}

func (t *Table) sharer(name string) (shares.VM, bool) {
	v := t.vmNamed(name)
	if v == nil {
		return shares.VM{}, false
	}
	return shares.VM{
		Record: v.record, Unread: v.unread, Boot: v.boot, Trouble: func(trouble nodeapi.Trouble) { t.noteTrouble(v, trouble) },
		Has: func(pid int) bool {
			return v.record.Job != nil && v.record.Job.Process.PID == pid ||
				slices.ContainsFunc(v.clients.List(), func(c clients.Client) bool { return c.PID == pid })
		},
	}, true
}

func (t *Table) withParts(disk nodeapi.Disk, r records.VM) nodeapi.Disk {
	for _, part := range r.Parts {
		disk.Parts = append(disk.Parts, nodeapi.Part{Name: part.Name, Size: part.Size})
	}
	return disk.WithShare(t.shares.PathOf(r))
}
