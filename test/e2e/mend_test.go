package e2e

import (
	"bytes"
	"os"
	"testing"

	"swarmboot/test/must"
)

// N3041: a piece that had rotted on every origin was lost, although each rack had a copy.
func TestOriginsMendFromHostsWhatAllOfThemHaveLost(t *testing.T) {
	t.Parallel()
	o, data := withOverlay(t)
	base := o.run("publish rc1.raw --name rc1")
	o.run("warm rc1 --farm --wait")
	rotPiece(o)
	tool(t, "qemu-img", "rebase", "-u", "-F", "raw", "-b", "rc1@"+base, o.path("rc2.qcow2"))
	o.run("publish rc2.qcow2 --name rc2 --base rc1") // which cannot send the piece
	must.Pass(t, o.Hosts.Stop())
	o.run("export rc2 rc2.raw")
	if !bytes.Equal(must.Get(os.ReadFile(o.path("rc2.raw"))), data) {
		t.Error("the origins give other bytes")
	}
}
