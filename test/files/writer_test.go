package files

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	standin "swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// X172, N2562, N2560: the sockets refuse writes for as long as the kernel may have pages of the file, and no longer.
func TestAMountedFileIsItsDisksOnlyWriter(t *testing.T) {
	h := newHost(t)
	h.attach("")
	restore := h.backUp() // the copy knows nothing of the file
	h.attach("--file disk")
	h.socketsRefuse("before the file was ever opened")
	if cause := "mounted as the file \"" + h.path; !slices.ContainsFunc(h.look().Trouble, func(t nodeapi.Trouble) bool {
		return strings.Contains(strings.ReplaceAll(t.Message, `\`, ""), cause)
	}) {
		t.Errorf("the disk's trouble does not name the file: %+v", h.look().Trouble)
	}
	h.restart(rig.Group.Kill, h.forgetSharedMemory)
	h.socketsRefuse("after the node had lost /dev/shm")
	h.restart(rig.Group.Stop, restore)
	h.socketsRefuse("in an older folder")

	pages, unmap := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
	h.expect("the mapping", pages, h.image[:page])
	h.socketsRefuse("beside a mapping")
	h.replaceServer()
	server := h.server()
	must.Pass(t, unix.Kill(server.PID, unix.SIGSTOP))
	h.restart(rig.Group.Kill, func() {})
	h.socketsRefuse("while the server was stopped")
	must.Pass(t, unix.Kill(server.PID, unix.SIGCONT))
	h.writeFile(filled(1, page))
	h.expect("the mapping", pages, filled(1, page))
	h.expect("the socket", h.readSocket(page), filled(1, page))

	must.Pass(t, unix.Unmount(h.path, unix.MNT_DETACH))
	h.socketsRefuse("while the unmounted file was mapped")
	unmap()
	h.socketTakes(2)
	h.attach("--file disk --resume")
	h.expect("the next file", h.readFile(page), filled(2, page))

	restore = h.backUp() // this copy knows of a file that has gone by the time it is used
	must.Pass(t, unix.Unmount(h.path, unix.MNT_DETACH))
	h.restart(rig.Group.Stop, restore)
	h.socketTakes(3)
}

func (h *host) socketTakes(value byte) {
	h.t.Helper()
	_ = os.Remove(h.path) // which also unmounts any copy that another test's mount namespace has taken along
	h.until("the socket takes a write", func() bool { return h.writeSocket(h.disk.URI, filled(value, page)) == nil })
}

func (h *host) forgetSharedMemory() {
	data := h.Hosts[0].Data
	watermarks := must.Get(filepath.Glob(records.WatermarkPrefix(records.SharedMemory, data) + "*"))
	must.Pass(h.t, os.Remove(watermarks[0]), os.Remove(records.LastRun(vfs.OS, data).SealPath(records.SharedMemory)))
}

// X172: a mapping keeps its pages even if the file has lost both its processes.
func TestADeadFileKeepsWritersOutUntilItIsClosed(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	pages, unmap := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
	h.expect("the mapping", pages, h.image[:page])
	h.killBoth()
	h.awaitUnused()
	h.socketsRefuse("beside a dead file")
	h.fails("attach rc --vm vm --file disk --resume", 75, "still mounted or open")
	h.socketsRefuse("beside a dead file that is no longer mounted")
	unmap()
	h.socketTakes(2)
	h.attach("--file disk --resume")
	h.expect("the next file", h.readFile(page), filled(2, page))
	h.writeFile(filled(1, page))
	h.expect("the socket", h.readSocket(page), filled(1, page))
}

func TestAGuestOnTheSocketKeepsItsDiskFromAFile(t *testing.T) {
	h := newHost(t)
	h.attach("")
	guest := must.Get(standin.Dial(t.Context(), h.disk.URI))
	defer guest.Close()
	for value := range byte(2) { // at first the guest has yet to write
		h.fails("attach rc --vm vm --file disk --resume", 75, fmt.Sprint("process ", os.Getpid()))
		if _, err := os.Lstat(h.path); err == nil {
			t.Error("the refused file has stayed")
		}
		must.Pass(t, guest.WriteAt(filled(value, page), 0))
	}
	must.Pass(t, guest.Close())
	h.attach("--file disk --resume")
	h.expect("the file", h.readFile(page), filled(1, page))
}

// N2460: two files would have two caches.
func TestAWritableDiskHasOneFile(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	h.fails("attach rc --vm vm --file second --resume", 2, "only writer")
	h.run("run rc --vm vm --resume -- test {file} =", h.path)

	_, unmap := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
	must.Pass(t, unix.Unmount(h.path, unix.MNT_DETACH), os.Remove(h.path)) // now only the node knows of it, as if it was in a container
	h.fails("attach rc --vm vm --file second --resume", 75, "still mounted or open")
	unmap()
}

// N2611: the kernel tells the server of a close only after that has returned.
func TestAWriterThatReopensItsFileLetsTheNextOneIn(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	server := h.server()
	for turn := range 40 {
		writer := h.open(os.O_RDWR)
		must.Get(writer.WriteAt(filled(1, page), 0))
		must.Pass(t, unix.Kill(server.PID, unix.SIGSTOP), writer.Close())
		go func() { must.Do(unix.Kill(server.PID, unix.SIGCONT)) }()
		reopened := h.open([]int{os.O_RDONLY, os.O_RDWR}[turn%2])
		if said, err := exec.Command("dd", "if=/dev/zero", "of="+h.path, "count=1", "conv=notrunc").CombinedOutput(); err != nil {
			t.Fatalf("in turn %d: %s", turn, said)
		}
		reopened.Close()
	}
}

// N2610: only writes that the disk has lost cost a guest its file, and no other trouble does, be it the guest's own.
func TestAGuestKeepsItsFileAfterTroubleThatLostNothing(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk --size 64MiB --overlay-limit 1MiB")
	guest := h.open(os.O_RDWR | unix.O_DIRECT)
	must.Get(guest.WriteAt(filled(1, page), 0))
	if _, err := guest.WriteAt(filled(2, 4*mib), 4*mib); err == nil {
		t.Fatal("the disk has no limit")
	}
	h.restart(rig.Group.Stop, h.replaceServer)
	got := filled(0, page)
	_, err := guest.ReadAt(got, 0)
	must.Pass(t, err)
	h.expect("the guest", got, filled(1, page))
}

// The node's crash and the loss of /dev/shm leave nothing to show that the overlay is whole, and the new server's guest is unknown to the node.
func TestAGuestLosesItsFileIfNothingVouchesForTheDisk(t *testing.T) {
	if strings.HasPrefix(kernelRelease(), "6.1.") {
		t.Skip("no server can take over")
	}
	h := newHost(t)
	h.attach("--file disk")
	guest := h.open(os.O_RDWR | unix.O_DIRECT)
	must.Get(guest.WriteAt(filled(1, page), 0))
	h.restart(rig.Group.Kill, func() { h.replaceServer(); h.forgetSharedMemory() })
	if _, err := guest.ReadAt(filled(0, page), 0); err == nil {
		t.Error("the guest goes on")
	}
}
