package files

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

// writingGuest attaches a disk as a file, and writes to it through a handle that stays open.
func (h *host) writingGuest() *os.File {
	h.attach("--file disk")
	guest := h.open(os.O_RDWR | unix.O_DIRECT)
	must.Get(guest.WriteAt(filled(1, page), 0))
	return guest
}

// N2823: only the guest heard that its writes had failed, so commit published the disk without them.
func TestCommitRefusesADiskWhoseFileEndedUnderItsWriter(t *testing.T) {
	for name, signal := range map[string]unix.Signal{"killed": unix.SIGKILL, "told to end": unix.SIGTERM} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			guest := h.writingGuest()
			must.Pass(t, unix.Kill(-must.Get(unix.Getpgid(h.server().PID)), signal))
			h.until("the file's processes have ended", func() bool { return len(h.processes("hold-files"))+len(h.processes("serve-files")) == 0 })
			h.awaitUnused()
			if _, err := guest.WriteAt(filled(2, page), page); err == nil {
				t.Fatal("the file still takes writes")
			}
			must.Pass(t, guest.Close())
			h.fails("commit vm --name next", 1, "lost its server")

			h.attach("--file disk --resume")
			h.writeFile(filled(3, page))
			h.awaitUnused()
			h.restart(rig.Group.Stop, func() {})
			h.fails("commit vm --name next", 1, "lost its server")
			h.run("commit vm --name next --allow-incomplete")
		})
	}
}

func TestCommitTakesADiskWhoseFileFailedNoWriter(t *testing.T) {
	h := newHost(t)
	guest := h.writingGuest()
	h.replaceServer()
	must.Pass(t, guest.Close())
	h.awaitUnused()
	h.killBoth()
	h.run("commit vm --name next")
}

// N2823: only run knew that the file had gone, so it refused a disk that a plain commit then published.
func TestHereCommitRefusesADiskWhoseJobLostItsFile(t *testing.T) {
	h := newHost(t)
	job := h.command("run rc --vm vm --file disk --commit next --", "umount", h.path)
	if said, _ := job.CombinedOutput(); job.ProcessState.ExitCode() != 1 || !strings.Contains(string(said), "was unmounted") {
		t.Fatalf("the job ended with %v: %s", job.ProcessState, said)
	}
	h.fails("commit vm --name next", 1, "was unmounted")
}
