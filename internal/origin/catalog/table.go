package catalog

import (
	"maps"
	"reflect"
)

// A fact joins with another about the same thing, in any order and any number of times, to one result.
type fact[T any] interface{ join(T) T }

// table is one kind of fact. It numbers its changes, so that a peer can ask for those that it lacks.
type table[T fact[T]] struct {
	rows    map[string]T // a value is replaced, never changed in place
	changed map[string]uint64
	last    uint64
}

// news returns the rows that some facts would change, as they would be.
func (t *table[T]) news(facts map[string]T) map[string]T {
	news := map[string]T{}
	for key, row := range facts {
		old, known := t.rows[key]
		if known {
			row = old.join(row)
		}
		if !known || !reflect.DeepEqual(old, row) {
			news[key] = row
		}
	}
	return news
}

// merge takes facts in as the change with a number, and reports whether any was new.
func (t *table[T]) merge(facts map[string]T, number uint64) bool {
	if t.rows == nil {
		t.rows, t.changed = map[string]T{}, map[string]uint64{}
	}
	news := t.news(facts)
	for key, row := range news {
		t.rows[key], t.changed[key], t.last = row, number, number
	}
	return len(news) > 0
}

// with returns a copy of the rows that has some news.
func (t *table[T]) with(news map[string]T) map[string]T {
	rows := maps.Clone(t.rows)
	maps.Copy(rows, news)
	return rows
}

func (t *table[T]) since(number uint64) map[string]T {
	if t.last <= number {
		return nil
	}
	rows := map[string]T{}
	for key, changed := range t.changed {
		if changed > number {
			rows[key] = t.rows[key]
		}
	}
	return rows
}
