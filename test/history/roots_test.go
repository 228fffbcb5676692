package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

const needs = "needs that met a gc"

// dependants are the scenes in which something depends on the first release. Each calls meanwhile after gc has run, and before the need ends.
var dependants = []struct {
	name  string
	stage func(f *farm, meanwhile func())
	rule  string
	idle  bool // no command is running meanwhile
}{
	{"export", collectUnderExport, needs, false},
	{"standalone run", collectUnderStandaloneRun, needs, false},
	{"base", collectUnderOverlay, needs, false},
	{"base of a killed early publish", collectBeforeRepeat, needs, true},
	{"warming", collectUnderWarming, needs, false},
	{"rollbacks", collectAfterRollbacks, needs, true},
	{"absent host", collectWithoutHost, "VMs on removed images that met a gc", true},
}

// TestGCTakesOnlyWhatNothingNeeds makes the first release old, and runs gc with its retention rules and no grace while something
// depends on that release. Afterwards gc must free it.
func TestGCTakesOnlyWhatNothingNeeds(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	for _, c := range dependants {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFarm(t, s)
			c.stage(f, func() {})
			expectKept(t, check.Check(&f.record), c.rule)
			if !t.Failed() {
				f.expectFirstToGo()
			}
		})
	}
}

const firstRelease = "rc0"

// outdateFirst publishes enough releases to push the first out, and runs gc.
func (f *farm) outdateFirst() {
	for n := range keepLast {
		f.mustChange(check.Command{Verb: "publish", Name: fmt.Sprint("rc-later", n)})
	}
	f.mustCollect()
}

func (f *farm) removeFirst() {
	f.mustChange(check.Command{Verb: "rm", Name: firstRelease})
	f.mustCollect()
}

func (f *farm) expectFirstToGo() {
	f.change(check.Command{Verb: "untag", Tag: tag}) // most scenes have none
	f.mustChange(check.Command{Verb: "rm", Name: firstRelease})
	closely().Until(f.t, "gc frees what nothing needs any more", func() bool {
		f.mustCollect()
		return !slices.ContainsFunc(f.origins, func(m *machine) bool { return exists(filepath.Join(m.Data, "images", firstRelease+".json"))() })
	})
}

// need records that something depends on the first release for as long as use lasts.
func (f *farm) need(by string, use func() error) {
	need := check.Need{Span: check.Span{Start: f.now()}, Image: firstRelease, By: by}
	if err := use(); err != nil {
		need.Failure = err.Error()
	}
	need.End = f.now()
	f.locked(func() { f.record.Needs = append(f.record.Needs, need) })
}

// pauseAt starts a command, and returns once it has made the file in $PAUSE_step. It goes on when finish deletes that.
func (f *farm) pauseAt(ctx context.Context, step string, args ...string) (finish func() error) {
	path, ended := filepath.Join(f.t.TempDir(), "paused"), make(chan error, 1)
	cmd := f.plantedCommand(ctx, args, "PAUSE_"+step+"="+path)
	go func() { _, err := probe.Output(cmd); ended <- err }()
	closely().Until(f.t, args[0]+" pauses", func() bool { return exists(path)() || len(ended) > 0 })
	if len(ended) > 0 {
		f.t.Fatalf("%v ended before its pause: %v", args, <-ended)
	}
	return func() error {
		if ctx.Err() == nil {
			must.Pass(f.t, os.Remove(path))
		}
		return <-ended
	}
}

// unrecorded runs a command that the rules on names and tags have no model of.
func (f *farm) unrecorded(args ...string) error {
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*timeout())
	defer cancel()
	_, err := probe.Output(f.desk.Command(ctx, f.toOrigins("--origins", args...)...))
	return err
}

func (m *image) compareWith(path string) error {
	got, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(got, must.Get(io.ReadAll(m.reader()))) {
		return fmt.Errorf("the copy of %s has other bytes", m.name)
	}
	return err
}

func (f *farm) exportAndCompare(image *image) error {
	out := filepath.Join(f.t.TempDir(), "out.raw")
	return errors.Join(f.unrecorded("export", image.name, out), image.compareWith(out))
}

func (f *farm) qemuImg(args ...string) {
	if _, err := exec.LookPath("qemu-img"); err != nil {
		rigtest.SkipOutsideCI(f.t, "it needs qemu-img")
	}
	_, err := probe.Output(exec.Command("qemu-img", args...))
	must.Pass(f.t, err)
}

// collectUnder first leaves the first release to the retention rules, and then removes it.
func (f *farm) collectUnder(by string, meanwhile func(), finish func() error) {
	f.need(by, func() error {
		f.outdateFirst()
		f.removeFirst()
		meanwhile()
		return finish()
	})
}

func collectUnderExport(f *farm, meanwhile func()) {
	f.release(0)
	first, out := f.newest(), filepath.Join(f.t.TempDir(), "out.raw")
	finish := f.pauseAt(f.t.Context(), "export", f.toOrigins("--origins", "export", firstRelease, out)...)
	f.collectUnder("an export", meanwhile, func() error { return errors.Join(finish(), first.compareWith(out)) })
}

