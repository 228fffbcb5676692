package clients

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// Seal is an empty file that exists only while none of a node's disks owes a marker. It lies in a file system in memory,
// which outlasts the node and does not fail with the data folder. A killed node's next run that finds it knows every client.
// If it is missing for any reason, the disks are in doubt.
type Seal struct {
	Path string // "" for a seal that is never made
	// Blemished, if set, reports whether the node knows of trouble that it has not saved. The file's mode says so.
	Blemished func() bool

	mu   sync.Mutex
	made bool
	mode fs.FileMode // 0 if unknown
}

// The modes of the seal, and of any file that stands in for it. A change of mode needs no room.
const (
	cleanMode     fs.FileMode = 0o600
	blemishedMode fs.FileMode = 0o400
)

// Mode is the mode that the seal should have now.
func (s *Seal) Mode() fs.FileMode {
	if s.Blemished != nil && s.Blemished() {
		return blemishedMode
	}
	return cleanMode
}

// Unblemished reports whether there is such a file, and it says that all trouble was saved.
func Unblemished(path string) bool {
	file, err := os.Lstat(path)
	return err == nil && file.Mode()&cleanMode == cleanMode
}

// Found reports whether an earlier run left the seal, and takes it over. Other users can write to its folder, so the owner counts.
func (s *Seal) Found() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var file syscall.Stat_t
	s.made = syscall.Lstat(s.Path, &file) == nil && int(file.Uid) == os.Geteuid() && file.Mode&syscall.S_IFMT == syscall.S_IFREG
	return s.made
}

// Follow makes the seal if no marker is owed, and otherwise breaks it. It asks under the seal's lock,
// so that it cannot undo a Break for a marker that it has not seen.
func (s *Seal) Follow(owed func() bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if owed() {
		return s.remove()
	}
	mode := s.Mode()
	switch {
	case s.Path == "", s.made && s.mode == mode:
		return nil
	case s.made:
		if err := os.Chmod(s.Path, mode); err != nil {
			return errors.Join(err, s.remove())
		}
		s.mode = mode
		return nil
	}
	file, err := os.OpenFile(s.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	s.made, s.mode = true, mode
	return file.Close()
}

// Break must succeed before a client is served whose marker is owed.
func (s *Seal) Break() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.remove()
}

// remove needs s.mu.
func (s *Seal) remove() error {
	if !s.made {
		return nil
	}
	if err := os.Remove(s.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.made = false
	return nil
}
