package e2e

import (
	"errors"
	"strings"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

// N2603: commit only warned of a disk that had lost a write, and then published and tagged it.
func TestOnlyATypedFlagCommitsAnIncompleteDisk(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	guest := must.Get(nbd.Dial(t.Context(), o.run("attach rc --vm vm --overlay-limit 1MiB")))
	if guest.WriteAt(make([]byte, 2<<20), 0) == nil {
		t.Fatal("the write fits")
	}
	must.Pass(t, guest.Close())

	if _, err := (nodeapi.Client{Data: o.Hosts[0].Data}).Changes(t.Context(), nodeapi.Compare{VM: "vm"}); !errors.Is(err, nodeapi.Incomplete) {
		t.Errorf("the node answers with %v", err)
	}
	o.fails("commit vm --name next --tag latest", 1, "may be incomplete")
	o.write("loose.toml", []byte("[commit]\nallow-incomplete = true\n"))
	o.fails("commit vm --name next --config "+o.path("loose.toml"), 2, "on the command line")
	inEnvironment := o.command(t.Context(), "commit vm --name next")
	inEnvironment.Env = append(inEnvironment.Environ(), "SWARMBOOT_ALLOW_INCOMPLETE=true", "SWARMBOOT_FORCE=true")
	if inEnvironment.Run() == nil || strings.Contains(o.names(), "next") {
		t.Error("the disk is published")
	}
	o.run("commit vm --name next --allow-incomplete")
	o.mentions(o.names(), "next")
}

// N2821: a node of 0.6.0 refused the whole request for its allow_incomplete.
func TestAFailedJobIsCommittedBeforeItsNodeIsUpgraded(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Bin: rigtest.Release(t, lastRelease), Hosts: 1, Origins: 1})
	must.Pass(t, o.All().Start())
	o.eventually("images")
	o.originsCount(1)
	o.publish("rc", "gen:16MiB")
	o.Hosts[0].Bin = rigtest.Binary(t) // only the commands
	if got := o.runJob("--commit-on-failure failed", "false"); got.Committed != "failed" || got.Kept != nil {
		t.Errorf("the job ended with %+v", got)
	}
}
