package diskfile

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// place is the folder at which one share is mounted. It has two locks, which are bytes of one file beside it, and end with their
// process. Each holder shares the one, and whoever mounts, joins or leaves takes the other.
type place struct {
	folder, name string
	locks        *os.File
}

const locksName = "locks"

// usualFolder heeds neither TMPDIR, which a runner may make for one job and delete after it, nor XDG_RUNTIME_DIR, which ends with a login.
// Root's is where no other user can take its name first.
func usualFolder() string {
	if os.Geteuid() == 0 {
		return "/run/swarmboot-shares"
	}
	return fmt.Sprint("/tmp/swarmboot-shares-", os.Geteuid())
}

func openPlace(folder, name string) (*place, error) {
	if err := os.Mkdir(folder, 0o711); err == nil {
		_ = os.Chmod(folder, 0o711) // past the umask; only another owner of the files needs it
	} else if !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	var info syscall.Stat_t
	if err := syscall.Lstat(folder, &info); err != nil || int(info.Uid) != os.Geteuid() || info.Mode&(syscall.S_IFMT|0o022) != syscall.S_IFDIR {
		return nil, fmt.Errorf("%s must be a folder to which only you can write: remove it", folder)
	}
	path, err := Resolve(filepath.Join(folder, locksName))
	if err != nil {
		return nil, err
	}
	locks, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	_ = unix.Flock(int(locks.Fd()), unix.LOCK_SH|unix.LOCK_NB) // only so that systemd-tmpfiles spares the file
	return &place{filepath.Dir(path), name, locks}, nil
}

func (p *place) path() string { return filepath.Join(p.folder, p.name) }

// The places of the two locks, after the share's own offset.
const changing, holding = 0, 1

func (p *place) lock(which int64, command int, kind int16) (found int16, _ error) {
	hash := fnv.New64a()
	hash.Write([]byte(p.name))
	lock := unix.Flock_t{Type: kind, Start: int64(hash.Sum64()>>3)*2 + which, Len: 1}
	err := unix.FcntlFlock(p.locks.Fd(), command, &lock)
	return lock.Type, err
}

// change calls do while nobody else mounts, joins or leaves. The wait outlasts another's wait for the node.
func (p *place) change(ctx context.Context, do func() error) error {
	ctx, cancel := context.WithTimeout(ctx, 2*nodeapi.Timeout)
	defer cancel()
	for {
		_, err := p.lock(changing, unix.F_OFD_SETLK, unix.F_WRLCK)
		if err == nil {
			defer p.lock(changing, unix.F_OFD_SETLK, unix.F_UNLCK) //nolint:errcheck // it also ends with the file
			return do()
		} else if !errors.Is(err, unix.EAGAIN) || !retry.Sleep(ctx, lookEvery/5) {
			return retry.Later(fmt.Errorf("locking %s: %w", p.path(), err))
		}
	}
}

func (p *place) hold() error {
	_, err := p.lock(holding, unix.F_OFD_SETLK, unix.F_RDLCK)
	return err
}

func (p *place) letGo() { _, _ = p.lock(holding, unix.F_OFD_SETLK, unix.F_UNLCK) } // it also ends with the file

// isHeld reports whether there is another holder. In doubt, there is.
func (p *place) isHeld() bool {
	found, err := p.lock(holding, unix.F_OFD_GETLK, unix.F_WRLCK)
	return err != nil || found != unix.F_UNLCK
}

// source names the share that is mounted here, or is "". It never waits for the node.
func (p *place) source() (source string) {
	all, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter("fuse." + shareSystem)) // a mount on top of another only wastes memory
	for _, mount := range all {
		if mount.Mountpoint == p.path() {
			source = mount.Source
		}
	}
	return source
}

// clear needs the lock for changes.
func (p *place) clear() error {
	if p.source() != "" {
		if err := unmount(p.path()); err != nil {
			return err
		}
	}
	return syscall.Rmdir(p.path())
}

func (p *place) close() {
	p.letGo() // a child that is being started may share the descriptor
	p.locks.Close()
}

// clearDead takes away the shares whose holders were all killed, once the node has given them up. It may wait for a node that is paused.
func clearDead(folder string) {
	entries, _ := os.ReadDir(folder) // the next holder tries again
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		p, err := openPlace(folder, entry.Name())
		if err != nil {
			return
		}
		if !p.isHeld() { // Reading the table of mounts for each live share would cost every job the square of their number.
			if source := p.source(); p.isDead(source) {
				p.clearIfStill(source)
			}
		}
		p.close()
	}
}

// isDead gives a bare folder a day. It may be a mount point in another namespace, from which its removal would take the mount.
func (p *place) isDead(source string) bool {
	if source == "" {
		info, err := os.Lstat(p.path())
		return err == nil && time.Since(info.ModTime()) > 24*time.Hour
	}
	return errors.Is(syscall.Statfs(p.path(), new(syscall.Statfs_t)), syscall.ENOTCONN)
}

func (p *place) clearIfStill(source string) {
	ctx, cancel := context.WithTimeout(context.Background(), 0) // a place that is changing is not dead
	defer cancel()
	_ = p.change(ctx, func() error { // the next holder tries again
		if p.isHeld() || p.source() != source {
			return nil
		}
		return p.clear()
	})
}

// claim reports whether no other holder of this share has claimed a name. The claim lasts until close.
func (p *place) claim(name string) bool {
	_, err := (&place{name: p.name + "/" + name, locks: p.locks}).lock(holding, unix.F_OFD_SETLK, unix.F_WRLCK)
	return !errors.Is(err, unix.EAGAIN)
}
