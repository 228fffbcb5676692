package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/workload"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
)

// background runs a daemon until the test ends.
func (o operator) background(argv ...string) {
	cmd := probe.Command(o.t.Context(), append([]string{o.Hosts[0].Bin}, argv...)...)
	cmd.Dir = o.Dir
	must.Pass(o.t, cmd.Start())
	o.t.Cleanup(func() { _ = cmd.Wait() }) // it was killed
}

func TestOneConfigFileServesEveryHost(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	port := loopback.Reserve(t)
	o.write("farm.toml", fmt.Appendf(nil, `origins = ["localhost:%d"]
key = "farm.key"
monitor = "off"
[origin]
listen = "127.0.0.1:%[1]d"
store = "store"
[node]
listen = "127.0.0.1:0"
cache-size = "64MiB"
background-rate = "1MB/s"
`, port))
	o.background("origin", "--config", "farm.toml")
	hosts := []string{"a", "b"}
	for _, host := range hosts {
		o.background("node", "--config", "farm.toml", "--data", host)
	}
	for _, host := range hosts {
		o.until("the hosts meet", func() bool {
			out, _ := o.try("status --json --data " + host)
			return strings.Contains(out, `"members":2`)
		})
	}
	data := o.image("rc.raw", "gen:16MiB")
	o.run(fmt.Sprintf("publish rc.raw --name rc --to localhost:%d --origins localhost:%[1]d", port))
	for _, host := range hosts {
		expect(t, dial(t, o.run("attach rc --vm vm --data "+host)), 0, data)
		if limit := runJSON[nodeapi.Status](o, "status --data "+host).Cache.Limit; limit != 64*mib {
			t.Errorf("the cache's limit is %d, not 64 MiB", limit)
		}
	}
}

func TestANodeKeyCanOnlyBeANode(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2)
	o.run("keygen --from farm.key --role node --out node.key")
	for _, host := range o.Hosts {
		host.Flags = []string{"--key", o.path("node.key")}
	}
	data := o.up().publish("rc", "gen:16MiB")
	expect(t, dial(t, o.run("attach rc --vm vm")), 0, data)
	for _, line := range []string{"publish rc.raw --name mine", "rm rc", "gc", "forget " + o.Hosts[1].Addr} {
		o.fails(line+" --key node.key", 2, "node")
	}
	o.fails("origin --store mine --listen 127.0.0.1:0 --key node.key", 2, "node")
	o.fails("keygen --from node.key --role origin --out origin.key", 1, "only a farm's key")

	// The other side checks too: a host that is named as an origin is not believed.
	o.fails("images --origins "+o.Hosts[1].Addr, 1, "is not an origin")
	ring, err := keys.Load(o.Key)
	must.Pass(t, err)
	config, err := ring.Client(keys.Node, keys.Origin)
	must.Pass(t, err)
	if _, err := tls.Dial("tcp", o.Hosts[1].Addr, config); !errors.Is(err, keys.ErrWrongKey) {
		t.Errorf("a host passed for an origin: %v", err)
	}
	if names := o.names(); names != "rc" {
		t.Errorf("the images are %s", names)
	}
}

// This asserts a deadline, so it runs alone.
func TestKeysRotateUnderLoad(t *testing.T) {
	o := newOperator(t, 5)
	o.run("keygen --out new.key")
	for _, role := range []string{"node", "origin"} {
		o.run("keygen --from farm.key --out " + role + ".key --role " + role)
	}
	for _, m := range o.All() {
		m.Flags = []string{"--key", o.path("origin.key")}
		if m.Rack != "" {
			m.Flags = []string{"--key", o.path("node.key"), "--cache-size=2MiB"} // so that every boot needs the network
		}
	}
	spec := workload.Small(4)
	spec.Think = 10
	w, err := workload.New(spec)
	must.Pass(t, err)
	o.up().publish("rc", w.Image)

	rotating, rotated := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer rotated()
	boot := func(host *rig.Machine, id int) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		uri, err := host.Attach(ctx, "rc", fmt.Sprint("vm", id))
		if err != nil {
			t.Error(err)
			return
		}
		result := guest.Boot(ctx, guest.Config{ID: id, Image: w.Source, Attach: func(context.Context) (string, error) { return uri, nil }}, time.Now(), w.Trace(id))
		if result.Err() != nil || result.Reads.OverLimit > 0 || result.Reconnects > 0 {
			t.Errorf("%s: %v; reads %v; %d reconnections", host.Name, result.Err(), result.Reads.Summary(), result.Reconnects)
		}
	}
	for _, host := range o.Hosts[1:] {
		load.Go(func() {
			for id := 0; rotating.Err() == nil && !t.Failed(); id++ {
				boot(host, id)
			}
		})
	}

	restarted, boots := o.Hosts[0], 0
	for _, step := range []string{"--from farm.key --trust new.key", "--from new.key --trust farm.key", "--from new.key"} {
		for _, role := range []string{"origin", "node"} {
			o.run("keygen --out next.key --role " + role + " " + step)
			must.Pass(t, os.Rename(o.path("next.key"), o.path(role+".key")))
			time.Sleep(time.Second) // daemons look at their key files this often
			// Most open links outlive the step, so make new ones.
			must.Pass(t, errors.Join(restarted.Only().Wipe(), restarted.Only().Start(), restarted.Only().Await(t.Context(), len(o.Hosts))))
			boots++
			boot(restarted, boots)
			if status := runJSON[nodeapi.Status](o, "status"); status.FromPeers == 0 || len(status.Origins) != 2 {
				t.Errorf("after %s for %ss: %+v", step, role, status)
			}
		}
	}
	o.run("images --key new.key", "rc")
	o.fails("images --key farm.key", 1, "wrong key")
	for _, m := range o.Hosts {
		if strings.Contains(m.Log(), "wrong key") {
			t.Errorf("%s had a link refused", m.Name)
		}
	}
}

func TestBadFramesAndOtherVersionsAreNamed(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2).up()
	data := o.publish("rc", "gen:16MiB")
	uri := o.run("attach rc --vm vm")
	ring, err := keys.Load(o.Key)
	must.Pass(t, err)
	say := func(conn net.Conn, err error) func(string) {
		must.Pass(t, err)
		return func(text string) {
			defer conn.Close()
			_, err := io.WriteString(conn, text)
			must.Pass(t, errors.Join(err, conn.SetDeadline(time.Now().Add(time.Minute))))
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the connection stayed open")
			}
		}
	}
	hello := func(version uint32) string {
		return string(wire.Append(nil, &wire.Message{Kind: wire.Hello, Size: version}))
	}
	for role, m := range map[keys.Role]*rig.Machine{keys.Node: o.Hosts[0], keys.Origin: o.Origins[0]} {
		config, err := ring.Client(keys.Node, role)
		must.Pass(t, err)
		config.NextProtos = []string{link.Protocol}
		say(tls.Dial("tcp", m.Addr, config))(hello(wire.Version + 1))
		o.logs(m, "upgrade the older one")
		say(tls.Dial("tcp", m.Addr, config))(hello(wire.Version) + strings.Repeat("\xff", wire.HeaderSize))
		o.logs(m, "malformed frame")
	}
	const exportName = "\x00\x00\x00\x03" + "IHAVEOPT\x00\x00\x00\x01\x00\x00\x00\x02vm"
	say(net.Dial("unix", runJSON[[]nodeapi.Disk](o, "vms")[0].Socket))(exportName + strings.Repeat("?", 28))
	o.logs(o.Hosts[0], "magic number")
	expect(t, dial(t, uri), 0, data)
}
