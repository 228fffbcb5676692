package history

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/history/check"
)

// noNotes keeps the test's own reading of a store from writing receipts and sums there. The origin's journal would not know of them,
// and its replay would then fail on a file that the origin had opened.
type noNotes struct{ vfs.FS }

func holdsNotes(folder string) bool {
	return slices.Contains([]string{"checked", "sums"}, filepath.Base(folder))
}

func (n noNotes) MkdirAll(path string, perm fs.FileMode) error {
	if holdsNotes(path) {
		return fs.ErrPermission
	}
	return n.FS.MkdirAll(path, perm)
}

func (n noNotes) Remove(path string) error {
	if holdsNotes(filepath.Dir(path)) {
		return fs.ErrPermission
	}
	return n.FS.Remove(path)
}

func (n noNotes) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if holdsNotes(filepath.Dir(path)) && flag&os.O_CREATE != 0 {
		return nil, fs.ErrPermission
	}
	return n.FS.OpenFile(path, flag, perm)
}

// readStore opens an origin's store, which may be in use.
func (m *machine) readStore(read func(*store.Store) error) error {
	m.files.RLock()
	defer m.files.RUnlock()
	s, err := store.Open(noNotes{vfs.OS}, m.Data)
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
	f := m.farm
	if !m.isOrigin() {
		return nil
	}
	err := errors.Join(m.end(rig.Group.Kill, false), m.change(func(m *machine) error {
		f.command(check.Command{Verb: "verify"}, nil, f.toOrigins("--origins", "--store", m.Data)...)
		return nil
	}), m.start(check.Life{}))
	return errors.Join(err, m.inspect(rig.Group.Stop))
}

// inspect looks at what an origin holds as soon as `images --check` lets the operator go on.
func (m *machine) inspect(stop func(rig.Group) error) error {
	began := m.farm.now()
	return errors.Join(m.farm.awaitReplaceable(), m.end(stop, false), m.searchStore(began, true), m.start(check.Life{}))
}
