package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"swarmboot/test/must"
)

func TestPublishSaysBootableOnceAndKeepsStandardOutputForTheResult(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	for i, flags := range []string{"", "--early", "--json", "--log-format json"} {
		name := fmt.Sprint("rc", i)
		image := o.image(name+".raw", fmt.Sprint("gen:16MiB,release=", i+1))
		for range 2 {
			var stderr strings.Builder
			cmd := o.command(t.Context(), fmt.Sprintf("publish %s.raw --name %[1]s --tag latest %s", name, flags))
			cmd.Stderr = &stderr
			result := struct{ Digest string }{strings.TrimSpace(string(must.Get(cmd.Output())))}
			if flags == "--json" {
				must.Pass(t, json.Unmarshal([]byte(result.Digest), &result))
			}
			said := 0
			for line := range strings.Lines(stderr.String()) {
				var event struct{ Event, Name, Digest string }
				if strings.Contains(flags, "json") {
					_ = json.Unmarshal([]byte(line), &event) // another line leaves it empty
					line = fmt.Sprintf("%s %s@%s\n", event.Event, event.Name, event.Digest)
				}
				if line == fmt.Sprintf("bootable %s@%s\n", name, result.Digest) {
					said++
				}
			}
			if said != 1 {
				t.Errorf("with %q, the result is %q, after:\n%s", flags, result.Digest, &stderr)
			}
		}
		expect(t, dial(t, o.run("attach latest --vm "+name)), 0, image)
	}
	if list := o.run("images"); strings.Count(list, " safe") != 4 {
		t.Errorf("images prints:\n%s", list)
	}
}

func TestOnlyATypedEarlyIsRefusedForAStore(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.image("rc.raw", "gen:16MiB")
	o.fails("publish rc.raw --name rc --store elsewhere --early", 2, "--early is for origins")
	cmd := o.command(t.Context(), "publish rc.raw --name rc --store elsewhere --origins none")
	cmd.Env = append(cmd.Environ(), "SWARMBOOT_EARLY=true")
	must.Pass(t, cmd.Run())
}
