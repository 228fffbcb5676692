// Package resident keeps decoded pieces in memory for all of a host's guests and images, and
// decodes them before the guests ask. Only verified bytes come in, and nothing goes to a disk.
package resident

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/recent"
	"swarmboot/internal/platform/slab"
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
	// Slabs is where the memory comes from. By default the set has a pool of its own.
	Slabs *slab.Pool
	// Affords, if set, reports whether the host has the processor time to decode pieces of that urgency ahead of its guests.
	Affords func(piece.Urgency) bool
}

// Stats is a snapshot of a set, and counts since New.
type Stats struct {
	Bytes   int64 `json:"bytes"` // of memory held
	Limit   int64 `json:"limit"`
	Decoded int64 `json:"total"` // bytes ever decoded
	Late    int64 `json:"late"`  // the part of Decoded for which a guest had to wait
}

// Set is safe for concurrent use.
//
// Every read of a guest takes mu, so nothing is decoded or copied under it, and none of Config's functions is called.
// A pinned shelf is never evicted. The only wait of a Borrow is for a piece that is being decoded.
type Set struct {
	config    Config
	born      time.Time
	wake      chan struct{} // holds a token while a loader has something to look at
	stop      chan struct{}
	turns     *turns
	workers   sync.WaitGroup
	unchecked atomic.Int32 // shelves started since the limit was asked for
	guests    atomic.Int64

	mu           sync.Mutex        // guards the rest, and the shelves
	pieces       map[uint64]*entry // by Name.Key
	arena        arena
	lastRead     time.Duration           // by a guest
	lastCrowded  time.Duration           // when a shelf was last reused before it was stale
	lastThrashed time.Duration           // and within thrashTime of its use
	expected     recent.Map[expectation] // by Name.Key
	soon         []piece.Name            // expected, and in the cache
	later        []piece.Name
	stats        Stats
	closed       bool // the limit stays at 0
}

// entry is a piece's place on a shelf. Whoever reads or writes plain has the shelf pinned.
type entry struct {
	name     piece.Name
	plain    []byte
	shelf    *shelf
	decoding sync.Mutex  // held from before the entry can be found until its decoding has ended
	sound    atomic.Bool // plain is filled
}

// Loan is a decoded piece that stays unchanged until Return. Memory cannot be reused meanwhile, so keep it briefly.
type Loan struct {
	Plain []byte
	// Lasting says that the pages under Plain will be given up rather than reused, so a socket that holds them may outlast the loan.
	Lasting bool
	shelf   *shelf // nil if the set had no room for it
}

// Read returns a part of the piece, and counts it as read by a guest.
func (l Loan) Read(from, to int64) []byte {
	if l.shelf != nil {
		l.shelf.read.Add(to - from)
	}
	return l.Plain[from:to]
}

// Return ends the loan.
func (l Loan) Return() {
	if l.shelf != nil {
		l.shelf.pins.Add(-1)
	}
}

// New returns an empty set, which has taken no memory yet.
func New(config Config) *Set {
	const longAgo = -1000 * time.Hour
	if config.Affords == nil {
		config.Affords = func(piece.Urgency) bool { return true }
	}
	s := &Set{
		config: config, born: time.Now(), wake: make(chan struct{}, 1), stop: make(chan struct{}), turns: newTurns(),
		pieces: map[uint64]*entry{}, expected: recent.Map[expectation]{Limit: maxExpected},
		arena:    arena{pool: cmp.Or(config.Slabs, new(slab.Pool)), limit: config.Max},
		lastRead: longAgo, lastCrowded: longAgo, lastThrashed: longAgo,
	}
	for range loaders {
		s.workers.Go(s.load)
	}
	s.workers.Go(s.tend)
	return s
}

// Close waits for the loans, and frees the memory. After that, nothing that is decoded is kept.
func (s *Set) Close() {
	s.mu.Lock()
	s.closed, s.arena.limit = true, 0
	s.mu.Unlock()
	close(s.stop)
	s.workers.Wait()
	for s.shrink(0); s.Stats().Bytes > 0; s.shrink(0) {
		time.Sleep(time.Millisecond)
	}
}

// Stats returns a snapshot.
func (s *Set) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	stats := s.stats
	stats.Bytes, stats.Limit = s.arena.held(), s.arena.limit
	return stats
}

// idleAfter is how long guests must read nothing to count as idle. It outlasts the pauses within a boot.
const idleAfter = time.Second

// InUse reports whether guests have been reading lately.
func (s *Set) InUse() bool {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	return now-s.lastRead < idleAfter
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
	var one [1]Loan
	if !s.BorrowAll(one[:], []piece.Name{name}) {
		return Loan{}, false
	}
	return one[0], true
}

// BorrowAll fills loans with one for each name. If the set lacks any of the pieces, it lends none.
func (s *Set) BorrowAll(loans []Loan, names []piece.Name) bool {
	var few [8]*entry
	entries, lasting := s.pinAll(few[:0], names)
	sound := len(entries) == len(names)
	for i, e := range entries {
		loans[i], sound = Loan{Plain: e.plain, Lasting: lasting, shelf: e.shelf}, sound && e.awaitDecoding()
	}
	if !sound {
		for _, loan := range loans[:len(entries)] {
			loan.Return()
		}
	}
	return sound
}

// pinAll appends the entries of all the names, or returns none.
func (s *Set) pinAll(entries []*entry, names []piece.Name) (_ []*entry, lasting bool) {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastRead = now
	for _, name := range names {
		e := s.use(name, now)
		if e == nil {
			return nil, false
		}
		entries = append(entries, e)
	}
	lasting = !s.crowded(now)
	for _, e := range entries {
		e.shelf.pins.Add(1)
		e.shelf.givenAway = e.shelf.givenAway || lasting
	}
	return entries, lasting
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
	e.shelf.used = now
	return e
}

// Decode lends a piece to a guest who could not Borrow it. The stored bytes must hash to name.
func (s *Set) Decode(name piece.Name, stored []byte) (Loan, error) {
	s.turns.decoding <- struct{}{}
	defer func() { <-s.turns.decoding }()
	loan, err := s.admit(name, stored, piece.Demand)
	if err == nil && loan.shelf == nil {
		var ok bool
		loan, ok = s.Borrow(name)
		if !ok {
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
	if s.unchecked.Load() >= shelvesPerCheck {
		s.HeedLimit()
	}
	e := s.place(name, size, urgency)
	if e == nil {
		return Loan{}, nil
	}
	defer e.decoding.Unlock()
	loan := Loan{Plain: e.plain, shelf: e.shelf}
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
	if s.pieces[name.Key()] != nil || !s.mayDecode(size, urgency, now) {
		return nil
	}
	expected, _ := s.expected.Get(name.Key())
	t := expected.tenure()
	if !s.arena.fits(size, t) && !s.startShelf(t, now) {
		return nil
	}
	e := &entry{name: name}
	e.decoding.Lock()
	s.arena.current[t].add(e, size, now)
	s.expected.Set(name.Key(), expectation{forLater: expected.forLater, decoded: true})
	s.pieces[name.Key()] = e
	s.stats.Decoded += int64(size)
	if urgency == piece.Demand {
		s.stats.Late += int64(size)
	}
	return e
}
