package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
	"swarmboot/test/poll"
)

// TestFaultsBetweenBootableAndSafe holds a next release up between its stages, and then strikes. Where a trusting publisher
// leaves rot, origins that skip the rereading must be caught.
func TestFaultsBetweenBootableAndSafe(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	for _, c := range []struct {
		name       string
		strike     func(*interval)
		rot, early bool
		trusting   bool
	}{
		{name: "killed publisher", strike: func(i *interval) { i.kill(); i.awaitTag() }},
		{name: "origin loses power", strike: func(i *interval) { i.origins[1].inflict(powerLoss); i.resume(exitRetry); i.awaitTag() }},
		{name: "gc", strike: func(i *interval) { i.mustCollect(); i.resume(0); i.awaitTag() }},
		{name: "second publisher and a rollback", strike: overtakeAndRollBack},
		{name: "rm and gc", strike: removeBetween},
		{name: "rot", strike: func(i *interval) { i.resume(0); i.awaitTag() }, rot: true, trusting: true},
		{name: "rot and a killed publisher", strike: killAndRepeat, rot: true, trusting: true},
		{name: "rot that a killed publisher has replaced", strike: func(i *interval) { i.kill(); i.awaitTag() }, rot: true},
		{name: "early", strike: func(i *interval) { i.reading.Wait(); i.mustCollect(); i.resume(0); i.awaitTag() }, early: true},
		{name: "early and rm", strike: func(i *interval) { i.reading.Wait(); removeBetween(i) }, early: true},
		{name: "early and a killed publisher", strike: killAndRepeat, early: true},
	} {
		run := func(t *testing.T, plant string) check.Verdict {
			t.Parallel()
			s := s
			s.plant, s.trusting = plant, c.trusting
			i := newFarm(t, s).openInterval(c.rot, c.early)
			c.strike(i)
			i.close(c.trusting || c.early)
			return check.Check(&i.record)
		}
		t.Run(c.name, func(t *testing.T) {
			expectKept(t, run(t, "delay"), "reads", "attaches by tag", "images sought in a store")
		})
		if c.trusting {
			t.Run(c.name+" with skip-reread", func(t *testing.T) { expectBroken(t, run(t, "skip-reread"), check.KeptImages, true) })
		}
	}
}

// An origin loses its packs while an early upload is unfinished. Then verify must copy what the other
// origin has of that image. The check must catch one that has not.
func TestVerifyDuringAnEarlyUpload(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts, s.plant = 1, "delay"
	f := newFarm(t, s)
	m, i := f.origins[0], &interval{farm: f, early: true, next: f.newImage(4)}
	i.holdPublish("offer")
	closely().Until(t, "the name is bootable", func() bool { return len(m.loggedImages()) > 0 })
	i.kill()
	losePacks := func(m *machine) error { return os.RemoveAll(filepath.Join(m.Data, "packs")) }
	must.Pass(t, m.end(rig.Group.Stop, false), m.change(losePacks), m.verify(f.rig.Origins))
	expectKept(t, check.Check(&f.record), "verifies during an early upload")

	must.Pass(t, m.change(losePacks), m.verify(m.Only()))
	expectBroken(t, check.Check(&f.record), check.KeptImages, true)
}

// An interval is a farm whose next release is bootable and cannot yet become safe. A guest stands on that release.
type interval struct {
	*farm
	next    *image
	args    []string // of its publish
	early   bool
	rot     bool // which only a trusting early publish lets through to the bootable stage
	began   time.Duration
	guest   *guest
	reading sync.WaitGroup

	signal   func()
	releases []func()
	exit     chan int
}

func (f *farm) openInterval(rot, early bool) *interval {
	host, i := f.hosts[0], &interval{farm: f, early: early, rot: rot, next: f.newImage(1)}
	must.Pass(f.t, host.end(rig.Group.Stop, false)) // so that it has no copy of any piece
	f.release(0)
	f.mustChange(check.Command{Verb: "tag", Name: "rc0", Tag: tag})
	hold := "recorded"
	if early {
		i.next, hold = f.newImage(4), "offer"
	}
	i.began = f.now()
	if rot {
		f.awaitNothingUnread()
		for _, m := range f.origins {
			must.Pass(f.t, m.end(rig.Group.Stop, false), m.change(i.rotReusedPiece), m.start(check.Life{}))
		}
	}
	i.holdPublish(hold)
	must.Pass(f.t, host.start(check.Life{}))
	closely().Until(f.t, "the name is bootable", func() bool { i.guest = host.newGuest(i.next, "first", "first", 0); return i.guest != nil })
	host.try(check.Command{Tag: tag})
	if early { // the rest is for a time when the publisher may be dead
		i.reading.Go(func() { i.guest.scan(f.t.Context(), 256, 1, 128) })
	} else {
		i.readAll()
	}
	return i
}

