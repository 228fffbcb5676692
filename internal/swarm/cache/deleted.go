package cache

import (
	"errors"
	"io/fs"
	"time"
)

// deletedPoll is how often an idle cache looks for deleted files, whose space is not free until it closes them.
const deletedPoll = time.Second

func (c *Cache) deletedLoop() {
	for !await(c.stop, deletedPoll) {
		c.forgetDeleted()
	}
}

func (c *Cache) forgetDeleted() {
	for _, s := range c.snapshot() {
		_ = c.checkNamed(s) // the next sync reports a disk that fails
	}
}

// checkNamed fails unless s's path still leads to all that was written. An open file that has lost its name can be written
// and synced without error, but would not outlast the node. If that has happened, the segment's pieces are unlisted at once.
func (c *Cache) checkNamed(s *segment) error {
	c.mu.Lock()
	written := s.size
	c.mu.Unlock()
	info, err := c.config.FS.Stat(s.path)
	if err == nil && info.Size() < written {
		if own, _ := s.file.Size(); own >= written { // it was not cut: a copy has taken its place
			err = fs.ErrNotExist
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.broken = true
		c.unlist(s)
		c.queued.raise() // the writer discards it
	}
	return err
}
