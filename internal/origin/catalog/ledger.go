package catalog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const (
	fileVersion = 1
	// maxKnown is how many used images a host can attach while no origin answers, and how many that it has only heard of.
	maxKnown = 256
	// versionsPerRun spares the ledger a write for each statement.
	versionsPerRun = 1 << 32
)

// LedgerConfig describes a host's ledger.
type LedgerConfig struct {
	FS   vfs.FS
	Path string
	// MarkPath is a file beside the VMs' disks, which shows whether they are on the same volume as before.
	MarkPath string
	// A folder that turns up with another Place, Addr or Machine may be a copy, and so is another host.
	Place   string
	Addr    string
	Machine Machine
	// VMs lists what the host's disks stand on. A zero digest is a disk whose record cannot be read.
	VMs func() []piece.Name
	// Drained, if set, reports whether the host is out of service.
	Drained   func() bool
	Ephemeral time.Duration // as in Statement
	// First is what 0.1.0 left in the folder. It counts if there is no ledger yet.
	First Page
	Log   *slog.Logger
}

// Page is a ledger's file.
type Page struct {
	ID      string  `json:"id"`
	Secret  string  `json:"secret,omitempty"`
	Former  Former  `json:"former,omitzero"`
	Place   string  `json:"place"`
	Mark    string  `json:"mark,omitempty"`
	Addr    string  `json:"addr,omitempty"`
	Machine Machine `json:"machine,omitzero"`
	Trail   Trail   `json:"trail,omitempty"`
	Left    Absence `json:"left,omitempty"`
	// LastWords has the latest first.
	LastWords []LastWord `json:"last_words,omitempty"`
	// Start is where this run's versions begin, above all those of earlier runs.
	Start    uint64         `json:"start"`
	Formerly string         `json:"formerly,omitempty"` // the address by which 0.1.0 knew the host
	Known    []store.Record `json:"known,omitempty"`    // what origins have let this ID attach, the latest first
	Heard    []store.Record `json:"heard,omitempty"`    // what they have announced to this ID, the newest first
	Tags     []Pointer      `json:"tags,omitempty"`     // as last known, the latest move first
	Earlier  []store.Record `json:"earlier,omitempty"`  // what was Known in other farms or under a shared ID, or until no origin had it
	Removed  []string       `json:"removed,omitempty"`  // sorted; never attached again, whatever an origin says
	Pardoned []string       `json:"pardoned,omitempty"` // those of them whose removal may be among the changes that the farm has lost
	Farm     FarmID         `json:"farm,omitempty"`
	Receipt  Receipt        `json:"receipt,omitzero"`
	// PardonedAt is the Receipt's Pardons when Pardoned was last set. 0.5.0 saves a receipt without either.
	PardonedAt uint64 `json:"pardoned_at,omitempty"`
}

// heedPardons puts every removal in doubt if the receipt tells of an accepted loss that the page has yet to allow for.
func (p *Page) heedPardons() {
	if p.PardonedAt != p.Receipt.Pardons {
		p.Pardoned, p.PardonedAt = p.Removed, p.Receipt.Pardons
	}
}

// Ledger is a host's side of the catalogue.
type Ledger struct {
	config LedgerConfig
	run    string
	// Each is taken before mu.
	saving, stating sync.Mutex

	mu      sync.Mutex
	page    Page // its slices are replaced, never changed in place; it has no ID until the file has been read
	unsaved bool
	savedID string              // page.ID as on disk
	leftID  string              // the ID whose Left is on disk
	begun   bool                // this run is on disk
	saved   []string            // page.Removed as on disk
	trail   Trail               // page.Trail as on disk, since the next run must continue whatever origins hear
	trash   map[string][]string // by origin: its Trash
	taken   map[piece.Name]int  // images on their way to a VM
	version uint64
	said    *Statement    // the latest, unless the next must have a new version anyway
	changed chan struct{} // closed when the next statement may differ
}

// OpenLedger reads a ledger. One that is absent, damaged or copied makes a new host, and gc goes on
// sparing whatever the old one could have attached.
func OpenLedger(config LedgerConfig) *Ledger {
	l := &Ledger{config: config, run: rand.Text(), trash: map[string][]string{}, taken: map[piece.Name]int{}, changed: make(chan struct{})}
	_ = l.Save() // a failing disk must not stop the host's VMs, and the next Save tries again
	return l
}

