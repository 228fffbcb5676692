package resident

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/piece"
)

// New memory normally costs far less than decoding its contents again, and the set grows to its limit.
// But in a VM that hands free pages back, or when the kernel must compact to find huge pages, it can cost five times
// more. So the processor time of each new slab, past breakEven, is charged to a credit that decoding earns: slowly
// at first, and fast for a piece that has been evicted thrashing times, since that will probably go on. Two guests
// that boot in different orders often evict a piece two or three times, and then never read it again.
// Without credit the set is a small window that is reused, and that grows only on a processor that nobody needs.
const (
	breakEven    = 1600 * time.Microsecond // about what decoding a slab takes
	earnedPerMiB = 100 * time.Microsecond
	thrashPerMiB = 4 * time.Millisecond
	thrashing    = 4
	firstCredit  = 120 * time.Millisecond

	// staleAfter is how long a slab is safe from pieces that no guest is about to read.
	staleAfter = time.Minute
	tendEvery  = time.Second
	// The limit is asked for again whenever the set has grown by this many slabs, or filled as many.
	slabsPerCheck = 8
)

// hasRoom reports whether a piece that no guest is about to read can be kept until one does, without
// pushing out a piece that is in use. It needs s.mu.
func (s *Set) hasRoom(size int, now time.Duration) bool {
	mayGrow := s.arena.unbacked() != nil && s.memoryIsCheap()
	if mayGrow || s.arena.fits(size) && !s.crowded(now) {
		return true
	}
	oldest := s.arena.oldest()
	return oldest != nil && now-oldest.used > staleAfter
}

// memoryIsCheap needs s.mu.
func (s *Set) memoryIsCheap() bool { return s.arena.credit > firstCredit*3/4 }

// crowded reports whether pieces in use have lately been pushed out. It needs s.mu.
func (s *Set) crowded(now time.Duration) bool { return now-s.lastCrowded <= staleAfter }

// nextSlab chooses where to decode next. It is nil if all are pinned. It needs s.mu.
func (s *Set) nextSlab() *slab {
	oldest, unbacked := s.arena.oldest(), s.arena.unbacked()
	if oldest == nil || oldest.used != never && unbacked != nil && s.arena.credit > 0 {
		return unbacked
	}
	return oldest
}

// earn needs s.mu.
func (s *Set) earn(name piece.Name, size int) {
	rate := earnedPerMiB
	if evictions, _ := s.evictions.Get(name.Key()); evictions >= thrashing {
		rate = thrashPerMiB
	}
	s.arena.credit = min(s.arena.credit+time.Duration(size)*rate>>20, firstCredit)
}

// grow adds an empty slab, and returns what that cost. It needs s.mu, which it lets go of meanwhile.
func (s *Set) grow() (cost time.Duration) {
	fresh := s.arena.take()
	fresh.pins.Add(1)
	defer fresh.pins.Add(-1)
	check := len(s.arena.slabs)%slabsPerCheck == 1
	s.mu.Unlock()
	defer s.mu.Lock()
	if cost = s.populate(fresh.bytes); check {
		s.heedLimit()
	}
	return cost
}

// buy is grow, for someone who must wait for it. Whoever comes meanwhile waits for the same slab.
func (s *Set) buy() {
	if s.buying {
		s.bought.Wait()
		return
	}
	s.buying = true
	cost := s.grow()
	s.buying = false
	s.bought.Broadcast()
	s.arena.credit = min(s.arena.credit+breakEven-cost, firstCredit)
}

// renew swaps an empty slab's pages for new ones. It needs s.mu, which it lets go of meanwhile.
func (s *Set) renew(old *slab) {
	if s.arena.drop(old); s.arena.unbacked() != nil {
		s.buy()
	}
}

// populate backs address space with memory, and returns the processor time that took.
func populate(bytes []byte) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := threadTime()
	_ = unix.Madvise(bytes, unix.MADV_POPULATE_WRITE) // an old kernel does it at the first touch
	return threadTime() - before
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // always there on Linux
	return time.Duration(t.Nano())
}

// tend follows the limit, and has the loaders look again at what had no room.
func (s *Set) tend() {
	ticker := time.NewTicker(tendEvery)
	defer ticker.Stop()
	for {
		select {
		case <-s.stop:
			return
		case <-ticker.C:
		}
		if stats := s.Stats(); stats.Bytes > 0 || stats.Limit < s.config.Max {
			s.heedLimit()
			raise(s.slabUsed)
			s.wakeLoader()
		}
	}
}

func (s *Set) heedLimit() {
	if s.config.Limit != nil {
		s.shrink(min(s.config.Limit(s.Stats().Bytes), s.config.Max))
	}
}

// shrink sets the limit, gives back what is over it and not pinned, and returns what is left.
func (s *Set) shrink(limit int64) (held int64) {
	for more := true; more; { // guests get the lock between slabs
		s.mu.Lock()
		if more = false; !s.closed || limit == 0 {
			s.arena.limit = limit
		}
		if s.arena.held() > limit {
			if victim := s.arena.oldest(); victim != nil {
				s.evict(victim)
				s.arena.drop(victim)
				more = true
			}
		}
		held = s.arena.held()
		s.mu.Unlock()
	}
	return held
}
