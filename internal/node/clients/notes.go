package clients

import "time"

// The folder follows the set in order, and outside its lock, so that a hung disk holds up only those who change the set.

// notePatience is how long after a change those who only look wait for the folder to have it.
const notePatience = 250 * time.Millisecond

// note changes the folder, after all earlier changes. It needs s.mu.
func (s *Set) note(change func(marker), m marker) {
	earlier, done := s.noted, make(chan struct{})
	s.noted, s.notedAt = done, time.Now()
	go func() {
		defer close(done)
		<-earlier
		change(m)
	}()
}

func (s *Set) unlockAndAwaitNotes() {
	noted := s.noted
	s.mu.Unlock()
	<-noted
}

func (s *Set) unlockPromptly() {
	noted, left := s.noted, notePatience-time.Since(s.notedAt)
	s.mu.Unlock()
	select {
	case <-noted:
	case <-time.After(left):
	}
}
