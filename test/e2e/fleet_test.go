package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"swarmboot/internal/disk/nbd"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originclient"
	"swarmboot/test/must"
)

// keepBooting has a host run jobs by tag, one after another, until stop. Each must start, and read its whole disk rightly.
func (o operator) keepBooting(host *rig.Machine) (stop func()) {
	want := o.publish("load", "gen:16MiB,seed=77")
	o.run("tag load busy")
	o.at = host
	job := func() error {
		uri, err := o.command(context.Background(), "attach busy --vm load --fresh").Output()
		if err != nil {
			return fmt.Errorf("a job did not start: %w", err)
		}
		disk, err := nbd.Dial(context.Background(), string(bytes.TrimSpace(uri)))
		if err != nil {
			return err
		}
		defer disk.Close()
		got := make([]byte, mib/16)
		for at := 0; at < len(want) && err == nil; at += len(got) {
			err = disk.ReadAt(got, int64(at))
			if err == nil && !bytes.Equal(got, want[at:at+len(got)]) {
				err = errors.New("a job read wrong bytes")
			}
		}
		return err
	}
	var over atomic.Bool
	var jobs sync.WaitGroup
	jobs.Go(func() {
		for ; !over.Load(); settle() {
			if err := errors.Join(job(), o.command(context.Background(), "detach load --force").Run()); err != nil {
				o.t.Error(err)
				return
			}
		}
	})
	return func() { over.Store(true); jobs.Wait() }
}

// listed returns a host's line of `hosts`, which is zero if it has none.
func (o operator) listed(host *rig.Machine, flags string) (line dashboard.FleetHost) {
	fleet := runJSON[dashboard.Fleet](o, "hosts "+flags)
	if i := slices.IndexFunc(fleet, func(h dashboard.FleetHost) bool { return h.Addr == host.Addr }); i >= 0 {
		line = fleet[i]
	}
	return line
}

// sparedFor runs gc, and returns the hosts that hold it back.
func (o operator) sparedFor() (addrs []string) {
	for _, spare := range runJSON[originclient.Collected](o, "gc --grace 0").Origins[o.Origins[0].Addr].SparedFor {
		addrs = append(addrs, spare.Host)
	}
	return addrs
}

func (o operator) expectSparedFor(hosts ...*rig.Machine) {
	o.t.Helper()
	o.until("gc waits for just these hosts: "+rig.Group(hosts).Addrs(), func() bool {
		addrs := o.sparedFor()
		return len(addrs) == len(hosts) && !slices.ContainsFunc(hosts, func(m *rig.Machine) bool { return !slices.Contains(addrs, m.Addr) })
	})
}

func (o operator) stores(image string) bool {
	_, err := os.Stat(o.Origins[0].Data + "/images/" + image + ".json")
	return err == nil
}

func TestHostsShowsTheFleetAndWhereAnImageIs(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 3)
	near, busy, far := o.Hosts[0], o.Hosts[1], o.Hosts[2]
	o.run("keygen --from " + o.Key + " --role reader --out reader.key")
	far.Flags = []string{"--site=far", "--ephemeral", "--cache-size=1MiB"}
	image := o.up().publish("rc", smallImage+"1")
	o.run("tag rc latest")
	if h := o.listed(near, "--image rc"); h.Hot != nil {
		t.Errorf("an image that nobody has booted has the hot set %+v", h.Hot)
	}
	defer o.keepBooting(busy)()
	o.until("the shares of a row add up", func() bool {
		return o.listed(near, "").Share+o.listed(busy, "").Share == 1 && o.listed(far, "").Share == 1 && o.listed(far, "").FreeBytes > 0
	})
	version := runJSON[nodeapi.Status](o, "status").Version
	if h := o.listed(far, ""); h.Site != "far" || h.Rack != far.Rack || h.Version != version || h.Key != "(farm)" || !h.Up || !h.Ephemeral {
		t.Errorf("the far host is %+v", h)
	}
	o.run("hosts --key reader.key", "SHARE", far.Addr, "ephemeral", "100.0%")
	o.fails("hosts --image typo", 1, "not found")
	o.fails("hosts --image ../x", 2, "not an image name")

	o.until("the host that boots it holds all", func() bool {
		guest := dial(t, o.run("attach rc --vm first"))
		for at := len(image) - mib; at >= 0; at -= 2 * mib {
			expect(t, guest, int64(at), image[at:at+mib])
		}
		guest.Close()
		o.run("detach first --force")
		hot := o.listed(near, "--image latest").Hot
		return hot != nil && hot.Fraction == 1
	})
	o.until("the host with a tiny cache holds little", func() bool {
		hot := o.listed(far, "--image rc").Hot
		return hot != nil && hot.Bytes > 2*mib && hot.Fraction < 0.5
	})
	o.run("hosts --image rc --key reader.key", "HOT SET")

	must.Pass(t, far.Only().Pause())
	o.until("a paused host has no hot set", func() bool { // A command may share the answers to one from before the pause.
		h := o.listed(far, "--image rc")
		if h.Addr == "" {
			t.Fatal("a paused host is not listed")
		}
		return h.Hot == nil
	})
	must.Pass(t, far.Only().Kill())
	o.until("a dead host is missing", func() bool { h := o.listed(far, ""); return h.State == dashboard.Missing && h.Share == 0 })
}

