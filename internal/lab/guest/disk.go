package guest

import (
	"context"
	"errors"
	"strings"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/virtio"
)

// Disk is a connection to either front end. It is safe for concurrent use.
type Disk interface {
	Size() int64
	ReadAt(p []byte, off int64) error
	WriteAt(p []byte, off int64) error
	WriteDurablyAt(p []byte, off int64) error
	Zero(off, length int64) error
	Flush() error
	Close() error
}

// Dial connects to an NBD URI, or to the path of a vhost-user socket.
func Dial(ctx context.Context, address string) (disk Disk, err error) {
	if strings.Contains(address, "://") {
		disk, err = nbd.Dial(ctx, address)
	} else {
		disk, err = virtio.Dial(ctx, address)
	}
	if err != nil {
		return nil, err
	}
	return disk, nil
}

// Refused tells an error that a Disk was answered with from one that broke its connection.
func Refused(err error) bool {
	return errors.As(err, new(nbd.Errno)) || errors.As(err, new(virtio.Status))
}
