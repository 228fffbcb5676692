package mounts

import (
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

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

func TestAMountLastsUntilItsFileSystemHasGone(t *testing.T) {
	needSys(t)
	serving, earlier := dead, dead
	serving.PID, earlier.Boot = unix.Getpgrp(), "another boot"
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
	folder, session := t.TempDir(), dead
	session.PID = must.Get(unix.Getsid(0))
	first, second := New("a", "disk", living, session), New("b", "disk.data", living, dead)
	for _, m := range []Mount{New("a", "earlier", living, dead), first, second, {Socket: "c", Device: gone, Superblock: 1, Holder: dead}} {
		must.Pass(t, Save(vfs.OS, folder, m))
	}
	var next Set
	must.Pass(t, next.Load(vfs.OS, folder), next.Load(vfs.OS, t.TempDir()))
	if got := next.Of("a", "b", "c", "d"); !slices.Equal(got, []Mount{first, second}) {
		t.Errorf("it found %+v", got)
	}
	if self := PeerOf(process.Of(os.Getpid())); !first.IsServedBy(self) || second.IsServedBy(self) {
		t.Error("a file's servers should be the processes of its holder's session")
	}
}
