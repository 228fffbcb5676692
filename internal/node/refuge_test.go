package node

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestWhenARunsReadersMayBeLost(t *testing.T) {
	now := refugeNote{boot: "boot", refuge: "shm", mounting: "fs"}
	for last, want := range map[string]bool{
		"v1 0 boot shm fs\n":       false,
		"v1 1 boot shm fs\n":       false,
		"v1 2 boot shm fs\n":       true,
		"v1 0 boot shm old\n":      false,
		"v1 0 boot old fs\nlonger": false,
		"v1 1 boot old fs\n":       true,
		"v1 0 boot old old\n":      true,
		"v1 2 old old old\n":       false,
		"":                         false,
	} {
		if now.lostSince(last) != want {
			t.Errorf("after %q, that is %v", last, !want)
		}
	}
}

// withUnnotedReader returns a host that has nowhere to note the reader of its one disk.
func withUnnotedReader(t *testing.T) *crashable {
	c := newFarm(t).newCrashable()
	c.config.Refuge = filepath.Join(t.TempDir(), "missing")
	c.restart()
	disk := must.Get(c.Attach(t.Context(), nodeapi.Attach{VM: "vm", Image: "rc", Lifetime: ttl(3600)}))
	c.files.SetHook(func(op crashfs.Op) error {
		if op.Changes() && strings.Contains(op.Path, "/clients") {
			return syscall.EROFS
		}
		return nil
	})
	reader := must.Get(nbd.Dial(t.Context(), disk.URI))
	t.Cleanup(func() { reader.Close() })
	return c
}

func TestADebtThatWasPaidHasNoReaderPresumed(t *testing.T) {
	c := withUnnotedReader(t)
	c.files.SetHook(nil)
	must.Do(c.node.catchUp("vm"))
	c.attach("unused", "rc")
	c.restartAfter(false, false)
	if _, err := c.Detach(t.Context(), nodeapi.Detach{VM: "unused"}); err != nil {
		t.Error(err)
	}
}

func TestADiskThatMayHaveAnUnnotedReaderCanBeKeptButNotDeleted(t *testing.T) {
	c := withUnnotedReader(t)
	c.restartOn(c.files.Kill(), nil)
	if _, err := c.Detach(t.Context(), nodeapi.Detach{VM: "vm"}); !errors.Is(err, nodeapi.InUse) || !c.status().VMs[0].Expires.IsZero() {
		t.Fatalf("a detach gave %v, and the disks are %+v", err, c.status().VMs)
	}
	if must.Get(c.Detach(t.Context(), nodeapi.Detach{VM: "vm", Keep: true})).Kept.Expires.IsZero() {
		t.Error("the reader has lost the disk, which will still never expire")
	}
}
