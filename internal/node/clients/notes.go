package clients

import "time"

// noteTimeout is how long after a change those who only look wait for the folder to have it.
const noteTimeout = 250 * time.Millisecond

// note changes the folder, after all earlier changes. It needs s.mu.
func (s *Set) note(change func()) {
	earlier, done := s.noted, make(chan struct{})
	s.noted, s.notedAt = done, time.Now()
	go func() {
		defer close(done)
		<-earlier
		change()
	}()
}

func (s *Set) unlockAndAwaitNotes() {
	noted := s.noted
	s.mu.Unlock()
	<-noted
}

func (s *Set) unlockPromptly() {
	noted, left := s.noted, noteTimeout-time.Since(s.notedAt)
	s.mu.Unlock()
	select {
	case <-noted:
	case <-time.After(left):
	}
}
