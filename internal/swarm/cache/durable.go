package cache

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
)

// groupDelay is how long written pieces wait for others to share their sync. Each sync competes with guests' flushes.
const groupDelay = 200 * time.Millisecond

// writeOutStep takes a disk of 50 MB/s 10 ms, and an attach waits for about ten of them in turn.
const writeOutStep = 512 << 10

func (c *Cache) syncLoop() {
	for c.next(c.written) && !await(c.stop, groupDelay) {
		c.syncGroup()
	}
}

// syncGroup makes everything written so far durable.
func (c *Cache) syncGroup() {
	for _, s := range c.snapshot() {
		c.mu.Lock()
		from, to := s.synced, len(s.entries)
		s.synced = to
		c.mu.Unlock()
		if from < to && c.sync(s) {
			c.markDurable(s, from, to)
		}
	}
}

// sync reports whether s and its name reached the device. After one failure it never does:
// the kernel may have dropped the unwritten pages, and a second sync would not say so.
func (c *Cache) sync(s *segment) bool {
	c.mu.Lock()
	listed := s.listed
	c.mu.Unlock()
	err := c.writeOut(s)
	if err == nil {
		err = s.file.Sync()
	}
	if err == nil && !listed {
		err = c.config.FS.SyncDir(c.config.Dir)
		if err == nil {
			err = c.config.FS.SyncDir(filepath.Dir(filepath.Clean(c.config.Dir)))
		}
	}
	if err == nil {
		err = c.checkNamed(s)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s.listed = listed || err == nil
	if err != nil && !s.broken && len(s.entries) > 0 { // else it was deleted or evicted meanwhile
		s.broken = true
		c.stats.WriteErrors++
		c.queued.raise() // the writer discards it
	}
	return err == nil && !s.broken
}

// writeOut hands s to the device a step at a time, until at most one is left for the sync. A sync would queue all of it at once, which
// is seconds of a slow disk's work, and every attach and every guest's flush would wait behind that.
func (c *Cache) writeOut(s *segment) error {
	for {
		c.mu.Lock()
		from, left := s.writtenOut, s.size-s.writtenOut
		if left > writeOutStep {
			s.writtenOut += writeOutStep
		}
		c.mu.Unlock()
		if left <= writeOutStep {
			return nil
		} else if err := s.file.WriteOut(from, writeOutStep); err != nil {
			return err
		}
	}
}

// markDurable takes a range of slots.
func (c *Cache) markDurable(s *segment, from, to int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for slot := from; slot < to; slot++ {
		if e := c.at(place{s.id, uint32(slot)}); e != nil {
			e.durable, c.news[e.name] = true, struct{}{}
		}
	}
	c.changed.raise()
}

func (c *Cache) reportLoop() {
	for c.next(c.changed) {
		c.mu.Lock()
		news := c.news
		c.news = map[piece.Name]struct{}{}
		c.mu.Unlock()
		if len(news) > 0 && c.config.OnDurable != nil {
			c.config.OnDurable(slices.Collect(maps.Keys(news)))
		}
	}
}
