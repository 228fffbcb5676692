package node

import (
	"context"
	"errors"
	"sync"
	"time"

	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	sweepEvery        = time.Second
	pauseAfterFailure = 30 * time.Second // a sick disk would otherwise fill the log
)

func (v *vm) jobEnded() bool { return v.record.Job != nil && !v.record.Job.Process.Alive() }

// expiry is when the disk goes unless somebody uses it first, or the zero time.
func (v *vm) expiry() time.Time {
	since, unused := v.clients.UnusedSince()
	if !unused {
		return time.Time{}
	}
	return v.record.Expiry(since)
}

func (v *vm) expired() bool {
	at := v.expiry()
	return !at.IsZero() && time.Now().After(at)
}

// sweep ends the disks whose time has come, for as long as the node runs. A slow or failing one holds up no other.
func (n *Node) sweep() {
	var underWay sync.Map // by tenancy
	for running := true; running; running = retry.Sleep(n.ctx, sweepEvery) {
		n.reserve.Refill()
		for _, v := range n.allVMs() {
			if !v.jobEnded() && !v.expired() {
				continue
			}
			if _, begun := underWay.LoadOrStore(v.record.ID, nil); begun {
				continue
			}
			n.tasks.Go(func() {
				defer underWay.Delete(v.record.ID)
				if err := n.catchUp(v.record.Name); err != nil && n.ctx.Err() == nil {
					n.log.Error("cannot clear a disk away", "err", err)
					retry.Sleep(n.ctx, pauseAfterFailure)
				}
			})
		}
	}
}

// catchUp does to a disk what the end of its job, and then the time, imply.
func (n *Node) catchUp(name string) error {
	_, err := withVM(n.ctx, n, name, func(_ context.Context, v *vm) (*vm, error) {
		if v == nil || !v.expired() || !v.clients.CloseIfUnused(time.Now().Add(-v.record.TTL)) {
			return v, nil
		}
		n.log.Info("a disk has expired", "vm", name, "ttl", v.record.TTL)
		return nil, n.discard(v)
	})
	return err
}

// followJob counts a job that has vanished as failed, and returns what is left of its disk.
func (n *Node) followJob(v *vm) (*vm, error) {
	if v == nil || !v.jobEnded() {
		return v, nil
	}
	v = v.endingAs(originapi.JobVanished)
	step := v.record.JobEnded(nodeapi.JobFailed)
	n.log.Info("a job has ended without detaching", "vm", v.record.Name, "kept", step.Do != life.Delete)
	if step.Do == life.Delete {
		return nil, n.discard(v)
	}
	// The old record leads to the same step after a restart, so no failure here may stand in the way of the disk's deletion.
	record := v.recordAfter(step)
	saveErr := n.save(record)
	v, closeErr := n.adopt(v, record)
	if err := errors.Join(saveErr, closeErr); err != nil {
		n.log.Error("a disk is kept, but not durably", "vm", record.Name, "err", err)
	}
	return v, nil
}
