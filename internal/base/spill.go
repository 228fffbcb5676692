package base

import (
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
	crowd         = 3       // with this many guests yet to read a piece, its second decode is enough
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
func (s *spill) offer(name piece.Name, plain []byte, guestsToCome int) {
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
	if count < spillAfter && (count == 1 || guestsToCome < crowd) {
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
		buf := plainBuffers.Get().(*[piece.BufferSize]byte)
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
