package mounts

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// The folder of all devices stands in for a file's, since it never goes.
const living, gone = ".", "0:0"

var dead = process.ID{Boot: process.Boot(), Namespace: process.Namespace(), PID: 1 << 30}

func needSys(t *testing.T) {
	if superblockOf(living) == 0 {
		t.Skip("/sys shows no devices")
	}
}

// startSession starts a process that leads a session. The test's own session may be led from outside its PID namespace, and then has no ID.
func startSession(t *testing.T) process.ID {
	leader := exec.CommandContext(t.Context(), "sleep", "infinity")
	leader.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	must.Pass(t, leader.Start())
	t.Cleanup(func() { _ = leader.Wait() }) // the test's end has killed it
	return process.Of(leader.Process.Pid)
}

func TestAMountLastsUntilItsFileSystemHasGone(t *testing.T) {
	needSys(t)
	serving, earlier := dead, dead
	serving.PID, earlier.Boot = os.Getpid(), "another boot"
	for name, c := range map[string]struct {
		Mount
		want bool
	}{
		"it outlives its servers":            {New("", "", living, dead), true},
		"the host has restarted":             {New("", "", living, earlier), false},
		"another has its number":             {Mount{Device: living, Superblock: superblockOf(living) + 1, Holder: serving}, false},
		"it has gone":                        {Mount{Device: gone, Superblock: 1, Holder: serving}, false},
		"/sys was hidden, and it is served":  {Mount{Device: living, Holder: serving}, true},
		"/sys was hidden, and it has no one": {Mount{Device: living, Holder: dead}, true},
	} {
		if got := c.Lasts(); got != c.want {
			t.Errorf("%s: lasts = %v", name, got)
		}
	}
}

func TestTheNodesNextRunFindsTheMountsThatLast(t *testing.T) {
	needSys(t)
	folder, holder := t.TempDir(), startSession(t)
	first, second := New("a", "disk", living, holder), New("b", "disk.data", living, dead)
	for _, m := range []Mount{New("a", "earlier", living, dead), first, second, {Socket: "c", Device: gone, Superblock: 1, Holder: dead}} {
		must.Pass(t, Save(vfs.OS, folder, m))
	}
	var next Set
	must.Pass(t, next.Load(vfs.OS, folder), next.Load(vfs.OS, t.TempDir()))
	if got := next.Of("a", "b", "c", "d"); !slices.Equal(got, []Mount{first, second}) {
		t.Errorf("it found %+v", got)
	}
	server, stranger := PeerOf(holder), PeerOf(process.Of(os.Getpid()))
	if !first.IsServedBy(server) || second.IsServedBy(server) || first.IsServedBy(stranger) {
		t.Error("a file's servers should be the processes of its holder's session")
	}
}
