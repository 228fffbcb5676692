package life

import (
	"fmt"
	"time"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
)

// Disk is what the rules need to know of a VM's disk. If it has a job, that is alive.
type Disk struct {
	State
	VM      string
	User    *int
	Written bool
	InUse   bool
	InDoubt bool // it may have a client that the node does not know of
	// UnseenFile says that it has a writable file whose end the node cannot see. Only a new socket frees it from one that has died.
	UnseenFile bool
	// Unclaimed says that it was kept and then resumed, and that no process is known to have written to it since. The resume's caller may have failed.
	Unclaimed bool
	// WrittenInTenancy says that a process is known to have written to a resumed disk under its present ID.
	WrittenInTenancy bool
	Refused          error // why it is not served
	Unread           bool  // its record cannot be read, so State says nothing
}

// Host is what the rules need to know of the node.
type Host struct {
	Draining bool
	TTL      time.Duration // for a new disk whose request has none; 0 = none
}

var errDraining = retry.Later(nodeapi.Draining.Errorf("this host is drained and takes no new VM: use another, or `drain --undo`"))

// Attach decides a request for a disk. d is nil if the VM has none, and unlike says how it differs from the one asked for.
func (h Host) Attach(d *Disk, unlike error, a nodeapi.Attach, caller nodeapi.Caller) (Step, error) {
	if err := d.mayBeUsedBy(caller); err != nil {
		return Step{}, err
	}
	switch {
	case a.SocketFolder && !caller.Operator():
		return Step{}, nodeapi.Forbidden.Errorf("only root and the node's user can reach a socket_folder")
	case d == nil && a.Resume:
		return Step{}, nodeapi.NoDisk.Errorf("VM %s has no disk to resume", a.VM)
	case h.Draining && (d == nil || a.Fresh || d.Kept):
		return Step{}, errDraining
	case d == nil:
		return h.make(a, caller), nil
	case d.heldAgainst(caller):
		return Step{}, d.errHeld()
	case a.Fresh:
		return h.make(a, caller), nil
	case d.Refused != nil:
		return Step{}, d.Refused
	case unlike != nil:
		return Step{}, unlike
	case a.SocketFolder && !d.SocketFolder:
		return Step{}, nodeapi.Conflict.Errorf("the disk of VM %s was attached without socket_folder: `fresh` replaces it", d.VM)
	case a.KeepOnFailure && d.Job != nil && !d.Job.KeepOnFailure:
		return Step{}, nodeapi.Conflict.Errorf("the job holds the disk of VM %s without keep_on_failure: `fresh` replaces the disk, and `keep` keeps it", d.VM)
	}
	const waysOut = "--resume goes on with it, and --fresh replaces it with a clean one"
	newTenant := d.Kept || a.UntilExit && d.Job == nil
	switch {
	case a.Resume && newTenant:
		return d.resume(a, caller), nil
	case a.Resume:
	case d.Kept:
		return Step{}, nodeapi.Kept.Errorf("the disk of VM %s was kept for inspection: %s", d.VM, waysOut)
	case d.Written:
		return Step{}, nodeapi.Written.Errorf("the disk of VM %s has been written to: %s", d.VM, waysOut)
	case newTenant: // the job's end would delete it
		return Step{}, nodeapi.Conflict.Errorf("VM %s already has a disk: %s", d.VM, waysOut)
	}
	return change(d.newTenancy(a)), nil
}

// newTenancy gives the disk a new ID, and the time to live that the request asks for.
// Even a repeated attach gets one, since it may be the retry of a job whose clean-up is still to come.
func (d *Disk) newTenancy(a nodeapi.Attach) State {
	next := d.withTTL(a.Lifetime)
	next.ID = NewName()
	if d.Kept || d.Unclaimed {
		return next.withKeptTTL(d.State)
	}
	return next
}

func (h Host) make(a nodeapi.Attach, caller nodeapi.Caller) Step {
	name := NewName()
	s := State{ID: name, Socket: name, SocketFolder: a.SocketFolder, TTLFrom: Unset, Renewed: time.Now()}.withTTL(a.Lifetime)
	if s.TTLFrom == Unset && h.TTL != 0 {
		s.TTL, s.TTLFrom = h.TTL, Default
	}
	if a.UntilExit {
		s.Job = &Job{Process: caller.Process, KeepOnFailure: a.KeepOnFailure}
		s.Commit = commitOf(a, caller)
	}
	return Step{Do: Make, Next: s, IfUnused: true}
}

