// Package resident keeps decoded pieces in memory for all of a host's guests and images, and
// decodes them before the guests ask. Only verified bytes come in, and nothing goes to a disk.
package resident

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/recent"
)

// Config describes a Set.
type Config struct {
	// Has and Read are the host's cache. Read returns checked stored bytes, perhaps in buf.
	Has  func(name piece.Name) bool
	Read func(name piece.Name, buf []byte) ([]byte, bool)
	// Max is the most that the set ever holds, in bytes.
	Max int64
	// Limit, if set, says how much the set may hold now, given what it does hold.
	// It is asked as the set grows or turns over, and every second.
	Limit func(held int64) int64
	// Busy reports whether the machine has no processor to spare. If it is nil, the machine never has.
	Busy func() bool
}

// Stats is a snapshot of a set, and counts since New.
type Stats struct {
	Bytes   int64 `json:"bytes"` // of memory held
	Limit   int64 `json:"limit"`
	Decoded int64 `json:"total"` // bytes ever decoded
	Late    int64 `json:"late"`  // the part of Decoded for which a guest had to wait
}

// Set is safe for concurrent use.
type Set struct {
	config   Config
	born     time.Time
	wake     chan struct{} // holds a token while a loader has something to look at
	slabUsed chan struct{} // likewise for growAhead
	stop     chan struct{}
	workers  sync.WaitGroup
	// populate is the function of that name, except in tests.
	populate func(bytes []byte) time.Duration

	mu           sync.Mutex
	pieces       map[uint64]*entry // by Name.Key
	arena        arena
	buying       bool
	bought       sync.Cond // buying has ended
	starvedUntil time.Duration
	lastRead     time.Duration             // by a guest
	lastCrowded  time.Duration             // when a slab was last reused before it was stale
	expected     recent.Map[piece.Urgency] // by Name.Key
	evictions    recent.Map[uint8]         // by Name.Key
	soon         []piece.Name              // expected, and in the cache
	later        []piece.Name
	started      int // slabs, new or reused
	stats        Stats
	closed       bool // the limit stays at 0
}

// entry is a piece's place in a slab. Whoever reads or writes plain has the slab pinned.
type entry struct {
	name     piece.Name
	plain    []byte
	slab     *slab
	decoding sync.Mutex
	sound    atomic.Bool // plain is filled
}

// Loan is a decoded piece that stays unchanged until Return. Memory cannot be reused meanwhile, so keep it briefly.
type Loan struct {
	Plain []byte
	// Lasting says that the pages under Plain will be given up rather than reused, so a socket that holds them may outlast the loan.
	Lasting bool
	slab    *slab // nil if the set had no room for it
}

// Return ends the loan.
func (l Loan) Return() {
	if l.slab != nil {
		l.slab.pins.Add(-1)
	}
}

// New returns an empty set, which has taken no memory yet.
func New(config Config) (*Set, error) {
	s := &Set{
		config: config, born: time.Now(), wake: make(chan struct{}, 1), slabUsed: make(chan struct{}, 1), stop: make(chan struct{}), populate: populate,
		pieces: map[uint64]*entry{}, expected: recent.Map[piece.Urgency]{Limit: maxExpected}, evictions: recent.Map[uint8]{Limit: maxExpected},
		lastRead: never, lastCrowded: never,
	}
	s.bought.L = &s.mu
	if err := s.arena.open(config.Max); err != nil {
		return nil, err
	}
	for range loaders {
		s.workers.Go(s.load)
	}
	s.workers.Go(s.tend)
	s.workers.Go(s.growAhead)
	return s, nil
}

// Close waits for the loans, and frees the memory. After that, nothing that is decoded is kept.
func (s *Set) Close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	close(s.stop)
	s.workers.Wait()
	for s.shrink(0) > 0 {
		time.Sleep(time.Millisecond)
	}
	s.arena.close()
}

// Stats returns a snapshot.
func (s *Set) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.Bytes, stats.Limit = s.arena.held(), s.arena.limit
	return stats
}

// idleAfter is how long guests must read nothing to count as idle.
const idleAfter = time.Second

// LimitInUse is the set's limit while guests are reading, and 0 once they are idle.
func (s *Set) LimitInUse() int64 {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.lastRead >= idleAfter {
		return 0
	}
	return s.arena.limit
}

func (s *Set) now() time.Duration { return time.Since(s.born) }

