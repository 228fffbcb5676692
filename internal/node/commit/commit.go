// Package commit reads a stopped or kept VM's disk from its node, for publishing as a new image.
// The node only describes and serves the disk, so it never needs a key that can publish.
package commit

import (
	"context"
	"fmt"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/image/index"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// Open returns a VM's disk as a patch on its image. Until release is called, the disk counts as in use.
func Open(ctx context.Context, node nodeapi.Node, vm string) (patch *publish.Patch, release func(), err error) {
	changes, err := node.Changes(ctx, nodeapi.Compare{VM: vm})
	if err != nil {
		return nil, nil, err
	}
	disk := changes.Disk
	if disk.Size > index.MaxSize {
		return nil, nil, fmt.Errorf("the disk of VM %s has %d bytes, and an image has at most %d TiB", vm, disk.Size, index.MaxSize>>40)
	}
	client, err := nbd.Dial(ctx, disk.URI)
	if err != nil {
		return nil, nil, retry.Later(fmt.Errorf("opening the disk of VM %s: %w", vm, err))
	}
	unlink := context.AfterFunc(ctx, func() { client.Close() }) // ends the reads
	return &publish.Patch{
		Name: "the disk of VM " + vm, Size: disk.Size, Image: disk.Image, Digest: disk.Digest, Kept: changes.Kept, Data: changes.Data,
		Read: func(p []byte, off int64) error { return retry.Later(client.ReadAt(p, off)) },
		Confirm: func() error {
			_, err := node.Changes(ctx, nodeapi.Compare{VM: vm, Revision: changes.Revision})
			return err
		},
	}, func() { unlink(); client.Close() }, nil
}