func commitOf(a nodeapi.Attach, caller nodeapi.Caller) *Commit {
	if !a.Commits {
		return nil
	}
	return &Commit{Process: caller.Process, Wanted: a.Resume}
}

// resume begins a new tenancy, unless someone is copying the disk or booting from it.
func (d *Disk) resume(a nodeapi.Attach, caller nodeapi.Caller) Step {
	if d.Unclaimed { // this may be the retry of a resume that failed, and the job's end must not delete what was kept
		d = &Disk{State: d.KeepAgain(false).Next.withLongerTTL(d.TTL, d.TTLFrom)}
	}
	next := d.newTenancy(a)
	next.Kept, next.Commit = false, commitOf(a, caller)
	if a.UntilExit {
		next.Job = &Job{Process: caller.Process, KeepOnFailure: a.KeepOnFailure, Found: new(d.State), Pending: a.Pending}
	}
	step := change(next)
	step.IfUnused = true
	return step
}

// Start decides a job's report that it has begun. d is nil if the VM has no disk.
func Start(d *Disk, caller nodeapi.Caller) (Step, error) {
	switch {
	case d != nil && d.Unread:
		return Step{}, d.Refused
	case d == nil || d.Job == nil || d.heldAgainst(caller):
		return Step{}, nodeapi.NoDisk.Errorf("the caller does not hold that VM's disk")
	case !d.Job.Pending:
		return Step{}, nil
	}
	next := d.State
	next.Job = new(*d.Job)
	next.Job.Pending = false
	return change(next), nil
}

// Concerns reports whether a request may be meant for this tenancy of the disk.
func (d *Disk) Concerns(r nodeapi.Detach) bool {
	return d != nil && (d.Unread || r.ID == "" || r.ID == d.ID)
}

// Detach decides a request to end a tenancy. d is nil if the VM has no disk that it concerns.
func Detach(d *Disk, r nodeapi.Detach, caller nodeapi.Caller) (step Step, err error) {
	if err := d.mayBeUsedBy(caller); err != nil {
		return Step{}, err
	}
	switch {
	case d == nil && r.Keep:
		return Step{}, nodeapi.NoDisk.Errorf("there is no VM %s to keep", r.VM)
	case d == nil:
		return Step{}, nil
	case d.Unread && (!r.Discard || r.ID != ""): // it may be kept, or another tenant's
		return Step{}, d.Refused
	case r.Release:
		return d.Release(r), nil
	case r.Outcome != "" && d.Job != nil && d.isJobs(r, caller):
		return d.JobEnded(r.Outcome), nil
	case r.Outcome != "": // the job has already lost the disk
		return Step{}, nil
	case r.Keep && d.Refused != nil:
		return Step{}, d.Refused
	case r.Keep: // allowed while a job holds the disk, since the job's own commands may ask for it
		return d.keepAsAsked(r, caller), nil
	case d.Kept && !r.Discard:
		return Step{}, nil
	case d.heldAgainst(caller) && !r.Force:
		return Step{}, d.errHeld()
	case r.Discard:
		step.Do = Delete
	case d.Unclaimed && d.InDoubt && !r.Force:
		return Step{}, InDoubt(d.VM)
	case d.Unclaimed: // the caller may be cleaning up after a resume that failed
		step = d.KeepAgain(d.cutsOff(r))
	default:
		step = d.asLeft().end()
	}
	step.IfUnused = !r.Force
	return step, nil
}

// cutsOff reports whether a request may take the disk from a process.
func (d *Disk) cutsOff(r nodeapi.Detach) bool {
	return r.Force && (d.InUse || d.UnseenFile) || d.InDoubt
}

