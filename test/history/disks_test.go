package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/nbd"
	standin "swarmboot/internal/lab/guest"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// TestPromisesHoldForSeveralDisksAndFiles gives one VM two images and a blank disk, each with a guest and a history of its own.
// The same scene must show each planted bug.
func TestPromisesHoldForSeveralDisksAndFiles(t *testing.T) {
	skipInSoak(t)
	s := newSetup(t)
	s.hosts = 1
	for _, c := range []struct {
		name, plant string
		asFiles     bool
		breaks      check.Promise
	}{
		{name: "sockets"},
		{name: "files", asFiles: true},
		{"two disks in one place", "share-slot", false, check.PrivateWrites},
		{"a file that ignores fsync", "skip-fsync", true, check.KeptWrites},
	} {
		t.Run(c.name, func(t *testing.T) {
			if c.asFiles {
				rigtest.NeedRoot(t)
			}
			t.Parallel()
			s := s
			s.plant = c.plant
			f := newFarm(t, s)
			f.attachSeveral(c.asFiles).live()
			verdict := check.Check(&f.record)
			if c.plant != "" {
				expectBroken(t, verdict, c.breaks, true)
			} else {
				expectKept(t, verdict, "flushed writes that met a power loss", "FUA writes that met a power loss", "reads of kept disks")
			}
		})
	}
}

// severalDisks is one VM.
type severalDisks struct {
	guests []*guest
	attach []string
}

func (f *farm) attachSeveral(asFiles bool) (vm severalDisks) {
	const name, blankSize = "several", 4 << 20
	f.release(0)
	first := f.newest()
	f.release(2)
	images := []*image{first, f.newest(), {source: strings.NewReader(strings.Repeat("\x00", blankSize))}}
	vm.attach = []string{"attach", first.name, "--vm", name, "--json", "--disk", "data=" + images[1].name, "--disk", fmt.Sprint("scratch=blank:", blankSize, "B")}
	path := filepath.Join(f.rig.Dir, "disk")
	if asFiles {
		vm.attach = append(vm.attach, "--file", path)
	}
	var disk nodeapi.Disk
	out, err := probe.Output(f.hosts[0].Command(f.t.Context(), slices.Concat(vm.attach, []string{"--data", f.hosts[0].Data})...))
	must.Pass(f.t, err, json.Unmarshal([]byte(out), &disk))
	for slot, d := range disk.All() {
		g := f.hosts[0].guestOf(images[slot], name, name+":"+d.Name)
		g.uri, g.vhostUser, g.mixed, g.readers, g.connections = d.URI, d.VhostUser, !asFiles, 4, 2
		g.disk.Greedy = true // the random run judges the deadline
		if asFiles {
			g.useFile(path, d.Name)
		}
		vm.guests = append(vm.guests, g)
	}
	return vm
}

// each has all of the VM's guests use their disks at once.
func (vm severalDisks) each(use func(*guest, lines)) {
	var all sync.WaitGroup
	for _, g := range vm.guests {
		all.Go(func() {
			uri := g.uri
			if g.kept {
				uri = g.keptURI
			}
			if client := g.connect(uri); client != nil {
				defer client.close()
				use(g, client)
			}
		})
	}
	all.Wait()
}

func (vm severalDisks) readBack() { vm.each(func(g *guest, client lines) { g.readBack(client) }) }

