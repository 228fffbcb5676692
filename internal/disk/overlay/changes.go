package overlay

import (
	"errors"
	"strconv"
)

var errFound = errors.New("found an extent")

// Changed reports whether the guest has written or zeroed any of a range.
func (d *Disk) Changed(off, length int64) (bool, error) {
	err := d.walk(off, off+length, func(extent) error { return errFound })
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// Revision differs after every write that a read could see, and after every Open.
func (d *Disk) Revision() string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return strconv.FormatUint(d.revision, 16)
}
