package offsite

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/platform/bucket"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// transfers at once hide a distant server's round trips.
const transfers = 8

// An attempt is a backup that has no manifest yet. It is a store.Remote.
type attempt struct {
	vfs.FS
	ctx     context.Context // for reads through FS
	fail    context.CancelCauseFunc
	folder  *bucket.Folder
	store   string
	scratch string
	yield   func(context.Context)

	earlier map[string]file   // by path, those files of the last whole backup whose objects are there
	spare   map[string]string // by stem, the objects that it may rely on
	vouched map[string]bool   // the objects that it need not read back

	packs  sync.Map // a file for each name
	proved []string // the packs that its check has found sound throughout, in order
}

// learn finds what the attempt may rely on. The objects must have been listed after the backups.
func (a *attempt) learn(backups []Backup, last manifest, objects []bucket.Object, vouch bool) {
	var newest time.Time
	for _, b := range wholeOnes(backups) {
		if b.Modified.After(newest) {
			newest = b.Modified
		}
	}
	a.earlier, a.spare, a.vouched = map[string]file{}, map[string]string{}, map[string]bool{}
	sizes := map[string]int64{}
	for _, object := range objects {
		sizes[object.Name] = object.Size
		if !object.Modified.Before(newest) { // as from an attempt that was cut short
			a.spare[stemOf(object.Name)] = object.Name
		}
	}
	for _, f := range last.Files {
		if f.Object != "" && sizes[f.Object] == f.Size {
			a.earlier[f.Path], a.spare[stemOf(f.Object)], a.vouched[f.Object] = f, f.Object, vouch && !f.Doubted
		}
	}
}

// Reuse goes by the name, which is random and never used again.
func (a *attempt) Reuse(pack string, size int64) bool {
	f, had := a.earlier[path.Join(packsDir, pack)]
	if had && f.Size == size {
		a.packs.Store(pack, f)
	}
	return had && f.Size == size
}

// Add sends a pack anew if the attempt already has it, since that copy has failed.
func (a *attempt) Add(ctx context.Context, pack string, content *os.File) (sent bool, err error) {
	_, again := a.packs.Load(pack)
	f := file{Path: path.Join(packsDir, pack), Mode: 0o644}
	sent, err = a.send(ctx, &f, content, again)
	if err == nil {
		a.packs.Store(pack, f)
	}
	return sent, err
}

func (a *attempt) pack(name string) (f file, has bool) {
	found, _ := a.packs.Load(name)
	f, has = found.(file)
	return f, has
}

func (a *attempt) Vouches(pack string) bool {
	f, _ := a.pack(pack)
	return a.vouched[f.Object]
}

func (a *attempt) Proved(packs []string) { a.proved = slices.Sorted(slices.Values(packs)) }

// send gives a file its size and its object.
func (a *attempt) send(ctx context.Context, f *file, content *os.File, anew bool) (sent bool, err error) {
	hash := sha256.New()
	f.Size, err = io.Copy(hash, io.NewSectionReader(content, 0, 1<<62))
	if err != nil {
		return false, err
	}
	sum := [sha256.Size]byte(hash.Sum(nil))
	f.Object = a.spare[stemFor(sum[:])]
	if f.Object != "" && !anew {
		return false, nil
	}
	f.Object = stemFor(sum[:]) + "-" + randomPart()
	return true, a.folder.Put(ctx, f.Object, yielding{content, func() { a.yield(ctx) }}, f.Size, sum)
}

func randomPart() string { return strings.ToLower(rand.Text()[:8]) }

// yielding yields once in each MiB.
type yielding struct {
	io.ReaderAt
	yield func()
}

func (y yielding) ReadAt(p []byte, offset int64) (int, error) {
	if offset>>20 != (offset+int64(len(p)))>>20 {
		y.yield()
	}
	return y.ReaderAt.ReadAt(p, offset)
}

// collect lists the scratch folder's files, and sends those that are too large for the manifest. It counts their bytes.
func (a *attempt) collect(ctx context.Context) (files []file, copied, reused int64, _ error) {
	err := fs.WalkDir(os.DirFS(a.scratch), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !isKept(name) {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			files = append(files, file{Path: name, Mode: info.Mode().Perm(), Size: info.Size()})
		}
		return err
	})
	if err != nil {
		return nil, 0, 0, err
	}
	sent := make([]bool, len(files))
	err = inParallel(ctx, len(files), func(ctx context.Context, i int) (err error) {
		switch f := &files[i]; {
		case f.isPack():
			*f, _ = a.pack(path.Base(f.Path))
			_, isProved := slices.BinarySearch(a.proved, path.Base(f.Path))
			f.Doubted = !isProved && !a.vouched[f.Object]
		case f.Size <= largestInline:
			f.Data, err = os.ReadFile(filepath.Join(a.scratch, f.Path))
			sent[i] = true
		default:
			sent[i], err = a.sendChecked(ctx, f)
		}
		return err
	})
	for i, f := range files {
		if sent[i] {
			copied += f.Size
		} else if !f.isPack() {
			reused += f.Size
		}
	}
	return slices.Clip(files), copied, reused, err
}

// sendChecked is for a file that the check has read in the scratch folder, so it only has to show that the bucket has the same.
func (a *attempt) sendChecked(ctx context.Context, f *file) (sent bool, _ error) {
	content, err := os.Open(filepath.Join(a.scratch, f.Path))
	if err != nil {
		return false, err
	}
	defer content.Close()
	for try := range readTries {
		sent, err = a.send(ctx, f, content, try > 0)
		if err != nil || a.vouched[f.Object] {
			return sent, err
		}
		if _, sound, err := fetch(ctx, a.folder, io.Discard, f.Object, f.Size); err != nil || sound {
			return sent, err
		}
	}
	return sent, retry.Later(fmt.Errorf("%s does not give back what is written to it, as in %s", a.folder, f.Object))
}

// fetch copies as much as the bucket has of an object, and reports whether that is what was written.
func fetch(ctx context.Context, folder *bucket.Folder, to io.Writer, object string, size int64) (copied int64, sound bool, err error) {
	hash := sha256.New()
	copied, err = folder.Read(ctx, io.MultiWriter(to, hash), object, 0, size)
	if isLoss(err) {
		return copied, false, nil
	}
	return copied, stemFor(hash.Sum(nil)) == stemOf(object), err
}

func inParallel(ctx context.Context, count int, do func(ctx context.Context, i int) error) error {
	all, failed := errgroup.WithContext(ctx)
	all.SetLimit(transfers)
	for i := 0; i < count && failed.Err() == nil; i++ {
		all.Go(func() error { return do(failed, i) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
