package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// Saved is the catalogue in a store's folder, for the programs that use the store beside its origin, or without one.
// That of a store which has never had an origin is empty.
type Saved struct {
	FS  vfs.FS
	Dir string
}

// read returns a replica that has only the main file's facts, and no disk.
func (s Saved) read() (*Replica, error) {
	main, err := statefile.Read[Facts](s.FS, filepath.Join(s.Dir, mainFile), fileVersion)
	if err != nil && (!errors.Is(err, fs.ErrNotExist) || s.lostMain()) {
		return nil, fmt.Errorf("reading the store's catalogue: %w", err)
	}
	r := &Replica{changed: make(chan struct{})}
	r.apply(main)
	return r, nil
}

// LookUp is Replica.LookUp.
func (s Saved) LookUp(name string) (store.Record, error) {
	r, err := s.read()
	if err != nil {
		return store.Record{}, err
	}
	return r.LookUp(name)
}

// Propose applies the rules of Replica.Bind to a record that is to be written straight into the store.
// It returns the record to write, and whether that is the catalogue's own. The caller holds the store's LockNames.
func (s Saved) Propose(record store.Record) (_ store.Record, agreed bool, err error) {
	r, err := s.read()
	if err != nil {
		return record, false, err
	}
	name, agreed := r.names.rows[record.Name]
	if name.Unfinished {
		return record, true, fmt.Errorf("%s is an unfinished commit, which only the origins can finish: use --to", record.Name)
	}
	record.Unranked = true
	record, err = r.admit(record)
	return record, agreed, err
}
