package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"

	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/vfs"
)

const (
	packPattern     = `^[0-9a-f]{16}-[0-9a-z]+\.pack$`
	runPattern      = `^[a-z2-7]{16}\` + runSuffix
	keepPattern     = `^[a-z2-7]{16}\` + keepSuffix + `$`
	questionPattern = `^[a-z2-7]{16}\` + questionSuffix + `$`
)

// A store's folder may have other uses, so only a file whose name has the store's own form is ever deleted.
var (
	ownPack         = lazy.Regexp(packPattern)
	ownStaged       = lazy.Regexp(packPattern + `|^[a-z2-7]{16}\.json(\.partial)?$|` + keepPattern + `|` + questionPattern)
	ownKeep         = lazy.Regexp(keepPattern)
	ownQuestion     = lazy.Regexp(questionPattern)
	ownRun          = lazy.Regexp(runPattern + `$`)
	ownRunOrPartial = lazy.Regexp(runPattern + `(\.partial)?$`)
	ownSection      = lazy.Regexp(`^[0-9a-f]{32}\` + sectionSuffix + `$`)
	ownReserve      = lazy.Regexp(`^[a-z2-7]{16}$`)
)

// listOwn is list without the names of other forms.
func (s *Store) listOwn(folder string, form *regexp.Regexp) ([]string, error) {
	names, err := s.list(folder)
	return slices.DeleteFunc(names, func(name string) bool { return !form.MatchString(name) }), err
}

// inheriting is the machine's file system, on which what is made belongs to the owner of its folder and can be read by all
// who can enter that. So an origin can use what another user publishes, whatever that one's umask.
type inheriting struct{ vfs.FS }

func (d inheriting) OpenFile(path string, flag int, perm fs.FileMode) (vfs.File, error) {
	if flag&os.O_CREATE == 0 {
		return d.FS.OpenFile(path, flag, perm)
	}
	file, err := d.FS.OpenFile(path, flag|syscall.O_NOFOLLOW, perm)
	if made, ok := file.(owned); ok {
		inherit(made, path, perm&^0o022, 0)
	}
	return file, err
}

// MkdirAll leaves alone a folder that exists.
func (d inheriting) MkdirAll(path string, perm fs.FileMode) error {
	_, absent := d.Stat(path)
	if err := d.FS.MkdirAll(path, perm); err != nil || absent == nil {
		return err
	}
	made, err := os.OpenFile(path, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	inherit(made, path, perm&^0o022, perm&0o020|fs.ModeSetgid)
	return made.Close()
}

type owned interface {
	Chown(uid, gid int) error
	Chmod(fs.FileMode) error
}

// inherit also passes on some bits of the folder's mode. Only root can give a file away, and some file systems have no owners or modes.
func inherit(made owned, path string, mode, passed fs.FileMode) {
	folder, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return
	}
	owner := folder.Sys().(*syscall.Stat_t)
	_ = made.Chown(-1, int(owner.Gid))
	_ = made.Chmod(mode | folder.Mode()&passed)
	_ = made.Chown(int(owner.Uid), -1)
}
