package beside

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/council"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const (
	// incompleteSuffix ends a backup's name until it has been checked.
	incompleteSuffix = ".incomplete"
	profilesDir      = "profiles"
	keysFile         = "keys.json"
)

// BackedUp describes a backup.
type BackedUp struct {
	Out    string `json:"out"`
	Images int    `json:"images"` // that are not removed
	Copied int64  `json:"copied_bytes"`
	Reused int64  `json:"reused_bytes"`
}

// BackUp copies a store, whose origin may be busy, to the new folder out. That is then a store with the catalogue of one moment,
// and every image in that catalogue whole. It shares packs with the earlier backup reuse, which may be "" and is not changed.
func BackUp(ctx context.Context, dir, out, reuse string) (BackedUp, error) {
	out = filepath.Clean(out)
	if err := checkFolders(dir, out, reuse); err != nil {
		return BackedUp{}, err
	}
	work := out + incompleteSuffix
	release, err := claimEmpty(work, dir, reuse)
	if err != nil {
		return BackedUp{}, err
	}
	defer release()
	backup := store.NewBackup(dir, work, reuse)
	err = backup.Take(ctx, func() error {
		if err := backup.CopyFiles(ctx, "", ".json"); err != nil {
			return err
		}
		return council.CopyLog(vfs.OS, dir, work) // its two files may just have been caught at different ages
	})
	if err == nil {
		err = copyProfiles(ctx, backup, dir)
	}
	if err != nil {
		return BackedUp{}, errors.Join(err, os.RemoveAll(work)) // It is of no use, and may have filled the disk.
	}
	images, err := Folder{FS: vfs.OS, Dir: work}.checkWhole(ctx)
	if err != nil {
		return BackedUp{}, err
	} else if err := os.Rename(work, out); err != nil {
		return BackedUp{}, err
	}
	return BackedUp{out, images, backup.Copied.Load(), backup.Reused.Load()}, vfs.OS.SyncDir(filepath.Dir(out))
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
	} else if err := store.CheckExists(vfs.OS, dir); err != nil || reuse == "" {
		return err
	}
	return store.CheckExists(vfs.OS, reuse)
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

// claimEmpty locks a folder, and deletes what an earlier attempt left in it. It refuses one that is among the sources, or is no store.
func claimEmpty(work string, sources ...string) (release func(), err error) {
	left, _ := os.ReadDir(work) // Claim reports a folder that cannot be read
	isWork := func(source string) bool { return sameFolder(source, work) }
	if len(left) > 0 && (store.CheckExists(vfs.OS, work) != nil || slices.ContainsFunc(sources, isWork)) || store.Claimed(vfs.OS, work) {
		return nil, fmt.Errorf("the backup would be made in %s, which is in use: give it another name", work)
	}
	release, err = store.Claim(vfs.OS, work)
	if err != nil {
		return nil, err
	}
	for _, entry := range left {
		if err := os.RemoveAll(filepath.Join(work, entry.Name())); err != nil {
			release()
			return nil, err
		}
	}
	return release, nil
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

// checkWhole reads a backup's new packs from the device, and fails unless it has each image that a restored origin must have.
// It returns how many of those are live.
func (f Folder) checkWhole(ctx context.Context) (images int, err error) {
	s, err := f.read()
	if errors.Is(err, catalog.ErrHistoryLost) && !s.hasLog {
		return 0, retry.Later(fmt.Errorf("%s has no tags, since the store has lost its log: let another member refill it, or back up another origin", f.Dir))
	} else if err != nil && !errors.Is(err, catalog.ErrHistoryLost) {
		return 0, err
	} else if _, err := statefile.Read[struct{}](f.FS, filepath.Join(f.Dir, keysFile), 1); errors.Is(err, statefile.ErrDamaged) {
		return 0, retry.Later(fmt.Errorf("%s has no revocations, since the store's %s is damaged: restart its origin, which then learns them again", f.Dir, keysFile))
	}
	for _, entry := range s.pending { // a restored farm commits these
		s.Apply(0, entry)
	}
	st, err := store.Open(f.FS, f.Dir)
	if err != nil {
		return 0, err
	}
	defer st.Close()
	records, err := st.Records()
	if err := errors.Join(err, st.ScrubDue(ctx)); err != nil {
		return 0, err
	}
	s.Shelve(records)
	held, unrecorded := s.Live()
	spared, _ := s.Spared()
	proposed, _ := s.Strays()
	var lacking []string
	for _, image := range slices.Concat(held, unrecorded, spared, proposed) {
		// Restore walks the image, and writes the record of one whose name was bound a moment before the copy.
		if err := errors.Join(st.Restore(image), ctx.Err()); errors.Is(err, store.ErrIncomplete) || errors.Is(err, store.ErrTaken) {
			lacking = append(lacking, image.Name)
		} else if err != nil {
			return 0, err
		}
	}
	if len(lacking) > 0 {
		return 0, retry.Later(fmt.Errorf("%s has all but these images: %s. If the origin is still copying them, try again. "+
			"Otherwise run `swarmboot verify` on the store, and leave out any --reuse", f.Dir, strings.Join(lacking, ", ")))
	}
	images = len(held) + len(unrecorded) + len(proposed)
	if images == 0 && s.Farm() == "" {
		return 0, retry.Later(errors.New("the store is empty, and of no farm yet: if its origin has still to catch up, try again, or back up another origin"))
	}
	return images, nil
}
