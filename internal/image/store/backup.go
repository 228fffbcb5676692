package store

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
)

const (
	// copiers keep a device busy while some of them wait for a sync.
	copiers = 4
	// earlyRounds bounds the chase after a store that is written faster than it can be copied.
	earlyRounds = 3
)

// A Backup copies a store that is in use into an empty folder of the machine's file system.
//
// Packs never change, and only a collection deletes them. So the packs are copied with no lock, and collections are then kept away
// only for as long as it takes to copy the names and the packs that have come since. See journal/backups.md.
type Backup struct {
	from, to *Store // neither reads the packs' tables
	reuse    []string
	remote   Remote   // nil if the packs stay in the folder
	linked   sync.Map // for each pack that is shared with those, or is on the remote, the bytes that it adds to Reused

	Copied, Reused atomic.Int64 // bytes
}

// NewBackup prepares to copy a store. The packs that the folders in reuse have are hard-linked from there; any may be "".
func NewBackup(from, to string, reuse ...string) *Backup {
	b := &Backup{from: &Store{fs: inheriting{vfs.OS}, dir: from}, to: &Store{fs: inheriting{vfs.OS}, dir: to}, reuse: reuse}
	b.from.content.path = b.from.path(packsDir)
	return b
}

// A Remote keeps a backup's packs on another machine. The backup's folder has an empty file of the same length for each.
type Remote interface {
	// FS is the machine's file system, except that it opens the remote's pack in place of such a file.
	vfs.FS
	// Reuse puts a pack of an earlier backup in this one, if the remote has it.
	Reuse(pack string, size int64) bool
	// Add puts a file in the backup, in place of any copy of that pack. It reports whether it had to send it.
	Add(ctx context.Context, pack string, file *os.File) (sent bool, _ error)
	// Vouches reports whether a recent check has read a pack, and this one need not.
	Vouches(pack string) bool
	// Proved is told after each check in which packs that has read every piece, needed or not, and found it sound.
	Proved(packs []string)
}

// NewRemoteBackup prepares to copy a store's packs to a remote, and the rest to a scratch folder, in which nothing is synced.
func NewRemoteBackup(from, scratch string, remote Remote) *Backup {
	b := NewBackup(from, scratch)
	b.remote, b.to.fs = remote, remote
	return b
}

// OpenCopy opens the store that Take has made.
func (b *Backup) OpenCopy() (*Store, error) {
	if b.remote == nil {
		return Open(vfs.OS, b.to.dir)
	}
	s, err := Open(b.remote, b.to.dir)
	if err == nil {
		s.vouched, s.proved = b.remote.Vouches, b.remote.Proved
	}
	return s, err
}

// proveWholePacks reads what a check has left of a remote's packs, since a later image may need any piece of one that is vouched for.
func (s *Store) proveWholePacks(ctx context.Context, proof *Proof, t *table) {
	rows := rowSet{}
	for number, pack := range t.packs {
		if !pack.hasGaps && pack.rows > 0 {
			rows[number] = roaring.New()
			rows[number].AddRange(0, uint64(pack.rows))
		}
	}
	_, _ = proof.read(ctx, t, rows, demand{newToo: true}) // It drops the packs that are vouched for. What it fails to read is not proved.
	s.rereader.mu.Lock()
	unproved := rows.without(proof.sound)
	s.rereader.mu.Unlock()
	var proved []string
	for number := range rows {
		if unproved[number] == nil {
			proved = append(proved, t.packs[number].name)
		}
	}
	s.proved(proved)
}

// Take durably copies the packs, the records and the tombstones. It calls copyCatalog after it has read the records and tombstones,
// so that they tell of nothing that the catalogue has yet to do. The copy has every piece that the store had during that call.
func (b *Backup) Take(ctx context.Context, copyCatalog func() error) error {
	if err := b.to.prepare(); err != nil {
		return err
	}
	for range earlyRounds {
		before := b.Copied.Load()
		if err := b.matchPacks(ctx); err != nil {
			return err
		} else if b.Copied.Load()-before < fullPack {
			break
		}
	}
	tombstones, err := b.lastRound(ctx, copyCatalog)
	if err != nil {
		return err
	}
	err = errors.Join(b.to.Remove(tombstones...), b.to.fs.SyncDir(b.to.path(packsDir)))
	b.addRuns(ctx)
	return err
}

func (b *Backup) lastRound(ctx context.Context, copyCatalog func() error) (tombstones []string, err error) {
	unpin, err := b.from.Pin(ctx)
	if err != nil {
		return nil, err
	}
	defer unpin()
	if err := b.CopyFiles(ctx, imagesDir, recordSuffix); err != nil {
		return nil, err
	}
	tombstones, err = b.from.Removed()
	if err != nil {
		return nil, err
	} else if err := copyCatalog(); err != nil {
		return nil, err
	}
	return tombstones, b.matchPacks(ctx)
}

