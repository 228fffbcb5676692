package e2e

import (
	"strings"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/test/must"
)

func TestWarmingTheFarmLeavesBootsNoNeedOfAnOrigin(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 4).up()
	image := o.publish("rc", smallImage+"1")
	o.run("tag rc latest")
	o.fails("warm typo --farm", 1, "not found")
	o.fails("warm rc@0 --farm", 2, "not a digest")
	o.run("keygen --from " + o.Key + " --role " + string(keys.Node) + " --out node.key")
	o.fails("warm rc --farm --key node.key", 2, "publisher")
	o.run("warm latest --farm", "warming rc on 4 hosts")

	// A host that cannot hold its share fails the command, and one that is down does not.
	last := o.Hosts[3]
	last.Flags = []string{"--cache-size=1MiB"}
	must.Pass(t, last.Only().Kill())
	o.originsCount(3)
	o.up()
	o.fails("warm rc --farm --wait", 1, "raise --cache-size")
	must.Pass(t, last.Only().Stop())
	o.run("warm rc --farm --wait", "rc is warm on 3 hosts", "down or drained: "+last.Addr)

	// Each order is checked afresh, and one origin is enough.
	last.Flags = nil
	must.Pass(t, o.Hosts.Wipe())
	o.originsCount(0)
	o.up()
	must.Pass(t, o.Origins[:1].Kill())
	if result := runJSON[originclient.Warming](o, "warm rc --farm --wait"); !result.Done || result.Warm != 4 {
		t.Errorf("got %+v", result)
	}
	must.Pass(t, o.Origins.Kill())
	expect(t, dial(t, o.run("attach rc --vm a --stale-ok")), 0, image)
}

func TestWarmingWaitsForAHostThatLeavesForAMoment(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 2, Origins: 1}).up()
	o.publish("rc", smallImage+"1")
	o.run("warm rc --farm --wait") // until then, the origin has only just started
	leaver := o.Hosts[1]
	must.Pass(t, leaver.Only().Pause())
	warming := o.command(t.Context(), "warm rc --farm --wait")
	var out strings.Builder
	warming.Stdout = &out
	must.Pass(t, warming.Start())
	o.originsCount(1)
	settle()
	must.Pass(t, leaver.Only().Resume(), warming.Wait())
	o.mentions(out.String(), "rc is warm on 2 hosts")
}
