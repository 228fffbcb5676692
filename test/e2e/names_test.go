package e2e

import (
	"bytes"
	"testing"

	"swarmboot/test/must"
)

func TestACommitWhoseTagIsRefusedSharesNothing(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	want := o.publish("base", smallImage+"1")
	o.publish("gone", smallImage+"2")
	o.run("rm gone")
	guest, written := dial(t, o.run("attach base --vm job")), bytes.Repeat([]byte("secret"), 1000)
	must.Pass(t, guest.WriteAt(written, 0), guest.Close())
	copy(want, written)
	o.run("detach job --keep")
	for _, tag := range []string{"base", "gone"} {
		o.fails("commit job --name debug --tag "+tag, 1, "cannot be a tag")
		o.fails("attach debug --vm other", 1, "not found")
	}
	if names := o.names(); names != "base" {
		t.Errorf("the images are %s", names)
	}
	o.run("commit job --name debug --tag fixed")
	expect(t, dial(t, o.run("attach fixed --vm other")), 0, want)
}

func TestPublishingIntoAStoreCannotTakeATagsWord(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	want := o.publish("rc1", smallImage+"1")
	o.run("tag rc1 latest")
	o.image("other.raw", smallImage+"2")
	o.fails("publish other.raw --name latest --store "+o.Origins[0].Data, 1, "never reused")
	o.fails("publish other.raw --name latest --store empty", 75, "only the farm's log can say")
	expect(t, dial(t, o.run("attach latest --vm vm")), 0, want)
}

func TestTheRunbookRollsBackWithAnOriginDown(t *testing.T) {
	t.Parallel()
	f := newManualFarm(t, 1)
	f.image("old.raw", smallImage+"1")
	f.do("for n in 1 2; do swarmboot publish old.raw --name build-$n --tag latest --key ci.key; done")
	must.Pass(t, f.Origins[1:].Kill())
	f.do(f.block("runbook", "2. Roll back a build", ""), "BUILD=2", "GOOD=1")
	f.run("attach latest --vm vm --json", "build-1")
}
