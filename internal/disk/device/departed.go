package device

import "sync"

// writers are the sessions of a device that may still change its disk.
type writers struct {
	mu  sync.RWMutex
	all map[*Session]*writer
}

type writer struct {
	pass     Pass
	presence func() Presence // is valid only under writers.mu
	drained  chan struct{}   // closed once it has no change left
}

// follow notes a session, or gives it a new test for whether its client has gone.
func (w *writers) follow(s *Session, presence func() Presence) {
	if s.ReadOnly() {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.all[s] == nil {
		w.all[s] = &writer{pass: s.pass, drained: make(chan struct{})}
	}
	w.all[s].presence = presence
}

// drop is for a session that has no change left. It can be repeated.
func (w *writers) drop(s *Session) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if dropped := w.all[s]; dropped != nil {
		close(dropped.drained)
		delete(w.all, s)
	}
}

// departed returns the others that s must wait for: those that are closed, and so wait for nobody, and the half-closed unless s has
// hung up too. It asks about s last, so no two wait for each other.
func (w *writers) departed(s *Session) (gone []*writer) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	own := w.all[s]
	for _, other := range w.all {
		if other == own {
			continue
		}
		if p := other.presence(); p == Closed || p == HalfClosed && own != nil && own.presence() == Connected {
			gone = append(gone, other)
		}
	}
	return gone
}

// DoneWriting says that the session's changes have all been made, and that it takes no more. Its reads may go on.
func (s *Session) DoneWriting() { s.writers.drop(s) }

// awaitDeparted comes before each change, which has passed Check. A client that gives up on a connection repeats its unanswered changes
// on another, and the first attempt at one must not land after later ones have been acknowledged.
func (s *Session) awaitDeparted() error {
	departed := s.writers.departed(s)
	if len(departed) == 0 {
		return nil
	}
	began := s.now()
	defer func() { s.config.OnTurn(s.now() - began) }()
	for _, other := range departed {
		if other.pass.Claim() != nil { // s has claimed the disk, so this only asks whether the other may write too
			continue
		}
		select {
		case <-other.drained:
		case <-s.ctx.Done(): // if its own client has gone too, nobody hears of the order
			return s.serving.Err()
		}
	}
	return nil
}
