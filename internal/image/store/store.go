package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/vfs"
)

// The store's folders.
const (
	packsDir    = "packs"
	imagesDir   = "images"
	removedDir  = "removed"
	incomingDir = "incoming" // files being written; only ReadIncoming reads them
	reserveDir  = "reserve"
	checkedDir  = "checked" // check records, named as their packs are
	sumsDir     = "sums"    // likewise
	tableDir    = "table"   // the piece table's runs
	usesDir     = "uses"    // the rows that each section of an index uses
)

// noteDirs have a file for each pack, whose loss costs only time.
var noteDirs = []string{checkedDir, sumsDir}

// Errors to test for with errors.Is.
var (
	ErrNotFound   = errors.New("not found")
	ErrRemoved    = errors.New("removed, and a removed name is never reused")
	ErrTaken      = errors.New("already names other bytes, and a name is never reused")
	ErrDamaged    = errors.New("damaged")
	ErrIncomplete = errors.New("not all in the store")
)

const (
	// fullPack keeps a 30 GB image to a few hundred files, and is what gc needs free to rewrite one.
	fullPack = 128 << 20
	// An image of 80 GB fills 256 packs at first, and after a hundred releases has its pieces in over a thousand. A storm on it must not
	// push its own packs out. Each open pack takes two descriptors, and all together no more than an eighth of the process's.
	leastOpenFiles, maxOpenFiles = 256, 2048
	// maxChases bounds the looks for a piece that has moved, since another process may go on changing the store.
	maxChases = 8
)

// Store is safe for concurrent use. Looking a piece up takes no lock, since a table is replaced and never changed.
// Locks are taken in this order: sweeping, content, collecting, staging, then refreshing or openFiles.mu, and last a pack's.
type Store struct {
	fs        vfs.FS
	dir       string
	packBytes int64 // a pack is closed once it holds this much
	limits    limits
	keeps     bool                   // see OpenKept
	vouched   func(pack string) bool // nil, or a Remote's Vouches
	proved    func(packs []string)   // nil, or its Proved

	table          atomic.Pointer[table]
	refreshing     longlock.Mutex // held while the next table is read from the disk
	installed      []string       // under refreshing: the packs that this Store has added, and that the table lacks
	listingIsDue   atomic.Bool    // it has changed the packs in a way that only a listing tells
	refreshes      atomic.Uint64  // started
	uncompared     []uint32       // under refreshing: the packs that replacedPacks has yet to come to
	confirmations  atomic.Uint64  // see confirm
	recalls        [parts]recall
	tidying        tidying
	sections       sectionCache
	moves          sync.Map // for each movedPack, its moves in the order of its rows
	files          openFiles
	trying         atomic.Int32 // calls of TryRead
	bad            sync.Map     // locations that have failed a read and passed no inspection since, and whether a check record lists each
	losses         atomic.Uint64
	loosened       atomic.Int64   // see WithSpareRoom
	recordingCheck longlock.Mutex // held while a check record is written
	writers        sync.Map       // set of *Writer
	donors         sharedDonors
	samples        samples
	rereader       rereader
	records        recordCache

	leases     sync.Map     // set of *Lease
	collecting sync.RWMutex // shared: a lease is answering; exclusive: pieces are being deleted
	squeezed   atomic.Bool  // a collection has given up the reserve, and needs that room
	heldUp     atomic.Pointer[heldUp]

	sweeping folderLock // held by a collection
	content  folderLock // shared: relies on stored pieces staying; exclusive: deletes them
	naming   folderLock // see LockNames
	staging  folderLock // shared: has files in incomingDir; exclusive: clears it
}

// Open reads the saved piece table, and the tables of the packs that it lacks. It writes nothing: a folder that does not exist is an empty store.
func Open(disk vfs.FS, dir string) (*Store, error) { return openWith(disk, dir, standardLimits, false) }

// OpenKept is Open for the process that has claimed the store. That one saves what is derived, if it can, and must call Tidy.
func OpenKept(disk vfs.FS, dir string) (*Store, error) {
	return openWith(disk, dir, standardLimits, true)
}

func openWith(disk vfs.FS, dir string, limits limits, keeps bool) (*Store, error) {
	s := &Store{fs: disk, dir: dir, packBytes: fullPack, limits: limits, keeps: keeps, files: openFiles{limit: openFileLimit()}}
	if disk == vfs.OS { // no other file system is shared between processes
		s.fs = inheriting{disk}
		s.content.path, s.naming.path, s.staging.path = s.path(packsDir), s.path(imagesDir), s.path(incomingDir)
		s.sweeping.path = s.path(reserveDir)
	}
	s.table.Store(&table{store: s, packs: map[uint32]*pack{}, named: map[string]*pack{}})
	if _, err := s.refresh(); err != nil {
		return nil, err
	}
	return s, nil
}