// holdPublish begins to publish the next release, and returns once every origin holds it up at a step.
func (i *interval) holdPublish(step string) {
	for _, m := range i.origins {
		_, release := m.holdNext(step)
		i.releases = append(i.releases, release)
	}
	i.startPublish()
	for _, m := range i.origins {
		closely().Until(i.t, "the publish is held up", exists(m.Data+".held"))
	}
}

func (i *interval) startPublish() {
	source, remove := i.saveImage(i.next)
	i.t.Cleanup(remove)
	i.args = i.toOrigins("--to", append(source, "--name", i.next.name, "--tag", tag, fmt.Sprint("--early=", i.early || i.rot))...)
	ctx, signal := context.WithCancel(i.t.Context())
	i.signal, i.exit = signal, make(chan int, 1)
	go func() { i.exit <- i.publishNext(ctx) }()
}

// saveImage returns the arguments that publish an image from a file, which unlike a pipe is done in two stages.
// The checksum covers the moment for which another command's process may have inherited the file.
func (f *farm) saveImage(image *image) (args []string, remove func()) {
	file, hash := must.Get(os.CreateTemp(binaries.dir, "*.raw")), sha256.New()
	must.Get(io.Copy(io.MultiWriter(file, hash), image.reader()))
	must.Do(file.Close())
	return []string{file.Name(), "--sha256", fmt.Sprintf("%x", hash.Sum(nil))}, func() { must.Do(os.Remove(file.Name())) }
}

func (m *image) reader() io.Reader { return io.NewSectionReader(m.source, 0, m.source.Size()) }

func (i *interval) publishNext(ctx context.Context) int {
	out, exit := i.commandUntil(ctx, syscall.SIGKILL, check.Command{Verb: "publish", Early: i.early || i.rot, Name: i.next.name, Tag: tag, Content: i.next.content, Signalled: true}, nil, i.args...)
	if exit > 0 {
		i.t.Log(out.failure)
	}
	return exit
}

// awaitNothingUnread keeps rot from being found before the next publish. An origin's note that it has yet to read the first release
// outlasts that reading by up to a second, and an origin that starts with the note reads the release again.
func (f *farm) awaitNothingUnread() {
	for _, m := range f.origins {
		closely().Until(f.t, "the origin has saved that it has read the release", func() bool {
			notes, err := os.ReadFile(filepath.Join(m.Data, "unread.json"))
			return errors.Is(err, os.ErrNotExist) || err == nil && !bytes.Contains(notes, []byte(firstRelease))
		})
	}
}

func (i *interval) rotReusedPiece(m *machine) error { return i.rotReused(firstReused)(m) }

// rotReused damages the first or the last of the first release's pieces that the next one has too.
func (i *interval) rotReused(which int) func(*machine) error {
	return func(m *machine) error { return i.rotOn(m, which) }
}

func (i *interval) rotOn(m *machine, which int) error {
	// Equal surroundings do not make equal cuts, so only a publish can tell what is reused.
	scratch := i.t.TempDir()
	must.Get(publish.Run(i.t.Context(), publish.Config{Stream: i.next.reader(), Name: i.next.name, Store: scratch, Codec: piece.LZ4}))
	next, s := must.Get(store.Open(vfs.OS, scratch)), must.Get(store.Open(vfs.OS, m.Data))
	defer next.Close()
	defer s.Close()
	finder := must.Get(next.NewFinder(i.t.Context()))
	defer finder.Close()
	first := must.Get(s.Image("rc0"))
	entries := must.Get(index.New(s, first.Digest, first.Size).Lookup(i.t.Context(), piece.Need{}, nil, 0, first.Size))
	if which == lastReused {
		slices.Reverse(entries)
	}
	for _, e := range entries {
		stored := must.Get(s.Read(e.Ref.Name))
		if finder.Find(store.Describe(must.Get(piece.Decode(make([]byte, piece.BufferSize), stored))))[0].Held {
			return m.rotCopies(stored)
		}
	}
	return errors.New("no piece is reused")
}