func collectUnderStandaloneRun(f *farm, meanwhile func()) {
	f.qemuImg("--version")
	f.release(0)
	first, out := f.newest(), filepath.Join(f.t.TempDir(), "out.raw")
	const job = `touch "$PAUSE_job"; while [ -e "$PAUSE_job" ]; do sleep .05; done; timeout "$1" qemu-img convert -f raw "$SWARMBOOT_URI" "$0"`
	run := f.toOrigins("--origins", "run", firstRelease, "--standalone", "--cache-dir", f.desk.Data)
	finish := f.pauseAt(f.t.Context(), "job", append(run, "--", "sh", "-c", job, out, fmt.Sprint(timeout().Seconds()))...)
	f.collectUnder("a standalone run", meanwhile, func() error { return errors.Join(finish(), first.compareWith(out)) })
}

// overlay publishes the first release, and returns the command that publishes the next as an overlay on it.
func (f *farm) overlay() (next *image, args []string) {
	f.release(0)
	next, path := f.newImage(1), filepath.Join(f.t.TempDir(), "next.qcow2")
	next.name = "overlay"
	base, removeBase := f.saveImage(f.newest())
	defer removeBase()
	whole, removeWhole := f.saveImage(next)
	defer removeWhole()
	f.qemuImg("create", "-f", "qcow2", "-b", whole[0], "-F", "raw", path)
	f.qemuImg("rebase", "-b", base[0], "-F", "raw", path)
	var pinned string
	f.locked(func() { pinned = firstRelease + "@" + f.bound[firstRelease].Digest.String() })
	f.qemuImg("rebase", "-u", "-b", pinned, "-F", "raw", path)
	return next, []string{"publish", path, "--name", next.name, "--base", firstRelease, "--early"}
}

func collectUnderOverlay(f *farm, meanwhile func()) {
	next, args := f.overlay()
	finish := f.pauseAt(f.t.Context(), "cutting", f.toOrigins("--origins", args...)...)
	f.collectUnder("a publish", meanwhile, func() error { return errors.Join(finish(), f.exportAndCompare(next)) })
}

func (f *farm) awaitBootable(name string) {
	closely().Until(f.t, name+" is bootable", func() bool {
		return slices.ContainsFunc(f.origins[0].loggedImages(), func(r store.Record) bool { return r.Name == name })
	})
}

func collectBeforeRepeat(f *farm, meanwhile func()) {
	next, args := f.overlay()
	ctx, kill := context.WithCancel(f.t.Context())
	finish := f.pauseAt(ctx, "sending", f.toOrigins("--origins", args...)...)
	f.awaitBootable(next.name)
	kill()
	_ = finish() // it was killed
	f.collectUnder("the repeat of a publish", meanwhile, func() error { return errors.Join(f.unrecorded(args...), f.exportAndCompare(next)) })
}

func collectUnderWarming(f *farm, meanwhile func()) {
	first := f.newImage(0)
	f.images = append(f.images, first)
	source, remove := f.saveImage(first)
	defer remove()
	publish := slices.Concat([]string{"publish", "--name", firstRelease, "--warm", "--tag", tag}, source)
	finish := f.pauseAt(f.t.Context(), "warming", f.toOrigins("--origins", publish...)...)
	f.need("its own publish", func() error { f.outdateFirst(); meanwhile(); return errors.Join(finish(), f.exportAndCompare(first)) })
}

func collectAfterRollbacks(f *farm, meanwhile func()) {
	f.release(0)
	f.mustChange(check.Command{Verb: "tag", Name: firstRelease, Tag: tag})
	for _, name := range []string{"rc-good", "rc-bad"} {
		f.mustChange(check.Command{Verb: "publish", Name: name, Tag: tag})
	}
	must.Pass(f.t, f.unrecorded("tag", "--back", tag, "--if", "rc-bad"))
	f.need("a rollback", func() error {
		f.outdateFirst()
		meanwhile()
		return f.unrecorded("tag", "--back", tag, "--if", "rc-good")
	})
}

// collectWithoutHost has a host keep a disk while the log can take no entry. The only origin that knows of it then loses power.
func collectWithoutHost(f *farm, meanwhile func()) {
	host := f.hosts[0]
	must.Pass(f.t, host.end(rig.Group.Stop, false))
	closely().Until(f.t, "the host is forgotten", func() bool { return f.unrecorded("forget", host.Addr) == nil })
	f.release(0)
	away := check.Fault{Kind: "kill", Machines: []string{host.Name, f.origins[0].Name, f.origins[1].Name}, Span: check.Span{Start: f.now()}}
	must.Pass(f.t, f.origins[0].end(rig.Group.Kill, false), host.start(check.Life{}))
	var g *guest
	closely().Until(f.t, "the host attaches", func() bool { g = host.newGuest(f.newest(), "kept", "kept", 0); return g != nil })
	must.Pass(f.t, host.end(rig.Group.Stop, false), f.origins[1].end(rig.Group.Kill, true), f.origins[1].launch(check.Life{}), f.origins[0].start(check.Life{}))
	f.outdateFirst()
	f.removeFirst()
	meanwhile()
	must.Pass(f.t, host.start(check.Life{}))
	g.scan(f.t.Context(), g.disk.Sectors, 1, 512)
	g.leave()
	away.End = f.now()
	f.locked(func() { f.record.Faults = append(f.record.Faults, away) })
}
