package e2e

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// kernelOptions keeps a guest from cmpxchg16b. QEMU 7.2 may leave garbage in the flags after it, and an interrupt just then is fatal (N3900).
// It also keeps the timer periodic, since an emulated processor that misses a one-shot interrupt never ticks again (N3801).
const kernelOptions = "console=ttyS0 quiet panic=-1 no_timer_check clearcpuid=cx16 nohz=off highres=off"

// linux is a real guest under QEMU's emulation, with a shell on its serial port.
type linux struct {
	*qemu
	console net.Conn
	lines   *bufio.Scanner
}

// startLinux boots what test/linuxguest/build has made, with a disk on each vhost-user socket, as docs/hypervisors.md says.
func (o operator) startLinux(release qemuRelease, deviceOptions string, sockets ...string) *linux {
	files := filepath.Dir(madeBy(o.t, "build", "swarmboot-linuxguest/vmlinuz"))
	args := []string{
		"-smp", "2", "-m", "192M,slots=1,maxmem=1G", "-object", "memory-backend-memfd,id=ram,size=192M,share=on", "-machine", "memory-backend=ram",
		"-kernel", files + "/vmlinuz", "-initrd", files + "/initrd", "-serial", "unix:" + o.path("console"), "-no-reboot",
		"-append", kernelOptions + " memhp_default_state=online_movable",
	}
	for i, socket := range sockets {
		args = append(args, "-chardev", fmt.Sprintf("socket,id=disk%d,path=%s,reconnect=1", i, socket), "-device", fmt.Sprint("vhost-user-blk-pci,chardev=disk", i, deviceOptions))
	}
	listener := must.Get(net.Listen("unix", o.path("console")))
	defer listener.Close()
	l := &linux{qemu: release.start(o.t, args...), console: must.Get(listener.Accept())}
	o.t.Cleanup(func() { l.console.Close() })
	l.lines = bufio.NewScanner(l.console)
	l.until("ready")
	return l
}

// until returns the lines before the next that has a prefix, and the rest of that one.
func (l *linux) until(prefix string) (before, rest string) {
	l.t.Helper()
	must.Pass(l.t, l.console.SetReadDeadline(time.Now().Add(90*time.Second)))
	for l.lines.Scan() {
		if rest, found := strings.CutPrefix(l.lines.Text(), prefix); found {
			return strings.TrimSpace(before), rest
		}
		before += l.lines.Text() + "\n"
	}
	l.t.Fatalf("the guest stopped with %v, after:\n%s", l.lines.Err(), before)
	return "", ""
}

// sh returns the output of a line that must succeed.
func (l *linux) sh(format string, args ...any) string {
	l.t.Helper()
	fmt.Fprintf(l.console, format+"\n", args...)
	output, code := l.until("exit ")
	if code != "0" {
		l.t.Fatalf("%s: exit %s: %s", fmt.Sprintf(format, args...), code, output)
	}
	return output
}

func (l *linux) expect(command string, want []byte) {
	l.t.Helper()
	if got := l.sh("%s | md5sum", command); got != fmt.Sprintf("%x  -", md5.Sum(want)) {
		l.t.Errorf("%s gave wrong bytes: %s", command, got)
	}
}

func TestALinuxGuestLosesNoByteWhenItsNodeIsKilled(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, linuxGuestLosesNoByte)
}

