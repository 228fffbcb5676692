package e2e

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

const qemuSystem = "qemu-system-x86_64"

// qemuRelease is the name or path of a QEMU.
type qemuRelease string

const installedQEMU qemuRelease = qemuSystem

// withEachQEMU runs a test side by side with this machine's QEMU, which is 7.2 in CI, and with Debian 13's.
func withEachQEMU(t *testing.T, test func(*testing.T, qemuRelease)) {
	t.Run("installed", func(t *testing.T) {
		t.Parallel()
		test(t, installedQEMU)
	})
	t.Run("debian13", func(t *testing.T) {
		t.Parallel()
		test(t, qemuRelease(madeBy(t, "get-qemu", "swarmboot-qemu/"+qemuSystem)))
	})
}

// madeBy returns the path of a file that a script of test/linuxguest makes. Outside CI, a missing one skips the test.
func madeBy(t *testing.T, script, file string) string {
	path := filepath.Join(must.Get(os.UserCacheDir()), file)
	if _, err := os.Stat(path); err != nil && (os.Getenv("CI") == "" || runtime.GOARCH != "amd64") {
		t.Skipf("needs test/linuxguest/%s to have run", script)
	}
	return path
}

// qemu is a running VM, driven through its monitor.
type qemu struct {
	*exec.Cmd
	t       *testing.T
	input   io.Writer
	replies *bufio.Reader
}

func (r qemuRelease) command(t *testing.T, args ...string) *exec.Cmd {
	tool(t, string(r), "--version")
	return probe.Command(t.Context(), append([]string{string(r), "-nodefaults", "-display", "none"}, args...)...)
}

func (r qemuRelease) start(t *testing.T, args ...string) *qemu {
	q := &qemu{Cmd: r.command(t, append(args, "-monitor", "stdio")...), t: t}
	input, inErr := q.StdinPipe()
	output, outErr := q.StdoutPipe()
	q.Stderr, q.input, q.replies = q.Stdout, input, bufio.NewReader(output)
	must.Pass(t, errors.Join(inErr, outErr, q.Start()))
	t.Cleanup(q.kill)
	q.untilPrompt()
	return q
}

func (q *qemu) kill() { _, _ = q.Process.Kill(), q.Wait() }

func (q *qemu) untilPrompt() (text string) {
	for !strings.HasSuffix(text, "(qemu)") {
		part, err := q.replies.ReadString(')')
		if text += part; err != nil {
			q.t.Fatalf("QEMU ended: %s", text)
		}
	}
	return text
}

func (q *qemu) monitor(line string) string {
	fmt.Fprintln(q.input, line)
	return q.untilPrompt()
}

// io reports whether a qemu-io command works on the first disk.
func (q *qemu) io(command string) bool {
	return !strings.Contains(q.monitor(fmt.Sprintf("qemu-io virtio0 %q", command)), "failed")
}

func TestAnIdleQEMUKeepsItsDiskAndItsRightToWrite(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, idleQEMUKeepsItsDisk)
}

func idleQEMUKeepsItsDisk(t *testing.T, release qemuRelease) {
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	uri, drive := o.run("attach rc --vm vm"), o.run("attach rc --vm vm --format qemu")
	first, second := release.start(t, "-S", "-drive", drive), release.start(t, "-S", "-drive", drive)
	if !first.io("write -P 7 0 4k") || second.io("write -P 8 0 4k") {
		t.Fatal("want the first QEMU to write, and only the first")
	}
	second.kill()

	for _, end := range []func(rig.Group) error{rig.Group.Stop, rig.Group.Kill} {
		must.Pass(t, errors.Join(end(o.Hosts), o.Up(t.Context())))
		o.fails("detach vm", 75, fmt.Sprint("process ", first.Process.Pid))
		if _, err := probe.Output(release.command(t, "-drive", drive)); err == nil || !strings.Contains(err.Error(), "read-only") {
			t.Errorf("another QEMU ended with %v", err)
		}
		reader := dial(t, uri)
		if err := reader.WriteAt([]byte{9}, 0); !errors.Is(err, nbd.EPERM) {
			t.Errorf("another process's write gave %v", err)
		}
		expect(t, reader, 0, bytes.Repeat([]byte{7}, 4096))
		if reader.Close(); !first.io("write -P 7 0 4k") {
			t.Error("the first QEMU can no longer write")
		}
	}
	o.fails("attach rc --vm vm --fresh", 75, "in use")
	must.Pass(t, errors.Join(o.Hosts.Kill(), o.Up(t.Context())))
	first.kill()
	tool(t, "qemu-io", "-f", "raw", "-c", "write 0 4k", uri)
	o.run("detach vm")
}

// The boot sector's request to the BIOS says where the next copy goes, and each goes copyStep bytes further.
const targetField, copyStep = 0x28, 256 * 512

// fillingBootSector copies itself to its disk 18 times a second until that fails, and then makes QEMU exit with 3.
func fillingBootSector() []byte {
	sector := make([]byte, 512)
	copy(sector, []byte{
		0xfb, 0xf4, // again: sti; hlt
		0xff, 0x06, targetField + 1, 0x7c, // inc word [target+1]
		0xb8, 0x00, 0x43, // mov ax, 0x4300
		0xb2, 0x80, // mov dl, 0x80
		0xbe, targetField - 8, 0x7c, // mov si, request
		0xcd, 0x13, // int 0x13
		0x73, 0xee, // jnc again
		0xb0, 0x01, 0xe6, 0xf4, // mov al, 1; out 0xf4, al
	})
	copy(sector[targetField-8:], []byte{16, 0, 64, 0, 0x00, 0x7c}) // request: 64 sectors from 0000:7c00
	copy(sector[510:], []byte{0x55, 0xaa})
	return sector
}

func (o operator) publishFillingGuest() {
	o.write("rc.raw", append(fillingBootSector(), make([]byte, mib)...))
	o.run("publish rc.raw --name rc")
}

func TestAGuestSeesItsDiskFillUp(t *testing.T) {
	t.Parallel()
	withEachQEMU(t, guestSeesItsDiskFillUp)
}

func guestSeesItsDiskFillUp(t *testing.T, release qemuRelease) {
	o := newOperator(t, 1).up()
	o.publishFillingGuest()
	const attach = "attach rc --fresh --vm vm --size 1GiB --overlay-limit 512KiB"
	for format, arguments := range map[string]func() []string{
		"qemu": func() []string { return []string{"-drive", o.run(attach + " --format qemu")} },
		"json": func() []string {
			disk := runJSON[struct{ Blockdev, Device map[string]any }](o, attach)
			disk.Blockdev["node-name"], disk.Device["drive"] = "disk", "disk"
			blockdev, _ := json.Marshal(disk.Blockdev)
			device, _ := json.Marshal(disk.Device)
			return []string{"-blockdev", string(blockdev), "-device", string(device)}
		},
	} {
		vm := release.command(t, append(arguments(), "-device", "isa-debug-exit,iobase=0xf4")...)
		paused := time.AfterFunc(time.Minute, func() { _ = vm.Process.Kill() })
		_, err := probe.Output(vm)
		if paused.Stop(); vm.ProcessState.ExitCode() != 3 {
			t.Errorf("with --format %s, QEMU ended with %v", format, err)
		}
	}
	o.logs(o.Hosts[0], "no space left")
	o.run(attach+" --format libvirt", `error_policy="report"`)
}
