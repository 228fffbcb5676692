package history

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// TestPromisesHoldForJobsThatCommit has `run --commit` publish the second of a VM's two disks, whatever has befallen the first.
func TestPromisesHoldForJobsThatCommit(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	for files, name := range []string{"sockets", "a file and a socket", "files"} {
		t.Run(name, func(t *testing.T) {
			if files > 0 {
				rigtest.NeedRoot(t)
			}
			t.Parallel()
			newFarm(t, s).buildUnderFaults(files)
		})
	}
}

// buildUnderFaults has each job's guests use that many of its disks as files.
func (f *farm) buildUnderFaults(files int) {
	t := f.t
	f.release(0)
	for how, stop := range map[string]func(rig.Group) error{"kill": rig.Group.Kill, "stop": rig.Group.Stop} {
		down := func(meanwhile func()) { must.Pass(t, restart(stop)(f.hosts[0], meanwhile)) }
		restarts := func() {
			must.Pass(t, f.strikeAtOnce(fault{kind: how, strike: restart(stop)}, f.hosts, 0))
		}
		f.runBuilder(how+"-between-guests", files, 0, func(b *builder) {
			f.hosts[0].awaitNoMarker(b.VM)
			restarts()
			b.work(func(*guest, lines) {})
		})
		f.runBuilder(how+"-under-a-guest", files, 0, func(b *builder) {
			b.work(func(g *guest, client lines) {
				restarts()
				g.round(client, []check.Op{{Kind: check.Write, Count: 8}})
			})
			b.work(func(*guest, lines) {}) // it comes back, and does not repeat that write
		})
		f.runBuilder(how+"-after-a-failed-write", files, overlayLimit, func(b *builder) {
			b.work(overfill)
			f.hosts[0].awaitNoMarker(b.VM) // or the test's process, which lives on, would count as a guest that waits for its node
			restarts()
		})
		f.runBuilder(how+"-and-a-cancel", files, 0, func(b *builder) { down(b.cancelAtItsEnd) })
	}
	f.runBuilder("kept-after-a-failed-write", files, overlayLimit, func(b *builder) {
		b.work(overfill)
		b.guests[0].settle("detach", b.VM, "--keep")
	})
	expectKept(t, check.Check(&f.record), "builds that were published", "builds whose guest was let down", "reads of committed disks", "reads of kept disks")
}

func overfill(g *guest, client lines) {
	for first := 0; first <= overlayLimit/sectorSize; first += hotSectors / 4 {
		g.round(client, []check.Op{{Kind: check.Write, First: first, Count: hotSectors / 4}})
	}
}

// builder is a job that builds an image, which has its VM's name.
type builder struct {
	check.Build
	severalDisks
	farm  *farm
	run   *exec.Cmd
	input io.Writer
	log   io.Reader
}

