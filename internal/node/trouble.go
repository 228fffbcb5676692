package node

import (
	"fmt"
	"sync"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
)

// writeWatch notices when a guest waits long for the host's disk, even if it never ends.
type writeWatch struct {
	mu      sync.Mutex
	open    underWay
	longest time.Duration // of those that have ended
}

func (w *writeWatch) begin() time.Time { return w.open.begin(&w.mu) }

func (w *writeWatch) end(start time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open.end(start)
	w.longest = max(w.longest, time.Since(start))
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

// strayClients may be turned away before that is trouble. A probe of the socket comes once, whereas a hypervisor tries again.
const strayClients = 2

// drops counts the connections that the node has ended for a cause.
type drops struct {
	count  int
	served bool  // one was past its handshake, so a guest lost its disk, and for good unless it reconnects
	cause  error // of the last
}

func (s *readStats) addDrop(cause error, served bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.tenant.drops
	s.tenant.drops = drops{before.count + 1, before.served || served, cause}
}

// trouble lists what the host has done wrong by a guest since it began to serve the disk, or the disk was resumed.
func (n *Node) trouble(v *vm, a originapi.VM) []nodeapi.Trouble {
	all := []nodeapi.Trouble{}
	add := func(kind nodeapi.TroubleKind, format string, args ...any) {
		all = append(all, nodeapi.Trouble{Kind: kind, Message: fmt.Sprintf(format, args...)})
	}
	if v.refused != nil {
		if !v.detaching() {
			add(nodeapi.Refused, "the disk is not served: %v", v.refused)
		}
		return all
	}
	if v.taken {
		add(nodeapi.Lost, "the disk was taken from the job's guest, and kept")
	}
	tenant := v.boot.reads.ofTenant()
	if tenant.drops.served || tenant.drops.count > strayClients {
		add(nodeapi.Dropped, "the node dropped %d of the disk's connections: %v", tenant.drops.count, tenant.drops.cause)
	}
	if tenant.failedWrites > 0 {
		add(nodeapi.FailedWrites, "%d of the guest's writes failed: %s", tenant.failedWrites, a.Failure)
	}
	if tenant.failedReads > 0 {
		add(nodeapi.FailedReads, "%d of the guest's reads failed: %s", tenant.failedReads, a.Failure)
	}
	read, write := max(tenant.longestRead, a.WaitingFor), v.boot.reads.writes.longestStall()
	switch paused := n.pauses.Between(later(v.boot.since, tenant.since), time.Now()); {
	case paused > 0: // which also lengthens whatever was under way
		add(nodeapi.Stall, "the node did not run for %.1f s", paused.Seconds())
	case read > originapi.SlowRead:
		add(nodeapi.Stall, "a read waited for %.1f s or more", read.Seconds())
	case write > originapi.SlowRead:
		add(nodeapi.Stall, "a write, flush or new connection waited for the host's disk for %.1f s or more", write.Seconds())
	}
	return all
}
