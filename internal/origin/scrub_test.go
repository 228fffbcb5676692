package origin

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/ingest"
	"swarmboot/internal/origin/replica"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func (s *site) packs() []string {
	packs, err := filepath.Glob(filepath.Join(s.dir, "packs", "*"))
	must.Pass(s.rig.t, err)
	return packs
}

// rot damages the first piece of each pack as a disk does, without touching the file's time.
func (s *site) rot() {
	for _, path := range s.packs() {
		before, err := os.Stat(path)
		must.Pass(s.rig.t, err)
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		must.Pass(s.rig.t, err)
		_, err = file.WriteAt([]byte("rot"), 30)
		must.Pass(s.rig.t, err, file.Close(), os.Chtimes(path, time.Time{}, before.ModTime()))
	}
}

// scrubSoon restarts an origin with every pack due.
func (s *site) scrubSoon() {
	s.stop()
	must.Pass(s.rig.t, os.RemoveAll(filepath.Join(s.dir, "checked")))
	s.scrubPause = 20 * time.Millisecond
	s.start()
}

func nextRelease(image []byte) []byte { return slices.Concat(image, randomImage(99, 64<<10)) }

func TestPublishingAgainRepairsRotOnEveryOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, image := rigOnRealDisks(t, 2), randomImage(1, 1<<20)
		r.publish("rc1", image)
		r.origins[0].rot()
		r.origins[1].rot()
		if r.publish("rc1", image); !r.origins[0].has("rc1") || !r.origins[1].has("rc1") {
			t.Error("the image is still damaged")
		}
	})
}

func TestAReleaseRestsOnNoEarlierCheck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, origins := range []int{1, 2} {
			r, image := rigOnRealDisks(t, origins), randomImage(1, 1<<20)
			r.publish("rc1", image)
			for _, s := range r.origins {
				s.rot()
			}
			r.publish("rc2", nextRelease(image))
			if slices.ContainsFunc(r.origins, func(s *site) bool { return !s.has("rc2") }) {
				t.Errorf("with %d origins, the release rests on a damaged piece", origins)
			}
		}
	})
}

func TestPublishingRepairsACutPack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, name := range []string{"rc1", "rc2"} {
			r, image := rigOnRealDisks(t, 1), randomImage(1, 1<<20)
			r.publish("rc1", image)
			s := r.origins[0]
			for _, path := range s.packs() {
				must.Pass(t, os.Truncate(path, must.Get(os.Stat(path)).Size()/2))
			}
			r.publish(name, image)
			if s.restart(); !s.has(name) {
				t.Errorf("%s rests on the cut pack", name)
			}
		}
	})
}

func TestPublishingRepairsBesideOlderPublishes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 1)
		for range ingest.MaxLeases - 2 {
			defer must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{})).Close()
		}
		for seed, name := range []string{"rc1", "rc2", "rc3"} { // any lease's finder may answer
			image := randomImage(byte(seed), 1<<20)
			r.publish(name, image)
			r.origins[0].rot()
			if r.publish(name, image); !r.origins[0].has(name) {
				t.Errorf("%s is still damaged", name)
			}
		}
	})
}

func TestTheScrubRepairsAReleaseThatRestsOnRot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for harm, do := range map[string]func(*site){
			"rot":         (*site).rot,
			"a lost pack": func(s *site) { must.Pass(t, os.Remove(s.packs()[0])) },
		} {
			r, image := rigOnRealDisks(t, 2), randomImage(1, 1<<20)
			r.publish("rc1", image)
			r.publish("rc2", nextRelease(image))
			s, other := r.origins[0], r.origins[1]
			other.stop()
			do(s)
			s.scrubSoon()
			damaged := func() bool {
				return slices.ContainsFunc(s.Health().Problems, func(p string) bool { return strings.Contains(p, "damaged pieces") })
			}
			eventually(t, "the origin reports "+harm, damaged)
			other.start()
			eventually(t, "the origin repairs "+harm, func() bool { return !damaged() && s.Health().UncheckedBytes == 0 })
			if other.stop(); !s.has("rc1") || !s.has("rc2") || s.Health().MendedPieces == 0 {
				t.Errorf("after %s: %+v", harm, s.Health())
			}
		}
	})
}

// watchedFS calls a function before each file is opened or each folder is listed.
type watchedFS struct {
	vfs.FS
	before func(direct bool)
}

func (w watchedFS) OpenFile(path string, flag int, perm os.FileMode) (vfs.File, error) {
	w.before(flag&syscall.O_DIRECT != 0)
	return w.FS.OpenFile(path, flag, perm)
}

func (w watchedFS) ReadDir(path string) ([]os.DirEntry, error) {
	w.before(false)
	return w.FS.ReadDir(path)
}

// The search for the damaged images uses the disk, so the test looks at the origin's health from within it.
func TestADamagedStoreNeverLooksSoundOnceItsScrubHasBegun(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 1)
		s := r.origins[0]
		s.publishLocally("rc1", tinyImage)
		r.wantTag("rc1", "rc1") // the log has it now
		if packs := s.packs(); len(packs) != 1 {
			t.Fatalf("the damaged pack must be the last that is due, but there are %v", packs)
		}
		s.rot()
		var scrubber *replica.Replica
		found := func() (h dashboard.Health) { scrubber.Describe(&h); return h }
		var scrubbing, seemedSound atomic.Bool
		started := make(chan struct{})
		s.disk = watchedFS{s.disk, func(direct bool) {
			if direct { // only the scrub opens a pack so
				<-started
				scrubbing.Store(true)
			}
			if scrubbing.Load() && found().UncheckedBytes == 0 && len(found().Problems) == 0 {
				seemedSound.Store(true)
			}
		}}
		s.scrubSoon()
		scrubber = s.replica
		close(started)
		eventually(t, "the scrub ends", func() bool { return scrubbing.Load() && found().UncheckedBytes == 0 && len(found().Problems) > 0 })
		if seemedSound.Load() {
			t.Error("for a moment, the store had nothing unchecked and nothing damaged")
		}
	})
}

// A faulty or hostile publisher says that a piece has some content, which another publisher then looks for.
func TestAPieceThatLacksItsContentSpoilsNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, wrong := newRig(t, 2), piece.Raw.Encode(nil, randomImage(7, len(tinyImage)))
		ref := piece.Ref{Name: piece.Sum(wrong), Size: uint32(len(wrong))}
		for range 2 { // the second time, the origins have the piece and are not sent it
			u, err := upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{})
			must.Pass(t, err)
			pages := index.NewBuilder(func(name piece.Name, stored []byte) error { return u.Add(name, stored, store.Describe(stored[1:])) })
			must.Pass(t, u.Add(ref.Name, wrong, store.Describe(tinyImage)), pages.Add(index.Entry{Length: uint32(len(tinyImage)), Ref: ref}))
			digest, err := pages.Finish(int64(len(tinyImage)))
			must.Pass(t, err)
			_, err = u.Finish(t.Context(), store.Record{Name: "wrong", Digest: digest, Size: int64(len(tinyImage))})
			if u.Close(); !errors.Is(err, store.ErrMiscoded) {
				t.Errorf("got %v", err)
			}
		}
		if got, want := r.publish("rc", tinyImage), newRig(t, 1).publish("rc", tinyImage); got.Digest != want.Digest {
			t.Error("the next publisher took the wrong piece")
		}
	})
}