// rotCopies damages a piece in each of an origin's packs that has it.
func (m *machine) rotCopies(stored []byte) error {
	outcome := errors.New("no pack has the piece")
	for _, path := range must.Get(filepath.Glob(filepath.Join(m.Data, "packs", "*"))) {
		pack := must.Get(os.ReadFile(path))
		if at := bytes.Index(pack, stored); at >= 0 {
			pack[at+len(stored)/2]++
			must.Do(os.WriteFile(path, pack, 0))
			outcome = nil
		}
	}
	return outcome
}

func (i *interval) readAll() {
	i.reading.Go(func() { i.guest.scan(i.t.Context(), i.guest.disk.Sectors, 1, 512) })
}

// resume lets the publish go on, and wants it to end with an exit code.
func (i *interval) resume(want int) {
	for _, release := range i.releases {
		release()
	}
	if exit := <-i.exit; exit != want {
		i.t.Errorf("the publish exits %d, not %d", exit, want)
	}
}

func (i *interval) kill() {
	i.signal()
	i.exit <- <-i.exit
	i.resume(-1)
}

func (f *farm) mustCollect() {
	if !persist(f.collect) {
		f.t.Error("gc does not work")
	}
}

func (i *interval) tagHasMoved() (moved bool) {
	i.hosts[0].try(check.Command{Tag: tag})
	i.locked(func() {
		for _, c := range i.record.Commands {
			moved = moved || c.Tag == tag && c.Got == i.next.name
		}
	})
	return moved
}

func (i *interval) awaitTag() {
	poll.Wait{Limit: timeout(), Every: 200 * time.Millisecond}.Until(i.t, "the tag moves", i.tagHasMoved)
}

// searchStores judges only the next release, since the rot has damaged the first on every origin.
func (i *interval) searchStores() {
	for _, m := range i.origins {
		must.Pass(i.t, m.searchStore(i.now(), false))
		i.locked(func() { i.record.Stores[len(i.record.Stores)-1].Whole["rc0"] = i.bound["rc0"].Digest.String() })
	}
}

func removeBetween(i *interval) {
	i.mustChange(check.Command{Verb: "rm", Name: i.next.name})
	i.mustCollect()
	i.resume(exitRetry)
	i.mustCollect()
}

// overtakeAndRollBack has another publish make the image safe, which moves the tag. The first must then leave a rollback alone.
func overtakeAndRollBack(i *interval) {
	_, err := i.publishUntilConfirmed(i.t.Context(), i.next)
	must.Pass(i.t, err)
	i.awaitTag()
	i.mustChange(check.Command{Verb: "tag", Name: "rc0", Tag: tag})
	i.resume(0)
}

// killAndRepeat leaves the origins an image that they cannot finish, and the time to claim that they have.
func killAndRepeat(i *interval) {
	if i.early {
		i.reading.Wait()
	}
	i.kill()
	if i.early {
		i.readAll()
	}
	if i.plant == "skip-reread" {
		i.awaitTag()
	} else if (poll.Wait{Limit: 3 * time.Second, Every: 200 * time.Millisecond}).Holds(i.tagHasMoved) {
		i.t.Error("the tag has moved")
	}
	i.searchStores()
	i.trusting = false // the repeat is this release's
	if exit := i.publishNext(i.t.Context()); exit != 0 {
		i.t.Errorf("the repeat exits %d", exit)
	}
	i.awaitTag()
}

// close has the guest read everything. If the origins have lacked pieces, they count as failed meanwhile, so reads may be late.
func (i *interval) close(lacked bool) {
	i.reading.Wait()
	if lacked {
		i.record.Faults = append(i.record.Faults, check.Fault{Kind: check.DamagedDisk, Machines: i.record.Origins, Span: check.Span{Start: i.began, End: i.now()}})
	}
	i.readAll()
	i.reading.Wait()
	i.guest.leave()
	i.tagHasMoved()
	i.searchStores()
}
