package disks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/life"
	"swarmboot/internal/node/mounts"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/records"
	"swarmboot/internal/platform/retry"
)

// This file carries out the steps that package life decides on. All of it needs the VM's claim.

var errDetaching = errors.New("it is being detached")

// detaching reports whether a disk is unserved only because a step is deleting it or moving its sockets. That is not reported as a fault.
func (v *vm) detaching() bool { return errors.Is(v.refused, errDetaching) }

// facts describes a disk to package life, or returns nil if there is none.
func (t *Table) facts(v *vm) *life.Disk {
	if v == nil {
		return nil
	}
	writing := v.clients.Writing() // read before the overlay's state, so that a write which lands in between is not missed
	return &life.Disk{
		State: v.record.State, VM: v.record.Name, User: v.record.User, Refused: v.usable(), Unread: v.unread,
		Written: v.refused == nil && (writing || v.disk.Written()), InUse: len(v.clients.List()) > 0,
		InDoubt: v.clients.InDoubt(), Unclaimed: v.unclaimed(), WrittenInTenancy: v.rewritten(),
		UnseenFile: slices.ContainsFunc(t.mounts.Of(t.nbdSockets(v.record)...), func(m mounts.Mount) bool { return !m.InSight() }),
	}
}

const fileTimeLag = 20 * time.Millisecond // the most by which a file's time lags the clock

// unclaimed reports whether the disk was kept and then resumed, and no process is known to have written to it since.
func (v *vm) unclaimed() bool {
	r := v.record
	return !r.Resumed.IsZero() && !r.Kept && r.Job == nil && !v.ledger.Written().Resumed.Equal(r.Resumed)
}

// unopened reports whether no process has even connected to an unclaimed disk.
func (v *vm) unopened() bool {
	lastUse, unused := v.clients.UnusedSince()
	return v.unclaimed() && unused && lastUse.Before(v.record.Resumed.Add(-fileTimeLag))
}

func (v *vm) usable() error {
	if v.refused == nil {
		return nil
	}
	if v.mayRecover() {
		return retry.Later(fmt.Errorf("the disk of VM %s is refused until an error of the host has passed: %w", v.record.Name, v.refused))
	}
	return nodeapi.Damaged.Errorf("the disk of VM %s is refused, and `detach --discard` deletes it: %w", v.record.Name, v.refused)
}

// awaitTurn gives a disk's clients a moment to go, if a step must not cut them off.
func (t *Table) awaitTurn(ctx context.Context, v *vm, step life.Step) error {
	if !step.IfUnused {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(t.config.Parting, clients.PartingTime))
	defer cancel()
	if err := v.clients.AwaitNone(ctx); err != nil {
		return life.InUse(v.record.Name, err)
	}
	if step.Do != life.Change && v.record.Job == nil && v.clients.InDoubt() {
		return life.InDoubt(v.record.Name)
	}
	return nil
}

// take durably changes or deletes a disk, and returns what is left of it, which may be refused.
func (t *Table) take(v *vm, step life.Step) (*vm, error) {
	switch step.Do {
	case life.Delete:
		return nil, t.discard(v)
	case life.Change:
		record := v.recordAfter(step)
		if err := t.syncBefore(v, record); err != nil {
			return v, err
		}
		resumes := v.record.Kept && !record.Kept
		if resumes { // every use of the kept disk must be clearly earlier than Resumed; see unopened
			v.clients.Close()
			time.Sleep(fileTimeLag + time.Millisecond)
			record.Resumed = time.Now()
		}
		if err := t.save(record); err != nil {
			if resumes {
				v.clients.Reopen()
			}
			return v, err
		}
		return t.adopt(v, record)
	default:
		return v, nil
	}
}

func (v *vm) recordAfter(step life.Step) records.VM {
	record := v.record
	record.State = step.Next
	return record
}

// save makes a record durable. A kept disk gets no new trouble, so a later run doubts its ledger only if the record says so.
func (t *Table) save(record records.VM) error {
	record.OwesTrouble = record.Kept && t.vmNamed(record.Name).ledger.Owed()
	if err := t.dir.VMReserve.Do(func() error { return t.folders.Update(record) }); err != nil {
		return retry.Later(fmt.Errorf("saving the record of VM %s: %w", record.Name, err))
	}
	return nil
}

// adopt serves a disk as its new record says. If that moves it to another socket, its clients lose it.
func (t *Table) adopt(v *vm, record records.VM) (*vm, error) {
	if t.socket(record, 0) == t.socket(v.record, 0) {
		changed := new(*v)
		changed.record, changed.outcome, changed.unsaved = record, "", false
		t.setVM(record.Name, changed)
		return changed, nil
	}
	closeErr := t.withdraw(v)
	v.clients.Forget()
	if record.Socket != v.record.Socket {
		t.removeSocketFolder(v.record)
	}
	v = t.restore(t.open(record))
	t.setVM(record.Name, v)
	return v, closeErr
}

// fallBack adopts a record that preserves a disk, even if the record cannot be saved. In that case saveAgain retries the save.
func (t *Table) fallBack(v *vm, record records.VM) *vm {
	saveErr := t.save(record)
	v, closeErr := t.adopt(v, record)
	if err := errors.Join(saveErr, closeErr); err != nil {
		t.log.Error("a disk is kept, but not durably", "vm", record.Name, "err", err)
	}
	v = new(*v)
	v.unsaved = saveErr != nil
	t.setVM(record.Name, v)
	return v
}

// withdraw stops serving a disk.
func (t *Table) withdraw(v *vm) error {
	if !v.record.Kept {
		t.detached.add(v.activity(), v.outcome) // before the VM leaves the reports, so that none lacks it
	}
	t.setVM(v.record.Name, &vm{record: v.record, unread: v.unread, ledger: v.ledger, clients: v.clients, refused: errDetaching})
	return v.close()
}

func (t *Table) discard(v *vm) error {
	name := v.record.Name
	_ = t.withdraw(v) // a failed flush loses only what is about to be deleted
	remove := func() error { return t.folders.Remove(name) }
	if err := v.ledger.Remove(func() error { return t.dir.VMReserve.Do(remove) }); err != nil {
		left := t.refuse(v.record, err)
		left.unread = v.unread
		t.setVM(name, left)
		return retry.Later(fmt.Errorf("deleting the disk of VM %s: %w", name, err))
	}
	v.clients.Forget()
	t.dropWatermark(v.record)
	t.removeSocketFolder(v.record)
	t.setVM(name, nil)
	return nil
}
