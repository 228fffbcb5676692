package boot

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
)

// writeWatch times a guest's waits for the host's disk, including one that has not ended.
type writeWatch struct {
	mu      sync.Mutex
	open    underWay
	longest time.Duration // of those that have ended
	// spent is the time with some write in progress. It leaves out that with a read of the image, for which a partial write waits.
	spent     time.Duration
	until     time.Time    // how far that goes
	reads     atomic.Int64 // nanoseconds with some read of the image in progress
	readsThen int64
}

func (w *writeWatch) begin() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if len(w.open) == 0 {
		w.until, w.readsThen = now, w.reads.Load()
	}
	w.open = append(w.open, now)
	return now
}

func (w *writeWatch) end(start time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, reads := time.Now(), w.reads.Load()
	if w.open.end(start) {
		w.spent += max(0, now.Sub(w.until)-time.Duration(reads-w.readsThen))
		w.until, w.readsThen = now, reads
	}
	w.longest = max(w.longest, now.Sub(start))
}

func (w *writeWatch) waited() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.spent
}

func (w *writeWatch) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.longest = 0
}

// longestStall includes one that is going on.
func (w *writeWatch) longestStall() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.longest, w.open.age())
}

// StrayClients is how many connections may fail their handshake before that counts as trouble.
// A probe of the socket comes once, whereas a hypervisor tries again.
const StrayClients = 2

// drops counts the connections that the node has ended for a cause.
type drops struct {
	count  int
	served bool  // one was past its handshake, so a guest lost its disk, and for good unless it reconnects
	cause  error // of the last
}

func (d drops) areTrouble() bool { return d.served || d.count > StrayClients }

// AddDrop counts a connection that the node ended for a cause. served says that it was past its handshake.
func (m *Meter) AddDrop(cause error, served bool) {
	m.mu.Lock()
	now := drops{m.tenant.drops.count + 1, m.tenant.drops.served || served, cause}
	m.tenant.drops = now
	m.mu.Unlock()
	if now.areTrouble() {
		m.tell(nodeapi.Dropped, "the node dropped a connection to the disk", cause)
	}
}

// AddWait counts a write's time with its wait behind other writes, which Write does not see.
func (m *Meter) AddWait(took time.Duration) {
	m.writes.mu.Lock()
	defer m.writes.mu.Unlock()
	m.writes.longest = max(m.writes.longest, took)
}

// AddRefusal tells of a write that was refused. The host is sound, so no figure counts it.
func (m *Meter) AddRefusal(cause error) {
	m.tell(nodeapi.FailedWrites, "a write of the guest was refused", cause)
}

func (m *Meter) tell(kind nodeapi.TroubleKind, what string, cause error) {
	if m.OnTrouble != nil {
		m.OnTrouble(nodeapi.Trouble{Kind: kind, Message: fmt.Sprintf("%s: "+failureFormat, what, cause)})
	}
}

// Trouble lists how the host has failed the guest since the node began to serve the disk, or since ForgetTrouble.
// The figures in a must come from Fill.
func (b *Boot) Trouble(a originapi.VM) (all []nodeapi.Trouble) {
	add := func(kind nodeapi.TroubleKind, format string, args ...any) {
		all = append(all, nodeapi.Trouble{Kind: kind, Message: fmt.Sprintf(format, args...)})
	}
	tenant := b.Meter.ofTenant()
	if tenant.drops.served || tenant.drops.count > StrayClients {
		add(nodeapi.Dropped, "the node dropped %d of the disk's connections: %v", tenant.drops.count, tenant.drops.cause)
	}
	if tenant.failedWrites > 0 {
		add(nodeapi.FailedWrites, "%d of the guest's writes failed: %s", tenant.failedWrites, a.Failure)
	}
	if tenant.failedReads > 0 {
		add(nodeapi.FailedReads, "%d of the guest's reads failed: %s", tenant.failedReads, a.Failure)
	}
	if stall, stalled := b.Stall(); stalled {
		all = append(all, stall)
	}
	return all
}

// Stall describes the longest wait in that time, if it was too long.
func (b *Boot) Stall() (_ nodeapi.Trouble, stalled bool) {
	m := b.Meter
	m.mu.Lock()
	read, unanswered, since := max(m.tenant.longestRead, m.waiting.age()), m.tenant.unansweredFor, m.tenant.since
	file := m.tenant.slowFile
	m.mu.Unlock()
	var message string
	switch write, paused := m.writes.longestStall(), b.pauses.Between(later(b.since, since), time.Now()); {
	case paused > 0: // which also lengthens whatever was under way
		message = fmt.Sprintf("the node did not run for %.1f s", paused.Seconds())
	case unanswered > originapi.SlowRead && unanswered == read:
		message = fmt.Sprintf("a read waited for %.1f s, and was never answered", read.Seconds())
	case read > originapi.SlowRead:
		message = fmt.Sprintf("a read waited for %.1f s or more", read.Seconds())
	case write > originapi.SlowRead:
		message = fmt.Sprintf("a write, flush or new connection waited for the host's disk for %.1f s or more", write.Seconds())
	}
	if message != "" && file != "" {
		message += "; " + file + " has been slow"
	}
	return nodeapi.Trouble{Kind: nodeapi.Stall, Message: message}, message != ""
}
