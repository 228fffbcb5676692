package offsite

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/offline"
	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/lazy"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// Options say how to take a backup.
type Options struct {
	Ask  offline.AskFarm // nil to copy the store as it is
	Keep time.Duration   // how long a backup stays once a later one exists; at least MinKeep
	// VouchFor is for how long after a check of every object it is enough to read back the new ones.
	VouchFor time.Duration
	// Yield, if it is set, is called between small steps, and may delay them.
	Yield func(context.Context)
}

// BackedUp describes a backup in a bucket.
type BackedUp struct {
	offline.BackedUp
	ID     string `json:"id"`
	Pruned int    `json:"pruned"` // earlier backups
	// Unpruned is why earlier backups could not be deleted. The new one is good all the same.
	Unpruned error `json:"-"`
}

// errFlawed marks a copy that has failed its check.
var errFlawed = errors.New("the copy is not whole")

// BackUp is offline.BackUp into a bucket. It sends only what the last backup there lacks, and then deletes the backups that have had their time.
func BackUp(ctx context.Context, dir string, folder *bucket.Folder, options Options) (BackedUp, error) {
	done, err := backUp(ctx, dir, folder, options)
	if err == nil {
		done.Pruned, done.Unpruned = prune(ctx, folder, done.ID, options.Keep)
	}
	return done, offline.Interrupted(ctx, "backup", err)
}

func backUp(ctx context.Context, dir string, folder *bucket.Folder, options Options) (done BackedUp, _ error) {
	if err := offline.CheckSource(dir); err != nil {
		return done, err
	}
	earlier, last, err := survey(ctx, folder, dir)
	if err != nil {
		return done, err
	}
	began, source := time.Now().UTC(), sourceOf(dir)
	if own, exists := ownBase(earlier, source, began); exists {
		last, err = readManifest(ctx, folder, own.Object)
		if err != nil && !errors.Is(err, errDamaged) {
			return done, err
		}
	}
	objects, err := listObjects(ctx, folder)
	if err != nil {
		return done, err
	}
	scratch, remove, err := makeScratch()
	if err != nil {
		return done, err
	}
	defer remove()
	a := &attempt{FS: vfs.OS, folder: folder, store: dir, scratch: scratch, yield: options.Yield}
	if a.yield == nil {
		a.yield = func(context.Context) {}
	}
	a.ctx, a.fail = context.WithCancelCause(ctx)
	defer a.fail(nil)

	m, number, vouch := manifest{Version: manifestVersion, Checked: began}, uint64(1), false
	if len(earlier) > 0 {
		newest, age := earlier[len(earlier)-1], began.Sub(last.Checked)
		number, vouch = newest.number+1, newest.Whole && age >= 0 && age < options.VouchFor
	}
	if vouch {
		m.Checked = last.Checked
	}
	a.learn(earlier, last, objects, vouch)
	var flaws error
	done.BackedUp, flaws, err = offline.Copy(a.ctx, store.NewRemoteBackup(dir, scratch, a), dir, scratch, options.Ask)
	if err := cmp.Or(context.Cause(a.ctx), err); err != nil {
		return done, err
	} else if flaws != nil && (vouch || done.Images == 0) { // It may be the originals that are damaged, or there is nothing to save.
		return done, retry.Later(fmt.Errorf("%w: %w", errFlawed, flaws))
	}
	files, copied, reused, err := a.collect(ctx)
	if err != nil {
		return done, err
	} else if err := checkNotOvertaken(ctx, folder, earlier, began); err != nil {
		return done, err
	}
	m.Progress, m.Files = offline.ProgressOf(scratch), files
	done.Out, done.Copied, done.Reused = folder.String(), done.Copied+copied, done.Reused+reused
	done.ID = fmt.Sprintf("%010d-%s-%s-%s", number, began.Format(timeForm), source, randomPart())
	if flaws == nil {
		return done, m.write(ctx, folder, manifestsPrefix+done.ID)
	}
	done.ID += incompleteSuffix
	if err := m.write(ctx, folder, manifestsPrefix+done.ID); err != nil {
		return done, errors.Join(flaws, err)
	}
	return done, retry.Later(fmt.Errorf("%w, and what could be saved is the backup %s: %w", errFlawed, done.ID, flaws))
}