// load begins a run. A file that cannot be read may well be sound, so that makes no new host. The caller holds saving.
func (l *Ledger) load() error {
	config := l.config
	page, err := statefile.Read[Page](config.FS, config.Path, fileVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		page = config.First
	case errors.Is(err, statefile.ErrDamaged):
		config.Log.Warn("starting as a new host", "err", err)
	case err != nil:
		return err
	}
	if page.Farm == "" && len(page.Removed) > 0 { // stored before farms had IDs
		page.Farm = originalFarm
	}
	page.heedPardons()
	mark, err := readMark(config.FS, config.MarkPath)
	if err != nil {
		return err
	}
	moved := page.Place != config.Place || page.Addr != "" && page.Addr != config.Addr || !config.Machine.follows(page.Machine) ||
		page.Mark != "" && page.Mark != mark
	staysAway := page.Left == WhileDrained && config.Drained != nil && config.Drained()
	if len(page.Trail) >= maxTrailRuns { // it can no longer show what it has been through
		moved, page.Trail = true, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	// Until it is saved, this run speaks as the end of the last, which the next one outranks and continues.
	l.savedID, l.saved, l.trail, l.version = page.ID, page.Removed, page.Trail, page.Start+versionsPerRun/2
	page.Start, page.Trail, page.Addr, page.Machine, page.Mark = page.Start+versionsPerRun, page.Trail.started(), config.Addr, config.Machine, mark
	l.page, l.unsaved = page, true
	switch {
	case page.ID == "" || moved || sealed(page.ID) && idOf(page.Secret) != page.ID:
		l.renew()
	case !sealed(page.ID):
		l.takeID(Former{page.ID, page.Start, page.Trail})
	}
	if !staysAway {
		l.rejoin()
	}
	return nil
}

// readMark returns the random text in a file, which it makes if there is none. A volume with no room for it has the mark "".
func readMark(disk vfs.FS, path string) (string, error) {
	if path == "" {
		return "", nil
	}
	mark, err := statefile.Read[string](disk, path, fileVersion)
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statefile.ErrDamaged) {
		return mark, err
	}
	mark = rand.Text()
	if statefile.Write(disk, path, fileVersion, mark) != nil {
		mark = ""
	}
	return mark, nil
}

// ReadyToSpeak fails until the host's ID is on its disk. Origins would wait for ever for one that a restart had lost.
func (l *Ledger) ReadyToSpeak() error { return l.await(func() bool { return true }) }

// ReadyToAttach also needs this run on the disk, so that a copy from before it cannot speak for the attach.
func (l *Ledger) ReadyToAttach() error { return l.await(func() bool { return l.begun }) }

// await saves the ledger, unless its ID is saved and a condition holds. That runs under mu.
func (l *Ledger) await(condition func() bool) error {
	l.mu.Lock()
	ready := l.savedID != "" && l.savedID == l.page.ID && condition()
	l.mu.Unlock()
	if ready {
		return nil
	}
	if err := l.Save(); err != nil {
		return fmt.Errorf("the host cannot read or save its identity: %w", err)
	}
	return nil
}

// Pass makes the next statement outrank the last, and a version that an origin has. That undoes a mistaken forget.
func (l *Ledger) Pass(version uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.said = nil
	if version > l.version {
		l.version, l.page.Start, l.unsaved = version, max(l.page.Start, version), true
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
	if l.page.ID == shared {
		l.shelveKnown()
		l.renew()
	}
}

// shelveKnown ends attaches from memory, which origins no longer cover, and keeps the names to their bytes. The caller holds mu.
func (l *Ledger) shelveKnown() {
	l.shelve(l.page.Known...)
	l.page.Known = nil
	l.forgetBulletins()
}

func (l *Ledger) shelve(records ...store.Record) {
	earlier := slices.Concat(records, l.page.Earlier)
	l.page.Earlier = earlier[:min(len(earlier), maxKnown)]
}

func (l *Ledger) renew() {
	if l.page.ID != "" {
		l.page.Formerly, l.page.Known, l.page.LastWords = "", nil, nil
		l.forgetBulletins()
	}
	l.takeID(Former{})
}

func (l *Ledger) takeID(former Former) {
	secret := rand.Text()
	l.page.ID, l.page.Secret, l.page.Former, l.page.Place, l.unsaved = idOf(secret), secret, former, l.config.Place, true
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
	if l.Page().ID == "" {
		if err := l.load(); err != nil {
			return err
		}
	}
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
	if err != nil {
		return err
	}
	l.savedID, l.begun, l.version = page.ID, true, max(l.version, page.Start)
	if page.Left != "" && l.leftID != page.ID {
		l.leftID = page.ID
		l.announce()
	}
	if !slices.Equal(l.saved, page.Removed) || !slices.Equal(l.trail, page.Trail) {
		l.saved, l.trail = page.Removed, page.Trail
		l.announce()
	}
	return nil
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

// Heed takes in an origin's Trash. Statements tell of it after Save.
func (l *Ledger) Heed(origin string, trash []string) {
	l.Refuse(trash)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.trash[origin] = trash
	l.announce()
}

// Refuse takes in removed names.
func (l *Ledger) Refuse(names []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if slices.ContainsFunc(names, func(name string) bool { return !listed(l.page.Removed, name) || listed(l.page.Pardoned, name) }) {
		sorted := slices.Sorted(slices.Values(names))
		l.page.Pardoned = slices.DeleteFunc(slices.Clone(l.page.Pardoned), func(name string) bool { return listed(sorted, name) })
		l.page.Removed, l.unsaved = slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.page.Removed, names)))), true
		l.page.Known = slices.DeleteFunc(slices.Clone(l.page.Known), l.isRemoved)
		l.page.Heard = slices.DeleteFunc(slices.Clone(l.page.Heard), l.isRemoved)
	}
}

