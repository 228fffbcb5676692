package catalog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"sync"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const (
	// maxKnown is how many images a host can attach while no origin answers.
	maxKnown = 256
	// versionsPerRun spares the ledger a write for each statement.
	versionsPerRun = 1 << 32
)

// IsID reports whether a text has the form of a host's ID.
var IsID = regexp.MustCompile(`^[A-Z2-7]{16}$`).MatchString

// LedgerConfig describes a host's ledger.
type LedgerConfig struct {
	FS   vfs.FS
	Path string
	// A folder that turns up with another Place, Addr or Machine may be a copy, and so is another host.
	Place   string
	Addr    string
	Machine Machine
	// VMs lists what the host's disks stand on. A zero digest is a disk whose record cannot be read.
	VMs func() []piece.Name
	// First is what the first release left in the folder. It counts if there is no ledger yet.
	First Page
	Log   *slog.Logger
}

// Page is a ledger's file.
type Page struct {
	ID      string  `json:"id"`
	Place   string  `json:"place"`
	Addr    string  `json:"addr,omitempty"`
	Machine Machine `json:"machine,omitzero"`
	Trail   Trail   `json:"trail,omitempty"`
	// Start is where this run's versions begin, above all those of earlier runs.
	Start    uint64         `json:"start"`
	Formerly string         `json:"formerly,omitempty"` // the address by which the first release knew the host
	Known    []store.Record `json:"known,omitempty"`    // what origins have let this ID attach, the latest first
	Removed  []string       `json:"removed,omitempty"`  // sorted; never attached again, whatever an origin says
	Hearsay
}

// Ledger is a host's side of the catalogue.
type Ledger struct {
	config LedgerConfig
	// Each is taken before mu.
	saving, stating sync.Mutex

	mu      sync.Mutex
	page    Page // its slices are replaced, never changed in place
	unsaved bool
	saved   []string                  // page.Removed as on disk
	trail   Trail                     // page.Trail, without what a crash would lose of this run's step
	doomed  map[string][]store.Record // by origin: the removed images that it still holds
	taken   map[piece.Name]int        // images on their way to a VM
	version uint64
	said    *Statement    // the latest, unless the next must have a new version anyway
	changed chan struct{} // closed when the next statement may differ
}

// OpenLedger reads a ledger. One that is absent, damaged or copied makes a new host, and gc goes on
// sparing whatever the old one could have attached.
func OpenLedger(config LedgerConfig) *Ledger {
	page, err := statefile.Read[Page](config.FS, config.Path, fileVersion)
	if errors.Is(err, fs.ErrNotExist) {
		page = config.First
	} else if err != nil {
		config.Log.Warn("starting as a new host", "err", err)
	}
	moved := page.Place != config.Place || page.Addr != "" && page.Addr != config.Addr || !config.Machine.follows(page.Machine)
	if len(page.Trail) >= maxTrailRuns { // it can no longer show what it has been through
		moved, page.Trail = true, nil
	}
	page.Start, page.Trail, page.Addr, page.Machine = page.Start+versionsPerRun, page.Trail.started(), config.Addr, config.Machine
	l := &Ledger{config: config, page: page, unsaved: true, saved: page.Removed, trail: page.Trail, version: page.Start,
		doomed: map[string][]store.Record{}, taken: map[piece.Name]int{}, changed: make(chan struct{})}
	if page.ID == "" || moved {
		l.Renew(page.ID)
	}
	_ = l.Save() // a full disk must not stop the host's VMs, and the next Save says so
	return l
}

// Pass makes the next statement outrank the last, and a version that an origin has. That undoes a mistaken forget.
func (l *Ledger) Pass(version uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.said = nil
	if version > l.version {
		l.version, l.page.Start, l.unsaved = version, version, true
	}
}

// Accepted shortens the trail. Call it once every origin has accepted a statement of this run.
func (l *Ledger) Accepted() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.page.Trail) > trailRuns {
		l.page.Trail, l.unsaved = l.page.Trail.shortened(), true
	}
}

// Renew makes this a new host, if it still has an ID that another shares.
func (l *Ledger) Renew(shared string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.page.ID != shared {
		return
	} else if shared != "" {
		l.page.Formerly, l.page.Known = "", nil
	}
	l.page.ID, l.page.Place, l.unsaved = rand.Text()[:16], l.config.Place, true
}

// Page returns the ledger as it stands. Do not change its slices.
func (l *Ledger) Page() Page {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.page
}

// Save writes the ledger, if it has changed.
func (l *Ledger) Save() error {
	l.saving.Lock()
	defer l.saving.Unlock()
	l.mu.Lock()
	page, unsaved := l.page, l.unsaved
	l.unsaved = false
	l.mu.Unlock()
	if !unsaved {
		return nil
	}
	err := statefile.Write(l.config.FS, l.config.Path, fileVersion, page)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsaved = l.unsaved || err != nil
	if err == nil && (len(l.saved) != len(page.Removed) || !slices.Equal(l.trail, page.Trail)) {
		l.saved, l.trail = page.Removed, page.Trail
		l.announce()
	}
	return err
}