// live takes the VM through power losses, restarts of its node under load, a keeping and a resume. After each, the guests read their writes back.
func (vm severalDisks) live() {
	lead := vm.guests[0]
	m, f := lead.host, lead.host.farm
	for _, fua := range []bool{false, true} {
		vm.each(func(g *guest, client lines) {
			g.round(client, []check.Op{{Kind: check.Write, Count: hotSectors / 4, FUA: fua}})
			if !fua {
				g.round(client, []check.Op{{Kind: check.Flush}})
			}
		})
		m.loseAllUnsynced()
		vm.readBack()
	}
	for _, d := range []fault{{kind: "kill", strike: restart(rig.Group.Kill)}, powerLoss, {kind: "clean restart", strike: restart(rig.Group.Stop)}} {
		ctx, stop := context.WithCancel(f.t.Context())
		var busy atomic.Int64
		var done sync.WaitGroup
		done.Go(func() {
			vm.each(func(g *guest, client lines) {
				alive := g.round(client, g.plan())
				for busy.Add(1); alive && retry.Sleep(ctx, 5*time.Millisecond); {
					alive = g.round(client, g.plan())
				}
			})
		})
		closely().Until(f.t, "every guest is busy", func() bool { return int(busy.Load()) == len(vm.guests) })
		must.Pass(f.t, f.strikeAtOnce(d, []*machine{m}, 300*time.Millisecond))
		stop()
		done.Wait()
		vm.readBack()
	}
	for slot, uri := range strings.Fields(lead.settle("detach", lead.vm, "--keep")) {
		vm.guests[slot].keptURI, vm.guests[slot].kept = uri, true
	}
	vm.readBack()
	lead.settle(append(vm.attach, "--resume")...)
	for _, g := range vm.guests {
		g.kept = false
		g.scan(f.t.Context(), g.disk.Sectors, 4, 2048)
		g.expectFileToHaveWaited()
	}
	for _, g := range vm.guests {
		g.leave()
	}
}

const fileScheme = "file:"

// useFile takes the path that --file was given, and the name of the guest's disk.
func (g *guest) useFile(path, disk string) {
	file := strings.TrimSuffix(path+"."+disk, ".")
	g.uri = fileScheme + file
	g.host.farm.t.Cleanup(func() { _ = unix.Unmount(file, unix.MNT_DETACH) }) // a scene that ends has removed it
}

func (g *guest) expectFileToHaveWaited() {
	if i := slices.IndexFunc(g.disk.Ops, func(op check.Op) bool { return op.Broken }); i >= 0 && strings.HasPrefix(g.uri, fileScheme) {
		g.host.farm.t.Errorf("the file of %s did not wait for its node: %s", g.disk.VM, g.disk.Ops[i].Error)
	}
}

// dialDisk is standin.Dial, and also opens a file's path that follows fileScheme.
func dialDisk(ctx context.Context, address string) (standin.Disk, error) {
	path, isFile := strings.CutPrefix(address, fileScheme)
	if !isFile {
		return standin.Dial(ctx, address)
	}
	plain, plainErr := os.OpenFile(path, os.O_RDWR|unix.O_DIRECT, 0)
	durable, durableErr := os.OpenFile(path, os.O_RDWR|unix.O_DIRECT|unix.O_DSYNC, 0)
	if err := errors.Join(plainErr, durableErr); err != nil {
		fileDisk{plain, durable}.Close()
		return nil, err
	}
	return fileDisk{plain, durable}, nil
}

// fileDisk uses a file as QEMU does with cache=none.
type fileDisk struct{ plain, durable *os.File }

// onlyError gives a refusal for want of room in the form that a socket does.
func onlyError(_ int, err error) error {
	if errors.Is(err, unix.ENOSPC) {
		return nbd.ENOSPC
	}
	return err
}

func (d fileDisk) Size() int64                       { return must.Get(d.plain.Stat()).Size() }
func (d fileDisk) ReadAt(p []byte, off int64) error  { return onlyError(d.plain.ReadAt(p, off)) }
func (d fileDisk) WriteAt(p []byte, off int64) error { return onlyError(d.plain.WriteAt(p, off)) }
func (d fileDisk) Flush() error                      { return d.plain.Sync() }
func (d fileDisk) Close() error                      { return errors.Join(d.plain.Close(), d.durable.Close()) }

func (d fileDisk) WriteDurablyAt(p []byte, off int64) error {
	return onlyError(d.durable.WriteAt(p, off))
}

func (d fileDisk) Zero(off, length int64) error {
	return unix.Fallocate(int(d.plain.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, off, length)
}
