package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/test/must"
)

func TestADrainedHostFinishesItsGuestsAndIsNotMissed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 4).up()
	first, second := o.publish("rc", "gen:16MiB"), o.publish("next", "gen:16MiB,seed=2")
	drained, others := o.Hosts[0], o.Hosts[1:]
	readElsewhere := func(image string, want []byte) {
		for _, host := range others {
			uri, err := host.Attach(t.Context(), image, image)
			must.Pass(t, err)
			expect(t, dial(t, uri), 0, want)
		}
	}
	uri := o.run("attach rc --vm guest")
	o.run("attach next --vm evidence")
	o.run("detach evidence --keep")

	o.run("drain", "draining", "guest")
	for _, line := range []string{"attach rc --vm new", "run rc -- true", "attach rc --vm guest --fresh", "attach next --vm evidence --resume"} {
		o.fails(line, 75, "drained")
	}
	sentInService := runJSON[nodeapi.Status](o, "status").Sent // hosts exchange pieces as soon as an image is published
	readElsewhere("next", second)
	if sent := runJSON[nodeapi.Status](o, "status").Sent - sentInService; sent != 0 {
		t.Errorf("the draining host sent %d bytes", sent)
	}
	guest := dial(t, uri)
	expect(t, guest, 0, first)
	guest.Close()

	hostname, _ := os.Hostname()
	o.until("the farm lists every disk", func() bool { return len(runJSON[dashboard.Disks](o, "vms --all")) == 5 })
	o.run("vms --all --image next", hostname, drained.Addr, "evidence", "kept")
	if all, here := runJSON[dashboard.Disks](o, "vms --all --image rc"), runJSON[[]nodeapi.Disk](o, "vms --image rc"); len(all) != 1 || all[0].Name != "guest" || len(here) != 1 {
		t.Errorf("the disks on rc are %+v, and on this host %+v", all, here)
	}

	waiting := o.command(t.Context(), "drain --wait")
	must.Pass(t, waiting.Start())
	o.run("detach guest")
	must.Pass(t, errors.Join(waiting.Wait(), drained.Only().Stop()))
	o.until("the host is seen to be down", func() bool { return strings.Contains(o.run("vms --all"), "kept, host down") })
	o.run("farm", "3 up", "0 missing, 1 drained")
	readElsewhere("rc", first)

	must.Pass(t, o.Up(t.Context()))
	o.fails("attach rc --vm new", 75, "drained")
	o.run("drain --undo", "in service")
	o.run("farm", "4 up", "0 missing\n")
	expect(t, dial(t, o.run("attach next --vm new")), 0, second)
}

func TestAHostThatIsEmptiedAndStoppedAtOnceCanBeForgotten(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	o.run("attach rc --vm evidence")
	o.run("detach evidence --keep")
	o.run("drain --wait")
	o.until("the farm lists the disk", func() bool { return len(runJSON[dashboard.Disks](o, "vms --all")) == 1 })
	o.run("detach evidence --discard")
	must.Pass(t, o.Hosts.Stop())
	o.until("the host is forgotten without force", func() bool { _, err := o.try("forget " + o.Hosts[0].Addr); return err == nil })
}
