package profile

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs"
)

const (
	// sampleSize is how many boots are kept for each image: probes last, then those of the latest days, and within a day those
	// whose IDs hash lowest, so that origins keep the same ones in whatever order they arrive.
	sampleSize = 32
	maxBootID  = 255
)

// Library keeps a sample of each image's boots on an origin, and the plans made from them.
type Library struct {
	disk vfs.FS
	dir  string
	*planner
	log changeLog

	shelvesMu sync.Mutex // no shelf is locked under it
	shelves   map[piece.Name]*shelf
}

// Summary describes a kept boot. Of two records with one ID, the later has more pieces.
type Summary struct {
	ID     string `json:"id"`
	Pieces int    `json:"pieces"`
}

// shelf is one image's folder. Its lock is held while the folder is read or written.
type shelf struct {
	sync.Mutex
	dir     string
	files   map[string]Summary // by file name; nil until the folder has been read
	dropped bool               // the library no longer lists this shelf
}

// OpenLibrary opens or creates the library in dir. One process at a time may use it.
// Only releases get their plans compiled unasked.
func OpenLibrary(disk vfs.FS, dir string, st *store.Store, releases func() []store.Record) (*Library, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, fmt.Errorf("opening the boot profiles: %w", err)
	}
	l := &Library{disk: disk, dir: dir, shelves: map[piece.Name]*shelf{}, log: changeLog{last: map[piece.Name]uint64{}}}
	l.planner = newPlanner(st, l.sample, releases)
	return l, nil
}

func makeDir(disk vfs.FS, dir string) error {
	if err := disk.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(dir))
}

// Add offers a boot to the image's sample, replacing an earlier one with the same ID.
// When it returns nil, the boot is durable or the sample has no place for it.
func (l *Library) Add(ctx context.Context, digest piece.Name, bootID string, b Boot) error {
	if bootID == "" || len(bootID) > maxBootID {
		return fmt.Errorf("a boot's ID has 1 to %d bytes, not %d", maxBootID, len(bootID))
	}
	data, err := encodeFile(bootID, b)
	if err != nil || len(b.Offsets) == 0 {
		return err
	}
	return l.withShelf(digest, func(s *shelf) error {
		name := fileName(bootID)
		if ctx.Err() != nil || !s.admits(Summary{ID: bootID, Pieces: len(b.Offsets)}) {
			return ctx.Err()
		}
		if len(s.files) == 0 {
			if err := makeDir(l.disk, s.dir); err != nil {
				return err
			}
		}
		if err := vfs.ReplaceFile(l.disk, filepath.Join(s.dir, name), data, 0o644); err != nil {
			return err
		}
		s.files[name] = Summary{ID: bootID, Pieces: len(b.Offsets)}
		l.trim(s)
		l.noteChange(digest)
		return nil
	})
}

// List describes the boots kept for an image.
func (l *Library) List(digest piece.Name) (list []Summary, err error) {
	err = l.withShelf(digest, func(s *shelf) error {
		for _, name := range s.names() {
			list = append(list, s.files[name])
		}
		return nil
	})
	return list, err
}

// Boot returns a kept boot, or an error that matches fs.ErrNotExist.
func (l *Library) Boot(digest piece.Name, bootID string) (Boot, error) {
	_, b, err := l.readFile(filepath.Join(l.dir, digest.String(), fileName(bootID)))
	return b, err
}

// Prune forgets the boots and the plans of the images that the store no longer has, except for those to keep.
func (l *Library) Prune(keep []piece.Name) error {
	digests, err := l.digests() // before the records, so that an image that arrives meanwhile is not taken for gone
	if err != nil {
		return err
	}
	records, err := l.store.Records()
	if err != nil {
		return err
	}
	for digest := range digests {
		if len(l.store.NamesOf(digest)) == 0 && !slices.Contains(keep, digest) {
			err = errors.Join(err, l.bequeath(digest, records), l.drop(digest))
		}
	}
	return err
}

