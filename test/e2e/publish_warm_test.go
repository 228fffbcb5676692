package e2e

import (
	"strconv"
	"testing"

	"swarmboot/test/must"
)

func TestPublishWarmHasEmptyHostsFetchMeanwhileAndLeavesNoNeedOfAnOrigin(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 4).up()
	image := o.image("rc.raw", "gen:512MiB")
	o.fails("publish rc.raw --name rc --store elsewhere --warm", 2, "only origins can warm hosts")

	cmd := o.command(t.Context(), "publish - --name rc --warm --tag latest --size "+strconv.Itoa(len(image)))
	input := must.Get(cmd.StdinPipe())
	must.Pass(t, cmd.Start())
	held := len(image) - mib
	must.Get(input.Write(image[:held]))
	o.until("every host has fetched much of its share, before the image has a name", func() bool {
		for host := range o.Hosts {
			if o.fetched("status --data h/"+strconv.Itoa(host)) < 16*mib {
				return false
			}
		}
		return true
	})
	must.Get(input.Write(image[held:]))
	must.Pass(t, input.Close(), cmd.Wait())

	uri := o.run("attach latest --vm a")
	must.Pass(t, o.Origins.Kill())
	expect(t, dial(t, uri), 0, image)
}
