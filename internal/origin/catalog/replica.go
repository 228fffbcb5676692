package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

// A replica's files. Hosts change often and the rest seldom, so they are apart.
const (
	mainFile    = "catalog.json"
	hostsFile   = "hosts.json"
	fileVersion = 1
)

// Config describes a replica.
type Config struct {
	Run   string   // new for each process, so that an origin is known under any address
	Peers []string // if given, the members; this origin may be among them
	FS    vfs.FS
	Dir   string
	Shelf Shelf
	Whole func(digest piece.Name) bool // whether a recorded image has all its pieces; every one does if nil
	Place func(path string) string     // differs for a copy of a file or a folder; none is noticed if nil
	// Call has the origin at an address answer a request, with its replica's Serve.
	Call func(ctx context.Context, addr string, request Exchange) (Exchange, error)
	Log  *slog.Logger
	Now  func() time.Time // time.Now if nil
}

// Replica is one origin's catalogue.
type Replica struct {
	Config
	deciding atomic.Bool  // see decide
	freeing  atomic.Int32 // see Freeing
	lost     atomic.Bool  // see markLoss
	opened   int          // how many names it started with

	// Each is held through a write of its file, and taken before mu.
	savingContacts, savingMain, savingHosts, savingReleases sync.Mutex
	// entering is held from judging a farm to joining it, and taken before those.
	entering   sync.Mutex
	copiedFarm Farm // under savingMain: as in its own file

	unsaved         bool     // under savingMain: the main file differs from the catalogue
	mainRenames     int      // under savingMain: see renameCounter
	unburied        []string // under savingMain: removed names that may have no tombstone
	releasesUnsaved atomic.Bool

	mu       sync.RWMutex
	farm     Farm
	names    table[Name]
	tags     table[Tag]
	members  table[Member]
	hosts    table[Host]
	released releases
	removals int // how many of the names are removed
	changes  uint64
	changed  chan struct{}           // closed at the next change
	held     map[string]store.Record // the shelf's records, by name
	saved    table[Host]             // as on disk
	peers    map[string]peer         // by address: those that have answered since the start
	failing  map[string]error        // by address: how the latest Sync ended
	gone     map[string]Member       // see retired; replaced, never changed in place
	foreign  map[string]error        // by address: why a member is of another farm
	stranger string                  // the run that last called without being known as a member's
	briefed  bool                    // another origin has sent all that it knows, since the start

	contacts        map[string]contact // by address
	contactsUnsaved bool
	starts          []Start  // as on disk; replaced, never changed in place
	hostsAtSave     []string // under savingContacts: see saveStarts
}

// Open reads a replica. It starts on a disk that takes no write, unless a file is damaged.
func Open(config Config) (*Replica, error) {
	r := &Replica{Config: config, changed: make(chan struct{}), peers: map[string]peer{}, failing: map[string]error{}, foreign: map[string]error{},
		contacts: map[string]contact{}}
	if r.Now == nil {
		r.Now = time.Now
	}
	if (Saved{r.FS, r.Dir}).lostMain() {
		r.Log.Warn("a file is missing, and counts as damaged", "file", filepath.Join(r.Dir, mainFile))
		r.unsaved = true
		r.lost.Store(true)
	}
	main, mainErr := read[Facts](r, mainFile)
	hosts, hostsErr := read[map[string]Host](r, hostsFile)
	first, firstErr := r.readFirstRelease()
	removed, removedErr := r.Shelf.Removed()
	if err := errors.Join(mainErr, hostsErr, firstErr, removedErr); err != nil {
		return nil, err
	}
	r.released, _ = statefile.Read[releases](r.FS, filepath.Join(r.Dir, releasesFile), fileVersion) // without them gc only spares more
	if r.released == nil {
		r.released = releases{}
	}
	r.copiedFarm, _ = statefile.Read[Farm](r.FS, filepath.Join(r.Dir, farmFile), fileVersion) // it is only a spare
	main.Farm = r.firstFarm(main, first)
	for _, facts := range []Facts{main, {Hosts: hosts}, first} {
		r.apply(facts)
	}
	r.takeTombstones(removed)
	r.adopt(r.promotions(r.tags.rows))
	r.saved = table[Host]{rows: hosts, last: r.hosts.last}
	err := r.Look()
	r.opened = len(r.names.rows)
	r.readContacts()
	_ = errors.Join(r.Mend(), r.SaveContacts()) // the origin tries again
	return r, err
}

func read[T any](r *Replica, file string) (T, error) {
	return statefile.ReadOrSetAside[T](r.FS, filepath.Join(r.Dir, file), fileVersion, r.Log)
}

// damage says why the replica may have lost hosts or members, until the operator accepts the loss.
func (r *Replica) damage() string {
	for _, file := range []string{mainFile, hostsFile, firstHolds, firstRemembered} {
		if err := r.checkIntact(file); err != nil {
			return err.Error()
		}
	}
	return ""
}

// Changed returns a channel that is closed at the next change.
func (r *Replica) Changed() <-chan struct{} {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.changed
}

// apply merges facts in memory.
func (r *Replica) apply(f Facts) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, name := range f.Names {
		if old, known := r.names.rows[key]; name.removed() && (!known || !old.removed()) {
			r.removals++
		}
	}
	next, farm := r.changes+1, r.farm
	r.farm = farm.join(f.Farm)
	if slices.Contains([]bool{r.farm != farm, r.names.merge(f.Names, next), r.tags.merge(f.Tags, next),
		r.members.merge(f.Members, next), r.hosts.merge(f.Hosts, next)}, true) {
		close(r.changed)
		r.changes, r.changed = next, make(chan struct{})
		r.noteReleases(f.Hosts)
	}
}

// SaveHosts writes the hosts, if they have changed. Callers that overlap share a write.
// It leaves the store's reserve to those who cannot do without the write.
func (r *Replica) SaveHosts() error { return r.saveHosts(false) }

func (r *Replica) saveHosts(always bool) error {
	r.savingHosts.Lock()
	defer r.savingHosts.Unlock()
	r.mu.RLock()
	if r.saved.last == r.hosts.last && !always {
		r.mu.RUnlock()
		return nil
	}
	now := table[Host]{rows: maps.Clone(r.hosts.rows), last: r.hosts.last}
	r.mu.RUnlock()
	if err := r.write(hostsFile, now.rows); err != nil {
		return fmt.Errorf("saving the list of hosts: %w", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved = now
	return nil
}

func sortedKeys[T any](m map[string]T) []string { return slices.Sorted(maps.Keys(m)) }
