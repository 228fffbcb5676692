package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

const smallImage = "gen:16MiB,seed="

// withVM returns a farm whose first host has a VM on "old". Only the origins have that image's data.
func withVM(t *testing.T, hosts int) (o operator, uri string, data []byte) {
	t.Parallel()
	o = newOperator(t, hosts)
	for _, origin := range o.Origins {
		origin.Flags = []string{"--peers", o.Origins.Addrs()}
	}
	for _, host := range o.Hosts {
		host.Flags = []string{"--read-patience", "2s"}
	}
	data = o.up().publish("old", smallImage+"1")
	return o, o.run("attach old --vm vm"), data
}

// settle leaves time for reports and copies, whose absence must do no harm either.
func settle() { time.Sleep(2500 * time.Millisecond) }

func (o operator) start(g rig.Group) {
	must.Pass(o.t, g.Start())
	if g[0].Rack != "" {
		must.Pass(o.t, g.Await(o.t.Context(), 1))
	} else {
		must.Pass(o.t, g.AwaitServing(o.t.Context()))
	}
}

// survivesGC removes and collects "old", and then has the first host come back to read it.
func (o operator) survivesGC(mend func(), uri string, data []byte) {
	settle()
	o.run("rm old")
	o.run("gc")
	o.run("gc")
	must.Pass(o.t, o.Hosts.Wipe())
	mend()
	o.start(o.Hosts[:1])
	expect(o.t, dial(o.t, uri), 0, data)
}

func TestTwoHostsWithOneAddressAreTwoHosts(t *testing.T) {
	o, uri, data := withVM(t, 2)
	settle()
	o.Hosts[1].Flags = []string{"--advertise", o.Hosts[0].Addr}
	must.Pass(t, o.Hosts[1:].Stop())
	o.start(o.Hosts[1:])
	o.survivesGC(func() {}, uri, data)
	o.start(o.Hosts[1:])
	o.logs(o.Hosts[1], "another host has this one's address")
	o.until("farm shows the clash", func() bool { out, _ := o.try("farm"); return strings.Contains(out, "several hosts have this address") })
}

func TestAHostThatTakesAnAddressDoesNotSpeakForTheLastOne(t *testing.T) {
	o, uri, data := withVM(t, 2)
	must.Pass(t, o.Hosts.Stop())
	o.Hosts[1].Addr = o.Hosts[0].Addr
	o.start(o.Hosts[1:])
	o.survivesGC(func() {}, uri, data)
}

func TestAStartOnAnUnmountedDiskReleasesNothing(t *testing.T) {
	o, uri, data := withVM(t, 1)
	folder := o.Hosts[0].Data
	must.Pass(t, errors.Join(o.Hosts.Stop(), os.Rename(folder, folder+".away")))
	o.start(o.Hosts)
	o.survivesGC(func() { must.Pass(t, errors.Join(os.RemoveAll(folder), os.Rename(folder+".away", folder))) }, uri, data)
}

func TestADamagedVMRecordReleasesNothing(t *testing.T) {
	o, uri, data := withVM(t, 1)
	path := filepath.Join(o.Hosts[0].Data, "vms", "vm", "vm.json")
	sound, err := os.ReadFile(path)
	must.Pass(t, errors.Join(err, o.Hosts.Stop(), os.WriteFile(path, append([]byte("x"), sound[1:]...), 0o600)))
	o.start(o.Hosts)
	o.survivesGC(func() { must.Pass(t, os.WriteFile(path, sound, 0o600)) }, uri, data)
}

func TestAVMOutlivesTheOnlyOriginThatSawItsAttach(t *testing.T) {
	o, _, _ := withVM(t, 1)
	must.Pass(t, errors.Join(o.Hosts.Stop(), os.RemoveAll(o.Hosts[0].Data)))
	data := o.publish("next", smallImage+"2")
	must.Pass(t, o.Origins[1:].Pause())
	o.start(o.Hosts) // a host that the paused origin has never met
	uri := o.run("attach next --vm vm")
	must.Pass(t, errors.Join(o.Hosts.Wipe(), o.Origins[1:].Resume()))
	settle()
	must.Pass(t, o.Origins[:1].Wipe())
	o.start(o.Origins)
	settle()
	o.run("rm next")
	o.run("gc")
	o.start(o.Hosts)
	expect(t, dial(t, uri), 0, data)
}

