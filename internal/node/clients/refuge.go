package clients

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"swarmboot/internal/platform/vfs"
)

// Debt says what has become of the markers that a disk's folder lacks. The numbers are stored.
type Debt uint8

// The debts, with the worst last.
const (
	NoDebt Debt = iota
	InRefuge
	OnlyInMemory
)

// refuge has a copy of the markers that are owed, in memory that lasts as long as their processes can.
// Its folder is there only while it has any, and may lie where every user can write.
type refuge struct {
	dir  string // "" if there is none
	held map[marker]bool
}

func (r *refuge) load() error {
	r.held = map[marker]bool{}
	if err := r.checkOwner(); err != nil {
		return err
	}
	markers, err := listMarkers(vfs.OS, r.dir)
	for _, m := range markers {
		r.held[m] = true
	}
	return err
}

func (r *refuge) checkOwner() error {
	var folder syscall.Stat_t
	if err := syscall.Lstat(r.dir, &folder); err != nil {
		return err
	}
	if int(folder.Uid) != os.Geteuid() || folder.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return fmt.Errorf("%s is not the node's own folder", r.dir)
	}
	return nil
}

// hold makes the refuge have just these markers. It adds before it removes, since the node may die in between.
func (r *refuge) hold(owed map[marker]bool) error {
	for m := range owed {
		if err := r.add(m); err != nil {
			return err
		}
	}
	for m := range r.held {
		if owed[m] {
			continue
		}
		delete(r.held, m)
		_ = os.Remove(filepath.Join(r.dir, m.name())) // one that stays errs on the side of use
		if len(r.held) == 0 {
			_ = os.Remove(r.dir)
		}
	}
	return nil
}

func (r *refuge) add(m marker) error {
	if r.dir == "" || r.held[m] {
		return nil
	}
	if err := os.Mkdir(r.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := r.checkOwner(); err != nil {
		return err
	}
	if err := create(vfs.OS, filepath.Join(r.dir, m.name())); err != nil {
		return err
	}
	r.held[m] = true
	return nil
}
