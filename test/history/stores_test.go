package history

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/history/check"
	"swarmboot/test/poll"
)

// readStore opens an origin's store, which may be in use.
func (m *machine) readStore(read func(*store.Store) error) error {
	m.files.RLock()
	defer m.files.RUnlock()
	s, err := store.Open(vfs.OS, m.Data)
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

// listed returns the names that an origin has bound or removed, leaving out what it cannot read.
func (m *machine) listed() (bound, removed []string) {
	_ = m.readStore(func(s *store.Store) error {
		records, _ := s.Images()
		for _, r := range records {
			bound = append(bound, r.Name)
		}
		removed, _ = s.Removed()
		return nil
	})
	return bound, removed
}

// spared returns the digests of the images that an origin has records of, and those of them that a VM may stand on.
func (m *machine) spared() (recorded, needed []piece.Name) {
	_ = m.readStore(func(s *store.Store) error {
		records, _ := s.Records()
		for _, r := range records {
			recorded = append(recorded, r.Digest)
		}
		needed, _ = catalog.Needed(vfs.OS, m.Data, records)
		return nil
	})
	return recorded, slices.DeleteFunc(needed, func(digest piece.Name) bool { return !slices.Contains(recorded, digest) })
}

// unknownHosts lists the rows in an origin's store that stand for hosts which only a lost disk may have known.
func (m *machine) unknownHosts() (ids []string) {
	hosts, _ := statefile.Read[map[string]catalog.Host](vfs.OS, filepath.Join(m.Data, "hosts.json"), 1)
	for id, host := range hosts {
		if catalog.IsUnknownHosts(host.Addr) && !host.Forgotten {
			ids = append(ids, id)
		}
	}
	return ids
}

// forgetUnknownHosts gives the operator's word of docs/origins.md. No host here is unknown to both origins,
// and such a row would hide a gc that frees too much.
func (m *machine) forgetUnknownHosts() (hadNone bool) {
	ids := m.unknownHosts()
	for _, id := range ids {
		m.farm.command(check.Command{Verb: "forget"}, nil, m.farm.toOrigins("--origins", id)...)
	}
	return len(ids) == 0
}

// verify kills an origin and repairs its store. If that fails beside a row for unknown hosts, it forgets those and tries again.
func (m *machine) verify() error {
	for f := m.farm; ; {
		again := false
		err := errors.Join(m.end(rig.Group.Kill, false), m.change(func(m *machine) error {
			verify := check.Command{Verb: "verify", UnknownHosts: len(m.unknownHosts()) > 0}
			_, exit := f.command(verify, nil, f.toOrigins("--origins", "--store", m.Data)...)
			again = exit != 0 && verify.UnknownHosts
			setAside, err := filepath.Glob(filepath.Join(m.Data, "*.json.damaged"))
			for _, path := range setAside {
				err = errors.Join(err, os.Remove(path))
			}
			return err
		}), m.start(check.Life{}))
		if err != nil || !again {
			return err
		}
		if !(poll.Wait{Limit: patience(), Every: 100 * time.Millisecond}).Holds(m.forgetUnknownHosts) {
			return fmt.Errorf("%v could not be forgotten", m.unknownHosts())
		}
	}
}

// recoverStore does what docs/runbook.md asks after an origin's disk trouble: it runs verify, allows
// gc again, and lets the origin catch up. Then it looks at what the origin holds.
func (m *machine) recoverStore() error {
	began := m.farm.now()
	err := m.verify()
	wantBound, wantRemoved := m.otherOrigin().listed()
	poll.Wait{Limit: patience(), Every: 100 * time.Millisecond}.Holds(func() bool {
		bound, removed := m.listed()
		recorded, _ := m.spared()
		_, wantSpared := m.otherOrigin().spared() // or the next fault, on the other origin, could take the only copy
		return containsAll(removed, wantRemoved) && containsAll(append(bound, removed...), wantBound) && containsAll(recorded, wantSpared)
	})
	return errors.Join(err, m.end(rig.Group.Stop, false), m.searchStore(began, false), m.start(check.Life{}))
}

func (m *machine) otherOrigin() *machine { return m.farm.origins[1-slices.Index(m.farm.origins, m)] }

func containsAll[T comparable](have, want []T) bool {
	return !slices.ContainsFunc(want, func(name T) bool { return !slices.Contains(have, name) })
}
