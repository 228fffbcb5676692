package boot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/imagedisk"
	"swarmboot/internal/disk/overlay"
	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/slots"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/health"
)

const (
	stall         = 100 * time.Millisecond // a wait this long extends a boot, even if its piece is not new
	failureFormat = "%.200v"
)

// Totals counts every read that a node has served, so it outlives the VMs.
type Totals struct {
	byLatency      [len(originapi.LatencyBounds) + 1]atomic.Int64
	failed, micros atomic.Int64
	failedWrites   atomic.Int64
	unanswered     atomic.Int64
	// Each is noted before it is counted, so a report that reads the counts first has their times.
	lastSlow, lastFailed moment
}

// moment is when something last happened.
type moment struct{ at atomic.Pointer[time.Time] }

func (m *moment) note() { m.at.Store(new(time.Now())) }

func (m *moment) load() time.Time { return *cmp.Or(m.at.Load(), &time.Time{}) }

func (t *Totals) add(took time.Duration, err error) {
	if took > originapi.SlowRead {
		t.lastSlow.note()
	}
	class, _ := slices.BinarySearch(originapi.LatencyBounds[:], took)
	t.byLatency[class].Add(1)
	t.micros.Add(took.Microseconds())
	if err != nil {
		t.lastFailed.note()
		t.failed.Add(1)
	}
}

// FailedWrites counts the writes and flushes that have failed.
func (t *Totals) FailedWrites() int64 { return t.failedWrites.Load() }

// Latest returns when a read was last slow, and when a read or write last failed.
func (t *Totals) Latest() (slow, failed time.Time) { return t.lastSlow.load(), t.lastFailed.load() }

// Reads counts the reads by their latency.
func (t *Totals) Reads() originapi.Reads {
	reads := originapi.Reads{Failed: t.failed.Load(), Unanswered: t.unanswered.Load(), Seconds: float64(t.micros.Load()) / 1e6}
	for i := range t.byLatency {
		reads.ByLatency[i] = t.byLatency[i].Load()
	}
	return reads
}

// Meter counts one guest's reads, its failed writes and its waits. It is safe for concurrent use.
type Meter struct {
	// OnTrouble hears of each failure before the guest does. It may be set only before the first request.
	OnTrouble func(nodeapi.Trouble)

	totals     *Totals
	writes     writeWatch
	processors *processorWait
	damage     atomic.Pointer[error] // in the overlay, that a read has met since the latest commit began

	mu            sync.Mutex
	micros        *hdrhistogram.Histogram
	slow, failed  int64
	longest       time.Duration
	unanswered    int64
	unansweredFor time.Duration // the longest wait of those
	failedWrites  int64
	failure       string // why the last read or write failed
	tenant        tenantStats
	waiting       underWay
}

// tenantStats are the figures since the disk was last resumed, so that no job is blamed for the one before it.
type tenantStats struct {
	since                      time.Time
	failedReads, failedWrites  int64
	longestRead, unansweredFor time.Duration
	slowFile                   string // see NoteSlowFile
	drops                      drops
}

// ForgetTrouble starts the figures behind Boot.Trouble afresh, for a new job. The disk must have no client.
func (m *Meter) ForgetTrouble() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tenant = tenantStats{since: time.Now()}
	m.writes.forget()
}

func (m *Meter) ofTenant() tenantStats {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.tenant
}

