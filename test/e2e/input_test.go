package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/must"
)

func TestBadInputIsNamedAndLeavesNothing(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	data := o.publish("rc", "gen:16MiB")
	uri := o.run("attach rc --vm vm")
	o.image("other.raw", "gen:16MiB,seed=2")
	o.write("empty.raw", nil)
	o.write("typo.toml", []byte(`cach-size = "1GiB"`))
	o.run("keygen --out stranger.key")
	key, err := os.ReadFile(o.Key)
	must.Pass(t, err)
	o.write("short.key", key[:len(key)/2])
	tool(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", o.path("other.raw"), o.path("short.qcow2"))
	must.Pass(t, os.Truncate(o.path("short.qcow2"), 8*mib))
	zeros := strings.Repeat("0", 63) + "1"

	for _, c := range []struct {
		line  string
		code  int
		cause string
	}{
		{"publish absent.raw --name new", 1, "no such file"},
		{"publish empty.raw --name new", 1, "is empty"},
		{"publish short.qcow2 --name new", 1, "truncated"},
		{"publish other.raw --name new --sha256 " + zeros, 1, zeros},
		{"publish other.raw --name ../new", 2, "name"},
		{"publish other.raw --name rc", 1, "rc"},
		{"publish other.raw --name new --key stranger.key", 1, "wrong key"},
		{"images --key absent.key", 2, "no such file"},
		{"images --key short.key", 2, "short.key"},
		{"keygen --out farm.key", 1, "never overwritten"},
		{"rm rc absent", 1, "not found"},
		{"attach absent --vm new", 1, "not found"},
		{"warm absent", 1, "not found"},
		{"attach rc@" + zeros + " --vm new", 1, "has digest"},
		{"attach rc --vm ../new", 2, "not a VM name"},
		{"detach ../h", 2, "not a VM name"},
		{"attach rc --vm new --size 1MiB", 1, "cannot hold"},
		{"node --listen 127.0.0.1:0", 1, "another node"},
		{"attach rc", 2, "--vm"},
		{"attach rc --vm new --size lots", 2, "lots"},
		{"status --config typo.toml", 2, "cach-size"},
		{"status --data nowhere", 75, "nowhere"},
	} {
		o.fails(c.line, c.code, c.cause)
	}
	if names, vms := o.names(), runJSON[[]nodeapi.Disk](o, "vms"); names != "rc" || len(vms) != 1 {
		t.Errorf("the images are %s, and the VMs %+v", names, vms)
	}
	o.run("verify --store origin0", "checked 1 image: 0 damaged")
	expect(t, dial(t, uri), 0, data)
}

func TestANodeWithAWrongKeySaysSo(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.run("keygen --out stranger.key")
	o.Hosts[0].Flags = []string{"--key", o.path("stranger.key")}
	must.Pass(t, o.Up(t.Context()))
	o.publish("rc", "gen:16MiB")
	o.logs(o.Hosts[0], "wrong key")
	o.fails("attach rc --vm vm", 75, "wrong key")
}

func TestWithTheOriginsDownCommandsAreWorthRetrying(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	o.image("rc.raw", "gen:16MiB")
	must.Pass(t, errors.Join(o.Hosts.Start(), o.Hosts.Await(t.Context(), 1)))
	for _, line := range []string{"publish rc.raw --name rc", "images", "rm rc", "gc", "attach rc --vm vm"} {
		o.fails(line, 75, o.Origins[0].Addr)
	}
}