// runBuilder has a job write to both its disks, go through a scene, and exit with 0. It then reads back the image, or else the kept disks.
func (f *farm) runBuilder(name string, files int, limit int64, scene func(*builder)) {
	host, image, began := f.hosts[0], f.newest(), f.now()
	b := &builder{Build: check.Build{VM: name}, farm: f}
	path := filepath.Join(f.rig.Dir, name)
	args := f.toOrigins("--to", "run", image.name, "--vm", name, "--data", host.Data, "--disk", "second="+image.name,
		"--overlay-limit", fmt.Sprint(limit, "B"), "--commit", name, "--commit-disk", "second")
	if files > 0 {
		args = append(args, "--file", path)
	}
	args = append(args, "--", "sh", "-c", jobScript)
	if files == 1 { // so that the second disk gets no file, which would be its only writer
		args = append(args, "sh", "{file}", "{uri:second}")
	}
	b.run = f.desk.Command(f.t.Context(), args...)
	b.input, b.log = must.Get(b.run.StdinPipe()), must.Get(b.run.StderrPipe())
	output := bufio.NewScanner(must.Get(b.run.StdoutPipe()))
	must.Pass(f.t, b.run.Start())
	if !output.Scan() {
		f.t.Fatalf("%s did not start: %s", name, must.Get(io.ReadAll(b.log)))
	}
	for slot, d := range b.disk().All() {
		g := host.guestOf(image, name, name+":"+d.Name)
		g.uri, g.readers, g.disk.Limit, g.disk.Attached = d.URI, 2, limit, check.Span{Start: began, End: f.now()}
		g.disk.Greedy = true // the random run judges the deadline
		if slot < files {
			g.useFile(path, d.Name)
		}
		b.guests, b.Disks = append(b.guests, g), append(b.Disks, &g.disk)
	}
	b.work(func(*guest, lines) {})
	scene(b)
	fmt.Fprintln(b.input, 0)
	f.t.Logf("%s:\n%s", name, must.Get(io.ReadAll(b.log)))
	_ = b.run.Wait() // the record has its code
	b.Exit = b.run.ProcessState.ExitCode()
	for _, g := range b.guests {
		g.expectFileToHaveWaited()
	}
	b.readImage()
	b.readKept()
	f.locked(func() {
		f.record.Builds, f.record.Disks = append(f.record.Builds, &b.Build), append(f.record.Disks, b.Disks...)
	})
}

func (b *builder) disk() *nodeapi.Disk {
	return must.Get(nodeapi.Client{Data: b.farm.hosts[0].Data}.Disk(b.farm.t.Context(), b.VM))
}

// work has each guest write to its disk in turn, and the first then do more. It returns once the node has seen them go, unless it has cut them off.
func (b *builder) work(more func(*guest, lines)) {
	for slot, g := range slices.Backward(b.guests) {
		connected := g.visit(b.farm.t.Context(), g.uri, func(client lines) {
			g.round(client, []check.Op{{Kind: check.Write, First: 8 + g.random.IntN(hotSectors-16), Count: 8}})
			if slot == 0 {
				more(g, client)
			}
		})
		if !connected {
			b.farm.t.Errorf("%s could not open its disk", g.disk.VM)
		}
	}
	closely().Until(b.farm.t, "the guests have gone", func() bool {
		return !slices.ContainsFunc(b.disk().Processes, func(c clients.Client) bool { return c.Connections > 0 })
	})
}

// awaitNoMarker waits until a restart would find no guest on the disk.
func (m *machine) awaitNoMarker(vm string) {
	closely().Until(m.farm.t, "the node has noted that the guests have gone", func() bool {
		return len(must.Get(filepath.Glob(filepath.Join(m.Data, "vms", vm, "clients", "v2 *")))) == 0
	})
}

// cancelAtItsEnd needs the node to be down.
func (b *builder) cancelAtItsEnd() {
	fmt.Fprintln(b.input, 0)
	for log := bufio.NewScanner(b.log); log.Scan(); {
		if strings.Contains(log.Text(), "waiting for the node") {
			break
		}
	}
	b.Cancelled = b.run.Process.Signal(syscall.SIGTERM) == nil
}

func (b *builder) readImage() {
	g := b.guests[1]
	uri, err := g.host.Attach(b.farm.t.Context(), b.VM, "of-"+b.VM)
	if err != nil && strings.Contains(err.Error(), "not found") {
		return
	}
	must.Pass(b.farm.t, err)
	b.Published, g.kept, g.committed = true, true, true
	g.visit(b.farm.t.Context(), uri, func(client lines) { g.readBack(client) })
	g.committed = false
	g.settle("detach", "of-"+b.VM)
}

func (b *builder) readKept() {
	if b.disk() == nil {
		return
	}
	b.Kept = true
	for slot, uri := range strings.Fields(b.guests[0].settle("detach", b.VM, "--keep")) { // which first lets the node see that the job has gone
		b.guests[slot].keptURI, b.guests[slot].kept = uri, true
	}
	b.readBack()
	b.guests[0].settle("detach", b.VM, "--discard")
}
