package e2e

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/test/must"
)

// The folder keeps its inodes, as on a copy of a whole disk. Only host.json and the VMs are swapped.
func TestACopyOfAWholeDiskDoesNotSpeakForTheOriginal(t *testing.T) {
	for _, c := range []struct {
		name               string
		live, otherAddress bool
	}{{"at another address", false, true}, {"at the same address", false, false}, {"made while the node ran", true, false}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			o := newOperator(t, 2).up()
			data := o.publish("old", smallImage+"1")
			host, addr := o.Hosts[0], o.Hosts[0].Addr
			identityFile, vm := filepath.Join(host.Data, "host.json"), filepath.Join(host.Data, "vms", "vm")
			must.Pass(t, o.Hosts[1:].Stop())
			o.eventually("forget "+o.Hosts[1].Addr, "forgot host") // It is refused until both origins have seen the stop.
			copied := must.Get(os.ReadFile(identityFile))
			if !c.live {
				must.Pass(t, o.Hosts[:1].Stop())
				copied = must.Get(os.ReadFile(identityFile))
				o.start(o.Hosts[:1])
			}
			uri := o.run("attach old --vm vm")
			settle()
			must.Pass(t, o.Hosts[:1].Stop())
			original := must.Get(os.ReadFile(identityFile))
			must.Pass(t, errors.Join(os.Rename(vm, o.path("vm")), os.WriteFile(identityFile, copied, 0o600)))
			if c.otherAddress {
				host.Addr = o.Hosts[1].Addr
			}
			o.start(o.Hosts[:1])
			o.survivesGC(func() {
				host.Addr = addr
				must.Pass(t, errors.Join(os.Rename(o.path("vm"), vm), os.WriteFile(identityFile, original, 0o600)))
			}, uri, data)
			o.run("detach vm --force")
			o.until("gc frees it for the original", func() bool { return strings.Contains(o.run("gc --grace 0 --json"), `"images":["old"]`) })
		})
	}
}

func TestOriginsAreReplaceableOnlyOnceARemovedImageInUseIsOnBoth(t *testing.T) {
	o, uri, data := withVM(t, 1)
	o.publish("new", smallImage+"2")
	o.run("rm old")
	o.run("images --check")
	must.Pass(t, o.Hosts.Wipe())
	// A pack that cannot be read keeps the copy from ending.
	pack := must.Get(filepath.Glob(filepath.Join(o.Origins[0].Data, "packs", "*.pack")))
	packs := map[string][]byte{}
	for _, path := range pack {
		packs[path] = must.Get(os.ReadFile(path))
	}
	must.Pass(t, errors.Join(o.Origins.Stop(), o.Origins[1:].Wipe(), os.Remove(pack[0]), o.Origins.Start()))
	o.until("the live image is copied", func() bool { out, _ := o.try("images"); return strings.Contains(out, "2/2") })
	for _, lack := range []string{o.Origins[0].Addr + " has no sound copy of old", o.Origins[1].Addr + " has no sound copy"} {
		o.fails("images --check", 75, lack)
	}
	o.until("farm shows it", func() bool { return strings.Contains(o.run("farm"), "copying 1 image") })

	must.Pass(t, errors.Join(o.Origins.Stop(), os.WriteFile(pack[0], packs[pack[0]], 0o600), o.Origins.Start()))
	replaceable := func() bool { _, err := o.try("images --check"); return err == nil }
	o.until("the second origin has everything", replaceable)
	must.Pass(t, errors.Join(o.Origins[:1].Wipe(), o.Origins.Start()))
	o.until("the first has again", replaceable)
	if names := o.names(); names != "new" {
		t.Errorf("images lists %q", names)
	}
	o.run("gc")
	o.start(o.Hosts)
	expect(t, dial(t, uri), 0, data)
}

func TestARepeatedPublishLeavesARollbackAlone(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("rc1", smallImage+"1")
	o.image("rc2.raw", smallImage+"2")
	const release = "publish rc2.raw --name rc2 --tag latest --json"
	o.run(release, `"tag":"latest"`)
	o.run(release, `"tag":"latest"`)
	o.run("tag rc1 latest")
	if out := o.run(release); strings.Contains(out, "latest") {
		t.Errorf("the repeat says %s", out)
	}
	if moves := runJSON[map[string][]struct{ Image string }](o, "tags")["latest"]; len(moves) != 2 || moves[1].Image != "rc1" {
		t.Errorf("latest has been %v", moves)
	}
}

func TestAStalledPublishHoldsUpNothing(t *testing.T) {
	t.Parallel()
	o := newOperator(t, 1).up()
	o.publish("old", smallImage+"2")
	o.run("rm old")
	stalled := o.command(t.Context(), "publish - --size 8MiB --name stalled")
	input := must.Get(stalled.StdinPipe())
	must.Pass(t, stalled.Start())
	must.Get(io.CopyN(input, rand.Reader, 7*mib)) // more than it reads before it calls the origins

	o.run("gc --json", `"images":["old"]`)
	o.publish("hotfix", smallImage+"1")
	must.Get(io.CopyN(input, rand.Reader, mib))
	must.Pass(t, errors.Join(input.Close(), stalled.Wait()))
}

// Nearly all of the first image's packs must be copied before any can go.
func TestGCHasRoomTheMomentAPublishEnds(t *testing.T) {
	o := onSmallDisks(t, "96m")
	data := make([]byte, 24*mib)
	rand.Read(data)
	o.write("rc.raw", data)
	o.run("publish rc.raw --name rc1")
	for block := 0; block < len(data); block += mib {
		rand.Read(data[block : block+mib/8])
	}
	o.write("rc.raw", data)
	o.run("publish rc.raw --name rc2")
	o.fillOrigins()
	o.run("gc --keep-last 1 --json", `"images":["rc1"]`)
}
