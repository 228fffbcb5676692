package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
)

// qemuIO is a qemu-io that keeps its disk open. Only children open a disk's file, since this process forks for other tests.
type qemuIO struct {
	o      operator
	cmd    *exec.Cmd
	input  io.WriteCloser
	output string
}

func (o operator) startQemuIO(arguments ...string) *qemuIO {
	tool(o.t, "qemu-io", "--version")
	output, err := os.CreateTemp(o.Dir, "qemu-io")
	must.Pass(o.t, err)
	defer output.Close()
	q := &qemuIO{o: o, cmd: probe.Command(o.t.Context(), append([]string{"qemu-io"}, arguments...)...), output: output.Name()}
	q.input, err = q.cmd.StdinPipe()
	q.cmd.Stdout, q.cmd.Stderr = output, output
	must.Pass(o.t, errors.Join(err, q.cmd.Start()))
	o.t.Cleanup(func() { _ = q.cmd.Wait() }) // the test's context has killed it
	return q
}

func (q *qemuIO) say(line string) { fmt.Fprintln(q.input, line) }

func (q *qemuIO) await(text string) {
	q.o.t.Helper()
	q.o.until("qemu-io says "+text, func() bool { said, _ := os.ReadFile(q.output); return bytes.Contains(said, []byte(text)) })
}

// write asks for the nth MiB to be filled with n, and returns a call that waits for the answer.
func (q *qemuIO) write(model []byte, n int) (await func()) {
	copy(model[n*mib:], bytes.Repeat([]byte{byte(n)}, mib))
	q.say(fmt.Sprintf("write -P %d %[1]dM 1M", n))
	return func() { q.o.t.Helper(); q.await(fmt.Sprintf("wrote %d/%[1]d bytes at offset %d\n", mib, n*mib)) }
}

func (o operator) lacks(name string) bool {
	_, err := os.Lstat(o.path(name))
	return errors.Is(err, os.ErrNotExist)
}

// newFileOperator has the image rc, and leaves no file mounted.
func newFileOperator(t *testing.T) (operator, []byte) {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := newOperator(t, 1).up()
	t.Cleanup(func() {
		for _, name := range []string{"disk", "disk.data"} {
			_ = syscall.Unmount(o.path(name), syscall.MNT_DETACH) // a test that passes has removed most
		}
	})
	return o, o.publish("rc", "gen:16MiB")
}

