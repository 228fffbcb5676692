package records

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/process"
)

const (
	stampName    = "stamp v1 %d %d %d %s" // its birth, when it was named, and the fence's ticks and boot
	newStamp     = "stamp.new"
	unknownBirth = 0
	stampNumbers = 3 // the boot is empty if it is hidden
)

// Stamp tells an overlay's folder from a copy of it. It is an empty file that is named for its own time of birth, which no copy keeps.
// It gets a new name whenever the node starts or stops, so a restore must make it anew, even if it overwrites files in place.
// A change of owner, mode or mounting leaves it true. So does a snapshot of the file system, which therefore goes unnoticed.
type Stamp struct {
	Copied bool
	// Fence is when a copy of unknown age was first served, if that was since the host started.
	Fence process.Moment

	dir    string
	own    string
	copies []string
}

// FindStamp reads the stamp of an overlay's folder. One that has none does not count as a copy, since 0.5.0 made none.
func FindStamp(dir string) (*Stamp, error) {
	s := &Stamp{dir: dir}
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		var born, named int64
		var fence process.Moment
		if fields, _ := fmt.Sscanf(entry.Name(), stampName, &born, &named, &fence.Ticks, &fence.Boot); fields < stampNumbers {
			continue
		}
		s.RaiseFence(fence)
		birth, err := birthOf(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, err
		}
		if s.own == "" && (birth == born || birth == unknownBirth || born == unknownBirth) {
			s.own = entry.Name()
		} else {
			s.Copied, s.copies = true, append(s.copies, entry.Name())
		}
	}
	return s, nil
}

// RaiseFence moves the fence up to a moment of this boot. Renew saves it.
func (s *Stamp) RaiseFence(to process.Moment) {
	if to.Boot != "" && to.Boot == process.Boot() && to.Ticks > s.Fence.Ticks {
		s.Fence = to
	}
}

// Renew leaves the folder with one true stamp, under a new name. It syncs nothing, since no guest outlives a power loss.
func (s *Stamp) Renew() error {
	if s.own == "" {
		if err := os.WriteFile(filepath.Join(s.dir, newStamp), nil, 0o600); err != nil {
			return err
		}
		s.own = newStamp
	}
	birth, err := birthOf(filepath.Join(s.dir, s.own))
	if err != nil {
		return err
	}
	name := fmt.Sprintf(stampName, birth, time.Now().UnixNano(), s.Fence.Ticks, process.Boot())
	if err := os.Rename(filepath.Join(s.dir, s.own), filepath.Join(s.dir, name)); err != nil {
		return err
	}
	for _, copied := range s.copies {
		err = errors.Join(err, os.Remove(filepath.Join(s.dir, copied)))
	}
	s.own, s.copies = name, nil
	return err
}

// birthOf is in nanoseconds. It is unknownBirth if the file system keeps none, or a sandbox forbids asking.
func birthOf(path string) (int64, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat)
	switch {
	case errors.Is(err, unix.ENOSYS), errors.Is(err, unix.EPERM), err == nil && stat.Mask&unix.STATX_BTIME == 0:
		return unknownBirth, nil
	case err != nil:
		return 0, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano(), nil
}