// matchPacks gives the copy the packs that the store lists now, and no others.
func (b *Backup) matchPacks(ctx context.Context) error {
	wanted, wantedErr := b.from.list(packsDir)
	had, hadErr := b.to.list(packsDir)
	if err := errors.Join(wantedErr, hadErr); err != nil {
		return err
	}
	return inParallel(ctx, slices.Concat(had, wanted), func(name string) error {
		_, isWanted := slices.BinarySearch(wanted, name)
		_, isHad := slices.BinarySearch(had, name)
		switch {
		case !isWanted:
			return os.Remove(b.to.path(packsDir, name))
		case isHad || !strings.HasSuffix(name, packSuffix):
			return nil
		}
		return b.addPack(ctx, name)
	})
}

// addRuns gives the copy the saved piece table, without which its check would need memory for every piece. It leaves out the stamps,
// so whoever opens the copy compares each pack's own table with the runs. What it fails to add is read from the packs.
func (b *Backup) addRuns(ctx context.Context) {
	names, _ := b.from.listOwn(tableDir, ownRun())
	if len(names) == 0 || b.to.fs.MkdirAll(b.to.path(tableDir), 0o777) != nil {
		return
	}
	_ = inParallel(ctx, names, func(name string) error {
		if b.remote != nil { // only the check needs it
			return b.lendRun(name)
		} else if _, err := b.addFile(tableDir, name); err != nil {
			_ = os.Remove(b.to.path(tableDir, name))
		}
		return nil
	})
}

func (b *Backup) lendRun(name string) error {
	original, err := filepath.Abs(b.from.path(tableDir, name))
	if err != nil {
		return err
	}
	return os.Symlink(original, b.to.path(tableDir, name))
}

func (b *Backup) addPack(ctx context.Context, name string) error {
	if b.remote != nil {
		if original, err := os.Stat(b.from.path(packsDir, name)); err == nil && b.remote.Reuse(name, original.Size()) {
			b.Reused.Add(original.Size())
			b.linked.Store(name, original.Size())
			return b.leaveEmpty(name, original.Size())
		}
		return b.copyPack(ctx, name)
	}
	linked, err := b.addFile(packsDir, name)
	if linked != nil {
		b.linked.Store(name, linked.Size())
	}
	return err
}

// copyPack sends a remote's pack from a copy, since gc may empty the original meanwhile, and that may have bad sectors.
func (b *Backup) copyPack(ctx context.Context, name string) error {
	if err := b.copyFile(packsDir, name); err != nil || b.remote == nil {
		return err
	}
	file, err := os.Open(b.to.path(packsDir, name))
	if errors.Is(err, fs.ErrNotExist) { // as the original is
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	sent, err := b.remote.Add(ctx, name, file)
	if err != nil {
		return err
	}
	reused := size
	if sent {
		reused = 0
	}
	b.Copied.Add(size - reused)
	b.Reused.Add(reused)
	b.linked.Store(name, reused)
	return b.leaveEmpty(name, size)
}

// leaveEmpty stands in for a pack that the remote has.
func (b *Backup) leaveEmpty(pack string, size int64) error {
	file, err := os.Create(b.to.path(packsDir, pack))
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Close())
}

