package store

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// countingFS counts the files that are opened, and the names that listings return.
type countingFS struct {
	vfs.FS
	opened, listed atomic.Int64
}

func (c *countingFS) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	c.opened.Add(1)
	return c.FS.OpenFile(path, flag, perm)
}

func (c *countingFS) ReadDir(path string) ([]fs.DirEntry, error) {
	entries, err := c.FS.ReadDir(path)
	c.listed.Add(int64(len(entries)))
	return entries, err
}

const manyNames = 5 * rereadAtOnce

// crowded is a store with many names for one image, whose folders have stood still for a while. It needs a synctest bubble.
type crowded struct {
	*Store
	t     *testing.T
	disk  *countingFS
	image testImage

	known   map[string]Record // what RecordChanges has told
	version uint64
}

func newCrowded(t *testing.T) *crowded {
	c := &crowded{t: t, disk: &countingFS{FS: crashfs.New(1)}, image: newImage("first", 0, 3, 1), known: map[string]Record{}}
	c.Store = open(t, c.disk, "store")
	must.Pass(t, c.image.publish(c.Store))
	for i := range manyNames - 1 {
		c.writeByHand(c.named(fmt.Sprint("n", i)))
	}
	for range 3 {
		c.follow()
		time.Sleep(2 * stampGrain)
	}
	return c
}

func (c *crowded) named(name string) Record {
	r := c.image.Record
	r.Name = name
	return r
}

func (c *crowded) writeByHand(r Record) {
	must.Pass(c.t, vfs.ReplaceFile(c.disk, c.recordPath(r.Name), must.Get(marshalRecord(r)), 0o666))
}

// follow is one round of an origin's timer.
func (c *crowded) follow() {
	must.Pass(c.t, c.ReviewRecords())
	changes := c.RecordChanges(c.version)
	if changes.Whole {
		clear(c.known)
	}
	for _, name := range changes.Gone {
		delete(c.known, name)
	}
	for _, r := range changes.Records {
		c.known[r.Name] = r
	}
	c.version = changes.Version
}

// agrees reports whether the changes have told all that a new process finds.
func (c *crowded) agrees() bool {
	want := map[string]Record{}
	for _, r := range must.Get(open(c.t, c.disk, "store").Records()) {
		want[r.Name] = r
	}
	return maps.Equal(c.known, want)
}

func TestAReviewOfAQuietStoreReadsFewOfItsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		opened, listed, version := c.disk.opened.Load(), c.disk.listed.Load(), c.version
		for range manyNames / rereadAtOnce {
			c.follow()
		}
		opened, listed = c.disk.opened.Load()-opened, c.disk.listed.Load()-listed
		if opened != manyNames || listed != manyNames || c.version != version {
			t.Errorf("a round of reviews opened %d files, listed %d and found %d changes, among %d", opened, listed, c.version-version, manyNames)
		}
	})
}

func TestOneReviewFindsWhatAnotherProgramHasAddedOrDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		other := open(t, c.disk, "store")
		for i, change := range []func() error{
			func() error { return other.Bind(c.named("new")) },
			func() error { return other.Bind(c.named("in-the-same-instant")) },
			func() error { return c.disk.Remove(c.recordPath("n7")) },
			func() error { c.writeByHand(c.named("n7")); return nil },
			func() error { return c.disk.RemoveAll(c.path(imagesDir)) },
		} {
			must.Pass(t, change())
			if c.follow(); !c.agrees() {
				t.Errorf("change %d went unnoticed", i)
			}
		}
	})
}

func TestOneReviewFindsAnotherProgramsTombstone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		other, isListed := open(t, c.disk, "store"), func() bool {
			return slices.ContainsFunc(must.Get(c.Images()), func(r Record) bool { return r.Name == "first" })
		}
		must.Pass(t, other.Remove("first"))
		if newest, _ := c.Newest(); isListed() || newest.Name != "first" {
			t.Errorf("the removed image is listed, or %s was the newest", newest.Name)
		} else if newest, _ := c.Newest(); newest.Name == "first" {
			t.Error("the removed image is still the newest")
		}
		must.Pass(t, other.Unremove("first"))
		if !isListed() {
			t.Error("the image is not back")
		}
	})
}

func TestARecordThatIsRewrittenIsNoticedInItsTurnAndByEveryCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		damage := func(name string) {
			rewrite(t, c.Store, c.recordPath(name), func(data []byte) []byte { return data[1:] })
		}
		damage("n7")
		for range 2 * manyNames / rereadAtOnce {
			c.follow()
		}
		if _, known := c.known["n7"]; known {
			t.Error("the damage went unnoticed")
		}
		c.writeByHand(c.named("n7"))
		if c.follow(); !c.agrees() {
			t.Error("the restored record went unnoticed")
		}

		damage("n8")
		if found := must.Get(c.Verify(t.Context())); len(found) != 1 || found[0].Name != "n8" {
			t.Errorf("verify found %v", found)
		}
		c.writeByHand(c.named("n8"))

		// A record that has been replaced keeps its own pieces, and not those of the one that was read before.
		replacement := newImage("n9", 10, 13, 1)
		retired := newImage("retired", 10, 13, 1)
		must.Pass(t, retired.publish(c.Store), c.Remove(retired.Name))
		c.follow()
		c.writeByHand(replacement.Record)
		must.Get(c.Collect(t.Context(), Plan{Free: []string{retired.Name}}))
		replacement.mustBeWhole(t, c.Store)
	})
}

// A publisher withdraws a record that the farm has not taken, and the next may bring other bytes under that name.
func TestACollectionSeesARecordThatIsReplacedBeforeADeletion(t *testing.T) {
	for moment := range 3 { // see TestAPublishBesideACollectionNeitherWaitsNorLosesAPiece
		synctest.Test(t, func(t *testing.T) {
			c := newCrowded(t)
			other, retired, replacement := open(t, c.disk, "store"), newImage("retired", 10, 13, 1), newImage("stray", 10, 13, 1)
			must.Pass(t, retired.publish(c.Store), c.Remove(retired.Name), other.Bind(c.named("stray")))
			calls := 0
			must.Get(c.Collect(t.Context(), Plan{Free: []string{retired.Name},
				IsFinal: func(name string, _ piece.Name) bool { return name != "stray" },
				Named: func() []Record {
					if calls++; calls-1 == moment {
						must.Pass(t, other.Drop(t.Context(), "stray"), other.Bind(replacement.Record))
					}
					return nil
				}}))
			replacement.mustBeWhole(t, c.Store)
			time.Sleep(openFor)
		})
	}
}

func TestWhoeverIsFarBehindGetsAllRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		must.Pass(t, c.Drop(t.Context(), "n7"))
		for range minKeptChanges + manyNames {
			must.Pass(t, c.Remove("n8"), c.Unremove("n8"))
		}
		if whole := c.RecordChanges(c.version).Whole; !whole {
			t.Error("every change has been kept")
		} else if c.follow(); !c.agrees() {
			t.Error("a change is lost")
		}
	})
}
