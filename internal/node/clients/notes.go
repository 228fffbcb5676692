package clients

import "time"

// noteTimeout is how long after a change a caller that only reads the set waits for the folder to be up to date.
const noteTimeout = 250 * time.Millisecond

// note queues a change of the folder, which runs after all earlier ones and outside the lock. It needs s.mu.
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