// Changed returns a channel that is closed when a statement or a Save is due.
func (l *Ledger) Changed() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.changed
}

func (l *Ledger) announce() {
	close(l.changed)
	l.changed = make(chan struct{})
}

// Doom takes in the removed images that an origin still holds. They can be released after Save.
func (l *Ledger) Doom(origin string, records []store.Record) {
	names := make([]string, len(records))
	for i, record := range records {
		names[i] = record.Name
	}
	l.Refuse(names)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doomed[origin] = records
	l.announce()
}

// Refuse takes in removed names.
func (l *Ledger) Refuse(names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(names, func(name string) bool { return !listed(l.page.Removed, name) }) {
		l.page.Removed, l.unsaved = slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.page.Removed, names)))), true
		l.page.Known = slices.DeleteFunc(slices.Clone(l.page.Known), func(r store.Record) bool { return listed(l.page.Removed, r.Name) })
	}
}

// Witness takes in what an origin says of the farm.
func (l *Ledger) Witness(news Hearsay) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if all := news.join(l.page.Hearsay); all != l.page.Hearsay {
		l.page.Hearsay, l.unsaved = all, true
		l.announce()
	}
}

// Unknow drops a name that no origin has, or the next outage would bring it back.
func (l *Ledger) Unknow(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.page.Known, l.unsaved = slices.DeleteFunc(slices.Clone(l.page.Known), func(r store.Record) bool { return r.Name == name }), true
}

func listed(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

// Recall returns an image that origins have let this host attach before, or ErrRemoved or ErrNotFound.
func (l *Ledger) Recall(name string) (store.Record, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.recall(name)
}

func (l *Ledger) recall(name string) (store.Record, error) {
	if listed(l.page.Removed, name) {
		return store.Record{}, fmt.Errorf("image %s was %w", name, store.ErrRemoved)
	}
	if i := slices.IndexFunc(l.page.Known, func(r store.Record) bool { return r.Name == name }); i >= 0 {
		return l.page.Known[i], nil
	}
	return store.Record{}, fmt.Errorf("image %s: %w", name, store.ErrNotFound)
}

// Take counts an image as in use, until Drop. The record is Recall's, or an origin's answer to this host.
func (l *Ledger) Take(record store.Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch known, err := l.recall(record.Name); {
	case errors.Is(err, store.ErrNotFound):
		l.page.Known, l.unsaved = append([]store.Record{record}, l.page.Known[:min(len(l.page.Known), maxKnown-1)]...), true
	case err != nil:
		return err
	case known.Digest != record.Digest:
		return Disputed(record.Name, known.Digest, record.Digest)
	}
	l.page.Trail, l.unsaved = l.page.Trail.took(), true // a copy made before now must not speak for this use
	l.taken[record.Digest]++
	l.announce()
	return nil
}

// Drop undoes Take. Call it once VMs lists the new disk, or when there will be none.
func (l *Ledger) Drop(digest piece.Name) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.taken[digest]--
	if l.taken[digest] <= 0 {
		delete(l.taken, digest)
	}
}

// Statement says what the host uses, and which removed images it has done with.
func (l *Ledger) Statement() Caller {
	l.stating.Lock()
	defer l.stating.Unlock()
	now := l.survey()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.said == nil || now.Hearsay != l.said.Hearsay || !slices.Equal(now.Trail, l.said.Trail) ||
		!slices.Equal(now.Uses, l.said.Uses) || !slices.Equal(now.Released, l.said.Released) {
		l.version++
		now.Version, l.said = l.version, &now
	}
	return Caller{l.page.ID, *l.said}
}

func (l *Ledger) survey() Statement {
	// An image goes from not being removed to being taken, and then to having a VM. Read in that order, none is missed.
	l.mu.Lock()
	c := Statement{Addr: l.config.Addr, Hearsay: l.page.Hearsay, Trail: l.trail}
	saved, uses, doomed := l.saved, slices.Collect(maps.Keys(l.taken)), slices.Concat(slices.Collect(maps.Values(l.doomed))...)
	l.mu.Unlock()
	uses = append(uses, l.config.VMs()...)
	slices.SortFunc(uses, compareDigests)
	c.Uses = slices.Compact(uses)
	if len(uses) > 0 && uses[0] == (piece.Name{}) {
		c.Uses = c.Uses[1:]
		return c // that disk may stand on anything
	}
	inUse := map[string]bool{}
	for _, record := range doomed {
		inUse[record.Name] = inUse[record.Name] || slices.Contains(c.Uses, record.Digest)
	}
	c.Released = slices.DeleteFunc(sortedKeys(inUse), func(name string) bool { return inUse[name] || !listed(saved, name) })
	return c
}
