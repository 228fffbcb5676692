package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/vfs/crashfs"
)

var (
	quiet       = slog.New(slog.DiscardHandler)
	errNoAnswer = ErrSilent
)

// world runs real replicas and ledgers. Each task is a coroutine that gives way wherever a message
// is in flight, so a seed fixes the whole interleaving.
type world struct {
	*rand.Rand
	now     int
	trace   []string
	tasks   []*task
	yield   func() // of the running task
	origins []*simOrigin
	hosts   []*simHost
	cuts    map[[2]string]bool // from, to
	serial  int
	calm    int // one step in this many stalls its task
}

type task struct {
	next func() (struct{}, bool)
	wake int // it is stalled until then
}

func (w *world) note(format string, args ...any) {
	w.trace = append(w.trace, fmt.Sprint(w.now, " ")+fmt.Sprintf(format, args...))
}

func (w *world) spawn(work func()) {
	next, _ := iter.Pull(func(yield func(struct{}) bool) {
		var giveWay func()
		giveWay = func() { yield(struct{}{}); w.yield = giveWay }
		w.yield = giveWay
		work()
	})
	w.tasks = append(w.tasks, &task{next: next})
}

func (w *world) awake() []*task {
	return slices.DeleteFunc(slices.Clone(w.tasks), func(t *task) bool { return t.wake > w.now })
}

// step lets one task go on. Now and then one stalls for as long as several whole commands take.
func (w *world) step() {
	w.now++
	awake := w.awake()
	if len(awake) == 0 {
		return
	}
	t := pick(w, awake)
	if _, more := t.next(); !more {
		w.tasks = slices.DeleteFunc(w.tasks, func(other *task) bool { return other == t })
	} else if w.IntN(w.calm) == 0 {
		t.wake = w.now + w.IntN(200)
	}
}

func (w *world) finish(work func()) {
	for w.spawn(work); len(w.tasks) > 0; {
		w.step()
	}
}

// ask takes a request to an origin and its reply back. Either may be late or lost.
func ask[Reply any](w *world, from string, o *simOrigin, serve func(*Replica) (Reply, error)) (none Reply, _ error) {
	w.yield()
	r := o.Replica
	if r == nil || w.cuts[[2]string{from, o.addr}] {
		return none, errNoAnswer
	}
	reply, err := serve(r)
	if o.Replica != r {
		return none, errNoAnswer
	}
	if w.yield(); w.cuts[[2]string{o.addr, from}] {
		return none, errNoAnswer
	}
	return reply, err
}

func overTheWire[T any](value T) (copied T) {
	data, _ := json.Marshal(value)
	if err := json.Unmarshal(data, &copied); err != nil {
		panic(err)
	}
	return copied
}

// clock is a machine's idea of the time.
func (w *world) clock() time.Time { return time.Unix(w.Int64N(1<<32), 0).UTC() }

func pick[T any](w *world, from []T) T { return from[w.IntN(len(from))] }

// simDisk is an origin's disk: the replica's files, and a store that has only records and tombstones.
type simDisk struct {
	files   *crashfs.FS
	records map[string]store.Record
	removed map[string]bool
	full    bool
}

func emptyDisk(seed uint64) *simDisk {
	return &simDisk{files: crashfs.New(seed), records: map[string]store.Record{}, removed: map[string]bool{}}
}

func (d *simDisk) afterPowerLoss() *simDisk {
	return &simDisk{d.files.Crash(), maps.Clone(d.records), maps.Clone(d.removed), d.full}
}

func (d *simDisk) mend() {
	d.full = false
	d.files.SetHook(func(crashfs.Op) error { return nil })
}

func (d *simDisk) Records() ([]store.Record, error) {
	return slices.Collect(maps.Values(d.records)), nil
}

func (d *simDisk) Image(name string) (store.Record, error) {
	if record, held := d.records[name]; held {
		return record, nil
	}
	return store.Record{}, store.ErrNotFound
}

func (d *simDisk) Removed() ([]string, error) { return sortedKeys(d.removed), nil }

func (d *simDisk) Remove(names ...string) error {
	for _, name := range names {
		d.removed[name] = true
	}
	return nil
}

func (d *simDisk) WithSpareRoom(write func() error) error { return d.WithRoom(write) }

func (d *simDisk) WithRoom(write func() error) error {
	if d.full {
		return syscall.ENOSPC
	}
	return write()
}

