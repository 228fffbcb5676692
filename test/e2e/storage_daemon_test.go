package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// startStorageDaemon follows the recipe in docs/hypervisors.md, and returns a call that stops the daemon.
func (o operator) startStorageDaemon(export string) (stop func()) {
	tool(o.t, "qemu-storage-daemon", "--version")
	blockdev := o.run("attach rc --vm vm --size 1GiB --format blockdev")
	daemon := probe.Command(context.Background(), "qemu-storage-daemon", "--pidfile", o.path("ready"), "--blockdev", blockdev,
		"--export", "id=export,node-name=disk,writable=on,"+export)
	daemon.Stderr = o.t.Output()
	must.Pass(o.t, daemon.Start())
	stop = func() { _, _ = daemon.Process.Signal(syscall.SIGTERM), daemon.Wait() }
	o.t.Cleanup(stop)
	o.until("the daemon is ready", func() bool { _, err := os.Stat(o.path("ready")); return err == nil })
	return stop
}

func TestAFileThroughTheStorageDaemonOutlivesRestarts(t *testing.T) {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := newOperator(t, 1).up()
	want := o.publish("rc", "gen:16MiB")
	o.write("disk", nil)
	stop := o.startStorageDaemon("type=fuse,allow-other=off,mountpoint=" + o.path("disk"))
	// Only children open the file: while the node is down, so much as closing a copy of its descriptor waits.
	write := func(n int) error {
		copy(want[n*mib:], bytes.Repeat([]byte{byte(n)}, mib))
		_, err := probe.Output(probe.Command(t.Context(), "qemu-io", "-f", "raw", "-c", fmt.Sprintf("write -P %d %[1]dM 1M", n), o.path("disk")))
		return err
	}
	for i, end := range []func(rig.Group) error{rig.Group.Stop, rig.Group.Kill} {
		must.Pass(t, errors.Join(write(1+2*i), end(o.Hosts)))
		back := make(chan error)
		time.AfterFunc(500*time.Millisecond, func() { back <- o.Up(t.Context()) })
		must.Pass(t, errors.Join(write(2+2*i), <-back))
	}
	o.write("want", want)
	tool(t, "cmp", "-n", fmt.Sprint(len(want)), o.path("want"), o.path("disk"))
	stop()
	expect(t, dial(t, o.run("detach vm --keep")), 0, want)
}

func TestAVhostUserGuestOutlivesRestarts(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publishFillingGuest()
	stop := o.startStorageDaemon("type=vhost-user-blk,addr.type=unix,addr.path=" + o.path("vhost"))
	guest := startQEMU(t, "-m", "32M", "-object", "memory-backend-memfd,id=ram,size=32M,share=on", "-machine", "memory-backend=ram",
		"-chardev", "socket,id=disk,path="+o.path("vhost"), "-device", "vhost-user-blk-pci,chardev=disk", "-device", "isa-debug-exit,iobase=0xf4")
	const copyBytes = 64 * 512
	copies := func() int64 { return runJSON[[]nodeapi.Disk](o, "vms")[0].OverlayBytes / (copyBytes + 4096) }
	progress := func() {
		before := copies()
		o.until("the guest writes", func() bool { return copies() > before+3 })
	}
	for _, end := range []func(rig.Group) error{rig.Group.Stop, rig.Group.Kill} {
		progress()
		must.Pass(t, errors.Join(end(o.Hosts), o.Up(t.Context())))
	}
	progress()
	made := copies()
	o.mentions(guest.monitor("info status"), "running")
	guest.kill()
	stop()

	disk, want := dial(t, o.run("detach vm --keep")), fillingBootSector()
	for at := int64(copyStep); at <= made*copyStep; at += copyStep {
		binary.LittleEndian.PutUint64(want[targetField:], uint64(at/512))
		expect(t, disk, at, want)
	}
}
