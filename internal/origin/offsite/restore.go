package offsite

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/vfs"
)

// Restored describes a store that has been fetched.
type Restored struct {
	offline.BackedUp
	Backup Backup `json:"backup"`
	// Later counts the backups after it, which are not whole unless one was chosen.
	Later int `json:"later"`
}

// Restore makes an empty folder the copy that offline.BackUp would have made, and checks it. The backup is the last whole one, unless
// id names another. No origin starts on the folder meanwhile, and a repeat goes on where the last call stopped.
func Restore(ctx context.Context, folder *bucket.Folder, id, dir string) (Restored, error) {
	done, err := restore(ctx, folder, id, dir)
	return done, offline.Interrupted(ctx, "restore", err)
}

const chooseAdvice = "`swarmboot restore --list` shows the backups, and --id chooses one"

func restore(ctx context.Context, folder *bucket.Folder, id, dir string) (done Restored, err error) {
	done.Backup, done.Later, err = choose(ctx, folder, id)
	if err != nil {
		return done, err
	}
	m, err := readManifest(ctx, folder, done.Backup.Object)
	if errors.Is(err, errDamaged) {
		return done, fmt.Errorf("%w: %s", err, chooseAdvice)
	} else if err != nil {
		return done, err
	}
	objects, err := listObjects(ctx, folder)
	if err != nil {
		return done, err
	}
	release, err := beginRestore(dir, m)
	if err != nil {
		return done, err
	}
	defer release()
	r := restorer{folder: folder, dir: dir, copies: map[string][]string{}}
	for _, object := range objects {
		r.copies[stemOf(object.Name)] = append(r.copies[stemOf(object.Name)], object.Name)
	}
	if err := inParallel(ctx, len(m.Files), func(ctx context.Context, i int) error { return r.place(ctx, m.Files[i]) }); err != nil {
		return done, err
	} else if err := syncAll(dir); err != nil {
		return done, err
	}
	var flaws error
	done.BackedUp, flaws, err = offline.CheckCopy(ctx, dir)
	if err != nil {
		return done, err
	}
	done.Out, done.Copied, done.Reused = dir, r.copied.Load(), r.reused.Load()
	if err := errors.Join(os.Remove(filepath.Join(dir, offline.RestoringFile)), vfs.OS.SyncDir(dir)); err != nil || flaws == nil {
		return done, err
	}
	return done, fmt.Errorf("%s has what is left of the backup %s, which is not whole: %w. To try another, empty the folder: %s", dir, done.Backup.ID, flaws, chooseAdvice)
}

func choose(ctx context.Context, folder *bucket.Folder, id string) (_ Backup, later int, _ error) {
	backups, err := List(ctx, folder)
	for i, b := range slices.Backward(backups) {
		if b.ID == id || id == "" && b.Whole {
			return b, len(backups) - 1 - i, nil
		}
	}
	switch {
	case err != nil:
		return Backup{}, 0, err
	case len(backups) == 0:
		return Backup{}, 0, fmt.Errorf("%s has no backup", folder)
	case id == "":
		return Backup{}, 0, fmt.Errorf("%s has no whole backup: %s", folder, chooseAdvice)
	}
	return Backup{}, 0, fmt.Errorf("%s has no backup %.60q: %s", folder, id, chooseAdvice)
}

// beginRestore claims and marks a folder. Of an earlier try, which may have been of another backup, it leaves only this backup's packs.
func beginRestore(dir string, m manifest) (release func(), err error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return e.Name() == "lost+found" })
	if len(entries) > 0 && offline.CheckNotRestoring(vfs.OS, dir) == nil {
		return nil, fmt.Errorf("%s is not empty, and a restore overwrites nothing: stop its origin and move its content away, or name another folder", dir)
	} else if store.Claimed(vfs.OS, dir) {
		return nil, fmt.Errorf("%s is in use by another restore, or by an origin", dir)
	}
	release, err = store.Claim(vfs.OS, dir)
	if err != nil {
		return nil, err
	}
	err = errors.Join(os.WriteFile(filepath.Join(dir, offline.RestoringFile), nil, 0o644), vfs.OS.SyncDir(dir))
	wanted := map[string]bool{offline.RestoringFile: true}
	for _, f := range m.Files {
		wanted[f.Path] = f.isPack()
	}
	for _, folder := range storeFolders {
		err = errors.Join(err, os.MkdirAll(filepath.Join(dir, folder), 0o777))
	}
	for _, pattern := range []string{"*.json", "images/*", "removed/*", "profiles/*", "checked/*", "packs/*"} {
		left, _ := fs.Glob(os.DirFS(dir), pattern) // the pattern is well formed
		for _, name := range left {
			if !wanted[name] {
				err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
			}
		}
	}
	if err != nil {
		release()
	}
	return release, err
}

type restorer struct {
	folder         *bucket.Folder
	dir            string
	copies         map[string][]string // the objects with each stem
	copied, reused atomic.Int64
}

// place writes one file. If the bucket has no sound copy, a damaged one may still have every piece that is needed, and the check will tell.
func (r *restorer) place(ctx context.Context, f file) (err error) {
	name := filepath.Join(r.dir, f.Path)
	if err := os.MkdirAll(filepath.Dir(name), 0o777); err != nil {
		return err
	}
	to, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, to.Close()) }()
	_ = to.Chmod(f.Mode.Perm() | 0o600) // some file systems have no modes
	if f.Object == "" {
		r.copied.Add(f.Size)
		_, err := to.Write(f.Data)
		return err
	}
	hash := sha256.New()
	if _, err := io.Copy(hash, to); err == nil && stemFor(hash.Sum(nil)) == stemOf(f.Object) {
		r.reused.Add(f.Size)
		return nil
	}
	var longest int64
	for _, object := range slices.Repeat(r.copies[stemOf(f.Object)], readTries) {
		copied, sound, err := fetch(ctx, r.folder, io.NewOffsetWriter(to, 0), object, f.Size)
		longest = max(longest, copied)
		if err != nil {
			return err
		} else if sound {
			break
		}
	}
	r.copied.Add(longest)
	return to.Truncate(longest)
}

// syncAll makes a folder's content durable, and gives it the folder's owner, so that an origin can use what root has restored.
func syncAll(dir string) error {
	top, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer top.Close()
	info, err := top.Stat()
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, _ error) error { // some file systems have no owners or modes
		if name == "lost+found" {
			return fs.SkipDir
		}
		_ = os.Lchown(filepath.Join(dir, name), int(owner.Uid), int(owner.Gid))
		if entry != nil && entry.IsDir() { // A group that may publish into the folder may then do so.
			_ = os.Chmod(filepath.Join(dir, name), info.Mode())
		}
		return nil
	})
	return os.NewSyscallError("syncfs", unix.Syncfs(int(top.Fd())))
}