// CheckExists fails unless a folder holds a store, if only an empty one.
func CheckExists(disk vfs.FS, dir string) error {
	_, err := disk.Stat(filepath.Join(dir, packsDir))
	if _, other := disk.Stat(filepath.Join(dir, removedDir)); err != nil && other != nil { // one may be lost
		return fmt.Errorf("no store in %s: %w", dir, err)
	}
	return nil
}

// Close releases the open files.
func (s *Store) Close() error {
	s.files.closeAll()
	for _, r := range s.table.Load().runs {
		if r.saved != nil {
			r.saved.file.Close() // read only
		}
	}
	return nil
}

func (s *Store) path(parts ...string) string { return filepath.Join(s.dir, filepath.Join(parts...)) }

// list returns the sorted names in one of the store's folders.
func (s *Store) list(folder string) ([]string, error) {
	entries, err := s.fs.ReadDir(s.path(folder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, nil
}

// prepare makes the store's folders, durably.
func (s *Store) prepare() error {
	if err := s.keepPrivate(); err != nil {
		return err
	}
	for _, folder := range []string{packsDir, imagesDir, removedDir, incomingDir, reserveDir} {
		if err := s.fs.MkdirAll(s.path(folder), 0o777); err != nil {
			return err
		}
	}
	for _, folder := range noteDirs {
		_ = s.fs.MkdirAll(s.path(folder), 0o777) // an upgraded store may have no room for it
	}
	for dir := filepath.Clean(s.dir); ; dir = filepath.Dir(dir) {
		// A folder that we may not read, or that cannot be synced, is not one that we made.
		if err := s.fs.SyncDir(dir); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EINVAL) {
			return err
		}
		if dir == filepath.Dir(dir) {
			return nil
		}
	}
}

// Read returns a piece's verified bytes. With no good copy the error is ErrNotFound,
// and also ErrDamaged if there is a bad one.
func (s *Store) Read(name piece.Name) ([]byte, error) {
	t := s.table.Load()
	stored, err := s.readFrom(t, name, nil)
	// Another process may have added the piece, or moved it.
	for tries := 0; err != nil && tries < maxChases; tries++ {
		newer, refreshErr := s.refresh()
		if refreshErr != nil {
			return nil, refreshErr
		}
		if newer.version == t.version {
			break
		}
		t = newer
		stored, err = s.readFrom(t, name, nil)
	}
	return stored, err
}

// Get makes the store a piece.Source.
func (s *Store) Get(_ context.Context, ref piece.Ref, _ piece.Need) ([]byte, error) {
	return s.Read(ref.Name)
}

// Has reports whether the store lists a piece in a place not known to be damaged.
func (s *Store) Has(name piece.Name) bool { return !s.lacks(s.recent(), []piece.Ref{{Name: name}})[0] }

// Snapshot returns a function that says which pieces the store lacks, as it stands now. For many, it is quicker than Has.
func (s *Store) Snapshot() (lacks func([]piece.Ref) []bool) {
	t := s.recent()
	return func(refs []piece.Ref) []bool { return s.lacks(t, refs) }
}

// lacks counts a piece that cannot be looked up as lacking.
func (s *Store) lacks(t *table, refs []piece.Ref) []bool {
	lacks := slices.Repeat([]bool{true}, len(refs))
	_ = t.lookUpAny(len(refs), func(i int) key { return keyOf(refs[i].Name) }, func(i int, copies entries) { lacks[i] = len(copies) == 0 })
	return lacks
}

// readFrom returns the first good copy of a piece, reusing buf if it is large enough.
func (s *Store) readFrom(t *table, name piece.Name, buf []byte) ([]byte, error) {
	var damage error
	copies, trouble := t.find(keyOf(name))
	for _, e := range copies {
		switch stored, err := s.readCopy(t, e.location, name, buf); {
		case err == nil:
			return stored, nil
		case errors.Is(err, ErrDamaged):
			damage = err
		case !errors.Is(err, ErrNotFound):
			trouble = err
		}
	}
	if trouble != nil {
		return nil, fmt.Errorf("piece %s: %w", name, trouble)
	}
	if damage != nil {
		return nil, fmt.Errorf("piece %s: a good copy was %w: %w", name, ErrNotFound, damage)
	}
	return nil, fmt.Errorf("piece %s: %w", name, ErrNotFound)
}

func (s *Store) readCopy(t *table, at location, name piece.Name, buf []byte) ([]byte, error) {
	p := t.packs[at.pack]
	stored, err := s.files.read(s.fs, p, at, buf)
	if err == nil {
		if sum := piece.Sum(stored); keyOf(sum) != keyOf(name) {
			err = errWrongHash
		} else if sum != name { // the copy is sound, and the name only begins like its own
			return nil, ErrNotFound
		}
	}
	if err != nil {
		p.swap(nil) // in case the file is put back from a backup
		if !isDamage(err) {
			return nil, err
		}
		s.suspect(at)
		return nil, fmt.Errorf("%s is %w at %d: %w", p.path, ErrDamaged, at.offset, err)
	}
	return stored, nil
}

var errWrongHash = errors.New("wrong hash")
