package resident

import (
	"slices"

	"swarmboot/internal/image/piece"
)

const (
	maxExpected = 64 << 10 // pieces: about six different boots
	loaders     = 2        // so that one can decode while the other waits for the disk
)

// expectation is what is known of a piece that the set lacks.
type expectation struct {
	soon     bool // a guest is about to read it
	forLater bool // later boots will read it
	decoded  bool // the set has had it before
}

// urgency reports false for a piece that is not worth decoding ahead.
func (e expectation) urgency() (piece.Urgency, bool) {
	if e.soon {
		return piece.Soon, true
	}
	return piece.Bulk, e.forLater
}

func (e expectation) tenure() tenure {
	if e.forLater || e.decoded && !e.soon {
		return kept
	}
	return onProbation
}

// Expect says that guests will probably read these pieces, in this order. Each is decoded when it arrives or,
// if the cache has it, in the background. A piece that is wanted Soon takes the place of others,
// unless the set thrashes. Bulk is for later boots: such pieces need room, and are then kept.
// It returns the pieces that have yet to arrive.
func (s *Set) Expect(refs []piece.Ref, urgency piece.Urgency) (missing []piece.Ref) {
	var cached []piece.Name
	for batch := range slices.Chunk(refs, 128) { // guests get the lock in between
		missing = s.markExpected(missing, batch, urgency)
	}
	missing = slices.DeleteFunc(missing, func(ref piece.Ref) bool {
		has := s.config.Has(ref.Name)
		if has {
			cached = append(cached, ref.Name)
		}
		return has
	})
	if len(cached) > 0 {
		s.enqueue(cached, urgency)
	}
	return missing
}

// markExpected appends the pieces that the set lacks.
func (s *Set) markExpected(absent, refs []piece.Ref, urgency piece.Urgency) []piece.Ref {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range refs {
		if e := s.use(refs[i].Name, now); e == nil {
			s.expect(refs[i].Name, urgency)
			absent = append(absent, refs[i])
		} else if urgency > piece.Soon {
			e.shelf.tenure = kept
		}
	}
	return absent
}

// expect needs s.mu.
func (s *Set) expect(name piece.Name, urgency piece.Urgency) {
	expected, _ := s.expected.Get(name.Key())
	if urgency <= piece.Soon {
		expected.soon = true
	} else {
		expected.forLater = true
	}
	s.expected.Set(name.Key(), expected)
}

func (s *Set) enqueue(names []piece.Name, urgency piece.Urgency) {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := &s.later
	if urgency <= piece.Soon {
		queue = &s.soon
	}
	*queue = append(*queue, names...)
	*queue = (*queue)[max(0, len(*queue)-maxExpected):]
	s.wakeLoader()
}

// Arrived takes a piece that was just verified. If it is expected, it is decoded now, while the processor has it at hand.
func (s *Set) Arrived(name piece.Name, stored []byte) {
	s.mu.Lock()
	expected, _ := s.expected.Get(name.Key())
	s.mu.Unlock()
	if urgency, wanted := expected.urgency(); wanted && s.config.Affords(urgency) {
		s.decodeAhead(name, stored, urgency)
	}
}

// decodeAhead leaves a malformed piece for the guest that reads it to report.
func (s *Set) decodeAhead(name piece.Name, stored []byte, urgency piece.Urgency) {
	loan, _ := s.admit(name, stored, urgency)
	loan.Return()
}

func (s *Set) wakeLoader() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// load decodes expected pieces from the cache.
func (s *Set) load() {
	var buf []byte
	for {
		select {
		case <-s.stop:
			return
		case <-s.wake:
		}
		for s.hasQueued() && s.config.Affords(piece.Soon) {
			name, urgency, ok := s.nextToLoad(s.config.Affords(piece.Bulk))
			if !ok {
				break
			}
			if buf == nil {
				buf = make([]byte, piece.MaxStored)
			}
			if stored, ok := s.config.Read(name, buf); ok {
				s.decodeAhead(name, stored, urgency)
			}
		}
	}
}

func (s *Set) hasQueued() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.soon)+len(s.later) > 0
}

func (s *Set) nextToLoad(bulkToo bool) (piece.Name, piece.Urgency, bool) {
	now := s.now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && (bulkToo || len(s.soon) > 0) {
		queue, urgency := &s.soon, piece.Soon
		if len(s.soon) == 0 {
			queue, urgency = &s.later, piece.Bulk
		}
		if len(*queue) == 0 {
			s.soon, s.later = nil, nil
			break
		}
		name := (*queue)[0]
		lacked := s.pieces[name.Key()] == nil
		if lacked && !s.mayDecode(piece.MaxPlain, urgency, now) {
			*queue = nil // the set is full
			break
		}
		*queue = (*queue)[1:]
		if lacked {
			return name, urgency, true
		}
	}
	return piece.Name{}, 0, false
}
