package files

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"swarmboot/internal/diskfile"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/platform/process"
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
			h.expectRefusalAfter(guest, "lost its server")

			h.attach("--file disk --resume")
			h.writeFile(filled(3, page))
			h.awaitUnused()
			h.restart(rig.Group.Stop, func() {})
			h.fails("commit vm --name next", 1, "lost its server")
			h.run("commit vm --name next --allow-incomplete")
		})
	}
}

// N3870: the disk also looks unused while the next server has yet to connect, and a kill then leaves the file without one.
func TestCommitTakesADiskWhoseFileFailedNoWriter(t *testing.T) {
	h := newHost(t)
	guest := h.writingGuest()
	h.replaceServer()
	server := h.server()
	h.until("the node knows the server", func() bool {
		return slices.ContainsFunc(h.look().Processes, func(c clients.Client) bool { return c.PID == server.PID })
	})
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

// N2920: the node looked for the file only when it noticed the server's end, and took a file that had gone by then for a closed one.
func TestCommitAsksHowAFileEndedWhileTheNodeWasPaused(t *testing.T) {
	for name, wake := range map[string]func(*host){
		"resumed": func(h *host) { must.Pass(h.t, h.Hosts.Resume()) },
		"killed":  func(h *host) { h.restart(rig.Group.Kill, func() {}) },
	} {
		t.Run("under its writer, and the node "+name, func(t *testing.T) {
			h := newHost(t)
			guest := h.writingGuest()
			must.Pass(t, h.Hosts.Pause())
			h.killBoth()
			h.awaitNoProcesses()
			must.Pass(t, guest.Close(), unix.Unmount(h.path, unix.MNT_DETACH))
			wake(h)
			h.awaitUnused()
			h.fails("commit vm --name next", 1, "--allow-incomplete")
		})
	}
	t.Run("after its writer", func(t *testing.T) {
		h := newHost(t)
		guest := h.writingGuest()
		must.Pass(t, h.Hosts.Pause(), guest.Close(), unix.Unmount(h.path, unix.MNT_DETACH))
		h.awaitNoProcesses()
		must.Pass(t, h.Hosts.Resume())
		h.run("commit vm --name next")
	})
}

// N2922: the server took the end of its FUSE connection for an unmount, and told the node that the file had been closed.
func TestCommitRefusesADiskWhoseFileWasForcedFromItsWriter(t *testing.T) {
	h := newHost(t)
	guest := h.writingGuest()
	_ = unix.Unmount(h.path, unix.MNT_FORCE) // it aborts the connection, and then finds the mount busy
	h.expectRefusalAfter(guest, "umount --force")
}

// N2923: a server that ended with its job hung up first, as it does for a closed file.
func TestCommitRefusesADiskWhoseFileEndedWithAKilledJob(t *testing.T) {
	h := newHost(t)
	job := h.command("run rc --vm vm --file disk --keep-on-failure -- sh -c", "echo; exec cat")
	input, output := must.Get(job.StdinPipe()), must.Get(job.StdoutPipe())
	defer input.Close()
	must.Pass(t, job.Start())
	must.Get(output.Read(make([]byte, 1)))
	guest := h.open(os.O_RDWR | unix.O_DIRECT)
	must.Get(guest.WriteAt(filled(1, page), 0))
	must.Pass(t, job.Process.Kill())
	_ = job.Wait()
	h.expectRefusalAfter(guest, "lost its server")
}

// N2924: the node knew only of the files that this release had mounted.
func TestHereCommitRefusesADiskWhoseFileOfTheLastReleaseDied(t *testing.T) {
	for _, dies := range []bool{true, false} {
		h := hostOf(t, rigtest.Release(t, "7247799c"))
		h.attach("--file disk")
		h.restart(rig.Group.Stop, func() { h.Hosts[0].Bin = rigtest.Binary(t) })
		guest := h.open(os.O_RDWR | unix.O_DIRECT)
		must.Get(guest.WriteAt(filled(1, page), 0))
		if dies {
			h.killBoth()
			h.expectRefusalAfter(guest, "lost its server")
		} else {
			must.Pass(t, guest.Close())
			h.run("commit vm --name next")
		}
	}
}

func (h *host) awaitNoProcesses() {
	h.t.Helper()
	h.until("the file's processes have ended", func() bool { return len(h.processes("hold-files"))+len(h.processes("serve-files")) == 0 })
}

// expectRefusalAfter is for a guest whose file is ending.
func (h *host) expectRefusalAfter(guest *os.File, cause string) {
	h.t.Helper()
	h.awaitNoProcesses()
	h.awaitUnused()
	if _, err := guest.WriteAt(filled(2, page), page); err == nil {
		h.t.Fatal("the file still takes writes")
	}
	_ = guest.Close() // it may fail as the write has
	h.fails("commit vm --name next", 1, cause)
}

// N2960: a server that was slow to notice its file's unmount took the path's next file for its own, and so the unmount for a forced one.
func TestCommitTakesADiskWhoseFileWasMountedAgain(t *testing.T) {
	h := newHost(t)
	guest := h.writingGuest()
	must.Pass(t, guest.Close()) // the kernel now knows that a close need not wait for the server
	guest = h.open(os.O_RDWR)
	old := h.server()
	must.Pass(t, unix.Kill(old.PID, unix.SIGSTOP))
	h.until("the server has stopped", func() bool { return must.Get(process.Stat(old.PID)).State == "T" })
	must.Pass(t, guest.Close(), unix.Unmount(h.path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW))
	attach := h.command("attach rc --vm vm --file disk --resume")
	must.Pass(t, attach.Start())
	attached := make(chan error, 1)
	go func() { attached <- attach.Wait() }()
	h.until("the next file is mounted", func() bool { // attach waits a while for the old server, and then gives up
		return len(attached) > 0 || diskfile.PathOf(h.disk) != ""
	})
	must.Pass(t, unix.Kill(old.PID, unix.SIGCONT))
	t.Log("attach ended with", <-attached)
	h.until("the old server has ended", func() bool { return !old.Alive() })
	h.run("commit vm --name next")
}

// N2962: the server looked for its mount only at the path where it had made it.
func TestCommitRefusesADiskWhoseFileWasForcedAtAnotherPath(t *testing.T) {
	h := newHost(t)
	guest, other := h.writingGuest(), h.path+".bound"
	must.Pass(t, os.WriteFile(other, nil, 0o600), unix.Mount(h.path, other, "", unix.MS_BIND, ""))
	t.Cleanup(func() { _ = unix.Unmount(other, unix.MNT_DETACH) }) // it may have gone with its disk
	busy := must.Get(unix.Open(other, unix.O_PATH|unix.O_CLOEXEC, 0))
	defer unix.Close(busy)
	must.Pass(t, unix.Unmount(h.path, unix.MNT_DETACH))
	_ = unix.Unmount(other, unix.MNT_FORCE) // it aborts the connection, and then finds the mount busy
	h.expectRefusalAfter(guest, "umount --force")
}

// N3200: the node asked at a connection's first write whether its process served the file, and a killed server no longer did.
func TestCommitTakesADiskWhoseKilledServerLeftAWriteBehind(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	guest := h.open(os.O_RDWR | unix.O_DIRECT)
	must.Pass(t, h.Hosts.Pause())
	var written errgroup.Group
	written.Go(func() error { _, err := guest.WriteAt(filled(1, page), 0); return err })
	h.until("the write is in the node's socket", func() bool { return h.hasUnreadBytes(h.server()) })
	h.replaceServer()
	must.Pass(t, h.Hosts.Resume(), written.Wait(), guest.Close())
	h.run("commit vm --name next")
}

// hasUnreadBytes reports whether a process has sent something through a Unix socket that the other end has yet to read.
func (h *host) hasUnreadBytes(sender process.ID) bool {
	handle := must.Get(unix.PidfdOpen(sender.PID, 0))
	defer unix.Close(handle)
	return slices.ContainsFunc(must.Get(must.Get(procfs.NewProc(sender.PID)).FileDescriptors()), func(theirs uintptr) bool {
		fd, err := unix.PidfdGetfd(handle, int(theirs), 0)
		if err != nil { // it has been closed since
			return false
		}
		defer unix.Close(fd)
		if _, err := unix.Getpeername(fd); err != nil {
			return false
		}
		return must.Get(unix.IoctlGetInt(fd, unix.SIOCOUTQ)) >= page
	})
}
