package index

import (
	"slices"
	"sync"
	"sync/atomic"
)

const (
	rowCost = 64 // bytes of memory
	// ownCache is for an index that shares no Cache. It covers 16 GB of data.
	ownCache = 16 << 20
)

// A slot holds a parsed page while it is cached.
type slot struct {
	page    atomic.Pointer[page]
	used    atomic.Bool // since the eviction last passed
	parsing sync.Mutex
}

func (s *slot) get() *page {
	p := s.page.Load()
	if p != nil && !s.used.Load() { // storing only on change keeps the cache line shared
		s.used.Store(true)
	}
	return p
}

// Cache bounds the parsed pages of any number of indexes, evicting by second chance.
type Cache struct {
	limit int

	mu    sync.Mutex
	queue []filled // exactly the filled slots
	rows  int      // in their pages
}

type filled struct {
	*slot
	owner *Index
}

// NewCache returns a cache that keeps about so many bytes.
func NewCache(bytes int64) *Cache { return &Cache{limit: int(bytes / rowCost)} }

// Forget leaves the room that x's pages take to other indexes. x still works.
func (x *Index) Forget() {
	c := x.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queue = slices.DeleteFunc(c.queue, func(f filled) bool {
		if f.owner == x {
			c.rows -= len(f.page.Swap(nil).rows)
		}
		return f.owner == x
	})
}

// add fills an empty slot. Without evict, it does so only if there is room.
func (c *Cache) add(s filled, p *page, evict bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for chances := len(c.queue); c.rows+len(p.rows) > c.limit && len(c.queue) > 0; chances-- {
		if !evict {
			return
		}
		oldest := c.queue[0]
		c.queue = c.queue[1:]
		if chances > 0 && oldest.used.Swap(false) {
			c.queue = append(c.queue, oldest)
		} else {
			c.rows -= len(oldest.page.Swap(nil).rows)
		}
	}
	s.page.Store(p)
	c.queue, c.rows = append(c.queue, s), c.rows+len(p.rows)
}
