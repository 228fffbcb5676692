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
	timeout  = 30 * time.Second // turns a hang into a failure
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

const (
	ordinaryReads = 16
	ordinary      = device.OwnBytes / ordinaryReads
)

// distantDisk has nothing to read until all of a guest's ordinary reads have reached it.
type distantDisk struct {
	coldDisk
	asked   atomic.Int32
	arrived chan struct{}
}

func (d *distantDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	if d.asked.Add(1) == ordinaryReads {
		close(d.arrived)
	}
	select {
	case <-d.arrived:
		return d.coldDisk.ReadAt(ctx, p, off)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestACrowdedHostDoesAGuestsReadsTogether(t *testing.T) {
	onCrowdedHost(t, func(t *testing.T, connect func(device.Disk) guest.Disk, await func(...func() error)) {
		distant := &distantDisk{coldDisk: coldDisk{bytes: make([]byte, coldSize)}, arrived: make(chan struct{})}
		_, _ = rand.Read(distant.bytes)
		disk, got := connect(distant), make([]byte, device.OwnBytes)
		var reads []func() error
		for at := 0; at < len(got); at += ordinary {
			reads = append(reads, func() error { return disk.ReadAt(got[at:at+ordinary], int64(at)) })
		}
		await(reads...)
		if !bytes.HasPrefix(distant.bytes, got) {
			t.Error("wrong bytes were read")
		}
	})
}

func TestStalledDisksHoldUpNoRequestOfAnother(t *testing.T) {
	onCrowdedHost(t, func(t *testing.T, connect func(device.Disk) guest.Disk, await func(...func() error)) {
		const offset, length = 1536, device.OwnBytes - 512
		stored := &coldDisk{bytes: make([]byte, coldSize)}
		disk, want, got := connect(stored), make([]byte, length), make([]byte, length)
		_, _ = rand.Read(want)
		await(func() error { return errors.Join(disk.WriteAt(want, offset), disk.ReadAt(got, offset)) })
		stored.mu.Lock()
		defer stored.mu.Unlock()
		if !bytes.Equal(got, want) || !bytes.HasPrefix(stored.bytes[offset:], want) {
			t.Error("wrong bytes were written or read")
		}
	})
}

// onCrowdedHost runs a test on each front end, beside many disks of which one has stalled with all that disks share.
// await makes its calls at once, and fails the test unless all succeed.
func onCrowdedHost(t *testing.T, test func(t *testing.T, connect func(device.Disk) guest.Disk, await func(...func() error))) {
	const each, neighbours, overNBD = device.OwnBytes, 40, "nbd+unix:///?socket="
	for name, prefix := range map[string]string{"NBD": overNBD, "vhost-user": ""} {
		t.Run(name, func(t *testing.T) {
			var guests sync.WaitGroup
			t.Cleanup(guests.Wait)
			budget, held := device.NewBudget(each), new(atomic.Int64)
			var disks []guest.Disk
			for range neighbours {
				disks = append(disks, connect(t, overNBD, device.Config{Disk: &coldDisk{held: held}, Budget: budget}))
			}
			for range 2 {
				guests.Go(func() { _ = disks[0].ReadAt(make([]byte, each), 0) }) // it fails at the test's end
			}
			poll.Wait{Limit: timeout, Every: time.Millisecond}.Until(t, "all that disks share is taken", func() bool { return held.Load() >= 2*each })

			test(t, func(disk device.Disk) guest.Disk {
				return connect(t, prefix, device.Config{Disk: disk, Budget: budget})
			}, func(calls ...func() error) {
				done := make(chan error, len(calls))
				for _, call := range calls {
					guests.Go(func() { done <- call() })
				}
				for range calls {
					select {
					case err := <-done:
						must.Pass(t, err)
					case <-time.After(timeout):
						t.Fatal("the requests do not finish")
					}
				}
			})
		})
	}
}
