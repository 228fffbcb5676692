package e2e

import (
	"bytes"
	"os"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func TestACommittedDiskBootsOnAnotherHost(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2).up()
	want := o.publish("base", "gen:64MiB")
	guest := dial(t, o.run("attach base --vm builder"))
	expect(t, guest, 0, want[:8*mib]) // its boot
	written := bytes.Repeat([]byte("provisioned"), 10_000)
	copy(want[3*mib+100:], written)
	must.Pass(t, guest.WriteAt(written, 3*mib+100))
	o.fails("commit builder --name provisioned", 75, "shut the VM down")
	must.Pass(t, guest.Close())
	o.run("detach builder --keep")

	o.fails("commit nobody --name provisioned", 1, "no VM nobody")
	o.fails("commit builder --name base", 1, "its digest is")
	o.fails("commit builder --name no/name", 2, "no/name")
	if sent := runJSON[struct{ Sent int64 }](o, "commit builder --name provisioned").Sent; sent > mib {
		t.Errorf("%d bytes went to the origins", sent)
	}
	if warmed := runJSON[nodeapi.Warmed](o, "warm provisioned --data h/1"); !warmed.Profiled {
		t.Errorf("the image inherited no profile: %+v", warmed)
	}

	o.run("rm base")
	o.run("commit builder --name after-removal")
	o.run("detach builder --discard")
	o.run("gc")
	for _, name := range []string{"provisioned", "after-removal"} {
		expect(t, dial(t, o.run("attach "+name+" --data h/1 --vm "+name)), 0, want)
	}
}

func TestACommitThatCannotPrintSharesOnlyIfItSucceeds(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("base", "gen:16MiB")
	o.run("attach base --vm builder")
	full := must.Get(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	reader, closed, err := os.Pipe()
	must.Pass(t, err, reader.Close())
	defer closed.Close()
	for name, out := range map[string]*os.File{"full": full, "closed": closed} {
		cmd := o.command(t.Context(), "commit builder --name "+name)
		cmd.Stdout = out
		code := exitCodeOf(cmd.Run())
		if _, err := o.try("attach " + name + " --vm " + name); (code == 0) != (err == nil) || (code == 0) != (out == closed) {
			t.Errorf("with its output %s, commit exited with %d, and attach gave %v", name, code, err)
		}
	}
}