func linuxGuestLosesNoByte(t *testing.T, release qemuRelease) {
	const imageMiB, copiers, block = 32, 4, 128 << 10
	o := operatorOf(t, rig.Config{Hosts: 1, NodeFlags: []string{"--background-rate=1B/s"}}).up()
	image, unread := o.publish("rc", fmt.Sprintf("gen:%dMiB", imageMiB)), o.publish("other", "gen:16MiB,seed=2")
	socket := o.run("attach rc --vm vm --size 16GiB --format vhost-user")
	g := o.startLinux(release, "", socket, o.run("attach other --vm ro --read-only --format vhost-user"))
	if got := g.sh("cd /sys/block; echo $(cat vda/size vda/serial) $(cat vda/ro vdb/ro) $(ls vda/mq)"); got != fmt.Sprint(16<<30/512, " vm 0 1 0 1") {
		t.Errorf("the guest sees the size, serial number, read-only flags and queues %s", got)
	}

	// Each copier passes a block of the image on to its next place, over and over, so one lost or misplaced write spoils all that follow.
	place := func(copier, round int) int { return imageMiB*mib/block + round*copiers + copier }
	g.sh("copy() { dd if=/dev/vda of=/dev/vda bs=8k count=16 skip=$(($1*16)) seek=$(($2*16)) iflag=direct oflag=direct conv=fsync status=none; }")
	g.sh("pass() { from=$((64+$1)) n=0; until [ -e /tmp/stop ]; do to=$((%d+n*%d+$1)); copy $from $to || return; from=$to n=$((n+1)); done; echo $n >/tmp/$1; }",
		place(0, 0), copiers)
	g.sh("for i in $(seq 0 %d); do pass $i & done", copiers-1)
	progress := func() {
		written := func() int64 { return o.diskOfVM().OverlayBytes }
		before := written()
		o.until("the guest writes", func() bool { return written() > before+2*copiers*block })
	}
	progress()
	// Before each end, the copiers overtake a read that waits for the origins, so the ring alone cannot say what is unfinished.
	for i, end := range []func(rig.Group) error{rig.Group.Kill, rig.Group.Stop, rig.Group.Kill} {
		at := (20 + 4*i) * mib
		must.Pass(t, o.Origins.Pause())
		g.sh("dd if=/dev/vda of=/tmp/late bs=4k count=1 skip=%d iflag=direct status=none &", at/4096)
		o.until("the read waits", func() bool { return o.diskOfVM().Activity.WaitingFor > 200*time.Millisecond })
		progress()
		must.Pass(t, errors.Join(end(o.Hosts), o.Origins.Resume(), o.Up(t.Context())))
		g.sh("wait $!")
		g.expect("cat /tmp/late", image[at:][:4096])
	}
	progress()
	g.monitor("stop")
	g.monitor("cont")
	g.monitor("object_add memory-backend-memfd,id=more,size=128M,share=on")
	g.monitor("device_add pc-dimm,memdev=more")
	progress()
	g.sh("touch /tmp/stop; wait; until grep -q Movable /proc/buddyinfo; do sleep 0.1; done") // the page cache now lies in the new memory

	g.expect(fmt.Sprintf("head -c %d /dev/vda", len(image)), image)
	g.expect("cat /dev/vdb", unread)
	g.sh("blkdiscard -o %d -l %d /dev/vda", mib, mib)
	clear(image[mib : 2*mib])
	rounds := strings.Fields(g.sh("cat /tmp/[0-9]"))
	if log := g.sh("dmesg"); len(rounds) != copiers || strings.Contains(log, "I/O error") {
		t.Fatalf("the copiers made %v rounds, and the guest logged:\n%s", rounds, log)
	}
	reader := dial(t, o.diskOfVM().URI)
	if reader.WriteAt(bytes.Clone(image[:512]), 0) == nil {
		t.Error("another process wrote through NBD")
	}
	expect(t, reader, 0, image)
	for copier, count := range rounds {
		for round := range must.Get(strconv.Atoi(count)) {
			expect(t, reader, int64(place(copier, round))*block, image[(64+copier)*block:][:block])
		}
	}
	if log := o.Hosts[0].Log(); strings.Contains(log, "dropped a client") {
		t.Error(log)
	}
}

// diskOfVM describes the disk of the VM called vm.
func (o operator) diskOfVM() nodeapi.Disk {
	disks := runJSON[[]nodeapi.Disk](o, "vms")
	return disks[slices.IndexFunc(disks, func(d nodeapi.Disk) bool { return d.VM == "vm" })]
}