func TestVerifyRepairsAnImageThatIsSparedForAHostThatIsDown(t *testing.T) {
	o, _, _ := withVM(t, 1)
	o.run("detach vm")
	settle()
	must.Pass(t, o.Hosts.Stop())
	o.run("rm old")
	for _, pack := range must.Get(filepath.Glob(filepath.Join(o.Origins[1].Data, "packs", "*.pack"))) {
		data := must.Get(os.ReadFile(pack))
		data[0] ^= 1
		must.Pass(t, errors.Join(os.Remove(pack), os.WriteFile(pack, data, 0o600)))
	}
	o.run("verify --store "+o.Origins[1].Data, "old: ", "repaired")
	o.run("gc")
}

func TestACopiedDataFolderIsAnotherHost(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 2).up()
	data := o.publish("old", smallImage+"1")
	must.Pass(t, errors.Join(o.Hosts.Stop(), os.RemoveAll(o.Hosts[1].Data)))
	tool(t, "cp", "-a", o.Hosts[0].Data, o.Hosts[1].Data)
	o.start(o.Hosts[:1])
	uri := o.run("attach old --vm vm")
	must.Pass(t, o.Hosts.Kill())
	o.start(o.Hosts[1:])
	o.survivesGC(func() {}, uri, data)
}

func TestForgettingAHostWithVMsNeedsForce(t *testing.T) {
	o, _, _ := withVM(t, 1)
	must.Pass(t, o.Hosts.Stop())
	o.originsCount(0)
	o.fails("forget "+o.Hosts[0].Addr, 1, "has VMs on old")
	o.run("rm old")
	o.run("gc", "still in use on "+o.Hosts[0].Addr)
	o.run("forget --force "+o.Hosts[0].Addr, "forgot host")
	o.run("gc --json", `"images":["old"]`)
}

func TestKeepLastTrustsNoClockAndNoEmptyPrefix(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("first", smallImage+"1")
	must.Pass(t, o.Origins.Stop())
	for _, origin := range o.Origins { // as if its clock had been a year ahead
		st, err := store.Open(vfs.OS, origin.Data)
		must.Pass(t, err)
		record, err := st.Image("first")
		record.Published = record.Published.AddDate(1, 0, 0)
		path := filepath.Join(origin.Data, "images", "first.json")
		must.Pass(t, errors.Join(err, os.Remove(path), st.Restore(record), st.Close(), os.RemoveAll(filepath.Join(origin.Data, "catalog.json"))))
	}
	o.up()
	for _, origin := range o.Origins {
		must.Pass(t, os.RemoveAll(filepath.Join(origin.Data, "catalog.json.damaged")))
	}
	o.publish("second", smallImage+"2")
	o.run("gc --keep-last 1")
	if names := o.names(); names != "second" {
		t.Errorf("gc left %q", names)
	}
	o.fails("gc --keep-last 1 --prefix=", 2, "--prefix: the value is empty")
}

func TestANameWithTwoMeaningsKeepsNeither(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1)
	images := map[string][]byte{}
	for i, origin := range o.Origins {
		data := o.image("rc.raw", fmt.Sprint(smallImage, i+1))
		images[o.run("publish rc.raw --name rc --origins none --store "+origin.Data)] = data
	}
	o.start(o.Origins[:1])
	o.start(o.Hosts)
	o.fails("attach rc --vm early", 75, "confirm") // the other store may give the name to other bytes, and does
	o.up().eventually("images --check")
	for _, origin := range o.Origins {
		must.Pass(t, origin.Only().Pause())
		o.fails("attach rc --vm "+origin.Name, 1, "removed")
		must.Pass(t, origin.Only().Resume())
	}
	for digest, data := range images {
		expect(t, dial(t, o.run("attach rc.conflict-"+digest[:12]+" --vm "+digest[:12])), 0, data)
	}
}

