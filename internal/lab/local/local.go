// Package local is the yardstick: a guest whose host already has the whole image.
package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

func socket(dir string) string { return filepath.Join(dir, "nbd") }

// Disks is one host's servers, a process for each guest.
type Disks struct {
	sockets map[string]string // by VM
	pids    []int
	stops   []func()
}

// New returns a host with no disk yet.
func New() *Disks { return &Disks{sockets: map[string]string{}} }

// Add starts a VM's server, with its writes in a new folder under the node's: nbdkit's file plugin
// and cow filter for an image file, and Serve for a generated image. Call Close even if it fails.
func (d *Disks) Add(ctx context.Context, node probe.Node, image, vm string) error {
	dir, err := os.MkdirTemp(node.Data, "l")
	if err != nil {
		return err
	}
	argv := []string{node.Bin, "lab", "serve", image, "--dir", dir}
	if !synth.Generated(image) {
		argv = []string{"nbdkit", "--foreground", "--threads=1", "--unix", socket(dir), "--filter=cow", "file", "file=" + image, "cow-block-size=4096"}
	}
	running, kill := context.WithCancelCause(context.WithoutCancel(ctx))
	cmd, exited := probe.Command(running, argv...), make(chan struct{})
	cmd.Env = append(os.Environ(), "TMPDIR="+dir)
	go func() {
		defer close(exited)
		_, err := probe.Output(cmd)
		kill(err)
	}()
	d.stops = append(d.stops, func() {
		kill(nil)
		<-exited
		os.RemoveAll(dir)
	})
	for running.Err() == nil && retry.Sleep(ctx, 10*time.Millisecond) {
		if pid, err := probe.ListenerPID(ctx, socket(dir)); err == nil {
			d.sockets[vm], d.pids = socket(dir), append(d.pids, pid)
			return nil
		}
	}
	return fmt.Errorf("%s did not start: %w", strings.Join(argv[:3], " "), errors.Join(ctx.Err(), context.Cause(running)))
}

// Attach returns the URI of the disk that Add made for a VM.
func (d *Disks) Attach(_ context.Context, _, vm string) (string, error) {
	return nbd.URI("", d.sockets[vm]), nil
}

// Detach leaves the disk to Close.
func (*Disks) Detach(context.Context, string) error { return nil }

// Read adds up what the servers have used.
func (d *Disks) Read(context.Context) (probe.Reading, error) { return probe.ReadProcesses(d.pids...) }

// Close ends the servers, and removes their folders.
func (d *Disks) Close() {
	for _, stop := range d.stops {
		stop()
	}
}

// Serve exports the image under a new overlay in dir, on the socket dir/nbd, until ctx ends.
func Serve(ctx context.Context, image synth.Source, dir string) error {
	writes := filepath.Join(dir, "overlay")
	if err := overlay.Create(vfs.OS, writes); err != nil {
		return err
	}
	disk, err := overlay.Open(vfs.OS, writes, base{image}, overlay.Options{Size: image.Size()})
	if err != nil {
		return err
	}
	listener, err := net.Listen("unix", socket(dir))
	if err != nil {
		return errors.Join(err, disk.Close())
	}
	server := nbd.Serve(listener, device.New(device.Config{Disk: disk}))
	<-ctx.Done()
	return errors.Join(server.Close(), disk.Close())
}

// base is an image as an overlay wants it.
type base struct{ image synth.Source }

func (b base) Size() int64 { return b.image.Size() }

func (b base) TryReadAt(p []byte, off int64) bool {
	return b.ReadAt(context.Background(), p, off) == nil
}

func (b base) ReadAt(_ context.Context, p []byte, off int64) error {
	if n, err := b.image.ReadAt(p, off); n < len(p) {
		return err
	}
	return nil
}

func (base) Extents(_ context.Context, _, length int64, yield func(int64, bool) bool) error {
	yield(length, false)
	return nil
}
