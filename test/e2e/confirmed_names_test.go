package e2e

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// N2605, X117: an origin and a host that were off during an rm gave the removed image to every command, with only a warning.
func TestOnlyADigestOrStaleOKGivesANameThatNobodyCanConfirm(t *testing.T) {
	t.Parallel()
	o := witnessed(t, 1).up()
	data := o.image("rc.raw", smallImage+"1")
	pinned := "rc@" + o.run("publish rc.raw --name rc")
	o.run("attach rc --vm old")
	host, survivor, others := o.Hosts, o.Origins[:1], o.Members()[1:]
	must.Pass(t, host.Stop(), survivor.Stop())
	o.eventually("rm rc")
	must.Pass(t, others.Stop())
	o.start(survivor)
	o.start(host)

	commands := []string{"attach %s --vm new --fresh", "run %s -- true", "run %s --standalone --cache-dir cache -- true", "export %s out.raw", "warm %s", "warm %s --farm"}
	refusals := map[string]string{"inspect rc": "may be", "attach " + pinned + " --vm strict --confirmed": "cannot confirm"}
	for _, command := range commands {
		refusals[fmt.Sprintf(command, "rc")] = "cannot confirm"
	}
	o.refuses(refusals)
	if status, reply, err := o.curl(nil, "/v1/attach", `{"vm": "api", "image": "rc"}`); err != nil || status != "503" || !reply.Error.Retry {
		t.Errorf("the API gave %s %+v (%v)", status, reply, err)
	}

	o.write("stale.toml", []byte("stale-ok = true\n"))
	for _, image := range []string{pinned, "rc --stale-ok", "rc --config stale.toml"} {
		for _, command := range commands {
			o.run(fmt.Sprintf(command, image))
		}
		if !bytes.Equal(must.Get(os.ReadFile(o.path("out.raw"))), data) {
			t.Errorf("export %s wrote other bytes", image)
		}
		must.Pass(t, os.Remove(o.path("out.raw")))
	}

	must.Pass(t, survivor.Stop())
	o.fails("attach rc --vm alone", 75, "ask for "+pinned[:len("rc@")+12])
	for i, image := range []string{pinned, "rc --stale-ok"} {
		o.run(fmt.Sprint("attach ", image, " --json --vm alone", i), `"unsure":true`)
	}
	for _, again := range []string{"", "--wait 1h", "--resume"} { // a disk that exists needs no origin
		o.run("attach rc --vm old " + again)
	}

	o.start(o.Members())
	o.until("the name is refused as removed", func() bool {
		_, err := o.try("attach " + pinned + " --vm last --fresh")
		return exitCodeOf(err) == 1 && strings.Contains(err.Error(), "was removed")
	})
}

// X9: an origin on a store that `publish --store` had refilled gave a new host its own bytes under one of the farm's names.
// The refusal must also leave no trace on the host, which would later refuse the farm's image for being other bytes.
func TestAStoreThatHasYetToJoinTheFarmGivesNoName(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.start(o.Origins)
	data := o.publish("rc", smallImage+"1")
	refilled := o.Origins[1]
	must.Pass(t, o.Origins.Stop(), os.RemoveAll(refilled.Data))
	o.image("other.raw", smallImage+"2")
	o.run("publish other.raw --name rc --origins none --store " + refilled.Data)
	o.start(refilled.Only())
	o.start(o.Hosts)
	o.refuses(map[string]string{"attach rc --vm vm": "cannot confirm", "export rc out.raw": "cannot confirm", "warm rc": "cannot confirm"})
	o.start(o.Origins[:1])
	expect(t, dial(t, o.eventually("attach rc --vm vm")), 0, data)
}
