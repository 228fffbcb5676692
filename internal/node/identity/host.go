package identity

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
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
)

const (
	fileVersion = 1
	// maxKnown is how many used images a host can attach while no origin answers.
	maxKnown = 256
	// maxTrailRuns bounds the trail of a host that some origin does not hear. A host that outgrows it takes a new ID.
	maxTrailRuns = 256
)

// Config says where a host keeps its identity, and what shows that it is a copy.
type Config struct {
	FS   vfs.FS
	Path string
	// MarkPath is a file beside the VMs' disks, which shows whether they are on the same volume as before.
	MarkPath string
	// A folder that turns up with another Place, Location or Machine may be a copy, and so is another host.
	Place    string
	Location Location
	Machine  Machine
	// VMs lists what the host's disks stand on. A zero digest is a disk whose record cannot be read.
	VMs func() []piece.Name
	// Drained, if set, reports whether the host is out of service.
	Drained   func() bool
	Ephemeral time.Duration // as in Statement
	// First is what 0.1.0 left in the folder. It counts if there is no file yet.
	First State
	Log   *slog.Logger
}

// State is what the host's file holds.
type State struct {
	ID      string          `json:"id"`
	Secret  string          `json:"secret,omitempty"`
	Former  catalog.Former  `json:"former,omitzero"`
	Place   string          `json:"place"`
	Mark    string          `json:"mark,omitempty"`
	Addr    string          `json:"addr,omitempty"`
	Machine Machine         `json:"machine,omitzero"`
	Trail   catalog.Trail   `json:"trail,omitempty"`
	Left    catalog.Absence `json:"left,omitempty"`
	// LastWords has the latest first.
	LastWords []catalog.LastWord `json:"last_words,omitempty"`
	// Start is where this run's versions begin, above all those of earlier runs.
	Start    uint64            `json:"start"`
	Formerly string            `json:"formerly,omitempty"` // the address by which 0.1.0 knew the host
	Known    []store.Record    `json:"known,omitempty"`    // what origins have let this ID attach, the latest first
	Heard    []store.Record    `json:"heard,omitempty"`    // what they have announced to this ID, the newest first
	Tags     []catalog.Pointer `json:"tags,omitempty"`     // as last known, the latest move first
	Earlier  []store.Record    `json:"earlier,omitempty"`  // what was Known in other farms or under a shared ID, or until no origin had it
	Removed  []string          `json:"removed,omitempty"`  // sorted; never attached again, whatever an origin says
	Pardoned []string          `json:"pardoned,omitempty"` // those of them whose removal may be among the changes that the farm has lost
	Farm     catalog.FarmID    `json:"farm,omitempty"`
	Receipt  catalog.Receipt   `json:"receipt,omitzero"`
	// PardonedAt is the Receipt's Pardons when Pardoned was last set. 0.5.0 saves a receipt without either.
	PardonedAt uint64 `json:"pardoned_at,omitempty"`
}

// heedPardons puts every removal in doubt if the receipt tells of an accepted loss that the state has yet to allow for.
func (p *State) heedPardons() {
	if p.PardonedAt != p.Receipt.Pardons {
		p.Pardoned, p.PardonedAt = p.Removed, p.Receipt.Pardons
	}
}

// Host is a host's side of the catalogue. It is safe for concurrent use.
type Host struct {
	config Config // Move changes its Location and Machine, under saving and mu
	run    string
	// Each is taken before mu.
	saving, stating sync.Mutex

	mu      sync.Mutex
	state   State // its slices are replaced, never changed in place; it has no ID until the file has been read
	unsaved bool
	adrift  bool                // see Adrift
	savedID string              // state.ID as on disk
	leftID  string              // the ID whose Left is on disk
	begun   bool                // this run is on disk
	saved   []string            // state.Removed as on disk
	trail   catalog.Trail       // state.Trail as on disk, since the next run must continue whatever origins hear
	trash   map[string][]string // by origin: its Trash
	taken   map[piece.Name]int  // images on their way to a VM
	version uint64
	said    *catalog.Statement // the latest, unless the next must have a new version anyway
	changed chan struct{}      // closed when the next statement may differ
}

