package catalog

import "swarmboot/internal/image/store"

// labelBytesPerEntry is about the room that a name takes in a snapshot. So many bytes of labels count as one of maxEntries.
const labelBytesPerEntry = 512

// setProvenance replaces what the state has for a name. The zero value deletes it.
func (s *State) setProvenance(name string, p store.Provenance) {
	s.LabelBytes += p.Labels.EncodedLen() - s.Provenance[name].Labels.EncodedLen()
	if p == (store.Provenance{}) {
		delete(s.Provenance, name)
	} else {
		s.Provenance[name] = p
	}
}

// WithProvenance completes the record of a live image, for a store or an operator. The catalogue's other methods give bare records,
// which are fit to send to every host.
func (c *Catalog) WithProvenance(record store.Record) store.Record {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if provenance, known := c.state.Provenance[record.Name]; known {
		record.Provenance = provenance
	}
	return record
}
