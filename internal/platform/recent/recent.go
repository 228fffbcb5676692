// Package recent is a bounded map from piece keys to hints that may be forgotten.
package recent

// Map remembers at least its last Limit writes, and at most twice as many.
// It is deterministic, and not safe for concurrent use.
type Map[V any] struct {
	Limit      int
	young, old map[uint64]V
}

// Get returns the value last set for key, if it is still remembered.
func (m *Map[V]) Get(key uint64) (V, bool) {
	value, ok := m.young[key]
	if !ok {
		value, ok = m.old[key]
	}
	return value, ok
}

// Set remembers a value.
func (m *Map[V]) Set(key uint64, value V) {
	if m.young == nil || len(m.young) >= m.Limit {
		m.old, m.young = m.young, map[uint64]V{}
	}
	m.young[key] = value
}
