package e2e

import (
	"os"
	"syscall"
	"testing"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/must"
)

// A memory stick's file system has no hard links, owners or modes.
func TestAKeyIsMadeAndUsedOnExFAT(t *testing.T) {
	t.Parallel()
	rigtest.NeedRoot(t)
	if _, err := os.Stat("/dev/fuse"); err != nil {
		t.Skip("this test needs FUSE")
	}
	o := newOperator(t, 1)
	o.write("stick.img", make([]byte, 8*mib))
	must.Pass(t, os.Mkdir(o.path("stick"), 0o700))
	tool(t, "mkfs.exfat", o.path("stick.img"))
	tool(t, "mount.exfat-fuse", "-V")
	tool(t, "mount", "-t", "exfat-fuse", "-o", "loop", o.path("stick.img"), o.path("stick"))
	t.Cleanup(func() { must.Pass(t, syscall.Unmount(o.path("stick"), syscall.MNT_DETACH)) })

	o.run("keygen --out stick/farm.key")
	o.fails("keygen --out stick/farm.key", 1, "never overwritten")
	o.run("keygen --from stick/farm.key --role node --out stick/node.key")
}
