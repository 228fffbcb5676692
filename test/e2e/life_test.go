package e2e

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func TestAJobEndsOnlyItsOwnTenancy(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc", "gen:16MiB")
	first := o.startJob("--vm vm")
	o.run("detach vm --keep")
	second := o.startJob("--vm vm --resume")
	client := dial(t, second.uri)
	must.Pass(t, errors.Join(client.WriteAt([]byte("evidence"), 0), client.Flush()))
	first.exit(0)
	expect(t, client, 0, []byte("evidence"))
	client.Close()
	second.exit(0)
	o.wantDisks("vm*")

	o.run("attach rc --vm plain")
	must.Pass(t, os.WriteFile(o.path("crlf.sh"), []byte("#!/bin/sh\r\ntrue\r\n"), 0o700))
	for _, vm := range []string{"vm", "plain"} {
		if _, err := o.try("run rc --resume --vm " + vm + " -- ./crlf.sh"); err == nil {
			t.Error("the script ran")
		}
	}
	o.wantDisks("plain vm*")
	expect(t, dial(t, runJSON[[]nodeapi.Disk](o, "vms")[1].URI), 0, []byte("evidence"))
}

func TestADefaultTimeToLiveCoversEveryDiskAndCutsNone(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.write("farm.toml", []byte(`ttl = "1h"`))
	o.Hosts[0].Flags = []string{"--config", o.path("farm.toml")}
	o.up().publish("rc", "gen:16MiB")
	_, _, err := o.curl(nil, "/v1/attach", `{"vm":"vm","image":"rc"}`)
	must.Pass(t, err)
	for _, step := range []struct {
		line  string
		hours float64
	}{
		{"vms", 1}, {"attach rc --vm vm --ttl 720h", 720}, {"detach vm --keep", 720}, {"attach rc --vm vm --resume", 720},
		{"detach vm --keep --ttl 0", 0}, {"attach rc --vm vm --resume", 0}, {"attach rc --vm vm --fresh --ttl 0", 0}, {"attach rc --vm vm --fresh", 1},
	} {
		o.run(step.line + " --config farm.toml")
		if got := runJSON[[]nodeapi.Disk](o, "vms")[0].TTLSeconds / 3600; got != step.hours {
			t.Errorf("after %s the disk lives for %g hours, not %g", step.line, got, step.hours)
		}
	}
	o.fails("detach vm --ttl 1h", 2, "needs --keep")
	o.run("detach vm --config farm.toml")
	o.wantDisks("")
}

func TestAHostThatAnotherProgramFillsCanStillBeCleared(t *testing.T) {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := newOperator(t, 1)
	data := o.Hosts[0].Data
	must.Pass(t, errors.Join(os.MkdirAll(data, 0o700), syscall.Mount("none", data, "tmpfs", 0, "size=64m")))
	t.Cleanup(func() { must.Pass(t, syscall.Unmount(data, syscall.MNT_DETACH)) })
	o.up().publish("rc", "gen:16MiB")
	failing, killed := o.startJob("--vm failing --keep-on-failure"), o.startJob("--vm killed --keep-on-failure --ttl 1ms")
	o.run("attach rc --vm plain")
	must.Pass(t, dial(t, failing.uri).WriteAt(make([]byte, 4096), 0))
	fillers := 0
	fill := func() {
		fillers++
		if err := os.WriteFile(fmt.Sprint(data, "/filler", fillers), make([]byte, 64*mib), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("filling the disk gave %v", err)
		}
	}

	fill()
	failing.exit(1)
	fill()
	must.Pass(t, killed.Process.Kill())
	o.until("one disk is kept, and one expires", func() bool { return o.disks() == "failing* plain" })
	fill()
	must.Pass(t, o.Hosts.Kill())
	o.up()
	for _, line := range []string{"drain", "detach plain --keep", "detach failing --discard", "drain --undo", "attach rc --vm plain --resume", "detach plain --discard"} {
		fill()
		o.run(line)
	}
	o.wantDisks("")
}
