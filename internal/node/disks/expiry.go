package disks

import (
	"context"
	"sync"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/retry"
)

const (
	sweepEvery        = time.Second
	pauseAfterFailure = 30 * time.Second // a failing device would otherwise fill the log
	restPerTry        = 10               // a retry rests this many times its own length, since opening a large overlay loads a failing device
)

// jobEnded reports whether a disk's job is over. One that the node cannot see, as after a restart of the container that held both,
// counts as over once this run has seen nobody use its disk for clients.DoubtDelay.
func (t *Table) jobEnded(v *vm) bool {
	job := v.record.Holder()
	if job == nil || !job.OutOfSight() {
		return job != nil && !job.Alive()
	}
	lastUse, unused := v.clients.UnusedSince()
	return unused && time.Since(later(lastUse, t.config.Started)) > clients.DoubtDelay
}

// expiry is when the disk goes unless somebody uses it first, or the zero time.
func (v *vm) expiry() time.Time {
	until, unused := v.clients.MayBeUsedUntil()
	if !unused {
		return time.Time{}
	}
	return v.record.Expiry(until, v.hadGuest())
}

// hadGuest reports whether a process may have used the disk since it was made or resumed.
func (v *vm) hadGuest() bool {
	lastUse, _ := v.clients.UnusedSince()
	return v.clients.InDoubt() || !v.unopened() && (!lastUse.IsZero() || v.disk == nil || v.disk.Written())
}

// renewed starts a disk's time to live again at the end of a step, since saving the record may have used up a short one.
// It needs the VM's claim.
func (t *Table) renewed(v *vm) *vm {
	v = new(*v)
	v.record.Renewed = time.Now()
	if v.record.TTL != 0 {
		_ = t.folders.Renew(v.record.Name, v.record.Renewed) // if this fails, the node's next run counts from the time in the record
	}
	t.setVM(v.record.Name, v)
	return v
}

func (v *vm) expired() bool {
	at := v.expiry()
	return !at.IsZero() && time.Now().After(at)
}

// Sweep calls CatchUp for each disk that needs it, until the node stops. Each call is a task of its own, so a slow disk delays no other.
func (t *Table) Sweep() {
	var underWay sync.Map // by VM and tenancy
	for running := true; running; running = retry.Sleep(t.tasks.Context(), sweepEvery) {
		t.dir.Reserve.Refill()
		t.dir.VMReserve.Refill()
		t.config.OnSweep()
		t.followSeal()
		for _, v := range t.allVMs() {
			v.noteStall()
			if v.ledger.Unsaved() {
				t.tasks.Go(v.ledger.TrySave)
			}
			if !t.jobEnded(v) && !t.owedDetach(v) && !v.expired() && !v.mayRecover() && !v.unsaved && !v.sockets.lost() &&
				(v.refused != nil || !v.clients.Unnoted()) {
				continue
			}
			key := [2]string{v.record.Name, v.record.ID}
			if _, begun := underWay.LoadOrStore(key, nil); begun {
				continue
			}
			t.tasks.Go(func() {
				defer underWay.Delete(key)
				began := time.Now()
				if err := t.CatchUp(v.record.Name); err != nil && t.tasks.Context().Err() == nil {
					t.log.Error("cannot look after a disk", "vm", v.record.Name, "err", err)
					retry.Sleep(t.tasks.Context(), pauseAfterFailure)
				} else if v.mayRecover() {
					retry.Sleep(t.tasks.Context(), min(restPerTry*time.Since(began), pauseAfterFailure))
				}
			})
		}
	}
}

// CatchUp ends a disk's tenancy if its job has vanished or it is owed a detach, and then deletes the disk if it has expired.
// An expired disk that was resumed and not written to is kept again instead.
// A disk that stays gets back any socket or client's marker that it lacks.
func (t *Table) CatchUp(name string) error {
	if v := t.vmNamed(name); v != nil && t.owedDetach(v) {
		_, err := t.Detach(t.tasks.Context(), nodeapi.Detach{VM: name, ID: v.record.ID})
		return err
	}
	_, err := withVM(t.tasks.Context(), t, name, func(_ context.Context, v *vm) (*vm, error) {
		if v == nil {
			return nil, nil
		}
		if !v.expired() || !v.clients.CloseIfUnused(time.Now().Add(-v.record.TTL)) {
			v.clients.NoteAgain()
			return v, v.renewSockets()
		}
		if v.unclaimed() {
			return t.renewed(t.fallBack(v, v.recordAfter(v.record.KeepAgain(false)))), nil
		}
		t.log.Info("a disk has expired", "vm", name, "ttl", v.record.TTL)
		return nil, t.discard(v)
	})
	return err
}

// followJob ends the tenancy of a job that has vanished, and returns what is left of its disk.
func (t *Table) followJob(v *vm) (*vm, error) {
	if v == nil || !t.jobEnded(v) {
		return v, nil
	}
	outcome, step := originapi.JobVanished, t.facts(v).JobVanished()
	if v.record.Job != nil && t.notedPassed(v) {
		outcome, step = originapi.JobPassed, t.facts(v).JobEnded(nodeapi.JobPassed)
	} else if v.record.Job == nil && len(v.clients.List()) == 0 && t.notedPassed(v) {
		step = t.facts(v).Release(nodeapi.Detach{Discard: true})
	}
	v = v.endingAs(outcome)
	t.log.Info("a job has ended without detaching", "vm", v.record.Name, "kept", step.Do != life.Delete)
	if step.Do == life.Delete {
		return nil, t.discard(v)
	}
	// A failure to save is not returned, since it would block the command that deletes the disk.
	// That is safe, because the old record leads to the same step after a restart.
	return t.renewed(t.fallBack(v, v.recordAfter(step))), nil
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
