package catalog

import (
	"errors"
	"fmt"

	"swarmboot/internal/image/store"
)

// Shelf is the store beside a replica. Its records say what is held, and propose names that the catalogue lacks.
// Its tombstones follow the catalogue.
type Shelf interface {
	Image(name string) (store.Record, error)
	Records() ([]store.Record, error)
	Removed() ([]string, error)
	Remove(names ...string) error
	WithRoom(write func() error) error
	WithSpareRoom(write func() error) error
}

// Look takes in what the store holds now. Calls must not overlap.
func (r *Replica) Look() error {
	records, err := r.Shelf.Records()
	if err != nil {
		return err
	}
	held, proposed := map[string]store.Record{}, map[string]Name{}
	r.mu.RLock()
	for _, record := range records {
		held[record.Name] = record
		name, known := r.names.rows[record.Name]
		if _, has := name.record(record.Digest); !known || !has && !name.removed() {
			name = proposal(record)
			name.Shareable = record.Commit
			proposed[record.Name] = name
		} else if has && record.Commit && !name.Shareable {
			name.Shareable = true
			proposed[record.Name] = name
		}
	}
	r.mu.RUnlock()
	if len(proposed) > 0 {
		r.adopt(Facts{Names: proposed})
		_ = r.Mend() // a disk that takes no write still serves
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = held
	return nil
}

// proposal is the name that a store's record stands for.
func proposal(record store.Record) Name {
	unfinished := record.Unfinished
	record.Unfinished = false // the catalogue has that in the name alone
	name := bound(record)
	name.Unfinished = unfinished
	return name
}

// checkUnrecorded fails if a name that the catalogue lacks may have been bound by a record that cannot be read.
func (r *Replica) checkUnrecorded(name string) error {
	if _, err := r.Shelf.Image(name); errors.Is(err, store.ErrDamaged) {
		return fmt.Errorf("what %s stands for is unknown, so remove the name, or restore its record: %w", name, err)
	}
	return nil
}
