// Package files tests a disk as a file against the kernel's page cache. The tests need only root, /dev/fuse and the program,
// so that TestUnderDebiansKernels can repeat them in an emulated machine.
package files

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	standin "swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/synth"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/test/must"
	"swarmboot/test/poll"
	"swarmboot/test/slow"
)

var program = flag.String("program", "", "test this build of swarmboot, and not the checkout's")

func TestMain(m *testing.M) { os.Exit(rigtest.Main{M: m}.Run()) }

const sector, page, mib, imageSpec = 512, 4096, 1 << 20, "gen:16MiB"

// host is a farm of one origin and one host, with the image rc. The tests do not run in parallel: this process opens the files
// itself, and each child that it starts has them open for a moment too.
type host struct {
	*rig.Rig
	t     *testing.T
	image []byte
	path  string       // of the file
	disk  nodeapi.Disk // as last attached
}

func newHost(t *testing.T) *host { return hostOf(t, *program) }

func hostOf(t *testing.T, program string) *host {
	h := downHost(t, program)
	h.image = h.publish("rc", imageSpec)
	must.Pass(t, h.Up(t.Context()))
	return h
}

// downHost has no image yet, and runs nothing.
func downHost(t *testing.T, program string) *host {
	slow.Test(t)
	if os.Geteuid() != 0 {
		rigtest.SkipOutsideCI(t, "this test needs root")
	}
	h := &host{t: t, Rig: rigtest.New(t, rig.Config{
		Bin: program, Hosts: 1, Origins: 1, NodeFlags: []string{"--memory", "128MiB", "--no-keep-awake"}, Env: []string{"SWARMBOOT_MONITOR=off"},
	})}
	h.path = filepath.Join(h.Dir, "disk")
	t.Cleanup(func() {
		h.killBoth()
		_ = unix.Unmount(h.path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) // the test may have left none
	})
	return h
}

func (h *host) publish(name, spec string) []byte {
	_, err := h.Publish(h.t.Context(), name, spec)
	must.Pass(h.t, err)
	source := must.Get(synth.Open(spec))
	image := make([]byte, source.Size())
	must.Get(source.ReadAt(image, 0))
	return image
}

// command splits a line at spaces, and adds further arguments as they are.
func (h *host) command(line string, more ...string) *exec.Cmd {
	cmd := h.Hosts[0].Command(h.t.Context(), append(strings.Fields(line), more...)...)
	cmd.Dir = h.Dir
	cmd.Env = append(cmd.Env, "SWARMBOOT_ORIGINS="+h.Origins.Addrs(), "SWARMBOOT_TO="+h.Origins.Addrs(), "SWARMBOOT_KEY="+h.Key, "SWARMBOOT_DATA="+h.Hosts[0].Data)
	return cmd
}

// run repeats a command for as long as it asks for that, since the node hears of a file's close only after that has returned.
func (h *host) run(line string, more ...string) (out string) {
	h.t.Helper()
	var err error
	h.until(line+" has an answer", func() bool {
		cmd := h.command(line, more...)
		out, err = probe.Output(cmd)
		return cmd.ProcessState.ExitCode() != 75
	})
	must.Pass(h.t, err)
	return out
}

func (h *host) fails(line string, code int, cause string) {
	h.t.Helper()
	cmd := h.command(line)
	if _, err := probe.Output(cmd); cmd.ProcessState.ExitCode() != code || !strings.Contains(err.Error(), cause) {
		h.t.Fatalf("%s gave %v, want exit code %d and %q", line, err, code, cause)
	}
}

func (h *host) attach(flags string) {
	h.t.Helper()
	must.Pass(h.t, json.Unmarshal([]byte(h.run("attach rc --vm vm --json "+flags)), &h.disk))
}

func (h *host) look() *nodeapi.Disk {
	return must.Get(nodeapi.Client{Data: h.Hosts[0].Data}.Disk(h.t.Context(), "vm"))
}

func (h *host) until(what string, holds func() bool) {
	h.t.Helper()
	poll.Wait{Limit: 2 * time.Minute, Every: 20 * time.Millisecond}.Until(h.t, what, holds)
}

func (h *host) awaitUnused() {
	h.t.Helper()
	h.until("the disk is unused", func() bool { return h.look().Clients == 0 })
}

// restart ends the node, calls meanwhile, and starts the node again.
func (h *host) restart(end func(rig.Group) error, meanwhile func()) {
	h.t.Helper()
	must.Pass(h.t, end(h.Hosts))
	meanwhile()
	must.Pass(h.t, h.Up(h.t.Context()))
}

// backUp copies the VM's folder while the node is down, and returns a call that puts the copy in its place.
func (h *host) backUp() (restore func()) {
	folder, copied := filepath.Join(h.Hosts[0].Data, "vms", "vm"), filepath.Join(h.Dir, "copy")
	h.restart(rig.Group.Stop, func() { must.Get(exec.Command("cp", "-a", folder, copied).Output()) })
	return func() { must.Pass(h.t, os.RemoveAll(folder), os.Rename(copied, folder)) }
}

