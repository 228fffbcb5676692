package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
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
