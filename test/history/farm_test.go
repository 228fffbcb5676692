package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/rigtest"
	"swarmboot/internal/lab/shape"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/cache"
	"swarmboot/test/history/check"
	"swarmboot/test/history/powercut"
	"swarmboot/test/must"
)

const (
	// Either origin alone can give each guest the 2 MB/s that the deadline needs, and a greedy guest fills a host's link.
	hostMbit, originMbit = 200, 500

	roomyCache = 128 << 20
	midCache   = 24 << 20 // full early in a run, but keeps a piece for a while
	smallCache = 4 << 20  // less than one image
)

// unevenNetwork is for a farm of ten hosts. The far site has the last four, the operator's desk, the spare host and the second origin.
// Each site has a slow host and a fast one. The slow hosts' links and the site's own are about the least that promise 4 asks for.
var unevenNetwork = shape.Network{
	FarSites: []shape.FarSite{{Hosts: 6, RoundTrip: 10 * time.Millisecond, Mbit: 900, Origin: true}},
	Links: []shape.Link{
		{Mbit: 120, Target: "host2"}, {Mbit: 1000, Target: "host3"},
		{Mbit: 120, Target: "host7"}, {Mbit: 1000, Target: "host8"},
	},
}

// timeout is how long anything may take, a fault that holds it up included.
func timeout() time.Duration {
	if *harsh {
		return time.Minute + longFault
	}
	return time.Minute
}

// setup describes a run.
type setup struct {
	seed         uint64
	hosts        int
	witnesses    int
	rack         int // hosts in each; 0 is 4
	bin, planted string
	from         string // the program of a release, which each machine runs until its upgrade
	plant        string // the planted bug, if any
	falseData    bool   // the origins lie about the images' data, from start to end
	trusting     bool   // an early publish binds its name before the origins have read the reused pieces, as that of 0.5.0 does
	twin         bool   // a clone takes its original's ID
	grace        bool   // gc has its default grace. Otherwise it has none, so that the trash hides no mistake.
	network      bool   // namespaces, for rates, cuts and crawls
	uneven       bool   // with network: two sites, and links of three rates
	steady       bool   // the first origin and two hosts never restart, so that leaks add up
}

// farm is a run in progress.
type farm struct {
	setup
	t              *testing.T
	rig            *rig.Rig
	hosts, origins []*machine
	witnesses      []*machine
	desk           *rig.Machine   // where the operator's commands run
	spare          *rig.Machine   // where a clone runs
	removals       sync.WaitGroup // of committed images and clones
	lodgers        atomic.Int64   // numbers them
	tries          atomic.Int64   // numbers the VMs that are only attached
	smallNames     atomic.Int64   // the number of the newest
	born           time.Time
	logs           string
	// intact is held by a fault that makes a member lose state, until it has caught up. A publish to only one origin shares it,
	// so that no image has its only copy on a disk that is about to be lost.
	intact sync.RWMutex
	// witnessing is held by a fault that strikes a witness, since two lanes have such faults. It is taken before intact.
	witnessing sync.Mutex

	mu      sync.Mutex
	record  check.Record
	names   map[uint64]piece.Name // of record.Pieces
	images  []*image              // confirmed, oldest first
	removed []*image
	bound   map[string]store.Record  // what commands have said that they bound
	usual   map[string]time.Duration // how long each verb takes
	large   *image                   // of a harsh run
	evicted int64                    // the most bytes of decoded pieces that one process was seen to have dropped
}

// machine is a host, an origin or a witness. Only its lane of faults starts and ends it.
type machine struct {
	*rig.Machine
	farm      *farm
	disk      powercut.Disk
	steady    bool // it keeps no journal
	upgraded  bool
	cacheSize int64
	wiped     time.Duration // when an origin's disk was emptied, until it serves
	runs      []string      // of a member, that any log had before its latest start
	files     sync.RWMutex  // held while its folder is changed from outside

	// These are guarded by farm.mu.
	life    *check.Life  // of the running process
	stall   *stallWatch  // likewise
	private []piece.Name // that its guests' writes would have, not yet asked for
	power   power
	limited []string // the VMs whose disks are attached with overlayLimit
	// advertised has a token after each advertisement.
	advertised chan struct{}
}

