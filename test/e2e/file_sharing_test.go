package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func (o operator) refusesWriter(target string) {
	o.t.Helper()
	_, err := probe.Output(probe.Command(o.t.Context(), "dd", "if=/dev/zero", "of="+target, "count=1", "conv=notrunc"))
	o.mentions(fmt.Sprint(err), "not permitted")
}

func TestAGuestOutlivesItsFilesServer(t *testing.T) {
	o, want := newFileOperator(t)
	o.run("attach rc --vm vm --file disk")
	guest := o.startQemuIO("-f", "raw", o.path("disk"))
	guest.write(want, 1)()
	for n := 2; n < 5; n++ {
		clients := o.diskOfVM().Processes
		must.Pass(t, syscall.Kill(clients[len(clients)-1].PID, syscall.SIGKILL))
		guest.write(want, n)()
		o.refusesWriter(o.path("disk"))
	}
	o.write("want", want)
	tool(t, "cmp", o.path("want"), o.path("disk"))
	o.fails("detach vm", 75, "process")
	o.run("detach vm --force")
}

func TestAWriteThatAFileRefusesIsTheJobsTrouble(t *testing.T) {
	o, _ := newFileOperator(t)
	got := o.runJob("--vm vm --file disk --commit next", "sh", "-c", `exec 3<>disk; dd if=/dev/zero of=disk count=1 conv=notrunc; echo a >&3; true`)
	if got.ExitCode == 0 || len(got.Trouble) != 1 || got.Trouble[0].Kind != nodeapi.FailedWrites {
		t.Errorf("the job gave %+v", got)
	}
}

func TestEachDiskHasOneWriterAmongFilesAndSockets(t *testing.T) {
	o, want := newFileOperator(t)
	o.run("attach rc --vm vm --file disk --disk data=rc")
	must.Pass(t, syscall.Unmount(o.path("disk"), syscall.MNT_DETACH), os.Remove(o.path("disk"))) // so that the first disk's socket takes writes
	disk := o.diskOfVM()
	onSocket := o.startQemuIO("--image-opts", "driver=nbd,server.type=unix,reconnect-delay=600,server.path="+disk.Socket)
	onFile := o.startQemuIO("-f", "raw", o.path("disk.data"))
	for n := 1; n < 3; n++ {
		onSocket.write(want, n)()
		onFile.write(want, n)()
		o.fails("attach rc --vm vm --file disk --resume --disk data=rc", 75, "only writer")
		o.refusesWriter(o.path("disk.data"))
		if _, err := probe.Output(probe.Command(t.Context(), "qemu-io", "-f", "raw", "-c", "write 0 512", disk.Disks[0].URI)); err == nil {
			t.Error("the socket took a write beside the file's writer")
		}
		must.Pass(t, o.Hosts.Kill())
		o.start(o.Hosts)
	}
	o.run("detach vm --force")
}
