package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

const (
	lastRelease = "7247799c" // 0.6.0, which knows nothing of parts

	// A job reads a stretch of its memory once, so that the kernel does not have those pages. Stretches lie further apart than it reads ahead.
	stretchBlocks = 8
	stretchGap    = 2 << 20
	memorySize    = 4*stretchGap + 4321
)

// TestPartsStayWithTheirImage has exports and jobs read images with parts. A planted bug's scene is a step of the first scene.
func TestPartsStayWithTheirImage(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	rigtest.NeedRoot(t)
	s.hosts, s.witnesses = 2, 1
	for _, c := range []struct {
		name, plant, from string
		stage             func(*farm)
		rules             []string
		breaks            check.Promise
		report            string
	}{
		{name: "kills, gc and a restore", stage: keepParts, rules: []string{"blocks of parts", "copies of parts that met the fault: outage",
			"copies of parts that met the fault: kill", "copies of a removed image's parts", "copies of parts after a restore",
			"VMs on removed images that met a gc", "images sought in a store", "attaches by tag"}},
		{name: "upgrade", from: lastRelease, stage: upgradeToParts, rules: []string{"blocks of parts", "images with parts refused to old programs",
			"names not found", "VMs that met a gc", "images sought in a store"}},
		{name: "wrong offset", plant: "shift-part", breaks: check.RightBytes, report: "another block",
			stage: func(f *farm) {
				f.releaseParts(0)
				f.hosts[0].startSharer("job", check.Command{Tag: tag}).readFiles(0, stretchBlocks)
			}},
		{name: "zeros after a restart", plant: "zero-part", breaks: check.RightBytes, report: "got zeros",
			stage: func(f *farm) {
				f.releaseParts(0)
				f.hosts[0].startSharer("job", check.Command{Tag: tag}).readThroughOutage(1)
			}},
		{name: "gc ignores parts", plant: "forget-parts", breaks: check.KeptImages, report: "lacked rc1",
			stage: func(f *farm) { f.releaseParts(0); f.releaseParts(1); f.expectFirstToGo(); f.searchStores() }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s := s
			if s.plant = c.plant; c.from != "" {
				s.from = rigtest.Release(t, c.from)
			}
			f := newFarm(t, s)
			c.stage(f)
			verdict := check.Check(&f.record)
			if c.plant == "" {
				f.report(verdict)
				expectKept(t, verdict, c.rules...)
			} else if expectBroken(t, verdict, c.breaks, true); !strings.Contains(fmt.Sprint(verdict.Violations[c.breaks]), c.report) {
				t.Errorf("no report has %q: %v", c.report, verdict.Violations)
			}
		})
	}
}

// imageWithParts makes one of three releases. The second has the first's disk, half of its memory, and a new part that moves the others.
// The third has the second's parts on another disk.
func (f *farm) imageWithParts(n int) *image {
	noise := func(what string, version, length int) []byte {
		data := make([]byte, length)
		must.Get(rand.NewChaCha8(piece.Sum(fmt.Append(nil, f.seed, what, " ", version))).Read(data))
		return data
	}
	version := min(n, 1)
	memory := noise("memory", 0, memorySize)
	for at := 0; at < memorySize; at += stretchBlocks * blockSize {
		copy(memory[at:], noise(fmt.Sprint("page ", at, " "), version, stretchBlocks*blockSize/2))
	}
	clear(memory[stretchGap/2:][:3*blockSize+5])
	parts := map[string][]byte{"memory": memory, "kernel": noise("kernel", 0, 300_001), "state": noise("state", version, 333+version), "empty": {}}
	if version > 0 {
		parts["initrd"] = noise("initrd", 0, blockSize+1)
	}
	name, disk := fmt.Sprint("rc", n), append(make([]byte, 4096), noise("disk", n/2, 1<<20)...)
	return &image{name: name, content: name, source: bytes.NewReader(disk), parts: parts, early: n == 1}
}

func (f *farm) releaseParts(n int) { f.mustRelease(f.imageWithParts(n)) }

func (f *farm) mustRelease(image *image) {
	var out result
	if !persist(func() (exit int) {
		out, exit = f.publishAs(check.Command{Name: image.name, Tag: tag}, image)
		return exit
	}) {
		f.t.Fatalf("%s was not published: %s", image.name, out.failure)
	}
	f.images = append(f.images, image)
}

// during records a fault of some machines, which lasts as long as strike.
func (f *farm) during(kind string, machines []*machine, strike func()) {
	entry := check.Fault{Kind: kind, Span: check.Span{Start: f.now()}}
	for _, m := range machines {
		entry.Machines = append(entry.Machines, m.Name)
	}
	strike()
	entry.End = f.now()
	f.locked(func() { f.record.Faults = append(f.record.Faults, entry) })
}

// emptyCaches restarts the hosts without their pieces, so that what they read next must still be on the origins.
func (f *farm) emptyCaches() {
	f.during("empty disk", f.hosts, func() {
		for _, m := range f.hosts {
			must.Pass(f.t, m.end(rig.Group.Kill, false), m.change(wipe))
		}
		for _, m := range f.hosts {
			must.Pass(f.t, m.start(check.Life{Tainted: true}))
		}
	})
}