func TestAnOldGuestNeverReachesTheNewDiskAtItsPath(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	image := o.publish("rc", "gen:16MiB")
	const attach = "attach rc --vm vm --socket s --disk data=blank:1MiB"
	uris := o.run(attach, nbd.URI("vm", o.path("s")), nbd.URI("data", o.path("s.data")))
	open := []string{"--image-opts", "driver=nbd,server.type=unix,reconnect-delay=600,server.path=" + o.path("s")}
	old, lost := o.startQemuIO(open...), bytes.Clone(image)
	old.write(lost, 1)()
	o.run(attach + " --resume") // moves the fence past a guest that is a client
	must.Pass(t, o.Hosts.Kill())
	o.start(o.Hosts)
	old.write(lost, 2)()

	o.fails("attach rc --vm other --socket s", 2, "leads to another disk")
	o.run("detach vm --force")
	o.run(attach, uris)
	must.Pass(t, o.Hosts.Kill())
	o.start(o.Hosts)
	old.write(lost, 3)
	o.logs(o.Hosts[0], fmt.Sprintf("process %d is not known to have started after", old.cmd.Process.Pid))
	o.startQemuIO(open...).write(image, 4)()
	o.write("want", image)
	tool(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", o.path("want"), strings.Fields(uris)[0])
}

func TestAWrongPathIsRefusedBeforeADiskIsReplaced(t *testing.T) {
	o, _ := newFileOperator(t)
	o.run("attach rc --vm vm")
	id := o.diskOfVM().ID
	o.write("mine", []byte("precious"))
	o.write("free.data", []byte("precious"))
	o.write("empty", nil)
	must.Pass(t, errors.Join(os.Symlink("nowhere", o.path("link")), os.Mkdir(o.path("folder"), 0o700)))
	for _, flag := range []string{"--socket", "--file"} {
		for path, cause := range map[string]string{
			"mine": "exists", "link": "exists", "folder": "exists", "folder/": "names a folder", "absent/disk": "no such file",
			"free --disk data=rc": "free.data exists", "empty": "exists",
		} {
			o.fails("attach rc --vm vm --fresh "+flag+" "+path, 2, cause)
		}
	}
	o.fails("attach rc --vm vm --fresh --socket "+strings.Repeat("s", 108), 2, "too long")
	o.fails("attach rc --vm vm --fresh --socket a --file b", 2, "together")
	o.fails("attach rc --vm vm --fresh --file b --format qemu", 2, "--format")
	o.fails("run rc --vm vm --fresh --file mine -- true", 2, "exists")
	o.fails("run rc --vm vm --fresh --file a,b -- dd if=mine of={file} conv=notrunc", 2, "comma")
	if mine, _ := os.ReadFile(o.path("mine")); string(mine) != "precious" || o.diskOfVM().ID != id {
		t.Errorf("the file holds %q, and the disk's ID went from %s to %s", mine, id, o.diskOfVM().ID)
	}
}

func TestAFileOutlivesRestartsAndEndsWithItsDisk(t *testing.T) {
	o, want := newFileOperator(t)
	for range 2 {
		o.run("attach rc --vm vm --file disk --disk data=blank:1MiB", o.path("disk")+"\n"+o.path("disk.data"))
	}
	tool(t, "fallocate", "--punch-hole", "--offset=6MiB", "--length=1MiB", o.path("disk"))
	clear(want[6*mib : 7*mib])
	guest := o.startQemuIO("-f", "raw", o.path("disk"))
	for i, end := range []func(rig.Group) error{rig.Group.Stop, rig.Group.Kill} {
		guest.write(want, 1+2*i)()
		must.Pass(t, end(o.Hosts))
		answered := guest.write(want, 2+2*i)
		o.start(o.Hosts)
		answered()
	}
	o.fails("detach vm", 75, "process")
	if _, err := probe.Output(probe.Command(t.Context(), "truncate", "--size=0", o.path("disk"))); err == nil {
		t.Error("the file was truncated")
	}
	o.write("want", want)
	tool(t, "cmp", o.path("want"), o.path("disk"))

	// A guest that waits for the node can be killed, and then no longer counts as a user.
	must.Pass(t, o.Hosts.Kill())
	guest.say("read 0 4k\nflush\nwrite -P 1 1M 1M")
	must.Pass(t, guest.cmd.Process.Kill())
	o.until("the guest ends", func() bool { return !process.Of(guest.cmd.Process.Pid).Alive() })
	o.start(o.Hosts)
	expect(t, dial(t, strings.Fields(o.eventually("detach vm --keep"))[0]), 0, want)
	if !o.lacks("disk") || !o.lacks("disk.data") {
		t.Error("a file has outlasted detach")
	}
}

func TestAFileThatIsStillOpenNeverReachesTheNextDisk(t *testing.T) {
	o, want := newFileOperator(t)
	o.run("attach rc --vm vm --file disk")
	old := o.startQemuIO("-f", "raw", o.path("disk"))
	old.write(bytes.Clone(want), 1)()
	o.run("detach vm --force")
	o.run("attach rc --vm vm --file disk")
	old.write(bytes.Clone(want), 2)
	old.await("write failed")
	o.write("want", want)
	tool(t, "cmp", o.path("want"), o.path("disk"))

	o.eventually("attach rc --vm vm --file disk --fresh")
	o.run("attach rc --vm vm --ttl 1ms")
	o.until("the file goes with the expired disk", func() bool { return o.lacks("disk") })
}

// An unmounted file is what a restart of the host leaves, and what another mount namespace sees.
func TestAFilesPathStaysItsDisks(t *testing.T) {
	o, want := newFileOperator(t)
	o.run("attach rc --vm vm --file disk")
	o.fails("attach rc --vm vm --socket s", 2, "has the file")
	must.Pass(t, syscall.Unmount(o.path("disk"), syscall.MNT_DETACH))
	o.fails("attach rc --vm other --file disk", 2, "leads to another disk")
	o.run("attach rc --vm vm --file disk")
	o.write("want", want)
	tool(t, "cmp", o.path("want"), o.path("disk"))

	must.Pass(t, syscall.Unmount(o.path("disk"), syscall.MNT_DETACH))
	o.eventually("detach vm")
	o.run("attach rc --vm other --file disk")
	o.run("detach other")
}

func TestAJobIsJudgedByTheUsersOfItsFile(t *testing.T) {
	o, _ := newFileOperator(t)
	if got := o.runJob("--file disk", "stat", "{file}"); got.ExitCode != 0 || len(got.Trouble) > 0 {
		t.Errorf("a job that only looked at its file gave %+v", got)
	}
	const starting = `sh -c 'touch started; sleep 600; cat "$0"' "$0" & until [ -e started ]; do sleep 0.05; done`
	if got := o.runJob("--file disk", "sh", "-c", starting, "{file}"); got.ExitCode != 1 {
		t.Errorf("a job whose guest had yet to open the file gave %+v", got)
	}
	for _, flags := range []string{"--vm vm --resume", "--read-only"} { // the server is older than the first job, and only reads for the second
		if strings.Contains(flags, "--resume") {
			o.run("attach rc --vm vm --file disk")
		}
		if got := o.runJob(flags+" --file disk", "sh", "-c", `exec 3<disk; head -c1 <&3 >/dev/null; sleep 600 &`); got.ExitCode != 1 {
			t.Errorf("with %s, a job that left its file open gave %+v", flags, got)
		}
		o.eventually("detach vm")
	}
}

func TestAJobWhoseFilesServerDiesIsNotCommitted(t *testing.T) {
	o, _ := newFileOperator(t)
	const job = `exec 3<>disk; touch opened; while echo a >&3; do sleep 0.05; done`
	cmd := o.command(t.Context(), "run rc --vm vm --file disk --commit next --")
	cmd.Args = append(cmd.Args, "sh", "-c", job)
	var said bytes.Buffer
	cmd.Stderr = &said
	must.Pass(t, cmd.Start())
	o.until("the job has opened its file", func() bool { return !o.lacks("opened") })
	must.Pass(t, syscall.Kill(-must.Get(syscall.Getpgid(o.diskOfVM().Processes[0].PID)), syscall.SIGKILL)) // with the process that would replace it
	if err := cmd.Wait(); err == nil || !o.diskOfVM().Kept || !o.lacks("disk") {
		t.Errorf("the job should fail, keep its disk and leave no file, but gave %v: %s", err, &said)
	}
	o.mentions(said.String(), "the disk may be incomplete")
}

func TestAFileIsItsOwnersAlone(t *testing.T) {
	o, _ := newFileOperator(t)
	o.run("attach rc --vm vm --file disk --read-only --socket-owner 4001:4002")
	must.Pass(t, os.Chmod(o.Dir, 0o711))
	for _, c := range []struct {
		uid, gid uint32
		script   string
		allowed  bool
	}{{4001, 1, "head -c1 disk", true}, {1, 4002, "head -c1 disk", true}, {1, 1, "head -c1 disk", false}, {0, 0, "echo 1<>disk", false}} {
		cmd := exec.CommandContext(t.Context(), "env", "-C", o.Dir, "setpriv", "--clear-groups", fmt.Sprint("--reuid=", c.uid), fmt.Sprint("--regid=", c.gid), "sh", "-c", c.script)
		if said, err := cmd.CombinedOutput(); (err == nil) != c.allowed {
			t.Errorf("%+v gave %v: %q", c, err, said)
		}
	}
	o.eventually("detach vm")
}

func TestAGuestAndALoopDeviceUseAJobsFiles(t *testing.T) {
	o, _ := newFileOperator(t)
	guest := append(linuxJob(t, "head -c 1048576 /dev/vda | dd of=/dev/vdb bs=1M conv=fsync && false"),
		"-drive", "file={file},format=raw,if=virtio", "-drive", "file={file:data},format=raw,if=virtio,cache=none")
	if got := o.runJob("--vm vm --keep-on-failure --disk data=blank:4MiB", guest...); got.Kept == nil || len(got.Trouble) > 0 {
		t.Fatalf("the guest's job gave %+v", got)
	}
	const compare = `loop=$(losetup --find --show "$SWARMBOOT_FILE_DATA") && trap 'losetup --detach $loop' EXIT && cmp -n 1048576 disk $loop`
	if got := o.runJob("--vm vm --resume --file disk", "sh", "-c", compare); got.ExitCode != 0 || !o.lacks("disk") {
		t.Fatalf("the loop device's job gave %+v", got)
	}
}

func TestTheLibvirtHookGivesEachStartACleanDisk(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	image := o.publish("rc", "gen:16MiB")
	o.write("want", image)
	hook := func(operation, metadata string) error {
		cmd := o.command(t.Context(), "libvirt-hook -- web "+operation+" begin -")
		cmd.Stdin = strings.NewReader("<domain><name>web</name><metadata>" + metadata + "</metadata></domain>")
		cmd.Env = append(cmd.Environ(), "SWARMBOOT_FRESH=true", "SWARMBOOT_DISCARD=true") // meant for other commands
		_, err := probe.Output(cmd)
		return err
	}
	disk := fmt.Sprintf(`<s:disk xmlns:s="urn:swarmboot:libvirt:1" image="rc" socket="%s" owner="%d"/>`, o.path("run/s"), os.Getuid())
	uri := nbd.URI("", o.path("run/s"))
	for range 2 { // with no release between them, as after a crash of the host
		must.Pass(t, hook("prepare", disk))
		tool(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", o.path("want"), uri)
		tool(t, "qemu-io", "-f", "raw", "-c", "write -P 1 0 1M", uri)
	}
	must.Pass(t, hook("release", `<disk xmlns="urn:another" image="rc"/>`))
	o.run("detach libvirt-web --keep")
	for cause, err := range map[string]error{
		"was kept": hook("prepare", disk), "cannot be restored": hook("restore", disk),
		`"imag"`: hook("prepare", strings.Replace(disk, "image", "imag", 1)),
	} {
		o.mentions(fmt.Sprint(err), cause)
	}
	o.run("detach libvirt-web --discard")
	must.Pass(t, errors.Join(hook("prepare", disk), hook("release", disk)))
	o.fails("detach libvirt-web --keep", 1, "no VM")
}

// These are the rows of the table of a disk's life in docs/hosts.md, for a VM whose two disks are files, and have been written to.
func TestFilesFollowTheTableOfADisksLife(t *testing.T) {
	o, _ := newFileOperator(t)
	const request = " rc --vm vm --file disk --disk data=blank:1MiB"
	const written, clean, gone = "w", "\x00", ""
	dataHolds := func(event, want string) {
		t.Helper()
		data, _ := os.ReadFile(o.path("disk.data")) // a missing file holds nothing
		if got := string(data[:min(len(data), 1)]); got != want || o.lacks("disk") != (want == gone) {
			t.Errorf("after %s, the second file starts with %q, and the first is missing: %v", event, got, o.lacks("disk"))
		}
	}
	for _, row := range []struct {
		event     string
		whileOpen int // its exit code while a guest has the second file open
		then      string
		kept      bool
	}{
		{"attach" + request, 1, written, false},
		{"attach --resume" + request, 0, written, false},
		{"attach --fresh" + request, 75, clean, false},
		{"run --resume" + request + " -- grep -q w disk.data", 75, written, false},
		{"run --resume" + request + " -- dd if=/dev/zero of=disk count=1 conv=notrunc,fsync", 75, gone, true},
		{"detach vm", 75, gone, false},
		{"detach vm --keep", 75, gone, true},
		{"detach vm --discard", 75, gone, false},
	} {
		o.eventually("attach --fresh" + request)
		guest := o.startQemuIO("-f", "raw", o.path("disk.data"))
		guest.say("write -P 119 0 512")
		guest.await("wrote 512")
		if _, err := o.try(row.event); exitCodeOf(err) != row.whileOpen {
			t.Errorf("%s gave %v under a guest", row.event, err)
		}
		dataHolds(row.event+" under a guest", written)
		must.Pass(t, guest.cmd.Process.Kill())
		if row.whileOpen != 1 {
			o.eventually(row.event)
		}
		dataHolds(row.event, row.then)
		if row.kept {
			o.run("attach --resume" + request)
			dataHolds("a resume", written)
		}
	}
}
