package base

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"swarmboot/internal/cache/seal"
)

// run is the one goroutine that changes the scratch file.
func (s *spill) run() {
	defer close(s.stopped)
	path := filepath.Join(s.config.SpillDir, spillName)
	_ = s.config.FS.RemoveAll(path) // an earlier run's
	var retryAt time.Time
	for {
		select {
		case job := <-s.queue:
			if time.Now().After(retryAt) {
				if err := s.write(path, job); err != nil {
					s.config.Log.Debug("cannot write decoded pieces", "error", err)
					s.drop(path) // the cache and the overlays need the room more
					retryAt = time.Now().Add(spillRetry)
				}
			}
			s.buffers <- job.plain
		case <-s.stop:
			s.drop(path)
			return
		}
	}
}

// drop deletes the file.
func (s *spill) drop(path string) {
	for _, old := range s.ring {
		s.forget(old)
	}
	if s.file != nil {
		_ = errors.Join(s.file.Close(), s.config.FS.Remove(path))
	}
	s.file, s.head, s.ring = nil, 0, nil
}

func (s *spill) write(path string, job spillJob) error {
	s.mu.RLock()
	present := s.pieces[job.name] != nil
	s.mu.RUnlock()
	if present {
		return nil
	}
	if s.file == nil {
		if err := s.config.FS.MkdirAll(s.config.SpillDir, 0o700); err != nil {
			return err
		}
		file, err := s.config.FS.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
		if err != nil {
			return err
		}
		s.file = file
	}
	limit, count := s.config.SpillLimit, blocksIn(len(job.plain))
	if rest := limit - s.head%limit; rest < int64(count*blockSize) {
		s.head += rest
	}
	added := &spilled{name: job.name, file: s.file, at: s.head, length: uint32(len(job.plain)), tags: make([]seal.Tag, count)}
	s.head += int64(count * blockSize)
	for len(s.ring) > 0 && s.ring[0].at < s.head-limit {
		s.forget(s.ring[0])
		s.ring[0], s.ring = nil, s.ring[1:]
	}
	for i := range added.tags {
		added.tags[i] = seal.Of(blockOf(job.plain, i))
	}
	if _, err := s.file.WriteAt(job.plain, added.at%limit); err != nil {
		return err
	}
	s.ring = append(s.ring, added)
	s.mu.Lock()
	s.pieces[job.name] = added
	s.mu.Unlock()
	s.written.Add(int64(len(job.plain)))
	return nil
}