// Keeps reports whether the set has a piece, and is not so short of memory that it will soon lose it.
func (s *Set) Keeps(name piece.Name) bool {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pieces[name.Key()] != nil && !s.crowded(now)
}

// Holds reports whether the set has a piece.
func (s *Set) Holds(name piece.Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pieces[name.Key()] != nil
}

// Borrow lends a piece to a guest, if the set has it.
func (s *Set) Borrow(name piece.Name) (Loan, bool) {
	now := s.now()
	s.mu.Lock()
	s.lastRead = now
	e := s.use(name, now)
	if e == nil {
		s.mu.Unlock()
		return Loan{}, false
	}
	e.slab.pins.Add(1)
	loan := Loan{Plain: e.plain, Lasting: s.memoryIsCheap() && !s.crowded(now), slab: e.slab}
	e.slab.givenAway = e.slab.givenAway || loan.Lasting
	s.mu.Unlock()
	if !e.awaitDecoding() {
		loan.Return()
		return Loan{}, false
	}
	return loan, true
}

func (e *entry) awaitDecoding() (sound bool) {
	if e.sound.Load() {
		return true
	}
	e.decoding.Lock()
	defer e.decoding.Unlock()
	return e.sound.Load()
}

// use finds a piece, and keeps it a while longer. It needs s.mu.
func (s *Set) use(name piece.Name, now time.Duration) *entry {
	e := s.pieces[name.Key()]
	if e == nil || e.name != name {
		return nil
	}
	e.slab.used = now
	return e
}

// Decode lends a piece to a guest who could not Borrow it. The stored bytes must hash to name.
func (s *Set) Decode(name piece.Name, stored []byte) (Loan, error) {
	loan, err := s.admit(name, stored, piece.Demand)
	if err == nil && loan.slab == nil {
		var ok bool
		if loan, ok = s.Borrow(name); !ok {
			loan.Plain, err = piece.Decode(nil, stored)
		}
	}
	if err != nil {
		return Loan{}, fmt.Errorf("decode piece %s: %w", name, err)
	}
	return loan, nil
}

// admit decodes a piece into the arena. The loan is empty if the piece is there already, or if there is no room.
func (s *Set) admit(name piece.Name, stored []byte, urgency piece.Urgency) (Loan, error) {
	size, err := piece.PlainSize(stored)
	if err != nil {
		return Loan{}, err
	}
	defer s.noteDecoding(s.now())
	e := s.place(name, size, urgency)
	if e == nil {
		return Loan{}, nil
	}
	defer e.decoding.Unlock()
	loan := Loan{Plain: e.plain, slab: e.slab}
	if err := piece.DecodeInto(e.plain, stored); err != nil {
		loan.Return()
		return Loan{}, err
	}
	e.sound.Store(true)
	return loan, nil
}

// place returns an entry that is pinned and locked for decoding, or nil.
func (s *Set) place(name piece.Name, size int, urgency piece.Urgency) *entry {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.mayDecode(size, urgency, now) {
		return nil
	}
	for s.pieces[name.Key()] == nil && !s.arena.fits(size) {
		switch next := s.nextSlab(); {
		case next == nil:
			return nil
		case next == s.arena.unbacked():
			s.buy()
		default:
			if now-next.used <= staleAfter {
				s.lastCrowded = now
			}
			if s.evict(next); next.givenAway {
				s.renew(next)
				continue
			}
			s.arena.start(next)
			raise(s.slabUsed)
			if s.started++; s.started%slabsPerCheck == 0 { // the heap may be growing as fast as the set turns over
				s.mu.Unlock()
				s.heedLimit()
				s.mu.Lock()
			}
		}
	}
	if s.pieces[name.Key()] != nil {
		return nil
	}
	e := &entry{name: name}
	e.decoding.Lock()
	s.arena.add(e, size, now)
	s.pieces[name.Key()] = e
	s.earn(name, size)
	s.stats.Decoded += int64(size)
	if urgency == piece.Demand {
		s.stats.Late += int64(size)
	}
	return e
}

// evict forgets the pieces of a slab that is not pinned. It needs s.mu.
func (s *Set) evict(victim *slab) {
	for _, e := range victim.entries {
		key := e.name.Key()
		delete(s.pieces, key)
		before, _ := s.evictions.Get(key)
		s.evictions.Set(key, min(before+1, thrashing))
	}
	clear(victim.entries)
	victim.entries = victim.entries[:0]
}