// bequeath gives an image's boots to those of its commits that have too few. A commit has its base's offsets, so they need no translation.
func (l *Library) bequeath(base piece.Name, records []store.Record) error {
	for _, heir := range records {
		if !heir.Commit || heir.Parent != base {
			continue
		}
		own, err := l.List(heir.Digest)
		left, listErr := l.List(base)
		if err != nil || listErr != nil {
			return errors.Join(err, listErr)
		}
		own = slices.DeleteFunc(own, func(boot Summary) bool { return boot.Pieces < probePieces })
		for _, kept := range left[:min(len(left), max(0, enoughBoots-len(own)))] {
			boot, err := l.Boot(base, kept.ID)
			if err == nil { // else it is damaged
				if err := l.Add(context.Background(), heir.Digest, kept.ID, boot); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// digests returns the images that have a folder or a shelf, which any with a plan has.
func (l *Library) digests() (map[piece.Name]bool, error) {
	folders, err := l.disk.ReadDir(l.dir)
	digests := map[piece.Name]bool{}
	for _, folder := range folders {
		var digest piece.Name
		if digest.UnmarshalText([]byte(folder.Name())) == nil {
			digests[digest] = true
		}
	}
	l.shelvesMu.Lock()
	defer l.shelvesMu.Unlock()
	for digest := range l.shelves {
		digests[digest] = true
	}
	return digests, err
}

func (l *Library) drop(digest piece.Name) error {
	l.forget(digest)
	return l.withShelf(digest, func(s *shelf) error {
		err := l.disk.RemoveAll(s.dir) // not synced, since the next Prune finds what a crash brings back
		if len(s.files) > 0 {
			l.noteChange(digest)
		}
		l.shelvesMu.Lock()
		defer l.shelvesMu.Unlock()
		s.dropped = true
		delete(l.shelves, digest)
		return err
	})
}

// sample reads an image's boots in a fixed order, leaving out any that cannot be read.
func (l *Library) sample(digest piece.Name) (boots []Boot, err error) {
	err = l.withShelf(digest, func(s *shelf) error {
		for _, name := range s.names() {
			if _, b, err := l.readFile(filepath.Join(s.dir, name)); err == nil {
				boots = append(boots, b)
			}
		}
		return nil
	})
	return boots, err
}

func (l *Library) lockShelf(digest piece.Name) *shelf {
	for {
		l.shelvesMu.Lock()
		s := l.shelves[digest]
		if s == nil {
			s = &shelf{dir: filepath.Join(l.dir, digest.String())}
			l.shelves[digest] = s
		}
		l.shelvesMu.Unlock()
		s.Lock()
		if !s.dropped {
			return s
		}
		s.Unlock()
	}
}

func (l *Library) withShelf(digest piece.Name, use func(*shelf) error) error {
	s := l.lockShelf(digest)
	defer s.Unlock()
	err := l.load(s)
	if err == nil {
		err = use(s)
	}
	if err != nil {
		return fmt.Errorf("boot profiles of image %s: %w", digest, err)
	}
	return nil
}

// load reads a shelf's folder once, removing what is damaged or half written.
func (l *Library) load(s *shelf) error {
	if s.files != nil {
		return nil
	}
	entries, err := l.disk.ReadDir(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files := map[string]Summary{}
	for _, entry := range entries {
		path := filepath.Join(s.dir, entry.Name())
		switch id, b, err := l.readFile(path); {
		case err == nil && entry.Name() == fileName(id):
			files[entry.Name()] = Summary{ID: id, Pieces: len(b.Offsets)}
		case errors.Is(err, errDamaged) || strings.HasSuffix(path, ".partial"):
			_ = l.disk.Remove(path) // Leftovers are harmless.
		}
	}
	s.files = files
	l.trim(s)
	return nil
}

func (l *Library) trim(s *shelf) {
	for _, name := range s.names()[min(len(s.files), sampleSize):] {
		delete(s.files, name)
		_ = l.disk.Remove(filepath.Join(s.dir, name)) // The next load tries again.
	}
}

// names lists the files, the one with the best claim to a place first.
func (s *shelf) names() []string {
	return slices.SortedFunc(maps.Keys(s.files), func(a, b string) int { return compareClaims(s.files[a], s.files[b]) })
}

func (s *shelf) admits(boot Summary) bool {
	return len(s.files) < sampleSize || compareClaims(boot, s.files[s.names()[sampleSize-1]]) <= 0
}

// NewBootID names a boot that starts now. The day in it lets later boots displace it.
func NewBootID(now time.Time) string { return now.UTC().Format(time.DateOnly) + "/" + rand.Text() }

func compareClaims(a, b Summary) int {
	weight := func(boot Summary) int { return min(boot.Pieces/probePieces, 1) }
	day := func(id string) string { return id[:strings.IndexByte(id, '/')+1] }
	return cmp.Or(cmp.Compare(weight(b), weight(a)), cmp.Compare(day(b.ID), day(a.ID)), cmp.Compare(fileName(a.ID), fileName(b.ID)))
}

func (l *Library) readFile(path string) (string, Boot, error) {
	data, err := vfs.ReadFile(l.disk, path)
	if err != nil {
		return "", Boot{}, err
	}
	return decodeFile(data)
}
