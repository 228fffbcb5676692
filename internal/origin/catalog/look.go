package catalog

import "swarmboot/internal/image/store"

// Shelf is the store beside a replica.
type Shelf interface {
	Records() ([]store.Record, error)
	Removed() ([]string, error)
	Remove(names ...string) error
	WithRoom(write func() error) error
}

// Look takes in what the store holds now. Calls must not overlap.
func (r *Replica) Look() error {
	records, err := r.Shelf.Records()
	if err != nil {
		return err
	}
	held, names := map[string]store.Record{}, map[string]Name{}
	for _, record := range records {
		held[record.Name], names[record.Name] = record, bound(record)
	}
	r.apply(Facts{Names: names})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = held
	return nil
}
