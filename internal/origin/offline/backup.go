package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/raftlog"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const profilesDir = "profiles"

// BackedUp describes a backup.
type BackedUp struct {
	Out    string `json:"out"`
	Images int    `json:"images"` // that are not removed
	Copied int64  `json:"copied_bytes"`
	Reused int64  `json:"reused_bytes"`
	Excused
	// Kept lists the earlier attempts that have something which this backup lacks.
	Kept []string `json:"kept,omitempty"`
}

func copyIn(dir string) Folder { return Folder{FS: vfs.OS, Dir: dir, isCopy: true} }

// BackUp copies a store, whose origin may be busy, to the new folder out. That is then a store with the catalogue of one moment,
// and every image in that catalogue whole. It has all that the farm had confirmed before the call, unless ask is nil.
// It shares packs with the earlier backup reuse, which may be "" and is not changed.
func BackUp(ctx context.Context, dir, out, reuse string, ask AskFarm) (BackedUp, error) {
	done, err := backUp(ctx, dir, filepath.Clean(out), reuse, ask)
	return done, Interrupted(ctx, "backup", err)
}

// Interrupted replaces the error of some work whose context has ended.
func Interrupted(ctx context.Context, work string, err error) error {
	if err != nil && ctx.Err() != nil {
		return retry.Later(fmt.Errorf("the %s was interrupted: run it again", work))
	}
	return err
}

func backUp(ctx context.Context, dir, out, reuse string, ask AskFarm) (BackedUp, error) {
	if err := checkFolders(dir, out, reuse); err != nil {
		return BackedUp{}, err
	}
	tried, err := claimAttempts(out, dir, reuse)
	if err != nil {
		return BackedUp{}, err
	}
	defer tried.release()
	backup := store.NewBackup(dir, tried.work, append([]string{reuse}, tried.earlier...)...)
	done, flaws, err := Copy(ctx, backup, dir, tried.work, ask)
	if err != nil {
		return BackedUp{}, err
	} else if flaws != nil {
		folder, err := tried.keepFailed(ctx)
		return BackedUp{}, retry.Later(errors.Join(fmt.Errorf("the copy is not whole, and what could be saved is in %s: %w", folder, flaws), err))
	}
	tried.prune(ctx)
	if err := os.Rename(tried.work, out); err != nil {
		return BackedUp{}, err
	}
	done.Out, done.Kept = out, tried.earlier
	return done, vfs.OS.SyncDir(filepath.Dir(out))
}

// Copy takes a backup from one folder into another and checks it, wherever its packs go. Its flaws are what a restored farm would lack.
func Copy(ctx context.Context, backup *store.Backup, dir, to string, ask AskFarm) (done BackedUp, flaws, err error) {
	began, work := time.Now().UTC(), copyIn(to)
	moment, unconfirmed := Folder{FS: vfs.OS, Dir: dir}.awaitMoment(ctx, ask) // a copy is worth having even so
	if err := work.copyFrom(ctx, backup, dir, began); err != nil {
		return done, nil, errors.Join(err, os.RemoveAll(to)) // It is of no use, and may have filled the disk.
	}
	done, flaws, err = work.checkWhole(ctx, backup.OpenCopy)
	if errors.Is(flaws, store.ErrIncomplete) && backup.MayUnshare() {
		err = backup.Unshare(ctx)
		if err == nil {
			done, flaws, err = work.checkWhole(ctx, backup.OpenCopy)
		}
	}
	done.Copied, done.Reused = backup.Copied.Load(), backup.Reused.Load()
	return done, errors.Join(flaws, unconfirmed, work.checkReached(moment)), err
}

// CheckCopy is Copy's check, for a backup that has been fetched into a folder.
func CheckCopy(ctx context.Context, dir string) (done BackedUp, flaws, err error) {
	return copyIn(dir).checkWhole(ctx, func() (*store.Store, error) { return store.Open(vfs.OS, dir) })
}

