package resident

import "time"

// readySlabs is how many empty slabs a spare processor keeps at hand.
const readySlabs = 4

// growAhead takes dear memory off everyone's path, while the machine has processors to spare.
func (s *Set) growAhead() {
	for {
		select {
		case <-s.stop:
			return
		case <-s.slabUsed:
		}
		if !s.makeSlabsReady() {
			select {
			case <-s.stop:
			case <-time.After(tendEvery):
			}
		}
	}
}

// makeSlabsReady reports false if the machine is too busy for that.
func (s *Set) makeSlabsReady() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for made := 0; s.lacksReadySlabs(); made++ {
		if made%slabsPerCheck == 0 && s.machineIsBusy() {
			return false
		}
		if s.lacksReadySlabs() {
			s.grow()
			s.wakeLoader()
		}
	}
	return true
}

// lacksReadySlabs needs s.mu.
func (s *Set) lacksReadySlabs() bool {
	return !s.closed && !s.memoryIsCheap() && s.arena.unbacked() != nil && s.arena.empty() < readySlabs
}

// machineIsBusy needs s.mu, which it lets go of meanwhile.
func (s *Set) machineIsBusy() bool {
	s.mu.Unlock()
	defer s.mu.Lock()
	return s.config.Busy == nil || s.config.Busy()
}