// Open reads a host's file. One that is absent, damaged or copied makes a new host, and gc goes on
// sparing whatever the old one could have attached.
func Open(config Config) *Host {
	h := &Host{config: config, run: rand.Text(), trash: map[string][]string{}, taken: map[piece.Name]int{}, changed: make(chan struct{})}
	_ = h.Save() // a failing disk must not stop the host's VMs, and the next Save tries again
	return h
}

// load begins a run. A file that cannot be read may well be sound, so that makes no new host. The caller holds saving.
func (h *Host) load() error {
	config := h.config
	state, err := statefile.Read[State](config.FS, config.Path, fileVersion)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		state = config.First
	case errors.Is(err, statefile.ErrDamaged):
		config.Log.Warn("starting as a new host", "err", err)
	case err != nil:
		return err
	}
	if state.Farm == "" && len(state.Removed) > 0 { // stored before farms had IDs
		state.Farm = catalog.OriginalFarm
	}
	state.heedPardons()
	mark, err := readMark(config.FS, config.MarkPath)
	if err != nil {
		return err
	}
	away := !config.Location.isAt(state.Addr)
	moved := state.Place != config.Place || away && !config.Location.Unsure || !config.Machine.follows(state.Machine) ||
		state.Mark != "" && state.Mark != mark
	staysAway := state.Left == catalog.WhileDrained && config.Drained != nil && config.Drained()
	if len(state.Trail) >= maxTrailRuns { // it can no longer show what it has been through
		moved, state.Trail = true, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	// Until it is saved, this run speaks as the end of the last, which the next one outranks and continues.
	h.savedID, h.saved, h.trail, h.version = state.ID, state.Removed, state.Trail, state.Start+catalog.VersionsPerRun/2
	state.Start, state.Trail, state.Mark = state.Start+catalog.VersionsPerRun, state.Trail.Started(), mark
	// A guess does not replace the last address, with which the real one has yet to be compared.
	h.adrift = config.Location.Unsure && !moved && state.Addr != "" && (away || state.Addr != config.Location.Addr)
	if !h.adrift {
		state.Addr, state.Machine = config.Location.Addr, config.Machine
	}
	h.state, h.unsaved = state, true
	switch {
	case state.ID == "" || moved || catalog.HasSecret(state.ID) && catalog.HostID(state.Secret) != state.ID:
		h.renew()
	case !catalog.HasSecret(state.ID):
		h.takeID(catalog.Former{ID: state.ID, Version: state.Start, Trail: state.Trail})
	}
	if !staysAway {
		h.rejoin()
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

// ReadyToSpeak fails until the host's ID is on its disk, and while the host is Adrift. Origins would wait for ever for an ID that a restart had lost.
func (h *Host) ReadyToSpeak() error {
	err := h.await(func() bool { return true })
	if err == nil && h.Adrift() {
		return errAdrift
	}
	return err
}

// ReadyToAttach also needs this run on the disk, so that a copy from before it cannot speak for the attach.
func (h *Host) ReadyToAttach() error { return h.await(func() bool { return h.begun }) }

// await saves the state, unless its ID is saved and a condition holds. That runs under mu.
func (h *Host) await(condition func() bool) error {
	h.mu.Lock()
	ready := h.savedID != "" && h.savedID == h.state.ID && condition()
	h.mu.Unlock()
	if ready {
		return nil
	}
	if err := h.Save(); err != nil {
		return fmt.Errorf("the host cannot read or save its identity: %w", err)
	}
	return nil
}

// Pass makes the next statement outrank the last, and a version that an origin has. That undoes a mistaken forget.
func (h *Host) Pass(version uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.said = nil
	if version > h.version {
		h.version, h.state.Start, h.unsaved = version, max(h.state.Start, version), true
	}
}

// Accepted shortens the trail. Call it once every origin has accepted a statement of this run.
func (h *Host) Accepted() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.state.Trail) > catalog.TrailRuns {
		h.state.Trail, h.unsaved = h.state.Trail.Shortened(), true
	}
}

// Renew makes this a new host, if it still has an ID that another shares.
func (h *Host) Renew(shared string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.state.ID == shared {
		h.shelveKnown()
		h.renew()
	}
}

