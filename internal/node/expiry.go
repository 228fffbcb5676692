package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/retry"
)

const (
	sweepEvery        = time.Second
	pauseAfterFailure = 30 * time.Second // a sick disk would otherwise fill the log
)

// lifeOf reads from a request how long its disk is to last.
func lifeOf(ctx context.Context, a nodeapi.Attach) (job *records.Job, ttl time.Duration, err error) {
	if a.UntilExit {
		job = &records.Job{Process: nodeapi.Caller(ctx), KeepOnFailure: a.KeepOnFailure}
	}
	switch {
	case job == nil && a.KeepOnFailure:
		return nil, 0, nodeapi.BadRequest.Errorf("keep_on_failure needs until_exit")
	case job != nil && !job.Process.Alive():
		return nil, 0, errors.New("the node cannot see the job's process: it must run in the host's PID namespace")
	}
	ttl, err = ttlOf(a.TTLSeconds)
	return job, ttl, err
}

func ttlOf(seconds float64) (time.Duration, error) {
	if seconds < 0 || seconds >= math.MaxInt64/1e9 {
		return 0, nodeapi.BadRequest.Errorf("a disk cannot live for %g seconds", seconds)
	}
	return time.Duration(seconds * float64(time.Second)), nil
}

// checkNoOtherJob fails while the disk belongs to a job other than the caller.
func (v *vm) checkNoOtherJob(ctx context.Context) error {
	if job := v.record.Job; job != nil && job.Process != nodeapi.Caller(ctx) {
		return v.inUse(fmt.Errorf("it belongs to the job of process %d", job.Process.PID))
	}
	return nil
}

func (v *vm) jobEnded() bool { return v.record.Job != nil && !v.record.Job.Process.Alive() }

// expiry is when the disk goes unless somebody uses it first, or the zero time.
func (v *vm) expiry() time.Time {
	r := v.record
	since, unused := v.clients.UnusedSince()
	if r.TTL == 0 || r.Job != nil || !unused {
		return time.Time{}
	}
	if since.Before(r.Renewed) {
		since = r.Renewed
	}
	return since.Add(r.TTL)
}

func (v *vm) expired() bool {
	at := v.expiry()
	return !at.IsZero() && time.Now().After(at)
}

// sweep ends the disks whose time has come, for as long as the node runs.
func (n *Node) sweep() {
	for pause := sweepEvery; retry.Sleep(n.ctx, pause); {
		var all errgroup.Group
		for _, v := range n.allVMs() {
			if (v.jobEnded() || v.expired()) && !n.claimed(v.record.Name) { // a long command must not hold up the other disks
				all.Go(func() error {
					_, err := withVM(n.ctx, n, v.record.Name, func(_ context.Context, v *vm) (*vm, error) { return nil, n.expire(v) })
					return err
				})
			}
		}
		pause = sweepEvery
		if err := all.Wait(); err != nil && n.ctx.Err() == nil {
			n.log.Error("cannot clear a disk away", "err", err)
			pause = pauseAfterFailure
		}
	}
}

func (n *Node) expire(v *vm) error {
	if v == nil || !v.expired() || !v.clients.CloseIfUnused(time.Now().Add(-v.record.TTL)) {
		return nil
	}
	n.log.Info("a disk has expired", "vm", v.record.Name, "ttl", v.record.TTL)
	n.noteDetached(v)
	return n.discard(v)
}

// followJob does for a job that has vanished what it would have done on failing, and returns what is left of its disk.
// A process that the job left behind loses the disk.
func (n *Node) followJob(v *vm) (*vm, error) {
	if v == nil || !v.jobEnded() {
		return v, nil
	}
	job := v.record.Job
	n.log.Info("a job has ended without detaching", "vm", v.record.Name, "kept", job.KeepOnFailure)
	n.noteDetached(v)
	if job.KeepOnFailure {
		return n.keep(v, 0)
	}
	return nil, n.discard(v)
}