type simOrigin struct {
	*Replica // nil while it is down
	addr     string
	peers    []string
	disk     *simDisk
	backup   *simDisk
	ghost    *simOrigin // of another farm, which answers other origins at this address
	behind   bool       // it lost a disk, and has yet to meet the others
	// A forgotten origin is kept stopped for a while, is retired from commands, and is away until it has caught up.
	kept, retired, away bool
	unknew              map[string]bool // removed names that went with a disk
	warned              int             // when a host that knew of other origins first spoke to this run
	lost                int             // when it last lost its disk, or was stopped to be forgotten
}

func (w *world) start(o *simOrigin) {
	if o.Replica != nil || o.kept {
		return
	}
	w.serial++
	var self *Replica
	call := func(_ context.Context, addr string, request Exchange) (Exchange, error) {
		if o.Replica != self {
			return Exchange{}, errNoAnswer
		}
		to := w.origins[slices.IndexFunc(w.origins, func(o *simOrigin) bool { return o.addr == addr })]
		return ask(w, o.addr, cmp.Or(to.ghost, to), func(r *Replica) (Exchange, error) {
			reply, err := r.Serve(overTheWire(request))
			return overTheWire(reply), err
		})
	}
	self, err := Open(Config{Run: fmt.Sprint("run", w.serial), Peers: o.peers, FS: o.disk.files, Dir: "/", Shelf: o.disk, Call: call, Log: quiet,
		Now: func() time.Time { return time.UnixMilli(int64(w.now) * 20) }})
	if err != nil {
		panic(err)
	}
	self.lost.Store(false) // the operator accepts a loss at once
	_ = o.disk.files.Remove("/" + mainFile + ".damaged")
	o.Replica, o.warned = self, never
}

func (o *simOrigin) crash() { o.Replica, o.disk = nil, o.disk.afterPowerLoss() }

// shelve is the end of an upload or of a copy.
func (o *simOrigin) shelve(r *Replica, record store.Record) error {
	old, held := o.disk.records[record.Name]
	if o.Replica != r || o.disk.full || held && old.Digest != record.Digest {
		return errNoAnswer
	} else if !held {
		record.Unfinished = r.Unfinished(record)
		o.disk.records[record.Name] = record
	}
	return r.Look()
}

// A folder is a host's data folder, mounted or not.
type folder struct {
	files       *crashfs.FS
	place       string
	vms         []store.Record
	damaged     bool // the VMs' records cannot be read
	everDamaged bool
	made        map[string]int // by name: when its latest VM was made
	// late has the names that an origin offered after a lost disk took their removal.
	late map[string]*simOrigin
	// oldRuns is how many more times it is started by a release whose IDs have no secret.
	oldRuns int
	card    string // of the machine that it is in
	// A twin is a copy with the same address and card. Since twinned, a VM is safe only once an origin has
	// saved a statement of it, or has answered for it to a run that began after the copy.
	twinned         int
	restarted       bool            // since twinned
	toldOfPeers     bool            // this run has heard from an origin that had met another
	acceptedBy      map[string]bool // the origins that have welcomed this run
	attached, heard map[string]int  // by name: when its latest attach began, and the latest that is safe
}

// promised reports whether gc must keep a VM's image.
func (f *folder) promised(vm store.Record) bool {
	return f.twinned == 0 || f.attached[vm.Name] >= f.twinned && f.heard[vm.Name] == f.attached[vm.Name]
}

type simHost struct {
	*Ledger // nil while it is down
	name    string
	addr    string
	folder  *folder
	spare   *folder // not mounted
	got     map[string]piece.Name
}

func (w *world) newFolder() *folder {
	w.serial++
	return &folder{files: crashfs.New(w.Uint64()), place: fmt.Sprint(w.serial), card: fmt.Sprint(w.serial), late: map[string]*simOrigin{},
		attached: map[string]int{}, made: map[string]int{}, heard: map[string]int{}}
}

func (w *world) boot(h *simHost) {
	if h.Ledger != nil {
		return
	}
	f := h.folder
	h.got, f.restarted, f.toldOfPeers, f.acceptedBy = map[string]piece.Name{}, true, false, map[string]bool{}
	h.Ledger = OpenLedger(LedgerConfig{FS: f.files, Path: "/host.json", Place: f.place, Addr: h.addr, Machine: Machine{Cards: []string{f.card}}, Log: quiet,
		VMs: func() (digests []piece.Name) {
			for _, vm := range f.vms {
				if f.damaged {
					vm.Digest = piece.Name{}
				}
				digests = append(digests, vm.Digest)
			}
			return digests
		}})
	if f.oldRuns > 0 {
		f.oldRuns--
		unseal(h.Ledger)
	}
}

func (h *simHost) crash() { h.Ledger, h.folder.files = nil, h.folder.files.Crash() }
