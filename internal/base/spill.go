package base

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/cache/seal"
	"swarmboot/internal/piece"
	"swarmboot/internal/vfs"
)

const (
	spillName = "decoded.scratch"
	// spillAfter is the decode at which a piece goes to the file. Fresh page-cache pages cost more
	// than a decode, so two guests must not get there.
	spillAfter    = 4
	spillBuffers  = 16      // pieces waiting to be written; further ones are not spilled this time
	maxCounted    = 1 << 16 // pieces whose decodes are counted; then counting starts afresh
	spillRetry    = 5 * time.Second
	closePatience = time.Second
)

// spill keeps often-decoded pieces in a file that is written as a ring. Every block that is read
// back must match a tag in memory, so damage, or being overwritten meanwhile, is only a miss.
type spill struct {
	config          Config
	buffers         chan []byte // free ones; nil until first used
	queue           chan spillJob
	stop, stopped   chan struct{}
	written, served atomic.Int64

	mu      sync.RWMutex
	pieces  map[piece.Name]*spilled
	decodes map[uint64]uint8 // by Name.Key

	// The writer's own.
	file vfs.File
	head int64      // where the next piece goes, counting every lap of the ring
	ring []*spilled // oldest first
}

type spillJob struct {
	name  piece.Name
	plain []byte
}

// spilled never changes.
type spilled struct {
	name   piece.Name
	file   vfs.File
	at     int64 // as spill.head
	length uint32
	tags   []seal.Tag // one for each block
}

func newSpill(config Config) *spill {
	config.SpillLimit -= config.SpillLimit % blockSize
	s := &spill{config: config, stop: make(chan struct{}), stopped: make(chan struct{})}
	if config.SpillDir == "" || config.SpillLimit < piece.MaxPlain {
		close(s.stopped)
		return s
	}
	s.pieces, s.decodes = map[piece.Name]*spilled{}, map[uint64]uint8{}
	s.buffers, s.queue = make(chan []byte, spillBuffers), make(chan spillJob, spillBuffers)
	for range spillBuffers {
		s.buffers <- nil
	}
	go s.run()
	return s
}

func (s *spill) close() {
	s.mu.Lock()
	select {
	case <-s.stop:
	default:
		close(s.stop)
	}
	s.mu.Unlock()
	select {
	case <-s.stopped:
	case <-time.After(closePatience):
	}
}

// offer counts a decode, and queues the piece if it has had enough. It never waits.
func (s *spill) offer(name piece.Name, plain []byte) {
	if s.queue == nil {
		return
	}
	s.mu.Lock()
	if len(s.decodes) >= maxCounted {
		clear(s.decodes)
	}
	count := min(s.decodes[name.Key()]+1, spillAfter)
	s.decodes[name.Key()] = count
	s.mu.Unlock()
	if count < spillAfter {
		return
	}
	select {
	case buf := <-s.buffers:
		s.queue <- spillJob{name, append(buf[:0], plain...)}
	default:
	}
}

// read fills a part if its piece is in the file, sound, and needs no device wait.
func (s *spill) read(part *part) bool {
	s.mu.RLock()
	found := s.pieces[part.Ref.Name]
	s.mu.RUnlock()
	if found == nil || found.length != part.Length {
		return false
	}
	first := part.skip / blockSize
	start, end := first*blockSize, min(blocksIn(part.skip+len(part.dst))*blockSize, int(found.length))
	blocks, aligned := part.dst, end-start == len(part.dst)
	if !aligned {
		buf := plainBuffers.Get().(*[piece.MaxPlain + 64]byte)
		defer plainBuffers.Put(buf)
		blocks = buf[:end-start]
	}
	ok := found.file.TryReadAt(blocks, found.at%s.config.SpillLimit+int64(start))
	for i := 0; ok && i < blocksIn(len(blocks)); i++ {
		ok = seal.Of(blockOf(blocks, i)) == found.tags[first+i]
	}
	if !ok {
		s.forget(found)
		return false
	}
	if !aligned {
		copy(part.dst, blocks[part.skip-start:])
	}
	s.served.Add(int64(len(part.dst)))
	return true
}

func blockOf(data []byte, i int) []byte { return data[i*blockSize : min((i+1)*blockSize, len(data))] }

func (s *spill) forget(old *spilled) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pieces[old.name] == old {
		delete(s.pieces, old.name)
		delete(s.decodes, old.name.Key()) // it must earn its place again
	}
}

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
