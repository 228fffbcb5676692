// Package refcount shares values among their users.
package refcount

// Map holds each value for as long as it has users. It is not safe for concurrent use.
type Map[K comparable, V any] map[K]*counted[V]

type counted[V any] struct {
	value V
	users int
}

// Take adds a user to the key's value, which create makes if it has none.
func (m Map[K, V]) Take(key K, create func() V) V {
	if m[key] == nil {
		m[key] = &counted[V]{value: create()}
	}
	m[key].users++
	return m[key].value
}

// Drop undoes a Take, and reports whether that was the last user.
func (m Map[K, V]) Drop(key K) bool {
	m[key].users--
	if m[key].users > 0 {
		return false
	}
	delete(m, key)
	return true
}
