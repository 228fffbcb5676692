// Package cache keeps verified pieces on a host's disk, for all its VMs and its peers.
// Nothing on that disk is trusted, and no caller waits long for it: damage and delay are misses.
package cache

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache/seal"
)

const (
	// MinLimit is the smallest Config.Limit.
	MinLimit = 1 << 20
	// How long Open waits for the records, and Close for the last group.
	openPatience  = time.Second
	closePatience = time.Second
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
	Log   *slog.Logger
	// InMemory, if set, reports whether the host's guests can do without reading a piece from the cache.
	InMemory func(piece.Name) bool
	// Linger, if set, says how many bytes of new pieces may stay in memory for now, to leave the disk to guests.
	Linger func() int64
	// Precedence, if set, can take disk space from the cache.
	Precedence *Precedence
	// OnDurable reports pieces that are verified, recorded and synced; OnGone, evicted or damaged ones.
	// One goroutine calls both, holding no lock. Either may be nil.
	OnDurable, OnGone func([]piece.Name)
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
	SlowReads   int64 `json:"slow_reads"`   // reads given up on
}

// entry is one piece. Its name and size never change, nor do segment, offset and tag once set.
type entry struct {
	name    piece.Name
	tag     seal.Tag // valid if sealed; made from bytes known to hash to name
	segment *segment // nil until written
	held    *[]byte  // the stored bytes, while they are in memory
	used    uint64   // the clock at the last Put or Get
	offset  uint32
	size    uint32
	worth   Worth
	sealed  bool
	given   bool // held is the cache's alone: it is copied out under the lock, and recycled once written
	durable bool // implies sealed, and still in the cache
}

// Cache is safe for concurrent use.
type Cache struct {
	config  Config
	readers chan struct{} // a token for each read that waits for the device
	stop    chan struct{}
	stopped chan struct{} // closed once every file is
	// Signals for the writer, the syncer and the reporter.
	queued, hurry, written, changed signal

	claims    chan claim   // for disk space, served by the writer
	discarded atomic.Int64 // segments

	mu        sync.Mutex        // never held during I/O or a callback
	entries   map[uint64]*entry // by Name.Key; of two names with one key, only the first is kept
	segments  []*segment
	buffer    fifo                // held, and not yet written
	lingering int64               // the part of buffer that may be there by choice
	writing   int64               // bytes that have left the buffer, and are not yet on disk
	recent    [2]fifo             // held, and on disk: lesser pieces, then this host's share
	news      map[piece.Name]bool // not yet reported: true for durable, false for gone
	clock     uint64              // bytes ever written: pieces age only as others arrive
	overdue   int                 // reads given up on that have not yet returned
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
	config.FS = cmp.Or(config.FS, vfs.OS)
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	c := &Cache{
		config: config, readers: make(chan struct{}, maxReaders),
		stop: make(chan struct{}), stopped: make(chan struct{}),
		queued: newSignal(), hurry: newSignal(), written: newSignal(), changed: newSignal(),
		entries: map[uint64]*entry{}, news: map[piece.Name]bool{}, claims: make(chan claim, maxClaims),
	}
	if config.Precedence != nil {
		config.Precedence.cache.Store(c)
	}
	loaded := make(chan struct{})
	go c.run(loaded)
	if !await(loaded, openPatience) {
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
	workers.Go(func() { c.reverify(recovered) })
	workers.Go(c.syncLoop)
	w.loop()
	workers.Wait()
	c.syncGroup()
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
	if !await(c.stopped, closePatience) {
		c.config.Log.Warn("the cache disk is slow; closing without its newest pieces", "dir", c.config.Dir)
	}
	return nil
}

// Has reports, from memory, whether Get is likely to succeed.
func (c *Cache) Has(name piece.Name) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.find(name)
	return e != nil && (e.held != nil || c.overdue == 0)
}

// Durable lists at most limit pieces that may be advertised, the newest segment's newest first.
func (c *Cache) Durable(limit int) []piece.Name {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := make([]piece.Name, 0, max(0, min(limit, len(c.entries))))
	for _, s := range newestFirst(c.segments) {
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
	return c.backlog() > bufferLimit/2 || c.overdue > 0
}

// Stats returns a snapshot.
func (c *Cache) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := c.stats
	stats.Pieces, stats.Limit, stats.Buffered = int64(len(c.entries)), c.config.Limit, c.buffer.bytes+c.writing
	return stats
}

// find needs c.mu.
func (c *Cache) find(name piece.Name) *entry {
	if e := c.entries[name.Key()]; e != nil && e.name == name && !c.closed {
		return e
	}
	return nil
}

// live reports whether e is still in the cache. It needs c.mu.
func (c *Cache) live(e *entry) bool { return c.entries[e.name.Key()] == e }

// remove forgets e, and counts that in reason. It needs c.mu.
func (c *Cache) remove(e *entry, reason *int64) {
	if !c.live(e) {
		return
	}
	delete(c.entries, e.name.Key())
	*reason++
	e.durable = false
	c.news[e.name] = false
	c.changed.raise()
}

func (c *Cache) snapshot() []*segment {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.segments)
}
