package clients

import (
	"errors"
	"io/fs"
	"time"
)

// DoubtDelay is how long a disk in doubt counts as used, before its time to live starts.
const DoubtDelay = 7 * 24 * time.Hour

// doubtSuffix follows the folder's name in that of the note of doubt, an empty file whose time is when the doubt began.
const doubtSuffix = ".doubt"

// Past is what the node knows of the time before it loads a set.
type Past uint8

// The pasts.
const (
	Noted        Past = iota // every client got its marker
	MaybeUnnoted             // a client may have had none
	Rebooted                 // the host has restarted, so no client is left
)

// doubt says why a disk may have clients that the set cannot list. Its zero value is certainty.
type doubt struct {
	since  time.Time
	unseen []marker // of other PID namespaces; they stay in the folder, in case the node goes back there
	writer bool     // one of those clients may have written
}

// InDoubt reports whether the disk may have a client that List lacks.
func (s *Set) InDoubt() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.doubt.since.IsZero()
}

// MayHaveUnseenWriter reports whether such a client may count on writes that it has made.
func (s *Set) MayHaveUnseenWriter() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.doubt.writer
}

// endDoubt needs s.mu.
func (s *Set) endDoubt() {
	if s.doubt.since.IsZero() {
		return
	}
	for _, m := range s.doubt.unseen {
		s.note(func() { s.folder.remove(m.name()) })
	}
	s.note(s.folder.dropDoubt)
	s.doubt = doubt{}
}

// loadDoubt brings the note of doubt up to date with the past, and returns when the doubt began, or the zero time.
func (f *folder) loadDoubt(past Past) time.Time {
	if past == Rebooted {
		f.dropDoubt()
		return time.Time{}
	}
	f.mu.Lock()
	defer f.unlock()
	if past == MaybeUnnoted {
		f.owesDoubt = true // the node makes its sockets first, in case the host is short of inodes
		return time.Now()
	}
	return f.timeOf(f.dir + doubtSuffix)
}

func (f *folder) dropDoubt() {
	f.mu.Lock()
	defer f.unlock()
	f.owesDoubt = false
	if _, err := f.disk.Stat(f.dir + doubtSuffix); !errors.Is(err, fs.ErrNotExist) {
		f.warn(f.disk.Remove(f.dir + doubtSuffix))
	}
}
