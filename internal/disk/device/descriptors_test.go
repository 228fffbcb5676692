package device_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/disk/vhostuser"
	"swarmboot/internal/lab/guest"
	"swarmboot/test/must"
)

var frontEnds = map[string]func(net.Listener, *device.Device) *device.Server{"nbd+unix:///?socket=": nbd.Serve, "": vhostuser.Serve}

func listen(t *testing.T) net.Listener {
	dir := must.Get(os.MkdirTemp("", "device")) // t.TempDir can be too long for a socket's address
	t.Cleanup(func() { os.RemoveAll(dir) })
	return must.Get(net.Listen("unix", filepath.Join(dir, "socket")))
}

// shortDisk fails two of every three calls for want of a descriptor.
type shortDisk struct {
	blankDisk
	calls atomic.Int32
}

func (d *shortDisk) try() error {
	if d.calls.Add(1)%3 == 0 {
		return nil
	}
	return &os.PathError{Op: "open", Err: syscall.EMFILE}
}

func (d *shortDisk) ReadAt(context.Context, []byte, int64) error { return d.try() }
func (d *shortDisk) WriteAt([]byte, int64) error                 { return d.try() }
func (d *shortDisk) Flush() error                                { return d.try() }

func TestRequestsWaitForDescriptors(t *testing.T) {
	for prefix, serve := range frontEnds {
		l := listen(t)
		server := serve(l, device.New(device.Config{Disk: new(shortDisk)}))
		disk, sector := must.Get(guest.Dial(t.Context(), prefix+l.Addr().String())), make([]byte, 512)
		must.Pass(t, disk.WriteAt(sector, 0), disk.Flush(), disk.ReadAt(sector, waitedFor), disk.Close(), server.Close())
	}
}

const clientVariable = "DEVICE_TEST_CLIENT"

// The server has no descriptor to spare, and gets one more each time that it finds it lacks one. So it lacks one at every step.
func TestAClientThatConnectsWaitsForDescriptors(t *testing.T) {
	if address := os.Getenv(clientVariable); address != "" {
		disk := must.Get(guest.Dial(t.Context(), address))
		must.Pass(t, disk.ReadAt(make([]byte, 512), atHand), disk.Close())
		return
	}
	var limit unix.Rlimit
	must.Pass(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	for prefix, serve := range frontEnds {
		l := listen(t)
		client := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		client.Env = append(os.Environ(), clientVariable+"="+prefix+l.Addr().String())
		output := new(strings.Builder)
		client.Stdout, client.Stderr = output, output
		must.Pass(t, client.Start())

		lowest := must.Get(unix.Dup(0))
		must.Pass(t, unix.Close(lowest), unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: uint64(lowest), Max: limit.Max}))
		d := device.New(device.Config{Disk: blankDisk{}, Log: slog.New(slog.NewTextHandler(oneMoreDescriptor{}, nil))})
		d.LogEveryWarning()
		server := serve(l, d)
		err := client.Wait()
		must.Pass(t, server.Close(), unix.Setrlimit(unix.RLIMIT_NOFILE, &limit))
		if err != nil {
			t.Errorf("the client of %q: %v\n%s", prefix, err, output)
		}
	}
}

// oneMoreDescriptor is a log that raises the limit at each line.
type oneMoreDescriptor struct{}

func (oneMoreDescriptor) Write(line []byte) (int, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	limit.Cur++
	return len(line), unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)
}