func TestAHostLeavesWithItsOwnKeyButNeverWithADisk(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2)
	leaver := o.Hosts[0]
	o.run("keygen --from " + o.Key + " --role node --out node.key")
	leaver.Daemon = []string{leaver.Bin, "node", "--data", leaver.Data, "--listen", leaver.Addr, "--origins", o.Origins.Addrs(), "--key", o.path("node.key")}
	defer o.up().keepBooting(o.Hosts[1])()
	image := o.publish("rc", "gen:16MiB")
	o.run("attach rc --vm evidence")
	o.run("detach evidence --keep")
	o.fails("drain --leave", 1, "keeps the disks of evidence")
	o.fails("drain --leave --undo", 2, "can't be used together")
	o.run("drain --undo")
	o.run("detach evidence --discard")

	guest := dial(t, o.run("attach rc --vm guest"))
	leaving := o.command(t.Context(), "drain --leave --key none")
	must.Pass(t, leaving.Start())
	o.until("it drains", func() bool { return runJSON[nodeapi.Status](o, "status").Drain != "" })
	expect(t, guest, 0, image)
	o.run("detach guest --force")
	must.Pass(t, leaving.Wait())
	o.until("it is not listed", func() bool { return o.listed(leaver, "").Addr == "" })
	must.Pass(t, o.Hosts[1:].Await(t.Context(), 1), leaver.Only().Kill())
	o.run("rm rc")
	o.expectSparedFor()
	if o.stores("rc") {
		t.Error("gc has kept the image")
	}

	must.Pass(t, leaver.Only().Start(), leaver.Only().AwaitServing(t.Context()))
	o.fails("attach load --vm new", 75, "drained")
	if !runJSON[nodeapi.Drained](o, "drain --leave").Left || o.listed(leaver, "").Addr != "" {
		t.Error("a restart has brought it back")
	}
	o.run("drain --undo", "in service")
	o.fails("attach rc --vm new", 1, "removed")
	o.run("attach load --vm new")
	o.originsCount(2)
}

func TestTheCIMachineDrainsAHost(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 3).up()
	host, dead := o.Hosts[0], o.Hosts[2]
	defer o.keepBooting(o.Hosts[1])()
	o.run("keygen --from " + o.Key + " --role publisher --label ci --out ci.key")
	o.run("keygen --from " + o.Key + " --role node --out node.key")
	drain := "drain --data nowhere --key ci.key "
	o.until("hosts have reported", func() bool { return o.listed(host, "").Name != "" && o.listed(dead, "").Name != "" })
	o.fails(drain+must.Get(os.Hostname()), 1, "fits several hosts")
	o.fails(drain+"typo", 1, "knows no host")
	o.fails("drain --key node.key "+host.Addr, 2, "publisher")
	must.Pass(t, dead.Only().Kill())
	o.until("the drain of a dead host is put off", func() bool {
		_, err := o.try(drain + dead.Addr)
		if exitCodeOf(err) != 75 {
			t.Fatalf("the drain of a dead host gave %v", err)
		}
		return strings.Contains(err.Error(), "not checked in")
	})

	o.run("attach load --vm guest")
	o.run(drain+host.Addr, "draining", "guest")
	o.fails("attach load --vm new", 75, "drained")
	o.run(drain+host.Addr+" --undo", "in service")
	o.run("attach load --vm new")
	o.run("detach new")
	o.mentions(o.Origins[0].Log()+o.Origins[1].Log(), "host="+host.Addr+" undo=true leave=false key=ci")

	leaving := o.command(t.Context(), drain+host.Addr+" --leave")
	must.Pass(t, leaving.Start())
	o.until("it drains", func() bool { return runJSON[nodeapi.Status](o, "status").Drain != "" })
	o.run("detach guest")
	must.Pass(t, leaving.Wait())
	o.until("it is not listed", func() bool { return o.listed(host, "").Addr == "" })
	o.run(drain+host.Addr+" --leave", "has left")
}

