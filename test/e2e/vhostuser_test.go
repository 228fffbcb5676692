package e2e

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/virtio"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// withVhostUserDisk has QEMU's arguments for a guest that is only firmware and a boot sector.
func withVhostUserDisk(path string) []string {
	return []string{"-m", "32M", "-object", "memory-backend-memfd,id=ram,size=32M,share=on", "-machine", "memory-backend=ram",
		"-chardev", "socket,id=disk,reconnect=1,path=" + path, "-device", "vhost-user-blk-pci,chardev=disk", "-device", "isa-debug-exit,iobase=0xf4"}
}

func TestAVhostUserGuestOutlivesRestartsAndStaysTheOnlyWriter(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, vhostUserGuestOutlivesRestarts)
}

func vhostUserGuestOutlivesRestarts(t *testing.T, release qemuRelease) {
	o := newOperator(t, 1).up()
	o.publishFillingGuest()
	socket := o.run("attach rc --vm vm --size 1GiB --format vhost-user")
	guest := release.start(t, withVhostUserDisk(socket)...)
	const copyBytes = 64 * 512
	copies := func() int64 { return o.diskOfVM().OverlayBytes / (copyBytes + 4096) }
	progress := func() {
		before := copies()
		o.until("the guest writes", func() bool { return copies() > before+3 })
	}
	for _, end := range []func(rig.Group) error{rig.Group.Stop, rig.Group.Kill} {
		progress()
		must.Pass(t, errors.Join(end(o.Hosts), o.Up(t.Context())))
	}
	other := must.Get(virtio.Dial(t.Context(), socket))
	if err := other.WriteAt(make([]byte, 512), 0); !errors.As(err, new(virtio.Status)) {
		t.Errorf("another process's write gave %v", err)
	}
	other.Close()
	progress()
	guest.monitor("system_reset") // the boot sector starts again, and writes the same bytes
	progress()
	o.fails("detach vm", 75, "in use")
	guest.kill()

	o.run("detach vm --keep")
	kept, want, got := must.Get(virtio.Dial(t.Context(), o.diskOfVM().VhostUser)), fillingBootSector(), make([]byte, 512)
	defer kept.Close()
	for at := int64(copyStep); at <= 3*4*copyStep; at += copyStep {
		binary.LittleEndian.PutUint64(want[targetField:], uint64(at/512))
		if must.Pass(t, kept.ReadAt(got, at)); !bytes.Equal(got, want) {
			t.Fatalf("the copy at %d is wrong", at)
		}
	}
	if _, err := os.Stat(socket); err == nil || kept.WriteAt(got, 0) == nil {
		t.Error("the kept disk has its old socket, or takes writes")
	}
}

func TestAJobGetsTheVhostUserSocket(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, jobGetsTheVhostUserSocket)
}

func jobGetsTheVhostUserSocket(t *testing.T, release qemuRelease) {
	o := newOperator(t, 1).up()
	o.publishFillingGuest()
	run := func(flags string, job ...string) (string, error) {
		cmd := o.command(t.Context(), "run rc "+flags+" --")
		cmd.Args = append(cmd.Args, job...)
		return probe.Output(cmd)
	}
	words := strings.Fields(must.Get(run("", "sh", "-c", `test -S "$1" && echo "$SWARMBOOT_VHOST_USER" "$@"`, "sh", "{vhost-user}", "a={vhost-user},b", "${vhost-user}")))
	if path := words[0]; strings.Join(words[1:], " ") != path+" a="+path+",b ${vhost-user}" {
		t.Errorf("the job got %q", words)
	}
	qemu := release.command(t, withVhostUserDisk("{vhost-user}")...)
	if _, err := run("--size 1GiB --overlay-limit 512KiB", qemu.Args...); err == nil || !strings.Contains(err.Error(), "exit status 3") {
		t.Errorf("a guest that fills its disk ended with %v", err)
	}
	if left := must.Get(filepath.Glob(o.Hosts[0].Data + "/nbd/*")); len(left)+len(runJSON[[]nodeapi.Disk](o, "vms")) > 0 {
		t.Errorf("the jobs left a disk, or the sockets %v", left)
	}
}

func TestABootIsReplayedThroughVhostUser(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	o.write("trace.csv", []byte("think_us,op,offset,length\n0,R,0,16777216\n0,W,512,8192\n0,F,0,0\n0,R,0,65536\n"))
	o.run("replay trace.csv "+o.run("attach rc --vm vm --format vhost-user")+" --image rc.raw --depth 4", "0 wrong bytes, 0 failed requests")
	if disk := o.diskOfVM(); !disk.Written || disk.Activity.Reads == 0 {
		t.Errorf("the node counted %+v", disk)
	}
}