// processes returns this host's processes whose first argument is a verb, such as serve-files.
func (h *host) processes(verb string) (found []process.ID) {
	for _, p := range must.Get(procfs.AllProcs()) {
		if id := process.Of(p.PID); slices.Index(id.Arguments(), verb) == 1 && slices.Contains(id.Arguments(), "--data="+h.Hosts[0].Data) {
			found = append(found, id)
		}
	}
	return found
}

func (h *host) server() (id process.ID) {
	h.t.Helper()
	h.until("the file has one server", func() bool {
		servers := h.processes("serve-files")
		if len(servers) == 1 {
			id = servers[0]
		}
		return len(servers) == 1
	})
	return id
}

// replaceServer kills the file's server. Before Linux 6.9 no other could take over, so there it does nothing.
func (h *host) replaceServer() {
	h.t.Helper()
	if !strings.HasPrefix(kernelRelease(), "6.1.") {
		old := h.server()
		must.Pass(h.t, unix.Kill(old.PID, unix.SIGKILL))
		h.until("the server has been replaced", func() bool { return h.server().PID != old.PID })
	}
}

// killBoth kills the holder and the server at once, so that neither replaces the other.
func (h *host) killBoth() {
	for _, holder := range h.processes("hold-files") {
		if group, err := unix.Getpgid(holder.PID); err == nil {
			_ = unix.Kill(-group, unix.SIGKILL) // they may have ended with their disk
		}
	}
}

func kernelRelease() string {
	var system unix.Utsname
	must.Do(unix.Uname(&system))
	return unix.ByteSliceToString(system.Release[:])
}

func (h *host) open(flag int) *os.File {
	h.t.Helper()
	fd, err := unix.Open(h.path, flag|unix.O_CLOEXEC, 0) // os.OpenFile would have the kernel ask the server whether it can be polled
	must.Pass(h.t, err)
	file := os.NewFile(uintptr(fd), h.path)
	h.t.Cleanup(func() { file.Close() })
	return file
}

// mapping maps the first MiB of the file. No descriptor stays open, so unmap closes it.
func (h *host) mapping(protection, sharing int) (pages []byte, unmap func()) {
	h.t.Helper()
	return h.mappingOf(h.open(map[bool]int{true: os.O_RDWR}[protection&unix.PROT_WRITE != 0]), protection, sharing)
}

func (h *host) mappingOf(file *os.File, protection, sharing int) (pages []byte, unmap func()) {
	h.t.Helper()
	defer file.Close()
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, mib, protection, sharing)
	must.Pass(h.t, err)
	unmap = sync.OnceFunc(func() { must.Do(unix.MunmapPtr(address, mib)) })
	h.t.Cleanup(unmap)
	return unsafe.Slice((*byte)(address), mib), unmap
}

// filled returns so many bytes of one value, at an address that suits O_DIRECT.
func filled(value byte, length int) []byte {
	room := bytes.Repeat([]byte{value}, length+page)
	skip := -uintptr(unsafe.Pointer(&room[0])) % page
	return room[skip:][:length]
}

// expect compares the start of the disk, as a reader has it.
func (h *host) expect(reader string, got, want []byte) {
	h.t.Helper()
	for i := range want {
		if got[i] != want[i] {
			h.t.Fatalf("%s has %d at byte %d, want %d", reader, got[i], i, want[i])
		}
	}
}

func (h *host) readFile(length int) []byte {
	h.t.Helper()
	file, got := h.open(os.O_RDONLY), make([]byte, length)
	defer file.Close()
	_, err := file.ReadAt(got, 0)
	must.Pass(h.t, err)
	return got
}

func (h *host) writeFile(data []byte) {
	h.t.Helper()
	file := h.open(os.O_WRONLY)
	_, err := file.WriteAt(data, 0)
	must.Pass(h.t, err, file.Sync(), file.Close())
}

// throughSocket uses a new connection to the disk, by NBD or vhost-user.
func (h *host) throughSocket(address string, use func(standin.Disk) error) error {
	h.t.Helper()
	client, err := standin.Dial(h.t.Context(), address)
	must.Pass(h.t, err)
	return errors.Join(use(client), client.Close())
}

func (h *host) readSocket(length int) []byte {
	h.t.Helper()
	got := make([]byte, length)
	must.Pass(h.t, h.throughSocket(h.disk.URI, func(d standin.Disk) error { return d.ReadAt(got, 0) }))
	return got
}

func (h *host) writeSocket(address string, data []byte) error {
	h.t.Helper()
	return h.throughSocket(address, func(d standin.Disk) error { return d.WriteAt(data, 0) })
}

// socketsRefuse wants each kind of change refused on each kind of socket.
func (h *host) socketsRefuse(when string) {
	h.t.Helper()
	for _, address := range []string{h.disk.URI, h.disk.VhostUser} {
		zero := h.throughSocket(address, func(d standin.Disk) error { return d.Zero(0, page) })
		if write := h.writeSocket(address, filled(0xee, page)); write == nil || zero == nil || !standin.Refused(write) || !standin.Refused(zero) {
			h.t.Fatalf("%s, a write to %s gave %v, and a zeroing %v", when, address, write, zero)
		}
	}
}
