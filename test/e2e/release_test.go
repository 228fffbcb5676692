package e2e

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// TestTheLifeOfABadRelease follows docs/runbook.md from a release to its removal, with one origin down in the middle.
func TestTheLifeOfABadRelease(t *testing.T) {
	t.Parallel()
	tool(t, "qemu-io", "--version")
	o := witnessed(t, 1).up()
	boots := func(image, file string) {
		t.Helper()
		o.run("run "+image+" --keep-on-failure -- qemu-img compare -f raw -F raw {uri} "+file, "identical")
	}
	o.image("rc1.raw", smallImage+"1")
	o.run("publish rc1.raw --name rc1 --tag latest")
	boots("latest", "rc1.raw")

	away := o.Origins[1].Only()
	must.Pass(t, away.Kill())
	bad := o.image("rc2.raw", smallImage+"2")
	o.says("publish rc2.raw --name rc2 --tag latest --min-origins 1", "on 1 of 2 origins")
	o.write("test.sh", []byte(`qemu-io -f raw -c 'write -P 7 64k 4k' "$SWARMBOOT_URI"; exit 9`))
	o.fails("run latest --vm test --keep-on-failure -- sh test.sh", 9, "is kept")
	o.run("detach test")
	o.wantDisks("test*")
	o.run("commit test --name evidence --min-origins 1")
	copy(bad[64<<10:], bytes.Repeat([]byte{7}, 4<<10))
	o.write("evidence.raw", bad)
	o.run("tag rc1 latest", "(it was rc2)")
	boots("latest", "rc1.raw")

	o.up()
	o.run("detach test --discard")
	o.until("the origins are in step", func() bool { _, err := o.try("images --check"); return err == nil })
	o.run("gc --keep-last 1")
	if names := o.names(); names != "rc1 rc2 evidence" {
		t.Errorf("the commit pushed out the newest release, leaving %q", names)
	}
	o.run("rm rc2")
	o.until("gc frees the bad release", func() bool { return strings.Contains(o.run("gc --grace 0 --json"), `"images":["rc2"]`) })
	o.fails("run rc2 -- true", 1, "removed")

	// What was released meanwhile is now whole on the origin that was away, for a host with an empty cache.
	o.until("the origin catches up", func() bool {
		return runJSON[struct{ Images int }](o, "verify --store "+o.Origins[1].Data).Images == 2
	})
	must.Pass(t, errors.Join(o.Origins[0].Only().Kill(), o.Hosts.Kill(), o.Hosts.Wipe(), o.Hosts.Start(), o.Hosts.Await(t.Context(), 1)))
	boots("evidence", "evidence.raw")
	boots("latest", "rc1.raw")
	o.wantDisks("")
}
