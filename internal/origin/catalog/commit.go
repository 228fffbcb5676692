package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// ErrUnfit means that an origin's disk takes no change, and has not taken this one. Another origin's may.
var ErrUnfit = errors.New("nothing has changed there")

// ErrUnsynced means that the catalogue's file has a change which was then given up. Mend takes it out, unless a restart comes first.
var ErrUnsynced = errors.New("the change may still take effect if the origin restarts before its disk works again")

// saveError is a failure of this origin's own disk.
type saveError struct{ error }

func (e saveError) Unwrap() error { return e.error }

// Freeing lets changes spend the whole of the stores' reserves until done, here and on the origins that this one calls.
// A command that makes room needs that also for the changes which a full disk has missed.
func (r *Replica) Freeing() (done func()) {
	r.freeing.Add(1)
	return func() { r.freeing.Add(-1) }
}

// commit merges facts. Names, tags and members are on disk before anyone sees them; hosts wait for SaveHosts.
// The one write of the catalogue's file is the whole change.
func (r *Replica) commit(f Facts) error {
	r.apply(Facts{Hosts: f.Hosts})
	if f.size() == 0 {
		return nil
	}
	r.savingMain.Lock()
	defer r.savingMain.Unlock()
	r.mu.RLock()
	news := r.news(f)
	r.mu.RUnlock()
	if news.size() == 0 {
		return nil
	}
	withRoom, renames := r.Shelf.WithSpareRoom, r.mainRenames
	if r.freeing.Load() > 0 {
		withRoom = r.Shelf.WithRoom
	}
	if err := withRoom(func() error { return r.saveMain(news) }); err != nil {
		outcome := ErrUnfit
		if r.mainRenames > renames && r.fileHas(news) {
			r.unsaved = true
			if r.saveMain(Facts{}) != nil {
				outcome = ErrUnsynced
			}
		}
		return saveError{fmt.Errorf("saving the catalogue: %w; %w", err, outcome)}
	}
	r.apply(news)
	r.copyFarm()
	for name, row := range news.Names {
		if row.removed() {
			r.unburied = append(r.unburied, name)
		}
	}
	_ = r.bury() // Mend tries again
	return nil
}

// size counts the rows that belong in the main file.
func (f Facts) size() int {
	return len(f.Names) + len(f.Tags) + len(f.Members) + len(f.Farm.ID.marks())
}

// news returns the rows of the main file that some facts would change, as they would be. The caller holds mu.
func (r *Replica) news(f Facts) Facts {
	news := Facts{Names: r.names.news(f.Names), Tags: r.tags.news(f.Tags), Members: r.members.news(f.Members)}
	if farm := r.farm.join(f.Farm); farm != r.farm {
		news.Farm = farm
	}
	return news
}

// saveMain writes the catalogue, with some news. The caller holds savingMain.
func (r *Replica) saveMain(news Facts) error {
	if err := r.markLoss(); err != nil {
		return err
	}
	r.mu.RLock()
	all := Facts{Farm: r.farm.join(news.Farm), Names: r.names.with(news.Names), Tags: r.tags.with(news.Tags), Members: r.members.with(news.Members)}
	r.mu.RUnlock()
	err := r.writeOn(renameCounter{r.FS, &r.mainRenames}, mainFile, all)
	r.unsaved = r.unsaved && err != nil
	return err
}

// renameCounter tells a write that failed early from one that may have replaced the file, even if the disk can no longer be read.
type renameCounter struct {
	vfs.FS
	tried *int
}

func (c renameCounter) Rename(from, to string) error {
	*c.tried++
	return c.FS.Rename(from, to)
}

// fileHas reports whether a write that failed may have replaced the file all the same.
func (r *Replica) fileHas(news Facts) bool {
	saved, err := Saved{r.FS, r.Dir}.read()
	return err != nil || saved.news(news).size() == 0
}

// adopt merges facts that would be worked out again if a crash lost them. The next write saves them.
func (r *Replica) adopt(f Facts) {
	if f.size() == 0 {
		return
	}
	r.savingMain.Lock()
	defer r.savingMain.Unlock()
	r.apply(f)
	r.unsaved = true
}

// Mend makes the disk agree with the catalogue, after writes that failed or were put off.
func (r *Replica) Mend() error {
	r.savingMain.Lock()
	defer r.savingMain.Unlock()
	r.copyFarm()
	if r.unsaved {
		if err := r.saveMain(Facts{}); err != nil {
			return fmt.Errorf("saving the catalogue: %w", err)
		}
	}
	return r.bury()
}

// Bury writes the tombstones that the store lacks. gc and the programs that use a store without its origin go by them.
func (r *Replica) Bury() error {
	r.savingMain.Lock()
	defer r.savingMain.Unlock()
	return r.bury()
}

// bury is Bury. The caller holds savingMain.
func (r *Replica) bury() error {
	if len(r.unburied) == 0 {
		return nil
	}
	if err := r.Shelf.WithRoom(func() error { return r.Shelf.Remove(r.unburied...) }); err != nil {
		return fmt.Errorf("recording a removal: %w", err)
	}
	r.unburied = nil
	return nil
}

// takeTombstones starts a replica's account of the tombstones, which are sorted. One is written only after its removal,
// so it restores what a damaged or older file lacks.
func (r *Replica) takeTombstones(tombstones []string) {
	removals := map[string]Name{}
	for _, name := range tombstones {
		removals[name] = Name{Seq: r.names.rows[name].Seq}
	}
	r.adopt(Facts{Names: r.names.news(removals)})
	r.unburied = r.withoutTombstone(tombstones)
}

// withoutTombstone lists the removed names that are not among some, which are sorted. The caller holds mu.
func (r *Replica) withoutTombstone(tombstones []string) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.names.rows)), func(name string) bool {
		return !r.names.rows[name].removed() || listed(tombstones, name)
	})
}

// write replaces one of the replica's files. A group that may publish into the store must be able to read them.
func (r *Replica) write(file string, value any) error { return r.writeOn(r.FS, file, value) }

func (r *Replica) writeOn(disk vfs.FS, file string, value any) error {
	path := filepath.Join(r.Dir, file)
	_ = r.FS.Remove(path + ".partial") // one that `cp -al` caught is another store's file
	return statefile.WriteWithMode(disk, path, fileVersion, value, r.fileMode())
}

func (r *Replica) fileMode() fs.FileMode {
	if folder, err := r.FS.Stat(r.Dir); err == nil && folder.Mode()&0o007 == 0 { // it keeps others out, and its group may not be this process's
		return 0o644
	}
	return 0o640
}
