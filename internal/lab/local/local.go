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

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/nbd"
	"swarmboot/internal/overlay"
	"swarmboot/internal/vfs"
)

func socket(dir string) string { return filepath.Join(dir, "nbd") }

// Start runs a process that serves one guest's disk, with its writes in a new folder under parent:
// nbdkit's file plugin and cow filter for an image file, and Serve for a generated image.
func Start(ctx context.Context, bin, image, parent string) (uri string, stop func(), err error) {
	dir, err := os.MkdirTemp(parent, "l")
	if err != nil {
		return "", nil, err
	}
	argv := []string{bin, "lab", "serve", image, "--dir", dir}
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
	stop = func() {
		kill(nil)
		<-exited
		os.RemoveAll(dir)
	}
	for uri = nbd.URI("", socket(dir)); running.Err() == nil && guest.SleepUntil(ctx, time.Now().Add(10*time.Millisecond)); {
		if client, err := nbd.Dial(ctx, uri); err == nil {
			client.Close()
			return uri, stop, nil
		}
	}
	err = fmt.Errorf("%s did not start: %w", strings.Join(argv[:3], " "), errors.Join(ctx.Err(), context.Cause(running)))
	stop()
	return "", nil, err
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
	server := nbd.Serve(listener, nbd.Export{Disk: disk})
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
