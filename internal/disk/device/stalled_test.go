package device_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/lab/guest"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

const (
	coldSize = 3 * device.OwnBytes
	patience = 30 * time.Second // turns a hang into a failure
)

// coldDisk has nothing at hand. If held is set, its reads never end, and count their bytes there.
type coldDisk struct {
	device.Disk
	mu    sync.Mutex
	bytes []byte
	held  *atomic.Int64
}

func (*coldDisk) Size() int64                  { return coldSize }
func (*coldDisk) TryReadAt([]byte, int64) bool { return false }

func (d *coldDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	if d.held != nil {
		d.held.Add(int64(len(p)))
		<-ctx.Done()
		return ctx.Err()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	copy(p, d.bytes[off:])
	return nil
}

func (d *coldDisk) WriteAt(p []byte, off int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	copy(d.bytes[off:], p)
	return nil
}

// connect serves a new device on one of the frontEnds, and returns its guest's disk.
func connect(t *testing.T, prefix string, config device.Config) guest.Disk {
	l := listen(t)
	server := frontEnds[prefix](l, device.New(config))
	disk := must.Get(guest.Dial(t.Context(), prefix+l.Addr().String()))
	t.Cleanup(func() {
		server.Close()
		disk.Close()
	})
	return disk
}

func TestStalledDisksHoldUpNoRequestOfAnother(t *testing.T) {
	const each, neighbours, offset = device.OwnBytes, 40, 1536
	const overNBD = "nbd+unix:///?socket="
	for name, prefix := range map[string]string{"NBD": overNBD, "vhost-user": ""} {
		t.Run(name, func(t *testing.T) {
			var guests sync.WaitGroup
			t.Cleanup(guests.Wait)
			budget, held := device.NewBudget(each), new(atomic.Int64)
			var stalls []func()
			for range neighbours {
				disk := connect(t, overNBD, device.Config{Disk: &coldDisk{held: held}, Budget: budget})
				stalls = append(stalls, func() { _ = disk.ReadAt(make([]byte, each), 0) }) // it fails at the test's end
			}
			for _, stall := range stalls[:2] {
				guests.Go(stall)
			}
			poll.Wait{Limit: patience, Every: time.Millisecond}.Until(t, "all that disks share is taken", func() bool { return held.Load() >= 2*each })

			stored := &coldDisk{bytes: make([]byte, coldSize)}
			disk := connect(t, prefix, device.Config{Disk: stored, Budget: budget})
			want, got, done := make([]byte, each-512), make([]byte, each-512), make(chan error, 1)
			_, _ = rand.Read(want)
			guests.Go(func() { done <- errors.Join(disk.WriteAt(want, offset), disk.ReadAt(got, offset)) })
			select {
			case err := <-done:
				must.Pass(t, err)
			case <-time.After(patience):
				t.Fatal("the requests wait for other disks")
			}
			stored.mu.Lock()
			defer stored.mu.Unlock()
			if !bytes.Equal(got, want) || !bytes.HasPrefix(stored.bytes[offset:], want) {
				t.Error("wrong bytes were written or read")
			}
		})
	}
}