func (d *Disk) keepAsAsked(r nodeapi.Detach, caller nodeapi.Caller) Step {
	next := d.asLeft()
	if d.Unclaimed && d.KeptTTL != nil { // the resume may have failed
		next = next.withLongerTTL(*d.KeptTTL, d.KeptTTLFrom)
	}
	next = next.withTTL(r.Lifetime)
	if r.ID != "" && d.KeptTTL != nil && d.KeptTTLFrom == Default && next.TTL == *d.KeptTTL { // this keep undoes a resume, so the time to live counts as a default again
		next.TTLFrom = Default
	}
	if d.Commit != nil && !d.isJobs(r, caller) {
		next.Commit = &Commit{Process: d.Commit.Process, Wanted: true}
	}
	step := next.keep(d.cutsOff(r))
	step.IfUnused = !r.Force && !d.Kept
	return step
}

// asLeft is the state from which a tenancy ends. A job that resumed the disk and wrote nothing has not brought its expiry forward.
func (d *Disk) asLeft() State {
	switch found := d.found(); {
	case found == nil || d.WrittenInTenancy:
		return d.State
	case found.TTLFrom == Default && !found.Kept && (d.Written || d.Refused != nil): // the default spared it, and would not once it is kept
		return d.withLongerTTL(0, Default)
	default:
		return d.withLongerTTL(found.TTL, found.TTLFrom)
	}
}

// Release ends a job's hold on its kept disk.
func (d *Disk) Release(r nodeapi.Detach) Step {
	switch {
	case d.Commit == nil || !d.Kept:
		return Step{}
	case r.Discard && !d.Commit.Wanted:
		return Step{Do: Delete, IfUnused: true}
	}
	next := d.State
	next.Commit = nil
	return change(next)
}

// JobEnded decides what becomes of a job's disk. A job deletes only a disk that it made. A process that it left behind loses the
// disk, unless the job leaves that attached, as it found it.
func (d *Disk) JobEnded(outcome nodeapi.Outcome) Step {
	s, found := d.asLeft(), d.Job.Found
	untouched := found != nil && !d.WrittenInTenancy
	switch {
	case outcome == nodeapi.JobNotStarted && found != nil:
		return change(*found)
	case outcome != nodeapi.JobPassed && s.Job.KeepOnFailure:
		return s.keep(false)
	case untouched && !found.Kept: // the source stays, since a default spares an attached disk
		return change(found.withLongerTTL(d.TTL, found.TTLFrom))
	default:
		return s.end()
	}
}

// JobVanished decides what becomes of the disk of a job whose process ended without reporting an outcome, or without releasing it.
func (d *Disk) JobVanished() Step {
	switch {
	case d.Job == nil:
		return d.Release(nodeapi.Detach{})
	case d.Job.Pending:
		return d.JobEnded(nodeapi.JobNotStarted)
	default:
		return d.JobEnded(nodeapi.JobFailed)
	}
}

func (d *Disk) mayBeUsedBy(caller nodeapi.Caller) error {
	if d == nil {
		return nil
	}
	return caller.May(d.VM, d.User)
}

// isJobs reports whether a request is the holding job's. A node that has changed its PID namespace can tell only by the tenancy's ID.
func (d *Disk) isJobs(r nodeapi.Detach, caller nodeapi.Caller) bool {
	holder := d.Holder()
	return holder != nil && (holder.Is(caller.Process) || holder.OutOfSight() && r.ID == d.ID)
}

func (d *Disk) heldAgainst(caller nodeapi.Caller) bool {
	return d.Holder() != nil && !d.Holder().Is(caller.Process)
}

func (d *Disk) errHeld() error {
	if d.Holder().OutOfSight() {
		return InUse(d.VM, fmt.Errorf("it belongs to a job that began while the node was in another PID namespace, as process %d there", d.Holder().PID))
	}
	return InUse(d.VM, fmt.Errorf("it belongs to the job of process %d", d.Holder().PID))
}

// InDoubt is the refusal of a step that would delete a disk whose clients the node cannot be sure of.
func InDoubt(vm string) error {
	return retry.Later(nodeapi.InUse.Errorf("the disk of VM %s may be in use by a process from before the node's restart, which the node cannot check; "+
		"make sure that its guest has ended, and use `detach --force`", vm))
}

// InUse is the refusal of a step that would take a disk from someone.
func InUse(vm string, how error) error {
	return retry.Later(nodeapi.InUse.Errorf("the disk of VM %s is in use: %w; stop that process, or use `detach --force`", vm, how))
}
