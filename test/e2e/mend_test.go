package e2e

import (
	"bytes"
	"os"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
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

// An origin of 0.6.0 neither tells what it has read nor hears it, so each origin must then read everything.
func TestRotSpendsNoNameWhileOnlyOneOriginIsUpgraded(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]string{"this release publishes": rigtest.Binary(t), "the last one does": rigtest.Release(t, lastRelease)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := operatorOf(t, rig.Config{Bin: rigtest.Release(t, lastRelease), Hosts: 1})
			o.Origins[0].Bin, o.Hosts[0].Bin = rigtest.Binary(t), command
			must.Pass(t, o.Origins.Start()) // and no host, from which the piece could be mended
			o.eventually("images --check")
			data := o.image("rc1.raw", "gen:64MiB")
			base := o.run("publish rc1.raw --name rc1")
			tool(t, "qemu-img", "create", "-f", "qcow2", "-u", "-F", "raw", "-b", "rc1@"+base, o.path("rc2.qcow2"), "64M")
			rotPiece(o)
			o.fails("publish rc2.qcow2 --name rc2 --base rc1", 75, "publish rc1 again")
			if names := o.names(); names != "rc1" {
				t.Errorf("images lists %q", names)
			}
			o.run("publish rc1.raw --name rc2")
			o.run("export rc2 rc2.raw")
			if !bytes.Equal(must.Get(os.ReadFile(o.path("rc2.raw"))), data) {
				t.Error("the origins give other bytes")
			}
		})
	}
}
