package cache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/slab"
	"swarmboot/internal/platform/vfs"
)

const (
	// MinLimit is the smallest Config.Limit. It holds a few of the largest pieces.
	MinLimit = 1 << 20
	// How long Open waits for the records, and Close for the last group. A slow disk must not hold up a node's restart.
	openTimeout  = time.Second
	closeTimeout = time.Second
)

// Worth says how much a piece is worth keeping.
type Worth uint8

// The lowest worth is evicted first.
const (
	Relayed Worth = iota // only passed on to a peer
	Used                 // wanted by this host's guests
	Share                // this host is its root or delegate

	worths = int(Share) + 1
)

// Config describes a cache.
type Config struct {
	FS    vfs.FS // default vfs.OS
	Dir   string
	Limit int64 // bytes on disk
	// Buffer is how many bytes may wait for a slow disk. Five eighths as many stay in memory once they are written.
	Buffer int64
	// MaxPieces bounds the pieces on disk, each of which takes PieceCost of memory. 0 is no bound.
	MaxPieces int
	Log       *slog.Logger
	// InMemory, if set, reports whether the host's guests can do without reading a piece from the cache.
	InMemory func(piece.Name) bool
	// Linger, if set, says how many bytes of new pieces may stay in memory for now, to leave the disk to guests.
	Linger func() int64
	// Starvation, if set, is how long this process's threads have lately waited for a processor, each time.
	Starvation func() time.Duration
	// Slabs is where lingering pieces are kept. By default the cache has a pool of its own.
	Slabs *slab.Pool
	// Precedence, if set, can take disk space from the cache.
	Precedence *Precedence
	// Shared lets other processes use the folder meanwhile. Such a cache advertises nothing, so it hashes an earlier run's piece only when that is read.
	Shared bool
	// OnDurable, if set, hears of pieces that are verified, recorded and synced. One goroutine calls it, holding no lock.
	OnDurable func([]piece.Name)
}

// Stats is a snapshot of the cache's contents, and counts since Open.
type Stats struct {
	Pieces      int64 `json:"pieces"`
	Bytes       int64 `json:"bytes"` // on disk
	Limit       int64 `json:"limit"`
	Buffered    int64 `json:"buffered"`     // bytes waiting to be written
	Damaged     int64 `json:"damaged"`      // pieces or records that failed a check
	Evicted     int64 `json:"evicted"`      // pieces removed to make room
	Dropped     int64 `json:"dropped"`      // pieces that left a full write buffer unwritten
	WriteErrors int64 `json:"write_errors"` // failed writes and syncs
	SlowReads   int64 `json:"slow_reads"`   // reads that overran their timeout
}

// Cache is safe for concurrent use.
//
// Only Get, TryGet, Await, Recheck, Room and Close may wait for the disk. The writer alone creates, extends and deletes segments, the syncer
// makes them durable, and the reporter says so. A segment can be closed under a read, which then misses.
type Cache struct {
	config  Config
	readers chan struct{} // a token for each read that waits for the device
	stop    chan struct{}
	stopped chan struct{} // closed once every file is
	// Signals for the writer, the syncer and the reporter.
	queued, hurry, written, changed signal

	claims    chan claim   // for disk space, served by the writer
	discarded atomic.Int64 // segments
	// othersBytes is what other processes' segments lately took of a shared folder.
	othersBytes atomic.Int64

	mu sync.Mutex // guards the rest; never held during I/O or a callback, so a scheduler may call in under its own lock
	// The maps' keys are Name.Key. Of two names with one key, only one is kept.
	index     map[uint64]place // the live entries
	segments  map[uint32]*segment
	unwritten map[uint64]*held // in buffer, or being written; not in index
	recent    recent           // in index
	buffer    fifo
	lingering int64                   // the part of buffer that may be there by choice
	writing   int64                   // bytes that have left the buffer, and are not yet on disk
	news      map[piece.Name]struct{} // durable, and not yet reported
	clock     uint64                  // bytes ever written: pieces age only as others arrive
	overdue   int                     // reads that have overrun their timeout, and not yet returned
	stalledAt time.Time               // when the first of them did so, or one last returned
	refusal   error                   // of the last write
	progress  progress
	watches   map[*Watch]struct{}
	closed    bool
	stats     Stats
}

