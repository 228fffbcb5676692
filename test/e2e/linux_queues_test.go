package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// The origins are paused, so the guest's reads fill its queues and all of the node's memory for requests, and the rest wait for that.
func TestRestartsFailNoRequestInALinuxGuestsDeepQueues(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	const restarts = 8
	o := operatorOf(t, rig.Config{Hosts: 1, NodeFlags: []string{"--background-rate=1B/s", "--memory=128MiB"}}).up()
	image := o.publish("rc", "gen:40MiB")
	g := o.startLinux(installedQEMU, ",queue-size=1024", o.run("attach rc --vm vm --size 128MiB --format vhost-user"))
	g.sh("echo 32 >/sys/block/vda/queue/max_sectors_kb")
	must.Pass(t, o.Origins.Pause())
	g.sh("for i in $(seq 0 9); do dd if=/dev/vda of=/dev/vda bs=4M count=1 skip=$i seek=$((10+i)) iflag=direct oflag=direct status=none & done")
	for range restarts {
		o.until("the reads wait", func() bool { return o.diskOfVM().Activity.WaitingFor > 100*time.Millisecond })
		must.Pass(t, errors.Join(o.Hosts.Stop(), o.Hosts.Start(), o.Hosts.Await(t.Context(), 0)))
	}
	must.Pass(t, o.Origins.Resume())
	if log := g.sh("wait; dmesg"); strings.Contains(log, "I/O error") {
		t.Fatalf("the guest logged:\n%s", log)
	}
	expect(t, dial(t, o.diskOfVM().URI), int64(len(image)), image)
}