func (s *sharer) readStretch(n int) { s.readFiles(n*stretchGap/blockSize, stretchBlocks) }

// readThroughOutage starts a read while no machine that is up has its pieces, and kills the node that has taken it.
func (s *sharer) readThroughOutage(stretch int) {
	f := s.host.farm
	var reading sync.WaitGroup
	f.during("outage", slices.Concat(f.origins, f.hosts), func() {
		for _, m := range f.origins {
			must.Pass(f.t, m.end(rig.Group.Kill, true))
		}
		f.emptyCaches()
		reading.Go(func() { s.readStretch(stretch) })
		s.awaitStall()
		must.Pass(f.t, s.host.end(rig.Group.Kill, false), s.host.start(check.Life{}))
		for _, m := range f.origins {
			must.Pass(f.t, m.launch(check.Life{}))
		}
		for _, m := range f.origins {
			must.Pass(f.t, m.awaitServing())
		}
	})
	reading.Wait()
}

// keepParts keeps a job on the first release while that is replaced, removed, backed up and restored. The later releases must then outlast it.
func keepParts(f *farm) {
	f.releaseParts(0)
	first := f.hosts[0].startSharer("first", check.Command{Tag: tag})
	first.readStretch(0)
	f.releaseParts(1)
	second := f.hosts[0].startSharer("second", check.Command{Tag: tag})
	first.readThroughOutage(1)

	f.origins[0].inflict(fault{kind: "kill", strike: holding(restart(rig.Group.Kill), func() {
		f.emptyCaches()
		second.readStretch(1)
		f.export(f.bin, firstRelease)
		f.export(f.bin, tag)
	})})

	f.releaseParts(2)
	f.removeFirst()
	f.emptyCaches()
	first.readStretch(2)

	b := &backup{farm: f, folder: filepath.Join(f.t.TempDir(), "backup")}
	b.mustTake()
	b.restore()
	f.emptyCaches()
	first.readAll()
	first.end()

	f.expectFirstToGo()
	f.emptyCaches()
	second.readAll()
	f.hosts[1].startSharer("third", check.Command{Name: "rc2"}).readAll()
	f.export(f.bin, "rc1")
	f.export(f.bin, "rc2")
	f.searchStores()
}

func (m *machine) upgrade() {
	m.inflict(fault{kind: "upgrade", strike: holding(restart(rig.Group.Stop), func() { m.upgraded = true })})
}

// upgradeToParts upgrades a farm under a guest, one machine at a time. The image with parts has the disk of that guest's image, so an old
// program would find all of the disk's pieces at hand.
func upgradeToParts(f *farm) {
	plain, next, today, old := f.imageWithParts(0), f.imageWithParts(1), f.hosts[0], f.hosts[1]
	plain.parts, f.desk.Bin = nil, f.from
	f.mustRelease(plain)
	g := old.mustAttach("plain")
	g.disk.Greedy = true
	g.scan(f.t.Context(), g.disk.Sectors, 1, 512)

	f.desk.Bin = f.bin
	today.upgrade()
	source, remove := f.saveImage(next)
	defer remove()
	if err := f.unrecorded(slices.Concat([]string{"publish", "--name", next.name}, source, f.saveParts(next))...); !strings.Contains(fmt.Sprint(err), "version 2") {
		f.t.Errorf("old origins must refuse the root of an image with parts, but its publish gave: %v", err)
	}
	persist(func() int { return today.try(check.Command{Name: next.name}) })
	for _, m := range f.members() {
		m.upgrade()
		must.Pass(f.t, f.awaitReplaceable())
	}

	f.mustRelease(next)
	job := today.startSharer("before", check.Command{Tag: tag})
	job.readStretch(0)
	for _, word := range []string{next.name, tag} {
		f.export(f.from, word)
		for by, line := range map[string][]string{
			"an old attach":         {f.from, "attach", word, "--vm", "refused", "--data", old.Data},
			"an old run":            {f.from, "run", word, "--data", old.Data, "--", "true"},
			"a run on an old node":  {f.bin, "run", word, "--data", old.Data, "--", "true"},
			"an old standalone run": append(f.toOrigins("--origins", f.from, "run", word, "--standalone", "--cache-dir", f.desk.Data), "--", "true"),
		} {
			c := check.Copy{Span: check.Span{Start: f.now()}, By: by, Image: word, Old: true}
			_, err := f.insist(line[0], line[1:]...)
			f.noteCopy(c, err)
		}
	}

	f.removeFirst()
	old.upgrade()
	f.emptyCaches()
	g.scan(f.t.Context(), g.disk.Sectors, 1, 512)
	g.leave()
	f.expectFirstToGo()
	job.readAll()
	old.startSharer("after", check.Command{Name: next.name}).readAll()
	f.export(f.bin, next.name)
	f.searchStores()
}