// Open starts a cache. It fails only on a bad Config: with an unusable disk, the cache holds
// recent pieces in memory and keeps trying.
func Open(config Config) (*Cache, error) {
	if config.Dir == "" {
		return nil, errors.New("cache: no folder given")
	}
	if config.Limit < MinLimit {
		return nil, fmt.Errorf("cache: a limit of %d bytes is too small: the least is 1 MiB", config.Limit)
	}
	config.MaxPieces = cmp.Or(config.MaxPieces, math.MaxInt)
	config.Slabs = cmp.Or(config.Slabs, new(slab.Pool))
	config.Buffer = cmp.Or(config.Buffer, bufferLimit)
	config.FS = cmp.Or(config.FS, vfs.OS)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	if config.Starvation == nil {
		config.Starvation = func() time.Duration { return 0 }
	}
	c := &Cache{
		config: config, readers: make(chan struct{}, maxReaders),
		stop: make(chan struct{}), stopped: make(chan struct{}),
		queued: newSignal(), hurry: newSignal(), written: newSignal(), changed: newSignal(),
		index: map[uint64]place{}, segments: map[uint32]*segment{}, unwritten: map[uint64]*held{}, recent: newRecent(config.Buffer),
		news: map[piece.Name]struct{}{}, claims: make(chan claim, maxClaims), watches: map[*Watch]struct{}{},
	}
	if config.Precedence != nil {
		config.Precedence.cache.Store(c)
	}
	loaded := make(chan struct{})
	go c.run(loaded)
	if !await(loaded, openTimeout) {
		config.Log.Warn("the cache is slow to open; serving without it meanwhile", "dir", config.Dir)
	}
	return c, nil
}

// run owns the files, from loading to closing.
func (c *Cache) run(loaded chan<- struct{}) {
	defer close(c.stopped)
	var workers sync.WaitGroup
	workers.Go(c.reportLoop)
	w := newWriter(c)
	recovered := w.recoverSegments()
	close(loaded)
	if c.config.Shared {
		workers.Go(c.trimLoop)
		defer c.trimFolder()
	} else {
		workers.Go(func() { c.reverify(recovered) })
	}
	workers.Go(c.syncLoop)
	workers.Go(c.deletedLoop)
	w.loop()
	workers.Wait()
	c.syncGroup()
	w.discardBroken() // the next run could not tell
	for _, s := range c.snapshot() {
		_ = s.file.Close()
	}
}

// Close writes out what is buffered, unless the disk takes over a second. Later calls all miss.
func (c *Cache) Close() error {
	c.mu.Lock()
	if !c.closed {
		c.closed = true
		close(c.stop)
	}
	c.mu.Unlock()
	if !await(c.stopped, closeTimeout) {
		c.config.Log.Warn("the cache disk is slow; closing without its newest pieces", "dir", c.config.Dir)
	}
	return nil
}

// Has reports, from memory, whether Get is likely to succeed.
func (c *Cache) Has(name piece.Name) bool { return c.has(name, briefly) }

// Holds reports, from memory, whether Await is likely to succeed.
func (c *Cache) Holds(name piece.Name) bool { return c.has(name, patiently) }

func (c *Cache) has(name piece.Name, wait waiting) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.inMemory(name) != nil {
		return true
	}
	e, _ := c.onDisk(name)
	return e != nil && c.answers(wait)
}

// Durable lists at most limit pieces that may be advertised, the newest segment's newest first.
func (c *Cache) Durable(limit int) []piece.Name {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := make([]piece.Name, 0, max(0, min(limit, len(c.index))))
	for _, s := range c.newestFirst() {
		for i := len(s.entries) - 1; i >= 0 && len(names) < limit; i-- {
			if s.entries[i].durable {
				names = append(names, s.entries[i].name)
			}
		}
	}
	return names
}

// Congested reports that the disk is falling behind, so prefetch should pause.
func (c *Cache) Congested() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.backlog() > c.config.Buffer/2 || c.overdue > 0
}

// Stats returns a snapshot.
func (c *Cache) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := c.stats
	stats.Pieces, stats.Limit, stats.Buffered = int64(len(c.index)+len(c.unwritten)), c.config.Limit, c.buffer.bytes+c.writing
	return stats
}

// snapshot lists the segments in the order in which they were opened.
func (c *Cache) snapshot() []*segment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.SortedFunc(maps.Values(c.segments), func(a, b *segment) int { return cmp.Compare(a.id, b.id) })
}
