package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
)

// writeWatch notices when a guest's writes and flushes stand still, even if they never end.
type writeWatch struct {
	open     atomic.Int64
	progress atomic.Int64 // when one last began on an idle disk, or ended, as a time since watchEpoch
	longest  atomic.Int64 // of the stalls that have ended
}

var watchEpoch = time.Now()

func (w *writeWatch) begin() {
	if w.open.Load() == 0 {
		w.progress.Store(int64(time.Since(watchEpoch)))
	}
	w.open.Add(1)
}

func (w *writeWatch) end() {
	now := int64(time.Since(watchEpoch))
	still := now - w.progress.Swap(now)
	if still > w.longest.Load() {
		w.longest.Store(still)
	}
	w.open.Add(-1)
}

// longestStall includes one that is going on.
func (w *writeWatch) longestStall() time.Duration {
	longest := time.Duration(w.longest.Load())
	if now := time.Since(watchEpoch); w.open.Load() > 0 {
		longest = max(longest, now-time.Duration(w.progress.Load()))
	}
	return longest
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
		add(nodeapi.Stall, "a write or flush waited for the host's disk for %.1f s or more", write.Seconds())
	}
	return all
}
