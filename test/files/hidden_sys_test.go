package files

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
)

// hideSys restarts the node without /sys, as in some containers. The commands can still see it.
func (h *host) hideSys() {
	wrapper := filepath.Join(h.Dir, "without-sys")
	must.Pass(h.t, os.Symlink(h.Hosts[0].Bin, wrapper+".real"), os.WriteFile(wrapper, []byte(`#!/bin/sh
[ "$1" = node ] || exec "$0.real" "$@"
exec unshare --mount sh -c 'mount -t tmpfs none /sys && exec "$@"' - "$0.real" "$@"
`), 0o700))
	h.restart(rig.Group.Stop, func() { h.Hosts[0].Bin = wrapper })
}

func (h *host) awaitFilesEnd() {
	h.t.Helper()
	h.until("the file's processes have ended", func() bool { return len(h.processes("hold-files"))+len(h.processes("serve-files")) == 0 })
}

// N2940: the sockets took writes once a file's processes had gone, and its open reader kept the old bytes.
func TestHereANodeWithoutSysKeepsWritersFromADeadFile(t *testing.T) {
	for name, end := range map[string]func(*host, int) error{
		"killed":      func(_ *host, group int) error { return unix.Kill(-group, unix.SIGKILL) },
		"told to end": func(_ *host, group int) error { return unix.Kill(-group, unix.SIGTERM) },
		"forced":      func(h *host, _ int) error { return unix.Unmount(h.path, unix.MNT_FORCE|unix.MNT_DETACH) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.hideSys()
			h.attach("--file disk")
			pages, unmap := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
			h.expect("the mapping", pages, h.image[:page])
			group := must.Get(unix.Getpgid(h.server().PID))
			must.Pass(t, end(h, group))
			h.awaitFilesEnd()
			h.socketsRefuse("beside a dead file")
			h.restart(rig.Group.Stop, func() {})
			h.socketsRefuse("after the node's restart")
			h.fails("attach rc --vm vm --file disk --resume", 75, "detach --keep --force")

			unmap()
			h.run("detach vm --keep --force")
			h.attach("--resume")
			h.socketTakes(1)
		})
	}
}

func TestHereANodeWithoutSysHearsOfAFilesEnd(t *testing.T) {
	h := newHost(t)
	h.attach("--file disk")
	must.Pass(t, unix.Kill(-must.Get(unix.Getpgid(h.server().PID)), unix.SIGTERM))
	h.awaitFilesEnd()
	h.hideSys()
	h.socketTakes(1) // that file ended in the node's sight

	h.attach("--file disk --resume")
	h.writeFile(filled(1, page))
	h.socketsRefuse("beside the file")
	must.Pass(t, unix.Unmount(h.path, unix.MNT_DETACH))
	h.socketTakes(2)

	h.attach("--file disk --resume")
	_, unmap := h.mapping(unix.PROT_READ, unix.MAP_PRIVATE)
	must.Pass(t, unix.Unmount(h.path, unix.MNT_DETACH))
	h.socketsRefuse("while the unmounted file was mapped")
	unmap()
	h.socketTakes(4)
	h.awaitFilesEnd()
	h.restart(rig.Group.Stop, func() {})
	h.socketTakes(5)
}