// MayRevive reports whether the farm could confirm a name as live. It cannot if the host has heard of its removal since the last accepted loss.
func (l *Ledger) MayRevive(name string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !listed(l.page.Removed, name) || listed(l.page.Pardoned, name)
}

// Revive takes in that the farm has confirmed a name as live. That undoes only a removal from before an accepted loss.
func (l *Ledger) Revive(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if listed(l.page.Pardoned, name) {
		is := func(other string) bool { return other == name }
		l.page.Pardoned, l.page.Removed = slices.DeleteFunc(slices.Clone(l.page.Pardoned), is), slices.DeleteFunc(slices.Clone(l.page.Removed), is)
		l.unsaved = true
	}
}

func (l *Ledger) isRemoved(record store.Record) bool { return listed(l.page.Removed, record.Name) }

// Welcome is Keep for an origin that has let the host check in. If that is of another farm, the host moves there.
// What was removed in the old farm says nothing of the new one, but a name that the host has used keeps its meaning.
func (l *Ledger) Welcome(receipt Receipt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.page.Farm.Excludes(receipt.Farm) {
		l.config.Log.Warn("the origins are of another farm, which this host now joins", "was", l.page.Farm, "is", receipt.Farm)
		l.shelveKnown()
		l.page.Removed, l.saved, l.page.Farm, l.page.Receipt = nil, nil, "", Receipt{}
		clear(l.trash)
	}
	l.keep(receipt)
}

// Keep takes in an origin's receipt. If that is of another farm, the host must check in again.
func (l *Ledger) Keep(receipt Receipt) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.page.Farm.Excludes(receipt.Farm) {
		return retry.Later(fmt.Errorf("the origin has turned out to be %w", ErrOtherFarm))
	}
	l.keep(receipt)
	return nil
}

func (l *Ledger) keep(receipt Receipt) {
	held := l.page.Receipt
	resigned := receipt.Signature != held.Signature && receipt.Pardons == held.Pardons && receipt.Point == held.Point // as after a key's rotation
	if receipt.Farm != "" && (l.page.Farm == "" || receipt.after(held) || resigned) {
		if l.page.Farm == "" || receipt.Pardons != held.Pardons {
			l.forgetBulletins()
		}
		l.page.Farm, l.page.Receipt, l.unsaved = receipt.Farm, receipt, true
		l.page.heedPardons()
		l.announce()
	}
}

// Unknow drops a name that no origin has, or the next outage would bring it back. The name keeps its bytes on this host.
func (l *Ledger) Unknow(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if record, err := l.recall(name); err == nil {
		l.shelve(record)
		l.page.Known, l.unsaved = without(l.page.Known, name), true
	}
	if slices.ContainsFunc(l.page.Attachable(), func(r store.Record) bool { return r.Name == name }) {
		l.page.Tags = slices.DeleteFunc(slices.Clone(l.page.Tags), func(p Pointer) bool { return p.Image.Name == name })
		l.page.Heard, l.unsaved = without(l.page.Heard, name), true
	}
}

func without(records []store.Record, name string) []store.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r store.Record) bool { return r.Name == name })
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

// Take counts an image as in use, until Drop. The record is from this ledger, or an origin's answer to this host.
func (l *Ledger) Take(record store.Record) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.page.Left != "" {
		return ErrLeft
	}
	if known, err := l.recall(record.Name); err == nil && known.Digest != record.Digest {
		return errOtherBytes(record.Name)
	} else if errors.Is(err, store.ErrRemoved) {
		return err
	}
	if slices.ContainsFunc(l.page.Earlier, func(r store.Record) bool { return r.Name == record.Name && r.Digest != record.Digest }) {
		return errOtherBytes(record.Name)
	}
	others := without(l.page.Known, record.Name)
	l.page.Known = append([]store.Record{record}, others[:min(len(others), maxKnown-1)]...)
	l.page.Trail, l.unsaved = l.page.Trail.took(), true // a copy made before now must not speak for this use
	l.taken[record.Digest]++
	l.announce()
	return nil
}

func errOtherBytes(name string) error {
	return fmt.Errorf("%w: this host has used %s for other bytes than the origins now give. If the farm was rebuilt on purpose, "+
		"stop the node and delete its host.json", ErrConflict, name)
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