func TestOnlyAnOperatorsWordChangesTheOrigins(t *testing.T) {
	o, _, _ := withVM(t, 1)
	first, mistyped := o.Origins[0].Addr, strings.Split(o.Origins[0].Addr, ":")[0]+":1"
	o.fails("images --origins "+first+","+mistyped, 75, mistyped)
	o.run("publish old.raw --name a")
	o.run("gc")
}

func TestAPublishToAnOldListDoesNotUndoForget(t *testing.T) {
	o, _, _ := withVM(t, 1)
	first := o.Origins[0].Addr
	must.Pass(t, o.Origins[1:].Kill())
	o.fails("forget "+o.Origins[1].Addr, 75, "--force")
	o.run("forget --force "+o.Origins[1].Addr, "forgot "+o.Origins[1].Addr)
	o.fails("publish old.raw --name b", 75, o.Origins[1].Addr)
	o.run("publish old.raw --name b --to " + first)
}

// balance passes connections to each origin in turn, and returns its address.
func balance(t *testing.T, origins rig.Group) string {
	return relay(t, origins, func() bool { return false })
}

// A fuse is a writer that fails once blown says so.
type fuse struct {
	to    io.Writer
	blown func() bool
}

func (f fuse) Write(data []byte) (int, error) {
	if f.blown() {
		return 0, io.ErrClosedPipe
	}
	return f.to.Write(data)
}

// relay is a balancer that ends a connection, in place of passing on an origin's answer, whenever cut says so.
func relay(t *testing.T, origins rig.Group, cut func() bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Pass(t, err)
	var relays sync.WaitGroup
	t.Cleanup(func() { listener.Close(); relays.Wait() })
	relays.Go(func() {
		for turn := 0; ; turn++ {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			back, err := net.Dial("tcp", origins[turn%len(origins)].Addr)
			if err != nil {
				front.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { back.Close() })
			relays.Go(func() { _, _ = io.Copy(fuse{front, cut}, back); front.Close() })
			relays.Go(func() { _, _ = io.Copy(back, front); back.Close() })
		}
	})
	return listener.Addr().String()
}

func TestALoadBalancerIsRefused(t *testing.T) {
	o, _, _ := withVM(t, 1)
	balancer := balance(t, o.Origins)
	o.fails("publish old.raw --name new --to "+balancer, 75, "load balancer")
	o.fails("gc --keep-last 1 --origins "+balancer, 75, "load balancer")
	o.fails("gc --keep-last 1 --origins "+balance(t, o.Origins[:1]), 75, "does not name "+o.Origins[1].Addr) // one that keeps a client on one origin
	origins := o.Origins
	o.Origins = rig.Group{{Addr: balancer}}
	err := o.Hosts.Restart()
	o.Origins = origins
	must.Pass(t, err)
	o.logs(o.Hosts[0], "load balancer")
}

// onSmallDisks returns a farm whose origins each have a file system of some size.
func onSmallDisks(t *testing.T, size string) operator {
	return withSmallDisks(t, rig.Config{Hosts: 1}, size).up()
}

// withSmallDisks is onSmallDisks for any farm, which it does not start.
func withSmallDisks(t *testing.T, c rig.Config, size string) operator {
	rigtest.NeedRoot(t)
	t.Parallel()
	o := operatorOf(t, c)
	for _, origin := range o.Origins {
		must.Pass(t, os.MkdirAll(origin.Data, 0o700))
		tool(t, "mount", "-t", "tmpfs", "-o", "size="+size, "none", origin.Data)
		t.Cleanup(func() {
			must.Pass(t, errors.Join(origin.Only().Kill(), syscall.Unmount(origin.Data, syscall.MNT_DETACH)))
		})
	}
	return o
}

func (o operator) fillOrigins() {
	for _, origin := range o.Origins {
		if err := os.WriteFile(filepath.Join(origin.Data, "other"), make([]byte, 100*mib), 0o600); !errors.Is(err, syscall.ENOSPC) {
			o.t.Fatalf("the disk did not fill: %v", err)
		}
	}
}

