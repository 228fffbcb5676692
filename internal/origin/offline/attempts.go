package offline

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/vfs"
)

// incompleteSuffix ends a backup's name until it has been checked.
const incompleteSuffix = ".incomplete"

// attempts are the folders in which one backup has been tried. The store may have died since an earlier attempt, which is then
// the last copy. So a folder is deleted only when another has all that it has.
type attempts struct {
	first    string // the name of the only one, if there is only one
	work     string // this attempt's
	earlier  []string
	releases []func()
}

// claimAttempts locks the earlier attempts, and an empty folder for a new one. It refuses a folder that is among the sources, or is no store.
func claimAttempts(out string, sources ...string) (*attempts, error) {
	a := &attempts{first: out + incompleteSuffix, work: out + incompleteSuffix}
	form := regexp.MustCompile(`^(\.attempt-\d+)?` + regexp.QuoteMeta(incompleteSuffix) + `$`)
	neighbours, err := os.ReadDir(filepath.Dir(out))
	if err != nil {
		return nil, err
	}
	for _, entry := range neighbours {
		suffix, isOurs := strings.CutPrefix(entry.Name(), filepath.Base(out))
		if !isOurs || !form.MatchString(suffix) {
			continue
		}
		folder := out + suffix
		left, _ := os.ReadDir(folder) // Claim reports a folder that cannot be read
		isSource := slices.ContainsFunc(sources, func(source string) bool { return sameFolder(source, folder) })
		if len(left) > 0 && (store.CheckExists(vfs.OS, folder) != nil || isSource) || store.Claimed(vfs.OS, folder) {
			return nil, fmt.Errorf("the backup would be made in %s, which is in use: give it another name", folder)
		} else if len(left) > 0 {
			a.earlier = append(a.earlier, folder)
		}
	}
	for n := 2; slices.Contains(a.earlier, a.work); n++ {
		a.work = fmt.Sprint(out, ".attempt-", n, incompleteSuffix)
	}
	for _, folder := range append(slices.Clone(a.earlier), a.work) {
		release, err := store.Claim(vfs.OS, folder)
		if err != nil {
			a.release()
			return nil, err
		}
		a.releases = append(a.releases, release)
	}
	return a, nil
}

func (a *attempts) release() {
	for _, release := range a.releases {
		release()
	}
}

// prune deletes the earlier attempts that this one supersedes.
func (a *attempts) prune(ctx context.Context) {
	a.earlier = slices.DeleteFunc(a.earlier, func(folder string) bool {
		return supersedes(ctx, a.work, folder) && os.RemoveAll(folder) == nil
	})
}

// keepFailed leaves an attempt that is not whole, unless it adds nothing to an earlier one. It returns the folder that has its content.
func (a *attempts) keepFailed(ctx context.Context) (folder string, _ error) {
	a.prune(ctx)
	if i := slices.IndexFunc(a.earlier, func(folder string) bool { return supersedes(ctx, folder, a.work) }); i >= 0 {
		return a.earlier[i], os.RemoveAll(a.work)
	} else if a.work == a.first || slices.Contains(a.earlier, a.first) {
		return a.work, nil
	}
	return a.first, os.Rename(a.work, a.first)
}

// supersedes reports whether one copy has every change and revocation of another, and every sound piece that it has of either's images,
// except those that it has freed. It is false in case of doubt.
func supersedes(ctx context.Context, betterDir, otherDir string) bool {
	better, other := copyIn(betterDir), copyIn(otherDir)
	theirs, _ := other.read() // what cannot be read is no loss
	theirs.settle()
	revoked, _ := other.revocations()
	if better.checkReached(originapi.Moment{Receipts: []catalog.Receipt{theirs.Receipt()}, Revocations: revoked}) != nil {
		return false
	}
	return better.checkHasImagesOf(ctx, other) == nil
}

func (f Folder) checkHasImagesOf(ctx context.Context, other Folder) error {
	ours, err := store.Open(f.FS, f.Dir)
	if err != nil {
		return err
	}
	defer ours.Close()
	theirs, err := store.Open(other.FS, other.Dir)
	if err != nil {
		return err
	}
	defer theirs.Close()
	records, err := theirs.Records()
	own, ownErr := ours.Records() // an attempt that was killed has packs, and no records yet
	proof, proofErr := ours.NewProof()
	if err := errors.Join(err, ownErr, proofErr); err != nil {
		return err
	}
	records = append(slices.DeleteFunc(own, func(r store.Record) bool { return slices.Contains(records, r) }), records...)
	s, _ := f.read() // a log that cannot be read has freed nothing
	s.Shelve(records)
	freed := s.Plan(nil, nil).Free
	for _, record := range slices.DeleteFunc(records, func(r store.Record) bool { return slices.Contains(freed, r.Name) }) {
		missing, err := proof.Damaged(ctx, record)
		if err != nil {
			return err
		}
		lacks, err := theirs.Lacks(ctx, missing)
		if err != nil || slices.Contains(lacks, false) {
			return errors.Join(err, store.ErrIncomplete)
		}
	}
	return nil
}
