package disks

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/memory"
	"swarmboot/internal/node/mounts"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/node/shares"
	"swarmboot/internal/node/tasks"
	"swarmboot/internal/platform/health"
	"swarmboot/internal/platform/systemd"
)

// Config is what a table needs from its node before it can serve any data.
type Config struct {
	Dir     *datadir.Dir
	Tasks   *tasks.Group  // runs the commands and the sweep's work
	Started time.Time     // when this run of the node began
	Memory  memory.Budget // bounds the number of disks, their requests and their overlays' maps
	TTL     time.Duration // of a new disk whose request gives none; 0 = for ever
	Parting time.Duration // how long a command waits for a disk's clients to go; 0 = 1 s
	Origins []string      // each must hear a detached VM's last figures

	Controllers  *nodeapi.Owner   // who gets a disk's sockets by default; nil = the node's user
	SharedMemory string           // the folder of the seal; see package clients
	Sockets      *systemd.Sockets // may be nil

	Draining  func() bool      // reports whether the host takes no new VM
	OnCreate  func(records.VM) // called once a VM's new disks are served
	OnRequest func()           // called for each request of a guest
	OnSweep   func()           // called once a second, when the reserves have been refilled
	OnVMs     func(count int)  // may be nil; called by Open, and with the table's lock when the number of VMs may have changed
	Log       *slog.Logger
}

// Table has the disks of a host's VMs.
type Table struct {
	mounts   mounts.Set
	shares   *shares.Set
	config   Config
	dir      *datadir.Dir
	tasks    *tasks.Group
	log      *slog.Logger
	folders  *records.VMs
	detached *DetachedVMs
	overlays *overlay.Budget
	requests *device.Budget
	awaiting sync.Map // its keys are the *originapi.VM that Awaiting lists

	// Serve sets these two.
	images Images
	boots  *boot.Host

	last lastRun
	past clients.Past // of the disks that are loaded next; it is the last run's only during findVMs
	seal *clients.Seal
	// staleEvidence says why a sign that the last run left could not be removed. The next run would take it for this run's.
	staleEvidence error
	begun         context.Context // ends once seal and staleEvidence are this run's
	noteBegun     func()

	mu         sync.Mutex
	vms        map[string]*vm             // an entry changes only under its name's claim
	busy       map[string][]chan struct{} // the claims on each VM name, its holder's first; closed on release
	vmsChanged time.Time                  // when an entry of vms last changed
	arriving   map[string]int             // how many disks are being made for each VM
}

// Open reads the VMs' records and listens on their sockets. Guests that connect wait there until Serve.
func Open(config Config) (*Table, error) {
	overlays, err := newOverlayBudget(config.Memory.Overlays())
	if err != nil {
		return nil, err
	}
	t := &Table{
		config: config, dir: config.Dir, tasks: config.Tasks, log: config.Log, overlays: overlays, requests: device.NewBudget(config.Memory.Requests()),
		vms: map[string]*vm{}, busy: map[string][]chan struct{}{}, arriving: map[string]int{},
	}
	t.shares = shares.NewSet(shares.Config{Images: func() *boot.Images { return t.boots.Images }, Tasks: t.tasks, VM: t.sharer, Store: config.Sockets, Log: t.log})
	t.begun, t.noteBegun = context.WithCancel(context.Background())
	t.last = t.findLastRun()
	t.detached = openDetached(t.dir.Path("detached.json"), config.Origins, t.log)
	if err := t.findVMs(t.last.past()); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// Serve serves the disks that Open found. A disk that cannot be served is refused, and does not affect the others.
// The heartbeat must still be the last run's.
func (t *Table) Serve(images Images, boots *boot.Host, heartbeat health.Heartbeat) {
	t.images, t.boots = images, boots
	t.restoreVMs(heartbeat, t.last.stopped)
	t.shares.Restore()
	t.openPassed()
}

// StopServing makes every disk's writes durable, and drops its clients. The sockets' files stay for the next run.
// No command may be under way.
func (t *Table) StopServing() error {
	t.config.Sockets.Stopping()
	vms := t.allVMs()
	errs := make([]error, len(vms))
	var all sync.WaitGroup
	for i, v := range vms {
		all.Go(func() {
			if v.disk != nil {
				_ = v.disk.Flush() // this shortens the guest's pause; close reports any failure
			}
			v.sockets.leaveFiles()
			errs[i] = v.close()
			_ = v.ledger.Save() // EndRun tells the next run of a failure
			if v.disk != nil {
				t.leaveForNextRun(v, errs[i] == nil)
			}
		})
	}
	all.Wait()
	return errors.Join(errs...)
}

// Close saves the figures of detached VMs that an origin has yet to hear.
func (t *Table) Close() { t.detached.saved.Close() }

// newOverlayBudget gives the overlays that much memory, and a quarter of the process's descriptors.
func newOverlayBudget(memory int64) (*overlay.Budget, error) {
	var files unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	return overlay.NewBudget(memory, int64(files.Cur/4)), err
}

func (t *Table) allVMs() []*vm {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.SortedFunc(maps.Values(t.vms), func(a, b *vm) int { return strings.Compare(a.record.Name, b.record.Name) })
}

// vmNamed returns a VM's latest state, or nil.
func (t *Table) vmNamed(name string) *vm {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.vms[name]
}

// setVM publishes a VM's new state; nil forgets it.
func (t *Table) setVM(name string, v *vm) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v == nil {
		delete(t.vms, name)
	} else {
		t.vms[name] = v
	}
	t.vmsChanged = time.Now()
	t.countVMs()
}

// countVMs needs t.mu, unless the node is still starting.
func (t *Table) countVMs() {
	if t.config.OnVMs != nil {
		t.config.OnVMs(len(t.vms))
	}
}

// LastChange returns when a VM last came, changed or went.
func (t *Table) LastChange() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.vmsChanged
}