// shelveKnown ends attaches from memory, which origins no longer cover, and keeps the names to their bytes. The caller holds mu.
func (h *Host) shelveKnown() {
	h.shelve(h.state.Known...)
	h.state.Known = nil
	h.forgetBulletins()
}

func (h *Host) shelve(records ...store.Record) {
	earlier := slices.Concat(records, h.state.Earlier)
	h.state.Earlier = earlier[:min(len(earlier), maxKnown)]
}

func (h *Host) renew() {
	if h.state.ID != "" {
		h.state.Formerly, h.state.Known, h.state.LastWords = "", nil, nil
		h.forgetBulletins()
	}
	h.takeID(catalog.Former{})
}

func (h *Host) takeID(former catalog.Former) {
	secret := rand.Text()
	h.state.ID, h.state.Secret, h.state.Former, h.state.Place, h.unsaved = catalog.HostID(secret), secret, former, h.config.Place, true
}

// State returns what the next Save would write. Do not change its slices.
func (h *Host) State() State {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.state
}

// Save writes the state, if it has changed.
func (h *Host) Save() error {
	h.saving.Lock()
	defer h.saving.Unlock()
	if h.State().ID == "" {
		if err := h.load(); err != nil {
			return err
		}
	}
	h.mu.Lock()
	state, unsaved := h.state, h.unsaved
	h.unsaved = false
	h.mu.Unlock()
	if !unsaved {
		return nil
	}
	err := statefile.Write(h.config.FS, h.config.Path, fileVersion, state)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unsaved = h.unsaved || err != nil
	if err != nil {
		return err
	}
	h.savedID, h.begun, h.version = state.ID, true, max(h.version, state.Start)
	if state.Left != "" && h.leftID != state.ID {
		h.leftID = state.ID
		h.announce()
	}
	if !slices.Equal(h.saved, state.Removed) || !slices.Equal(h.trail, state.Trail) {
		h.saved, h.trail = state.Removed, state.Trail
		h.announce()
	}
	return nil
}

// Changed returns a channel that is closed when a statement or a Save is due.
func (h *Host) Changed() <-chan struct{} {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.changed
}

func (h *Host) announce() {
	close(h.changed)
	h.changed = make(chan struct{})
}

// Heed takes in an origin's Trash. Statements tell of it after Save.
func (h *Host) Heed(origin string, trash []string) {
	h.Refuse(trash)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.trash[origin] = trash
	h.announce()
}

// Refuse takes in removed names.
func (h *Host) Refuse(names []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if slices.ContainsFunc(names, func(name string) bool {
		return !listed(h.state.Removed, name) || listed(h.state.Pardoned, name)
	}) {
		sorted := slices.Sorted(slices.Values(names))
		h.state.Pardoned = slices.DeleteFunc(slices.Clone(h.state.Pardoned), func(name string) bool { return listed(sorted, name) })
		h.state.Removed, h.unsaved = slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.state.Removed, names)))), true
		h.state.Known = slices.DeleteFunc(slices.Clone(h.state.Known), h.isRemoved)
		h.state.Heard = slices.DeleteFunc(slices.Clone(h.state.Heard), h.isRemoved)
	}
}

// MayRevive reports whether the farm could confirm a name as live. It cannot if the host has heard of its removal since the last accepted loss.
func (h *Host) MayRevive(name string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !listed(h.state.Removed, name) || listed(h.state.Pardoned, name)
}

// Revive takes in that the farm has confirmed a name as live. That undoes only a removal from before an accepted loss.
func (h *Host) Revive(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if listed(h.state.Pardoned, name) {
		is := func(other string) bool { return other == name }
		h.state.Pardoned, h.state.Removed = slices.DeleteFunc(slices.Clone(h.state.Pardoned), is), slices.DeleteFunc(slices.Clone(h.state.Removed), is)
		h.unsaved = true
	}
}

func (h *Host) isRemoved(record store.Record) bool {
	return listed(h.state.Removed, record.Name)
}