// addFile goes by the name, which is random and never used again. It returns the file that it has linked, if any.
func (b *Backup) addFile(folder, name string) (linked fs.FileInfo, _ error) {
	original, err := os.Stat(b.from.path(folder, name))
	for _, reused := range b.reuse {
		path := filepath.Join(reused, folder, name)
		earlier, absent := os.Stat(path)
		if reused == "" || err != nil || absent != nil || earlier.Size() != original.Size() {
			continue
		}
		refused := os.Link(path, b.to.path(folder, name)) // as on another file system
		if refused == nil {
			b.Reused.Add(earlier.Size())
			return earlier, syncFile(path) // an attempt that was killed may not have
		}
	}
	return nil, b.copyFile(folder, name)
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MayUnshare reports whether Unshare could do anything.
func (b *Backup) MayUnshare() bool { return b.remote != nil || b.Reused.Load() > 0 }

// Unshare copies those packs again that were hard-linked or are on the remote, and differ from the store's. It follows a check that has found damage.
func (b *Backup) Unshare(ctx context.Context) error {
	names, err := b.to.list(packsDir)
	if err != nil {
		return err
	}
	err = inParallel(ctx, names, func(name string) error {
		size, isLinked := b.linked.Load(name)
		if !isLinked || b.remote != nil && b.remote.Vouches(name) || !b.storeMayHaveBetter(name) {
			return nil
		}
		b.Reused.Add(-size.(int64))
		if err := os.Remove(b.to.path(packsDir, name)); err != nil {
			return err
		}
		return b.copyPack(ctx, name)
	})
	return errors.Join(err, b.to.fs.SyncDir(b.to.path(packsDir)))
}

func (b *Backup) storeMayHaveBetter(pack string) bool {
	original, err := b.from.hashPack(pack)
	linked, unreadable := b.to.hashPack(pack)
	return !errors.Is(err, fs.ErrNotExist) && (unreadable != nil || err == nil && linked != original && b.from.soundRows(pack) >= b.to.soundRows(pack))
}

// soundRows counts the pieces that a pack's file has whole. It keeps rot in the store from replacing a better copy.
func (s *Store) soundRows(name string) (sound int) {
	file, err := openDirect(s.fs, s.path(packsDir, name))
	if err != nil {
		return 0
	}
	defer file.Close()
	rows, size, _ := readTable(unaligned{file}, name) // one without a table has none
	pack, at := bufio.NewReaderSize(io.NewSectionReader(unaligned{file}, 0, size), windowBytes), int64(0)
	for _, row := range rows {
		if int64(row.offset) != at {
			pack.Reset(io.NewSectionReader(unaligned{file}, int64(row.offset), size))
		}
		if stored, err := pack.Peek(int(row.size)); err == nil && piece.Sum(stored) == row.name {
			sound++
		}
		skipped, _ := pack.Discard(int(row.size)) // the next row then starts anew
		at = int64(row.offset) + int64(skipped)
	}
	return sound
}

// hashPack reads a pack's file from the device.
func (s *Store) hashPack(name string) (xxh3.Uint128, error) {
	file, err := openDirect(s.fs, s.path(packsDir, name))
	if err != nil {
		return xxh3.Uint128{}, err
	}
	defer file.Close()
	hash := xxh3.New()
	_, err = io.CopyBuffer(hash, io.NewSectionReader(unaligned{file}, 0, math.MaxInt64), make([]byte, windowBytes))
	return hash.Sum128(), err
}

// CopyFiles durably copies those files in one of the store's folders whose names end in a suffix, except any that are being written.
func (b *Backup) CopyFiles(ctx context.Context, folder, suffix string) error {
	names, err := b.from.list(folder)
	if err != nil {
		return err
	} else if err := b.to.fs.MkdirAll(b.to.path(folder), 0o777); err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) || strings.HasSuffix(name, ".partial") })
	err = inParallel(ctx, names, func(name string) error { return b.copyFile(folder, name) })
	return errors.Join(err, b.to.fs.SyncDir(b.to.path(folder)))
}

// copyFile skips a file that has been deleted since it was listed.
func (b *Backup) copyFile(folder, name string) error {
	from, err := os.Open(b.from.path(folder, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(b.to.path(folder, name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
	if err != nil {
		return err
	}
	bytes, err := io.Copy(to, from)
	if isDamage(err) {
		bytes, err = salvage(to, from)
	}
	if b.remote != nil {
		return errors.Join(err, to.Close())
	}
	b.Copied.Add(bytes)
	return errors.Join(err, to.Sync(), to.Close())
}

// salvage copies a file with zeros for the blocks that cannot be read. A pack keeps a bad sector even after its piece has got
// a new copy in another, and only the check of the whole backup can tell whether anything is lost.
func salvage(to, from *os.File) (bytes int64, _ error) {
	info, err := from.Stat()
	if err != nil {
		return 0, err
	}
	direct, err := openDirect(vfs.OS, from.Name()) // through the page cache, a bad sector fails its neighbours too
	if err != nil {
		return 0, err
	}
	defer direct.Close()
	block := make([]byte, directAlignment)
	for offset := int64(0); offset < info.Size(); offset += directAlignment {
		block = block[:min(directAlignment, info.Size()-offset)]
		n, err := unaligned{direct}.ReadAt(block, offset)
		if err != nil && !isDamage(err) {
			return 0, err
		}
		clear(block[n:])
		if _, err := to.WriteAt(block, offset); err != nil {
			return 0, err
		}
	}
	return info.Size(), nil
}

func inParallel(ctx context.Context, names []string, do func(name string) error) error {
	all, failed := errgroup.WithContext(ctx)
	all.SetLimit(copiers)
	for _, name := range names {
		if failed.Err() == nil {
			all.Go(func() error { return do(name) })
		}
	}
	return errors.Join(all.Wait(), ctx.Err())
}
