// Package commit reads a stopped or kept VM's disk from its node, for publishing as a new image.
// The node only describes and serves the disk, so it never needs a key that can publish.
package commit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// Open returns one of a VM's disks as a patch on its image. It warns of an incomplete disk that the request allows.
// Until release is called, the disk counts as in use. Any error that a restart of the node causes is a nodeapi.NodeDown.
func Open(ctx context.Context, node nodeapi.Node, which nodeapi.Compare, log *slog.Logger) (patch *publish.Patch, release func(), err error) {
	vm, name := which.VM, which.Disk
	changes, err := node.Changes(ctx, nodeapi.Compare{VM: vm, ID: which.ID, Disk: name})
	if which.AllowIncomplete && errors.Is(err, nodeapi.Incomplete) { // a node of 0.6.0 never answers so, and would not understand the field
		changes, err = node.Changes(ctx, which)
	}
	if err != nil {
		return nil, nil, err
	}
	if err := nodeapi.CheckWhole(changes.Disk.Trouble); err != nil && !which.AllowIncomplete { // a node of 0.6.0 leaves this to its caller
		return nil, nil, err
	} else if err != nil {
		log.Warn("committing a disk that has been in trouble", "vm", vm, "why", err)
	}
	slot, err := nodeapi.FindDisk(changes.Disk.Names(), name)
	if err != nil {
		return nil, nil, err
	}
	disk := changes.Disk.All()[slot]
	if disk.Size > index.MaxSize {
		return nil, nil, fmt.Errorf("the disk of VM %s has %d bytes, and an image has at most %d TiB", vm, disk.Size, index.MaxSize>>40)
	}
	kept, err := changes.Kept.Collect()
	if err != nil {
		return nil, nil, err
	}
	data, err := changes.Data.Collect()
	if err != nil {
		return nil, nil, err
	}
	client, err := nbd.Dial(ctx, disk.URI)
	if errors.Is(err, fs.ErrPermission) {
		return nil, nil, fmt.Errorf("opening the disk of VM %s: %w", vm, err)
	} else if err != nil {
		return nil, nil, retry.Later(nodeapi.NodeDown.Errorf("opening the disk of VM %s: %w", vm, err))
	}
	unlink := context.AfterFunc(ctx, func() { client.Close() }) // ends the reads
	confirm := func() error {
		_, err := node.Changes(ctx, nodeapi.Compare{VM: vm, ID: which.ID, Disk: name, Revision: changes.Revision})
		if errors.Is(err, nodeapi.InUse) && which.ID != "" && changes.Disk.Kept { // only a restart gives a kept disk another revision
			return nodeapi.NodeDown.Errorf("%w", err)
		}
		return err
	}
	read := func(p []byte, off int64) error {
		err := client.ReadAt(p, off)
		if errors.As(err, new(nbd.Errno)) { // only the node can tell damage from an origin that is away
			if cause := confirm(); errors.Is(cause, nodeapi.Damaged) {
				return cause
			}
		} else if err != nil {
			err = nodeapi.NodeDown.Errorf("%w", err)
		}
		return retry.Later(err)
	}
	return &publish.Patch{
		Name: "the disk of VM " + vm, Size: disk.Size, Image: disk.Image, Digest: disk.Digest, Kept: kept, Data: data,
		Read: read, Confirm: confirm,
	}, func() { unlink(); client.Close() }, nil
}