func newMeter(totals *Totals) *Meter {
	return &Meter{totals: totals, processors: newProcessorWait(), micros: hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
}

// Damage returns the error of the latest read that met a damaged overlay since ForgetDamage, or nil.
func (m *Meter) Damage() error {
	if damage := m.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// ForgetDamage clears Damage.
func (m *Meter) ForgetDamage() { m.damage.Store(nil) }

// AddRead counts a read that has been answered.
func (m *Meter) AddRead(_ int, took time.Duration, err error) {
	if errors.Is(err, overlay.ErrDamaged) {
		m.damage.Store(new(err))
	}
	if err != nil {
		m.tell(nodeapi.FailedReads, "a read of the guest failed", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.count(took, err)
}

// count needs m.mu.
func (m *Meter) count(took time.Duration, err error) {
	m.totals.add(took, err)
	_ = m.micros.RecordValue(min(took, time.Hour).Microseconds()) // always in range
	m.longest, m.tenant.longestRead = max(m.longest, took), max(m.tenant.longestRead, took)
	if took > originapi.SlowRead {
		m.slow++
	}
	if err != nil {
		m.tenant.failedReads++
		m.failed, m.failure = m.failed+1, fmt.Sprintf(failureFormat, err)
	}
}

// Begin notes a read that has to wait. Until End, the figures have it with its wait so far.
func (m *Meter) Begin() time.Time { return m.waiting.begin(&m.mu) }

// End counts a read that was never answered, with all of its wait. It has not failed, since no guest got an error.
// Under one lock, the read stops waiting and is counted, so no report lacks it.
func (m *Meter) End(start time.Time, answered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting.end(start)
	if answered {
		return
	}
	waited := time.Since(start)
	m.count(waited, nil)
	m.totals.unanswered.Add(1)
	m.unanswered++
	m.unansweredFor, m.tenant.unansweredFor = max(m.unansweredFor, waited), max(m.tenant.unansweredFor, waited)
}

// underWay has the start of each request in progress, the oldest first.
type underWay []time.Time

func (u *underWay) begin(guard *sync.Mutex) time.Time {
	guard.Lock()
	defer guard.Unlock()
	*u = append(*u, time.Now())
	return (*u)[len(*u)-1]
}

func (u underWay) age() time.Duration {
	if len(u) == 0 {
		return 0
	}
	return time.Since(u[0])
}

// late counts those that have already taken too long.
func (u underWay) late() int64 {
	now := time.Now()
	return int64(sort.Search(len(u), func(i int) bool { return now.Sub(u[i]) <= originapi.SlowRead }))
}

func (u *underWay) end(start time.Time) (wasOldest bool) {
	i := slices.Index(*u, start)
	*u = slices.Delete(*u, i, i+1)
	return i == 0
}

// Write watches a write or flush, and counts its error.
func (m *Meter) Write(do func() error) error {
	start := m.writes.begin()
	err := do()
	m.writes.end(start)
	if err != nil {
		m.tell(nodeapi.FailedWrites, "a write of the guest failed", err)
		m.totals.lastFailed.note()
		m.totals.failedWrites.Add(1)
		m.mu.Lock()
		defer m.mu.Unlock()
		m.tenant.failedWrites++
		m.failedWrites, m.failure = m.failedWrites+1, fmt.Sprintf(failureFormat, err)
	}
	return err
}

func (m *Meter) fill(out *originapi.VM) {
	m.mu.Lock()
	defer m.mu.Unlock()
	out.Reads, out.SlowReads, out.FailedReads, out.ReadMax = m.micros.TotalCount(), m.slow, m.failed, m.longest
	out.FailedWrites, out.Failure = m.failedWrites, m.failure
	out.Waiting, out.WaitingFor = len(m.waiting), m.waiting.age()
	if late := m.waiting.late(); late > 0 { // whatever becomes of them, and even if this report is the node's last
		out.Reads, out.SlowReads, out.ReadMax = out.Reads+late, out.SlowReads+late, max(out.ReadMax, m.waiting.age())
	}
	out.UnansweredReads, out.UnansweredFor = m.unanswered, m.unansweredFor
	out.ReadP50 = min(time.Duration(m.micros.ValueAtQuantile(50))*time.Microsecond, m.longest)
	out.ReadP99 = min(time.Duration(m.micros.ValueAtQuantile(99))*time.Microsecond, m.longest)
}

// Disk returns a disk whose waits and failed writes the meter sees.
func (m *Meter) Disk(disk slots.Disk) device.Disk { return meteredOverlay{disk, m} }

// Admit counts the time that admit takes as a wait for the host's disk, and watches the first write of the client that it lets in.
func (m *Meter) Admit(admit func() (*clients.Pass, error)) (device.Pass, error) {
	defer m.writes.end(m.writes.begin())
	pass, err := admit()
	if err != nil {
		return nil, err
	}
	m.processors.follow(pass.Process())
	return meteredPass{pass, m}, nil
}

// meteredOverlay notes the requests for extents and the writes. The device itself tells the meter of reads.
type meteredOverlay struct {
	slots.Disk
	meter *Meter
}

// Extents counts as a read only if it is late or fails, since it brings the guest no data.
func (m meteredOverlay) Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) error {
	start := m.meter.Begin()
	err := m.Disk.Extents(ctx, off, length, yield)
	took, answered := time.Since(start), err == nil || ctx.Err() == nil
	late := took > originapi.SlowRead
	if answered && (late || err != nil) {
		m.meter.AddRead(0, took, err)
	}
	m.meter.End(start, answered || !late)
	return err
}

func (m meteredOverlay) WriteAt(p []byte, off int64) error {
	return m.meter.Write(func() error { return m.Disk.WriteAt(p, off) })
}

func (m meteredOverlay) StageAt(p []byte, off int64) error {
	return m.meter.Write(func() error { return m.Disk.StageAt(p, off) })
}

func (m meteredOverlay) Acknowledge() error { return m.meter.Write(m.Disk.Acknowledge) }

func (m meteredOverlay) Zero(off, length int64) error {
	return m.meter.Write(func() error { return m.Disk.Zero(off, length) })
}

func (m meteredOverlay) Flush() error { return m.meter.Write(m.Disk.Flush) }

// meteredPass watches a connection's first write, which waits until the writer's marker is in the disk's folder.
type meteredPass struct {
	*clients.Pass
	meter *Meter
}

func (m meteredPass) Claim() error {
	if m.Wrote() {
		return nil
	}
	defer m.meter.writes.end(m.meter.writes.begin())
	return m.Pass.Claim()
}

func (m meteredPass) MayWrite() error {
	if m.Wrote() {
		return nil
	}
	return m.meter.Write(m.Pass.MayWrite)
}

// meteredBase notes what a VM's reads of the image wait for. Those that need not wait pass untouched.
type meteredBase struct {
	*imagedisk.Disk
	pauses *health.Pauses
	writes *writeWatch

	mu      sync.Mutex
	waiting underWay
	ended   time.Time // the latest stall
	waits   waits
}

// waits divides the time for which a guest had some read in progress among peers, origins and the local disk, and the node's pauses.
// The swarm's own counts are sums over pieces, which one large read multiplies a hundredfold.
type waits struct {
	spent   [3]time.Duration
	paused  time.Duration
	until   time.Time // how far those go
	counted [3]int64  // the swarm's counts then
}

// add takes the end of the oldest read in progress, whose span covers that of any later read that has already ended.
func (w *waits) add(start, end time.Time, counts [3]int64, pauses *health.Pauses) {
	start = later(start, w.until)
	running := end.Sub(start)
	if running > health.ShortestStop/2 { // A shorter read cannot contain a pause, so it skips the lock.
		stopped := pauses.Stopped(start, end)
		w.paused, running = w.paused+stopped, running-stopped
	}
	var sum int64
	for i, count := range counts {
		sum += count - w.counted[i]
	}
	scale := min(1, float64(running)/float64(max(sum, 1)))
	for i, count := range counts {
		w.spent[i] += time.Duration(scale * float64(count-w.counted[i]))
	}
	w.until, w.counted = end, counts
}

func (m *meteredBase) ReadAt(ctx context.Context, p []byte, off int64) error {
	start := m.waiting.begin(&m.mu)
	err := m.Disk.ReadAt(ctx, p, off)
	m.mu.Lock()
	defer m.mu.Unlock()
	end := time.Now()
	if m.waiting.end(start) {
		m.writes.reads.Add(int64(end.Sub(later(start, m.waits.until))))
		m.waits.add(start, end, [...]int64{m.Guest.WaitPeer.Load(), m.Guest.WaitOrigin.Load(), m.Guest.WaitDisk.Load()}, m.pauses)
	}
	if end.Sub(start) > stall {
		m.ended = end
	}
	return err
}

// lastWait returns when a read last stalled, which is now if one is waiting. It tells a stalled guest from one that has finished booting.
func (m *meteredBase) lastWait() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.waiting) > 0 {
		return time.Now()
	}
	return m.ended
}

func (m *meteredBase) addWaits(out *originapi.VM) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.waits
	if m.waiting.late() > 0 { // As in the swarm, a wait is the origins' until a piece comes and says otherwise.
		counts := w.counted
		counts[1] += int64(m.waiting.age())
		w.add(m.waiting[0], time.Now(), counts, m.pauses)
	}
	out.WaitPeer, out.WaitOrigin, out.WaitDisk = out.WaitPeer+w.spent[0], out.WaitOrigin+w.spent[1], out.WaitDisk+w.spent[2]
	out.WaitPaused += w.paused
}