// survey lists the backups, and reads the last whole one, which is zero if there is none or it is damaged.
// It refuses a store that does not follow from the backups, since that would bury the ones that could restore the farm.
func survey(ctx context.Context, folder *bucket.Folder, dir string) (backups []Backup, last manifest, _ error) {
	backups, err := List(ctx, folder)
	if err != nil {
		return nil, last, err
	}
	best := wholeOnes(backups)
	if len(best) == 0 {
		best = backups
	}
	for i, b := range slices.Backward(best) {
		m, err := readManifest(ctx, folder, b.Object)
		if errors.Is(err, errDamaged) {
			continue
		} else if err != nil {
			return nil, last, err
		} else if err := offline.CheckFollows(dir, m.Progress, m.names()); err != nil {
			return nil, last, fmt.Errorf("%s has the backup %s, %w", folder, b.ID, err)
		} else if b.Whole && i == len(best)-1 {
			last = m
		}
		break
	}
	return backups, last, nil
}

// sourceOf tells apart the stores that share a folder.
func sourceOf(dir string) string {
	host, _ := os.Hostname() // a wrong source only has more sent
	dir, _ = filepath.Abs(dir)
	sum := sha256.Sum256([]byte(host + ":" + dir))
	return fmt.Sprintf("%x", sum[:4])
}

// ownBase returns a store's own last backup, if another store's have followed it, and too lately for it to be pruned soon.
// Each origin has packs of its own, so two that took turns would otherwise send everything each time.
func ownBase(backups []Backup, source string, now time.Time) (_ Backup, exists bool) {
	whole := wholeOnes(backups)
	for i, b := range slices.Backward(whole) {
		if b.source == source {
			return b, i < len(whole)-1
		} else if now.Sub(b.Modified) > MinKeep-longestBeside-clockSlack {
			break
		}
	}
	return Backup{}, false
}

// checkNotOvertaken fails if pruning may come to delete what an attempt relies on.
func checkNotOvertaken(ctx context.Context, folder *bucket.Folder, earlier []Backup, began time.Time) error {
	if time.Since(began) < longestBeside { // began has no monotonic reading, so a suspended machine's time counts
		return nil
	}
	now, err := List(ctx, folder)
	if slices.ContainsFunc(wholeOnes(now), func(b Backup) bool { return !slices.Contains(earlier, b) }) {
		return retry.Later(errors.New("the backup has taken over 12 hours, and another has ended meanwhile: run it again"))
	}
	return err
}

// isScratch matches no name that a user would give a backup in a folder.
var isScratch = lazy.Matcher(`^\.swarmboot-bucket-scratch-[0-9]+$`)

// makeScratch returns an empty folder, and deletes those of backups that were killed.
func makeScratch() (dir string, remove func(), _ error) {
	others, _ := os.ReadDir(os.TempDir()) // MkdirTemp tells of a failure
	for _, other := range others {
		dir := filepath.Join(os.TempDir(), other.Name())
		if other.IsDir() && isScratch(other.Name()) && store.CheckExists(vfs.OS, dir) == nil && !store.Claimed(vfs.OS, dir) { // It is claimed before it becomes a store.
			_ = os.RemoveAll(dir) // it may be another user's
		}
	}
	dir, err := os.MkdirTemp("", ".swarmboot-bucket-scratch-*")
	if err != nil {
		return "", nil, fmt.Errorf("a backup to a bucket needs a scratch folder, which TMPDIR can name: %w", err)
	}
	release, err := store.Claim(vfs.OS, dir)
	if err != nil {
		return "", nil, errors.Join(err, os.Remove(dir))
	}
	return filepath.Clean(dir), func() { _ = os.RemoveAll(dir); release() }, nil
}