// Welcome is Keep for an origin that has let the host check in. If that is of another farm, the host moves there.
// What was removed in the old farm says nothing of the new one, but a name that the host has used keeps its meaning.
func (h *Host) Welcome(receipt catalog.Receipt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.state.Farm.Excludes(receipt.Farm) {
		h.config.Log.Warn("the origins are of another farm, which this host now joins", "was", h.state.Farm, "is", receipt.Farm)
		h.shelveKnown()
		h.state.Removed, h.saved, h.state.Farm, h.state.Receipt = nil, nil, "", catalog.Receipt{}
		clear(h.trash)
	}
	h.keep(receipt)
}

// Keep takes in an origin's receipt. If that is of another farm, the host must check in again.
func (h *Host) Keep(receipt catalog.Receipt) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.state.Farm.Excludes(receipt.Farm) {
		return retry.Later(fmt.Errorf("the origin has turned out to be %w", catalog.ErrOtherFarm))
	}
	h.keep(receipt)
	return nil
}

func (h *Host) keep(receipt catalog.Receipt) {
	held := h.state.Receipt
	resigned := receipt.Signature != held.Signature && receipt.Pardons == held.Pardons && receipt.Point == held.Point // as after a key's rotation
	if receipt.Farm != "" && (h.state.Farm == "" || receipt.After(held) || resigned) {
		if h.state.Farm == "" || receipt.Pardons != held.Pardons {
			h.forgetBulletins()
		}
		h.state.Farm, h.state.Receipt, h.unsaved = receipt.Farm, receipt, true
		h.state.heedPardons()
		h.announce()
	}
}

// Unknow drops a name that no origin has, or the next outage would bring it back. The name keeps its bytes on this host.
func (h *Host) Unknow(name string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if record, err := h.recall(name); err == nil {
		h.shelve(record)
		h.state.Known, h.unsaved = without(h.state.Known, name), true
	}
	if slices.ContainsFunc(h.state.Attachable(), func(r store.Record) bool { return r.Name == name }) {
		h.state.Tags = slices.DeleteFunc(slices.Clone(h.state.Tags), func(p catalog.Pointer) bool { return p.Image.Name == name })
		h.state.Heard, h.unsaved = without(h.state.Heard, name), true
	}
}

func without(records []store.Record, name string) []store.Record {
	return slices.DeleteFunc(slices.Clone(records), func(r store.Record) bool { return r.Name == name })
}

// Recall returns an image that origins have let this host attach before, or ErrRemoved or ErrNotFound.
func (h *Host) Recall(name string) (store.Record, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.recall(name)
}

func (h *Host) recall(name string) (store.Record, error) {
	if listed(h.state.Removed, name) {
		return store.Record{}, fmt.Errorf("image %s was %w", name, store.ErrRemoved)
	}
	if i := slices.IndexFunc(h.state.Known, func(r store.Record) bool { return r.Name == name }); i >= 0 {
		return h.state.Known[i], nil
	}
	return store.Record{}, fmt.Errorf("image %s: %w", name, store.ErrNotFound)
}

// Take counts an image as in use, until Drop. The record is from this host's memory, or an origin's answer to this host.
func (h *Host) Take(record store.Record) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.state.Left != "" {
		return catalog.ErrLeft
	}
	if known, err := h.recall(record.Name); err == nil && known.Digest != record.Digest {
		return errOtherBytes(record.Name)
	} else if errors.Is(err, store.ErrRemoved) {
		return err
	}
	if slices.ContainsFunc(h.state.Earlier, func(r store.Record) bool { return r.Name == record.Name && r.Digest != record.Digest }) {
		return errOtherBytes(record.Name)
	}
	others := without(h.state.Known, record.Name)
	h.state.Known = append([]store.Record{record}, others[:min(len(others), maxKnown-1)]...)
	h.state.Trail, h.unsaved = h.state.Trail.Took(), true // a copy made before now must not speak for this use
	h.taken[record.Digest]++
	h.announce()
	return nil
}

func errOtherBytes(name string) error {
	return fmt.Errorf("%w: this host has used %s for other bytes than the origins now give. If the farm was rebuilt on purpose, "+
		"stop the node and delete its host.json", catalog.ErrConflict, name)
}

// Drop undoes Take. Call it once VMs lists the new disk, or when there will be none.
func (h *Host) Drop(digest piece.Name) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.taken[digest]--
	if h.taken[digest] <= 0 {
		delete(h.taken, digest)
	}
}

func listed(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}