func TestFullOriginsStillBootAndCollect(t *testing.T) {
	o := onSmallDisks(t, "96m")
	data := make([]byte, 32*mib)
	for release := range 4 { // each replaces a quarter, so no pack is all dead
		for block := 0; block < len(data); block += mib {
			if release == 0 || block/mib%4 == release {
				rand.Read(data[block : block+mib])
			}
		}
		o.write("rc.raw", data)
		o.run(fmt.Sprint("publish rc.raw --name rc", release))
	}
	settle()
	o.fillOrigins()
	if uri, err := o.try("attach rc3 --vm vm"); err != nil {
		t.Error(err)
	} else {
		expect(t, dial(t, uri), 0, data)
	}
	for origin, report := range runJSON[originclient.Collected](o, "gc --keep-last 1").Origins {
		if report.Freed < 20*mib {
			t.Errorf("%s: %+v", origin, report)
		}
	}
}

// Whatever room the origin gives up is taken at once, as by a log that grows on the same disk.
func TestAnOriginThatStartsFullCanBeFreedAfterManyRestartsOfAHost(t *testing.T) {
	o := withSmallDisks(t, rig.Config{Hosts: 1, Origins: 1}, "96m")
	store := o.Origins[0].Data
	data := make([]byte, 10*mib)
	for _, name := range []string{"rc1", "rc2"} {
		rand.Read(data)
		o.write("rc.raw", data)
		o.run("publish rc.raw --name " + name + " --store " + store)
	}
	log := must.Get(os.Create(filepath.Join(store, "other")))
	defer log.Close()
	fill := func() {
		if _, err := io.Copy(log, rand.Reader); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the disk did not fill: %v", err)
		}
	}
	for range len(must.Get(os.ReadDir(filepath.Join(store, "reserve")))) + 3 {
		fill()
		must.Pass(t, o.Hosts.Stop())
		o.up().run("run rc1 -- true")
	}
	fill()
	o.run("rm rc2")
	o.until("gc frees the image", func() bool { return strings.Contains(o.run("gc --grace 0 --json"), `"images":["rc2"]`) })
}

func TestAReleaseGoesOutBesideAnOriginWhoseDiskIsReadOnly(t *testing.T) {
	o := withSmallDisks(t, rig.Config{Hosts: 1, Witnesses: 1}, "96m").up()
	o.publish("good", smallImage+"1")
	o.publish("bad", smallImage+"2")
	o.run("tag bad latest")
	o.until("no file is open for writing", func() bool {
		return syscall.Mount("", o.Origins[0].Data, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, "") == nil
	})
	o.eventually("tag good latest")
	o.run("attach latest --vm a --json", `"image":"good"`)
	data := o.image("next.raw", smallImage+"3")
	o.eventually("publish next.raw --name next --min-origins 1")
	expect(t, dial(t, o.run("attach next --vm b")), 0, data)
}

func TestRemovedNamesCostAnIdleOriginNothing(t *testing.T) {
	t.Parallel()
	const names, form = 5000, "nightly-%06d"
	o := newOperator(t, 1)
	for _, origin := range o.Origins {
		origin.Flags = []string{"--peers", o.Origins.Addrs()}
		must.Pass(t, os.MkdirAll(filepath.Join(origin.Data, "removed"), 0o700))
		for i := range names {
			must.Pass(t, os.WriteFile(filepath.Join(origin.Data, "removed", fmt.Sprintf(form, i)), nil, 0o600))
		}
	}
	o.up().publish("rc", smallImage+"1")
	settle()
	process, err := procfs.NewProc(o.Origins[0].PID())
	must.Pass(t, err)
	before, err := process.IO()
	must.Pass(t, err)
	settle()
	after, err := process.IO()
	if written := after.WChar - before.WChar; err != nil || written > names*uint64(len(form)) {
		t.Errorf("an idle origin sent and wrote %d bytes, enough for all the names (%v)", written, err)
	}
}

func TestTheShortDigestPinsAnImage(t *testing.T) {
	o, _, _ := withVM(t, 1)
	short := strings.Fields(strings.Split(o.run("images"), "\n")[1])[1]
	o.run("attach old@" + short + " --vm pinned")
	o.fails("attach old@000000000000 --vm other", 1, "has digest "+short)
	o.fails("attach old@"+short[:6]+" --vm other", 2, "first 12")
}