func newFarm(t *testing.T, s setup) *farm {
	config := rig.Config{Bin: s.bin, Hosts: s.hosts + 2, Witnesses: s.witnesses, RackSize: cmp.Or(s.rack, 4), Namespaces: s.network}
	if *logs != "" {
		config.Logs = filepath.Join(*logs, t.Name())
	}
	if s.network {
		config.HostMbit, config.OriginMbit = hostMbit, originMbit
	}
	if s.network && s.uneven {
		config.Origins, config.Network = 1, unevenNetwork
	}
	r := rigtest.New(t, config)
	f := &farm{setup: s, t: t, rig: r, desk: r.Hosts[s.hosts], spare: r.Hosts[s.hosts+1], born: time.Now(), logs: config.Logs,
		names: map[uint64]piece.Name{}, bound: map[string]store.Record{}, usual: map[string]time.Duration{}}
	f.record.Published = map[string]check.Files{}
	add := func(m *rig.Machine, steady bool) *machine {
		return &machine{Machine: m, farm: f, steady: steady && s.steady || s.from != "", advertised: make(chan struct{}, 1),
			disk: powercut.Disk{Dir: m.Data, Seed: f.random("disk " + m.Name).Uint64()}}
	}
	for i, m := range r.Origins {
		f.origins, f.record.Origins = append(f.origins, add(m, i == 0)), append(f.record.Origins, m.Name)
	}
	for _, m := range r.Witnesses {
		f.witnesses, f.record.Witnesses = append(f.witnesses, add(m, false)), append(f.record.Witnesses, m.Name)
	}
	for i, m := range r.Hosts[:s.hosts] {
		host := add(m, i < 2)
		host.cacheSize = []int64{roomyCache, smallCache, midCache, roomyCache, roomyCache, roomyCache, midCache, roomyCache}[i%8]
		host.disk.Removing = host.noteEviction
		m.Flags = []string{"--cache-size", strconv.FormatInt(host.cacheSize, 10), "--memory", []string{"128MiB", "256MiB"}[i%2]}
		if s.plant != "" && s.plant != "delay" || s.twin { // a bug may send a host after a piece that does not exist
			m.Flags = append(m.Flags, "--read-patience", "5s")
		}
		f.hosts, f.record.Hosts = append(f.hosts, host), append(f.record.Hosts, m.Name)
	}
	for _, m := range slices.Concat(f.members(), f.hosts) {
		must.Pass(t, errors.Join(m.disk.Settle(), m.launch(check.Life{})))
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout())
	defer cancel()
	must.Pass(t, r.Hosts[:s.hosts].Await(ctx, s.hosts))
	for _, m := range f.members() {
		must.Pass(t, m.awaitServing())
	}
	return f
}

func (f *farm) now() time.Duration { return time.Since(f.born) }

// random gives each part of a run a sequence of its own.
func (f *farm) random(part string) *rand.Rand {
	return rand.New(rand.NewPCG(f.seed, piece.Sum([]byte(part)).Key()))
}

func (f *farm) locked(call func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	call()
}

func (m *machine) isHost() bool   { return m.Rack != "" }
func (m *machine) isOrigin() bool { return slices.Contains(m.farm.origins, m) }

func (f *farm) members() []*machine { return slices.Concat(f.origins, f.witnesses) }

// launch starts a process, with the fields of life that describe its start.
func (m *machine) launch(life check.Life) error {
	f := m.farm
	m.Bin, m.Env = f.bin, nil
	switch {
	case f.from != "" && !m.upgraded:
		m.Bin = f.from
	case life.Lying:
		m.Bin, m.Env = f.planted, []string{"PLANT=lie", "WRITE_MARK=" + writeMark}
	case f.falseData && !m.isHost():
		m.Bin, m.Env = f.planted, []string{"PLANT=lie-in-data"}
	case f.plant != "" && m.isHost() != slices.Contains(membersPlants, f.plant), f.plant == "names-wait": // It takes both sides to make a name wait.
		m.Bin, m.Env = f.planted, []string{"PLANT=" + f.plant}
	}
	if !m.steady {
		m.Env = append(m.Env, powercut.Variable+"="+m.disk.Journal())
	}
	if !m.isHost() {
		m.noteRuns()
	}
	life.Host, life.Start = m.Name, f.now()
	f.locked(func() {
		if m.life, m.stall = &life, new(stallWatch); m.isHost() {
			f.record.Lives = append(f.record.Lives, m.life)
		}
	})
	return m.Only().Start()
}

