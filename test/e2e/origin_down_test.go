package e2e

import (
	"testing"

	"swarmboot/test/must"
)

func TestTagsAndDrainSayThatAnOriginIsDownAndDoTheirWork(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	o.run("tag rc latest")
	o.eventually("images --check")
	must.Pass(t, o.Origins[1:].Kill())

	out, err := o.command(t.Context(), "tags").Output()
	if exitCodeOf(err) != 75 {
		t.Errorf("tags gave %v", err)
	}
	o.mentions(string(out), "latest", "rc")

	must.Pass(t, o.Origins[:1].Kill())
	out, err = o.command(t.Context(), "drain").CombinedOutput()
	must.Pass(t, err)
	o.mentions(string(out), "the host is drained", "not every origin knows yet")
}
