package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// resumable is the guest of test/linuxguest/build-resumable, as a job's.
type resumable struct {
	*linux
	ended chan error
}

// startResumable adds the guest's QEMU to a command of swarmboot's.
func (o operator) startResumable(release qemuRelease, name string, command ...string) resumable {
	listener := must.Get(net.Listen("unix", o.path(name)))
	defer listener.Close()
	cmd := o.command(o.t.Context(), "")
	cmd.Args = append(append(cmd.Args, command...), "--", string(release), "-M", "q35", "-smp", "2", "-m", "256", "-nodefaults", "-display", "none", "-no-reboot",
		"-kernel", "{part:kernel}", "-initrd", "{part:initrd}", "-append", kernelOptions+" tsc_early_khz=2600000 tsc=unstable",
		"-serial", "unix:"+o.path(name), "-drive", "{drive}")
	g := resumable{&linux{qemu: &qemu{t: o.t}}, make(chan error, 1)}
	go func() {
		_, err := probe.Output(cmd)
		g.ended <- err
		listener.Close()
	}()
	console, err := listener.Accept()
	if err != nil {
		o.t.Fatal("QEMU did not start: ", <-g.ended)
	}
	o.t.Cleanup(func() { console.Close() })
	g.console, g.lines = console, bufio.NewScanner(console)
	return g
}

// awaitShell types until the shell answers, since what arrives before the state is loaded is lost.
func (g resumable) awaitShell() {
	g.t.Helper()
	answered := make(chan struct{})
	typed := make(chan struct{})
	go func() {
		defer close(typed)
		for {
			fmt.Fprintln(g.console)
			select {
			case <-answered:
				return
			case <-time.After(100 * time.Millisecond):
			}
		}
	}()
	g.until("exit ")
	close(answered)
	<-typed
	fmt.Fprintln(g.console, "echo caught up")
	g.until("caught up")
	g.until("exit ")
}

func TestLinuxClonesResumeWithTheirOwnRandomNumbersClockAndDisk(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, linuxClonesResume)
}

func linuxClonesResume(t *testing.T, release qemuRelease) {
	rigtest.NeedRoot(t)
	files := filepath.Dir(madeBy(t, "build-resumable", "swarmboot-resumable/disk.raw"))
	tool(t, string(release), "--version")
	o := newOperator(t, 2).up()
	o.run(fmt.Sprintf("publish %[1]s/disk.raw --name base --part kernel=%[1]s/vmlinuz --part initrd=%[1]s/initrd", files))

	first := o.startResumable(release, "first", "snapshot", "base", "--name", "snap", "--tag", "booted", "--ready", "test -e ready")
	first.until("ready")
	first.sh("dmesg -n 1") // no message of the kernel's may break into an answer
	first.sh("qemu-ga -p /dev/$(ls /sys/class/virtio-ports) -t /tmp -f /tmp/agent.pid 2>/tmp/agent.log &")
	first.sh("until ls -l /proc/$!/fd | grep -q vport; do sleep 0.1; done")
	first.sh("date -s 2001-01-01; secret=only-in-memory; head -c 1 /dev/random >/dev/null") // the last waits until the kernel has a seed
	// One file is on the disk, one only in the page cache, and more are being written at the moment of the snapshot.
	first.sh("head -c 4000000 /dev/urandom >/disk/synced; sync; head -c 4000000 /dev/urandom >/disk/cached; md5sum /disk/synced /disk/cached >/tmp/sums")
	first.sh("(n=0; until [ -e /tmp/stop ]; do n=$((n+1)); dd if=/disk/synced of=/disk/copy$((n%%4)) bs=64k count=4 conv=fsync status=none; done) &")
	first.sh("until [ -e /disk/copy0 ]; do sleep 0.1; done")
	o.write("ready", nil)
	must.Pass(t, <-first.ended)

	o.at = o.Hosts[1] // it has none of the pieces
	began := time.Now().Unix()
	clones := []resumable{o.startResumable(release, "a", "run", "booted", "--commit", "a"), o.startResumable(release, "b", "run", "snap", "--commit", "b")}
	var random []string
	for i, g := range clones {
		g.awaitShell()
		g.sh("[ $secret = only-in-memory ] && echo %d >/disk/clone", i)
		g.sh("until dmesg | grep -q 'crng reseeded due to virtual machine fork'; do sleep 0.1; done")
		random = append(random, g.sh("head -c 32 /dev/urandom | md5sum"))
		g.sh("until [ $(date +%%Y) != 2001 ]; do sleep 0.1; done")
		// The emulated clock may run at another speed than the host's, so only a gross error counts.
		if now := must.Get(strconv.ParseInt(g.sh("date +%%s"), 10, 64)); now < began-3600 || now > time.Now().Unix()+3600 {
			t.Errorf("the clone's clock says %v", time.Unix(now, 0))
		}
	}
	if random[0] == random[1] {
		t.Error("the clones drew the same random numbers")
	}
	must.Pass(t, errors.Join(o.Hosts[1:].Kill(), o.Up(t.Context()))) // most of the memory has yet to be read
	for i, g := range clones {
		g.sh("touch /tmp/stop; wait $!; md5sum -c /tmp/sums && sync && echo 3 >/proc/sys/vm/drop_caches && md5sum -c /tmp/sums")
		g.sh("grep -x %d /disk/clone && cp /disk/cached /disk/more && rm /disk/synced && umount /disk", i)
		if log := g.sh("dmesg"); strings.Contains(log, "I/O error") || strings.Contains(log, "EXT4-fs error") {
			t.Error(log)
		}
		fmt.Fprintln(g.console, "poweroff -f")
		must.Pass(t, <-g.ended)
	}
	for _, name := range []string{"a", "b"} {
		o.run("export " + name + " " + name + ".raw")
		tool(t, "e2fsck", "-fn", o.path(name+".raw"))
	}
}

func TestTheSnapshotExampleBootsOnceForAllItsJobs(t *testing.T) {
	t.Parallel()
	tool(t, "cloud-localds", "--help")
	f := newExampleFarm(t)
	line := func(word string) string {
		return "cd examples; " + f.block(examplesPage, "Boot a release once, and resume it for each job", word)
	}
	f.do(fmt.Sprintf("ln -s %q examples/disk.raw; cp ci.key examples", madeBy(t, "build-disk", "swarmboot-linuxguest/disk.raw")))
	f.do(line("snapshot/release"), "ACCEL=tcg")
	f.mentions(f.do(line("snapshot/job"), "ACCEL=tcg"), "Linux")
	out, err := f.shell(f.Hosts[0], nil, `swarmboot run booted --json -- examples/snapshot/job 'echo boots: $(wc -l </boots); exit 7'`, "ACCEL=tcg")
	if exitCodeOf(err) != 7 {
		t.Errorf("the job ended with %v", err)
	}
	f.mentions(out, "boots: 1\n", `"from_snapshot":true`)
	f.wantDisks("")
}
