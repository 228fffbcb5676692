package history

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/history/check"
	"swarmboot/test/must"
)

// readOnly refuses every change. A Store writes check records for the damage that it finds, which the origin's journal would not know of.
// The journal's replay would then fail on a file that the origin had opened.
type readOnly struct{ vfs.FS }

func (readOnly) MkdirAll(string, fs.FileMode) error { return syscall.EROFS }
func (readOnly) Rename(_, _ string) error           { return syscall.EROFS }
func (readOnly) Link(_, _ string) error             { return syscall.EROFS }
func (readOnly) Remove(string) error                { return syscall.EROFS }
func (readOnly) RemoveAll(string) error             { return syscall.EROFS }

func (r readOnly) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if flag&(os.O_WRONLY|os.O_RDWR|os.O_CREATE|os.O_TRUNC) != 0 {
		return nil, syscall.EROFS
	}
	return r.FS.OpenFile(path, flag, perm)
}

// readStore opens an origin's store, which may be in use.
func (m *machine) readStore(read func(*store.Store) error) error {
	m.files.RLock()
	defer m.files.RUnlock()
	s, err := store.Open(readOnly{vfs.OS}, m.Data)
	if err != nil {
		return err
	}
	defer s.Close()
	return read(s)
}

// learnPieces notes the names of an image's pieces, since an advertisement gives only their keys.
// It returns how many levels the index has.
func (f *farm) learnPieces(digest piece.Name, size int64) (levels int) {
	note := func(ref piece.Ref) {
		f.locked(func() {
			if key := ref.Name.Key(); f.names[key] != ref.Name {
				f.names[key], f.record.Pieces = ref.Name, append(f.record.Pieces, key)
			}
		})
	}
	var failures error
	for _, m := range f.origins {
		err := m.readStore(func(s *store.Store) error {
			root, err := s.Get(context.Background(), piece.Ref{Name: digest}, piece.Need{})
			if err != nil {
				return err
			}
			levels = 1 + int(root[2]) // after the codec and the version
			return index.New(s, digest, size).Walk(context.Background(), piece.Demand,
				func(page piece.Ref, _, _ int64) error { note(page); return nil }, func(e index.Entry) error { note(e.Ref); return nil })
		})
		if err == nil {
			return levels
		}
		failures = errors.Join(failures, err)
	}
	f.t.Errorf("no origin has the index of %s, just published: %v", digest, failures)
	return 0
}

// searchStore records the images that a stopped origin holds whole.
func (m *machine) searchStore(since time.Duration, replaceable bool) error {
	found := check.Store{Origin: m.Name, Whole: map[string]string{}, Replaceable: replaceable, Span: check.Span{Start: since, End: m.farm.now()}}
	defer m.farm.locked(func() { m.farm.record.Stores = append(m.farm.record.Stores, found) })
	return m.readStore(func(s *store.Store) error {
		whole := func(r store.Record) bool {
			damaged, err := s.Damaged(context.Background(), r)
			return err == nil && len(damaged) == 0
		}
		records, err := s.Images()
		if !replaceable { // a publish makes the pieces durable, and the origin may write its record of them later
			m.farm.locked(func() { records = append(slices.Collect(maps.Values(m.farm.bound)), records...) })
		}
		for _, r := range records {
			if whole(r) {
				found.Whole[r.Name] = r.Digest.String()
			}
		}
		if err != nil || !replaceable {
			return err
		}
		records, err = s.Records()
		for _, r := range records {
			if found.Whole[r.Name] == "" && whole(r) {
				found.Spared = append(found.Spared, r.Name)
			}
		}
		return err
	})
}

// recoverStore does what docs/runbook.md asks after an origin's disk trouble: it runs verify, and waits until `images --check` passes.
// Then it looks at what the origin holds.
func (m *machine) recoverStore() error {
	if !m.isOrigin() {
		return nil
	}
	return errors.Join(m.end(rig.Group.Kill, false), m.verify(m.farm.rig.Origins), m.start(check.Life{}), m.inspect(rig.Group.Stop))
}

// verify repairs a stopped origin's store from some origins. It records the images that then still lack pieces which the other
// origin has had all along.
func (m *machine) verify(from rig.Group) error {
	f := m.farm
	return m.others(f.origins)[0].readStore(func(other *store.Store) error {
		lackedBefore, repair := other.Snapshot(), check.Repair{Span: check.Span{Start: f.now()}}
		wasOnOffer := func(ref piece.Ref) bool { return !lackedBefore([]piece.Ref{ref})[0] && other.Has(ref.Name) }
		err := m.change(func(m *machine) error {
			f.command(check.Command{Verb: "verify"}, nil, "--store", m.Data, "--origins", from.Addrs(), "--key", f.rig.Key)
			return nil
		})
		repair.End = f.now()
		defer f.locked(func() { f.record.Repairs = append(f.record.Repairs, repair) })
		return errors.Join(err, m.readStore(func(own *store.Store) error {
			images, _ := own.Images() // verify itself fails if these or the catalogue cannot be read
			for _, image := range slices.Concat(images, m.loggedImages()) {
				if lacking, err := own.Damaged(context.Background(), image); err != nil || slices.ContainsFunc(lacking, wasOnOffer) {
					repair.Neglected = append(repair.Neglected, image.Name)
				}
			}
			return nil
		}))
	})
}

// loggedImages lists the images that an origin's saved catalogue names. Its store may have no record of them yet.
func (m *machine) loggedImages() []store.Record {
	named, _, _ := offline.Folder{FS: readOnly{vfs.OS}, Dir: m.Data}.Check(nil) // a damaged catalogue names none
	return named
}

// inspect looks at what an origin holds as soon as `images --check` lets the operator go on.
func (m *machine) inspect(stop func(rig.Group) error) error {
	began := m.farm.now()
	return errors.Join(m.farm.awaitReplaceable(), m.end(stop, false), m.searchStore(began, true), m.start(check.Life{}))
}

// The rig must be able to replay the journal of an origin that starts on a store in which a search has found damage.
func TestASearchOfADamagedStoreKeepsItsJournalSound(t *testing.T) {
	skipInSoak(t)
	t.Parallel()
	s := newSetup(t)
	s.hosts = 1
	f := newFarm(t, s)
	f.release(0)
	m, rot := f.origins[0], (&interval{farm: f, next: f.newImage(1)}).rotReusedPiece
	forgetChecks := func(m *machine) error { return os.RemoveAll(m.Data + "/checked") }
	must.Pass(t, m.end(rig.Group.Stop, false), m.change(rot), m.change(forgetChecks), m.searchStore(f.now(), false))
	if whole := f.record.Stores[0].Whole; len(whole) > 0 {
		t.Fatalf("the search found no damage in %v", whole)
	}
	must.Pass(t, m.start(check.Life{}), m.end(rig.Group.Kill, true))
}