func TestDepartedHostsHoldNothingBackUnlessTheirDisksMayExist(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 6)
	lasting, idle, killed, stopped, running := o.Hosts[0], o.Hosts[1], o.Hosts[2], o.Hosts[3], o.Hosts[4]
	killed.Flags, stopped.Flags = []string{"--ephemeral", "--ephemeral-silence=5s"}, []string{"--ephemeral"}
	running.Flags = stopped.Flags
	defer o.up().keepBooting(o.Hosts[5])()
	image := o.publish("rc", "gen:16MiB")
	var uri string
	for _, host := range []*rig.Machine{lasting, killed, running} {
		uri = must.Get(host.Attach(t.Context(), "rc", "guest"))
	}
	o.until("the farm knows of the disks", func() bool { return len(runJSON[dashboard.Disks](o, "vms --all --image rc")) == 3 })
	must.Pass(t, rig.Group{lasting, idle, killed}.Kill(), stopped.Only().Stop())
	o.originsCount(2)
	o.run("rm rc")
	o.expectSparedFor(lasting, idle, running)
	o.until("they are not listed", func() bool { return o.listed(killed, "").Addr+o.listed(stopped, "").Addr == "" })

	o.run("forget --missing-for 30d", "forgotten: 0")
	o.run("forget --missing-for 1h", "forgotten: 0")
	o.run("forget --missing-for 1ms", "forgotten: 1", "kept "+lasting.Addr)
	o.expectSparedFor(lasting, running)
	o.run("forget --missing-for 1ms --force", "forgotten: 1")
	o.expectSparedFor(running)
	expect(t, dial(t, uri), 0, image)
	o.at = running
	o.run("detach guest --force")
	o.expectSparedFor()
	if o.stores("rc") {
		t.Error("gc has kept the image")
	}

	must.Pass(t, stopped.Only().Start(), stopped.Only().AwaitServing(t.Context()))
	must.Get(stopped.Attach(t.Context(), "load", "again"))
}

func TestHostsAgreeOnTheRosterAfterBothOriginsRestart(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 5).up()
	late, gone := o.Hosts[3], o.Hosts[4]
	must.Pass(t, late.Only().Stop())
	o.originsCount(4)
	image := o.publish("rc", "gen:16MiB")
	guest := dial(t, o.run("attach rc --vm guest"))
	must.Pass(t, o.Origins.Kill(), gone.Only().Kill(), late.Only().Start(), o.Origins.Start(), late.Only().AwaitServing(t.Context()))
	expect(t, guest, 0, image)
	for _, o.at = range o.Hosts[:4] {
		o.until(o.at.Name+" knows the newcomer, and has dropped the dead host", func() bool {
			status := runJSON[nodeapi.Status](o, "status")
			saved, _ := os.ReadFile(o.at.Data + "/roster.json") // it is written in a while
			return status.Members == 4 && bytes.Contains(saved, []byte(late.Addr)) && !bytes.Contains(saved, []byte(gone.Addr))
		})
	}
}

func TestALeaveByHostNameCanBeRepeated(t *testing.T) {
	t.Parallel()
	o := operatorOf(t, rig.Config{Hosts: 1, Origins: 1}).up()
	o.until("the host has reported", func() bool { return o.listed(o.Hosts[0], "").Name != "" })
	leave := "drain --leave " + must.Get(os.Hostname())
	o.eventually(leave, "has left")
	o.until("it is not listed", func() bool { return o.listed(o.Hosts[0], "").Addr == "" })
	o.eventually(leave, "has left")
}
