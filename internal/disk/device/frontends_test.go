package device_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/disk/vhostuser"
	"swarmboot/internal/lab/guest"
	"swarmboot/test/must"
)

// The sectors of a blankDisk, by the way in which each is read.
const (
	lent = iota * 512
	atHand
	waitedFor
	diskSize
)

type blankDisk struct{ device.Disk }

func (blankDisk) Size() int64                                 { return diskSize }
func (blankDisk) TryReadAt(_ []byte, off int64) bool          { return off == atHand }
func (blankDisk) ReadAt(context.Context, []byte, int64) error { return nil }
func (blankDisk) WriteAt([]byte, int64) error                 { return nil }
func (blankDisk) Flush() error                                { return nil }

func (blankDisk) Lend(off, length int64, use func([][]byte, bool)) bool {
	if off == lent {
		use([][]byte{make([]byte, length)}, false)
	}
	return off == lent
}

func TestEachFrontEndCountsEachRequestOnce(t *testing.T) {
	for name, frontEnd := range map[string]struct {
		serve  func(net.Listener, *device.Device) *device.Server
		prefix string
	}{
		"NBD":        {nbd.Serve, "nbd+unix:///?socket="},
		"vhost-user": {vhostuser.Serve, ""},
	} {
		t.Run(name, func(t *testing.T) {
			dir := must.Get(os.MkdirTemp("", "device")) // t.TempDir can be too long for a socket's address
			defer os.RemoveAll(dir)
			path := filepath.Join(dir, "socket")
			var counted atomic.Int32
			d := device.New(device.Config{Disk: blankDisk{}, OnRequest: func() { counted.Add(1) }})
			defer frontEnd.serve(must.Get(net.Listen("unix", path)), d).Close()
			disk := must.Get(guest.Dial(t.Context(), frontEnd.prefix+path))
			defer disk.Close()

			sector := make([]byte, 512)
			for what, request := range map[string]func() error{
				"a lent read":       func() error { return disk.ReadAt(sector, lent) },
				"a read at hand":    func() error { return disk.ReadAt(sector, atHand) },
				"a read that waits": func() error { return disk.ReadAt(sector, waitedFor) },
				"a refused read":    func() error { return disk.ReadAt(sector, diskSize) },
				"a write":           func() error { return disk.WriteAt(sector, 0) },
				"a flush":           disk.Flush,
			} {
				if err := request(); !guest.Refused(err) {
					must.Pass(t, err)
				}
				if times := counted.Swap(0); times != 1 {
					t.Errorf("%s was counted %d times", what, times)
				}
			}
		})
	}
}
