package index

import (
	"sync"
	"sync/atomic"
)

// cachedRows bounds an index's parsed pages to about 16 MB, which covers 16 GB of data.
const cachedRows = 256 << 10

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

// pageCache bounds the filled slots, evicting by second chance.
type pageCache struct {
	limit int

	mu    sync.Mutex
	queue []*slot // exactly the filled slots
	rows  int     // in their pages
}

// add fills an empty slot. Without evict, it does so only if there is room.
func (c *pageCache) add(s *slot, p *page, evict bool) {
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
