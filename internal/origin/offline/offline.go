// Package offline reads the catalogue in a store's folder, for the programs that use a store beside its origin, or without one.
package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

const (
	// verdictTimeout outlasts the origin's next look at its store, and an election.
	verdictTimeout = 10 * time.Second
	verdictPause   = 20 * time.Millisecond
)

// Folder is a store's folder. It is a publish.Catalogue, and each call reads it anew.
//
// A record that is written into the store only proposes a name, and the origin puts it in the log. A lone origin shares the store's
// lock on names, so it can only accept the proposal. Any other farm may give the name away meanwhile, so its verdict is awaited.
type Folder struct {
	FS  vfs.FS
	Dir string
	// Origins are those that the operator has named, if any.
	Origins []string

	isCopy bool // a backup that is being made
}

// saved is what a folder says of its farm.
type saved struct {
	*catalog.Catalog
	hasLog  bool
	members int
	addrs   []string // the members', unless there is only one
	pending [][]byte
}

// settle applies the entries that the log may yet commit.
func (s saved) settle() {
	for _, entry := range s.pending {
		s.Apply(0, entry)
	}
}

func (f Folder) read() (s saved, err error) {
	s.Catalog = catalog.New(time.Now)
	seats, pending, err := raftlog.Load(f.FS, f.Dir, s.Catalog)
	if errors.Is(err, fs.ErrNotExist) {
		s.addrs, err = f.found(s.Catalog)
		s.members = len(s.addrs)
	} else {
		s.hasLog, s.members, s.pending = true, max(len(seats), len(s.Summary().Members)), pending
		s.addrs = slices.Collect(maps.Keys(s.Summary().Members))
		for _, seat := range seats {
			s.addrs = append(s.addrs, seat.Addr)
		}
		s.addrs = slices.DeleteFunc(s.addrs, func(addr string) bool { return addr == "" })
	}
	if err != nil {
		return s, fmt.Errorf("reading the store's catalogue: %w", err)
	}
	return s, s.CheckHistory()
}

// found gives a catalogue what the folder alone would found, and returns the origins that the folder knows of.
func (f Folder) found(c *catalog.Catalog) (origins []string, err error) {
	st, err := store.Open(f.FS, f.Dir)
	if err != nil {
		return nil, err
	}
	defer st.Close()
	seed, err := catalog.ReadSeed(f.FS, f.Dir, st)
	if err != nil {
		return nil, err
	}
	snapshot, err := catalog.Found(nil, map[string][]byte{"": seed.Encode()})
	if err != nil {
		return nil, err
	}
	return seed.Peers(), c.Restore(snapshot)
}

// readToBind also applies the entries that the log may yet commit, and fails unless the log could take a proposal.
func (f Folder) readToBind() (saved, error) {
	if err := cmp.Or(catalog.CheckTakesImages(f.FS, f.Dir), CheckNotRestoring(f.FS, f.Dir)); err != nil {
		return saved{}, err
	}
	s, err := f.read()
	if err != nil {
		return s, err
	}
	s.settle()
	if s.hasLog {
		backup, err := raftlog.RestoredIn(f.FS, f.Dir, catalog.New(time.Now))
		if err := cmp.Or(err, catalog.CheckRestored(backup.Taken, backup.Emptied)); err != nil {
			return s, err
		}
	}
	named := len(slices.Compact(slices.Sorted(slices.Values(f.Origins))))
	if max(named, s.members) > 1 && (!s.hasLog || named > s.members || !store.Claimed(f.FS, f.Dir)) {
		return s, retry.Later(fmt.Errorf("only the farm's log can say whether a name is free, and no origin of that farm runs on %s: "+
			"start it, or publish with --to. For the first store of a new farm, give --origins none", f.Dir))
	}
	return s, nil
}

// LookUp finds a name or a tag. It says "not found" only of a word that can be bound.
func (f Folder) LookUp(word string) (store.Record, error) {
	s, err := f.readToBind()
	if err != nil {
		return store.Record{}, err
	}
	return s.LookUpToBind(word)
}

// Propose returns the record to write, and whether that is the catalogue's own. The caller holds the store's LockNames.
func (f Folder) Propose(record store.Record) (_ store.Record, agreed bool, err error) {
	s, err := f.readToBind()
	if err != nil {
		return record, false, err
	}
	_, unbound := s.Image(record.Name)
	record, err = s.Admit(record)
	record.Unranked = unbound != nil
	return s.WithProvenance(record), unbound == nil, err
}

// MayLag reports whether the farm has other members.
func (f Folder) MayLag() (bool, error) {
	s, err := f.read()
	return err == nil && s.members > 1, err
}

// Await returns a proposal as the log has bound it, in a farm of several members.
func (f Folder) Await(ctx context.Context, record store.Record) (store.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, verdictTimeout)
	defer cancel()
	for {
		s, err := f.read()
		if err == nil && s.members <= 1 {
			return record, nil
		} else if err == nil {
			bound, err := s.Admit(record)
			if known, _ := s.Readable(record.Name, "", true); err != nil && known.Digest == record.Digest {
				return record, retry.Later(fmt.Errorf("%w: %s had these bytes, and has been removed", originapi.ErrUnknown, record.Name))
			} else if _, unbound := s.Image(record.Name); err != nil {
				return catalog.Aside(record), err
			} else if unbound == nil {
				return s.WithProvenance(bound), nil
			}
		}
		if !retry.Sleep(ctx, verdictPause) {
			return record, retry.Later(fmt.Errorf("%w, and the same command settles it: the store's origin has yet to put %s in the log, which needs a majority",
				originapi.ErrUnknown, record.Name))
		}
	}
}

// Proposed reports whether the log has yet to take a name that has been published into the store.
func (f Folder) Proposed(name string) bool {
	s, err := f.read()
	if err != nil || !s.hasLog {
		return true
	}
	_, err = s.Image(name)
	return errors.Is(err, store.ErrNotFound)
}

// Check reads the files that only another member or a backup can replace. It returns the live images, and the digests
// that gc would keep besides, given the store's records.
func (f Folder) Check(records []store.Record) (live []store.Record, needed []piece.Name, err error) {
	s, err := f.read()
	if err != nil {
		return nil, nil, err
	}
	s.Shelve(records)
	held, unheld := s.Live()
	spared, _ := s.Spared()
	for _, record := range spared {
		needed = append(needed, record.Digest)
	}
	return slices.Concat(held, unheld), slices.Concat(needed, s.Uses()), nil
}