// start launches a process, and waits until it serves.
func (m *machine) start(life check.Life) error {
	if err := m.launch(life); err != nil {
		return err
	}
	return m.awaitServing()
}

// end ends the process by stop, and leaves in its folder what that, or a power loss, would.
func (m *machine) end(stop func(rig.Group) error, powerLost bool) error {
	f, life, began := m.farm, m.life, m.farm.now()
	if err := stop(m.Only()); err != nil { // it was killed instead
		f.t.Errorf("at %v: %v", f.now(), err)
	}
	if powerLost {
		m.killJobs()
	}
	// With an eighth set aside and a sixteenth evicted at a time, a cache that has evicted stays fuller than this.
	crowded := m.steady && m.isHost() && (m.cacheSize == smallCache || powercut.BytesIn(m.pieces()) > m.cacheSize*7/10)
	f.locked(func() { life.End, life.PowerLost, life.Crowded = f.now(), powerLost, crowded })
	if m.steady {
		return nil
	}
	m.files.Lock()
	err := m.disk.Ended(powerLost)
	m.files.Unlock()
	switch {
	case err != nil || !powerLost || slices.Contains(f.witnesses, m):
		return err
	case m.isHost():
		return m.searchCache(life)
	default:
		return m.searchStore(began, false)
	}
}

// noteEviction records the pieces in a segment, if the cache or its disk had no room for another write.
func (m *machine) noteEviction(disk vfs.FS, path string, full bool) {
	const largestWrite = 2 << 20
	if filepath.Dir(path) != m.pieces() {
		return
	}
	room := m.cacheSize
	files, _ := disk.ReadDir(m.pieces()) // on any error, fewer pieces are excused
	for _, file := range files {
		if info, err := disk.Stat(filepath.Join(m.pieces(), file.Name())); err == nil {
			room -= info.Size()
		}
	}
	if full || room < largestWrite {
		segment, _ := vfs.ReadFile(disk, path)
		for _, s := range slotsOf(segment) {
			m.farm.locked(func() { m.life.Evicted = append(m.life.Evicted, s.key) })
		}
	}
}

// A slot says where in a segment a piece begins.
type slot struct {
	key    uint64
	offset int
}

// slotsOf reads a segment's table, as docs/formats/cache.md lays it out.
func slotsOf(segment []byte) (slots []slot) {
	const recordSize, nameAt = 56, 20
	for at, end := 0, len(segment); at+recordSize <= end; at += recordSize {
		if record := segment[at:]; crc32.Checksum(record[:recordSize-4], castagnoli) == binary.LittleEndian.Uint32(record[recordSize-4:]) {
			s := slot{piece.Name(record[nameAt:]).Key(), int(binary.LittleEndian.Uint32(record[4:]))}
			slots, end = append(slots, s), min(end, s.offset)
		}
	}
	return slots
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// pieces is the folder that faults may damage.
func (m *machine) pieces() string {
	if m.isHost() {
		return filepath.Join(m.Data, "cache")
	}
	return m.Data
}

// searchCache records which published pieces a node would find in its cache.
func (m *machine) searchCache(life *check.Life) error {
	c, err := cache.Open(cache.Config{FS: m.disk.Copy(), Dir: m.pieces(), Limit: 2 * roomyCache, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	var names []piece.Name
	m.farm.locked(func() {
		for _, key := range m.farm.record.Pieces {
			names = append(names, m.farm.names[key])
		}
	})
	for _, name := range names {
		if stored, ok := c.Get(name, nil); ok && piece.Sum(stored) == name {
			life.Survivors = append(life.Survivors, name.Key())
		}
	}
	life.Searched = len(names)
	return c.Close()
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