// copyFrom fills the folder. What is damaged in the store is copied as it is, and the check tells of it.
func (f Folder) copyFrom(ctx context.Context, backup *store.Backup, dir string, began time.Time) error {
	err := backup.Take(ctx, func() error {
		if err := backup.CopyFiles(ctx, "", ".json"); err != nil {
			return err
		}
		err := raftlog.BackUpLog(vfs.OS, dir, f.Dir, catalog.New(time.Now), began) // its two files may just have been caught at different ages
		if errors.Is(err, statefile.ErrDamaged) || errors.Is(err, syscall.EIO) {
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	path := filepath.Join(f.Dir, BackupFile)
	record, _ := statefile.Read[BackupRecord](f.FS, path, BackupVersion) // a copy of a backup is as old as that
	record.Taken = cmp.Or(record.Taken, began)
	record.Revocations, _ = f.revocations()
	return errors.Join(statefile.WriteWithMode(f.FS, path, BackupVersion, record, 0o644), copyProfiles(ctx, backup, dir), f.copyAccess(dir))
}

// copyAccess lets a group that may publish into the store do so in a restored one. The backup's own folder stays closed to it.
func (f Folder) copyAccess(dir string) error {
	entries, err := os.ReadDir(f.Dir)
	for _, entry := range entries {
		path := filepath.Join(f.Dir, entry.Name())
		if original, err := os.Stat(filepath.Join(dir, entry.Name())); err == nil { // some file systems have no owners or modes
			_ = os.Chown(path, -1, int(original.Sys().(*syscall.Stat_t).Gid))
			_ = os.Chmod(path, original.Mode()|0o600)
		}
	}
	return err
}

func checkFolders(dir, out, reuse string) error {
	if _, err := os.Lstat(out); err == nil {
		return fmt.Errorf("%s exists, and a backup is never overwritten: name a new folder, and give the last backup as --reuse", out)
	} else if _, err := os.Stat(filepath.Dir(out)); err != nil { // as when the backups' disk is not mounted
		return err
	} else if isWithin(filepath.Dir(out), dir) {
		return fmt.Errorf("%s is inside the store, so it would be lost with it: name a folder elsewhere", out)
	} else if sameFolder(reuse, dir) {
		return errors.New("--reuse is the store itself, so no pack would be copied: give an earlier backup, or leave it out")
	} else if err := CheckSource(dir); err != nil || reuse == "" {
		return err
	}
	return store.CheckExists(vfs.OS, reuse)
}

// CheckSource fails unless a folder can be backed up.
func CheckSource(dir string) error {
	if catalog.IsWitness(vfs.OS, dir) {
		return fmt.Errorf("%s is a witness's folder, which has no images: back up an origin's store", dir)
	}
	return cmp.Or(CheckNotRestoring(vfs.OS, dir), store.CheckExists(vfs.OS, dir))
}

// RestoringFile marks a folder that has only a part of a backup.
const RestoringFile = "restore.incomplete"

// CheckNotRestoring fails for such a folder, which could pass for a store that has fewer images and no history.
func CheckNotRestoring(disk vfs.FS, dir string) error {
	if _, err := disk.Stat(filepath.Join(dir, RestoringFile)); err == nil {
		return fmt.Errorf("a restore into %s has not ended: run `swarmboot restore` again, or empty the folder", dir)
	}
	return nil
}

// sameFolder is false if either does not exist.
func sameFolder(one, other string) bool {
	a, _ := os.Stat(one)
	b, _ := os.Stat(other)
	return os.SameFile(a, b)
}

// isWithin reports whether a folder is top, or is below it. It climbs by "..", since a path's own parts may be links.
func isWithin(folder, top string) bool {
	if sameFolder(folder, top) {
		return true
	}
	parent := folder + "/.."
	_, err := os.Stat(parent)
	return err == nil && !sameFolder(folder, parent) && isWithin(parent, top)
}

// copyProfiles needs no particular moment, since each file stands alone and only saves time.
func copyProfiles(ctx context.Context, backup *store.Backup, dir string) error {
	images, err := os.ReadDir(filepath.Join(dir, profilesDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, image := range images {
		if err == nil && image.IsDir() {
			err = backup.CopyFiles(ctx, filepath.Join(profilesDir, image.Name()), "")
		}
	}
	return err
}

// checkWhole reads a copy from the device. Its flaws are what a restored origin would lack.
func (f Folder) checkWhole(ctx context.Context, open func() (*store.Store, error)) (done BackedUp, flaws, err error) {
	st, err := open()
	if err != nil {
		return done, nil, err
	}
	defer st.Close()
	found, err := f.Inspect(ctx, st)
	if err != nil {
		return done, nil, err
	}
	flaws, done.Excused = found.Files, found.Excused
	for _, image := range found.Unrecorded { // as when its name was bound a moment before the copy
		if err := st.Restore(image.Record); errors.Is(err, store.ErrTaken) {
			found.Damaged = append(found.Damaged, image)
		} else if err != nil {
			return done, nil, err
		}
	}
	if len(found.Damaged) > 0 {
		var names []string
		for _, image := range found.Damaged {
			names = append(names, image.Name)
		}
		flaws = errors.Join(flaws, fmt.Errorf("it has all but these images: %s, which are %w. If the origin is still copying them, try again. "+
			"Otherwise run `swarmboot verify` on the store", strings.Join(names, ", "), store.ErrIncomplete))
	}
	images, err := st.Images()
	s, _ := f.read() // Inspect has told of any failure
	s.settle()
	removed := s.Removed()
	done.Images = len(slices.DeleteFunc(images, func(r store.Record) bool { _, is := slices.BinarySearch(removed, r.Name); return is }))
	if flaws == nil && done.Images == 0 && s.Farm() == "" {
		flaws = errors.New("the store is empty, and of no farm yet: if its origin has still to catch up, try again, or back up another origin")
	}
	return done, flaws, err
}
