package files

import (
	"cmp"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	standin "swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// These are the commits of 0.5.0 and 0.6.0.
const release5, release6 = "88dce62a", "7247799c"

func (h *host) upgradeNode() {
	h.restart(rig.Group.Stop, func() { h.Hosts[0].Bin = cmp.Or(*program, rigtest.Binary(h.t)) })
}

// A file keeps the processes that mounted it. Those of 0.6.0 ask the node before they let the kernel cache a page.
func TestHereAGuestOnAFileOutlivesTheNodesUpgrade(t *testing.T) {
	h := hostOf(t, rigtest.Release(t, release6))
	h.attach("--file disk")
	guest := h.open(os.O_RDWR)
	pages, unmap := h.mapping(unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	want := h.image[:mib]
	goesOn := func(value byte) {
		t.Helper()
		h.expect("the mapping", pages, want)
		copy(want, filled(value, 2*page))
		must.Get(guest.WriteAt(want[:page], 0))
		copy(pages[page:], want[page:2*page])
		must.Pass(t, unix.Msync(pages, unix.MS_SYNC))
		h.expect("the mapping", pages, want)
		h.expect("the file", h.readFile(mib), want)
		h.expect("the socket", h.readSocket(mib), want)
	}
	goesOn(1)
	h.upgradeNode()
	goesOn(2)
	h.replaceServer()
	goesOn(3)
	h.restart(rig.Group.Kill, func() {})
	h.attach("--file disk --resume")
	goesOn(4)
	unmap()
	must.Pass(t, guest.Close())
	h.run("detach vm")
}

// X172: the node knows no mount of an earlier release's file. It keeps the sockets' writers and that file's readers apart all the same.
func TestHereAnEarlierReleasesFileNeverMissesAWrite(t *testing.T) {
	for _, release := range []string{release5, release6} {
		t.Run(release, func(t *testing.T) {
			h := hostOf(t, rigtest.Release(t, release6))
			h.Hosts[0].Bin = rigtest.Release(t, release) // only the command
			h.attach("--file disk")
			pages, unmap := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
			h.expect("the mapping", pages, h.image[:page])
			server := h.server()
			must.Pass(t, unix.Kill(server.PID, unix.SIGSTOP))
			h.upgradeNode()
			h.socketsRefuse("while the server was stopped")
			must.Pass(t, unix.Kill(server.PID, unix.SIGCONT))
			h.expect("the mapping", pages, h.image[:mib])
			h.socketsRefuse("beside a mapping")
			unmap()
			h.awaitUnused()

			writer := must.Get(standin.Dial(t.Context(), h.disk.URI))
			defer writer.Close()
			must.Pass(t, writer.WriteAt(filled(1, page), 0))
			mapped := make(chan []byte)
			go func() {
				pages, _ := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
				mapped <- pages
			}()
			h.until("the node turns the file's server away", func() bool { return strings.Count(h.Hosts[0].Log(), "another is writing to it") >= 2 })
			must.Pass(t, writer.WriteAt(filled(2, page), 0), writer.Close())
			h.expect("a mapping that was begun beside a writer", <-mapped, filled(2, page))
		})
	}
}

// N1840: that node would let the sockets write behind the file's cache.
func TestHereAWritableFileWaitsForTheNodesUpgrade(t *testing.T) {
	h := hostOf(t, rigtest.Release(t, release6))
	h.Hosts[0].Bin = cmp.Or(*program, rigtest.Binary(t)) // only the commands
	h.fails("run rc --file disk -- true", 75, "restart the node")
	h.attach("--file disk --read-only")
	h.expect("a read-only file", h.readFile(mib), h.image[:mib])
}
