// Package life decides who holds a disk, and what ends it. Every request and event is turned into a Step here,
// and package disks carries that out. A disk is deleted only on evidence that its life is over, never for want of any.
// That package's documentation has the states and their changes.
package life

import (
	"crypto/rand"
	"strings"
	"time"

	"swarmboot/internal/platform/process"
)

// State is the part of a disk's record that changes. A disk is kept, or has a job, or else is attached.
type State struct {
	// ID names the tenancy. Each attach begins a new one, so that a late clean-up cannot detach the disk of a retry.
	ID string `json:"id"`
	// Socket names the disk's sockets. QEMU reconnects for ever, so whoever loses a disk must also lose its socket.
	Socket string `json:"socket"`
	// SocketFolder puts the sockets in a folder of that name, which a container can mount. A mounted socket would go stale at the node's restart.
	SocketFolder bool `json:"socket_folder,omitempty"`
	Kept         bool `json:"kept"`
	Job          *Job `json:"job,omitempty"`
	// Commit is set while a job that means to commit the disk holds it. Unlike Job, it lasts when the disk is kept.
	Commit *Commit `json:"commit,omitempty"`
	// Fence keeps out every process that had started by then, unless it is a client already. It is for a disk behind a path
	// that an earlier disk had, which that disk's QEMU goes on dialling.
	Fence process.Moment `json:"fence,omitzero"`
	// File is where the disk was last asked for as a file. The node only remembers it, for the command that clears the path.
	File string `json:"file,omitempty"`

	// Resumed is when the disk last ceased to be kept. Its guest boots anew from then.
	Resumed time.Time `json:"resumed,omitzero"`
	// KeptTTL is the time to live that it had until then, and KeptTTLFrom its source. It is nil if the resume left that as it was.
	KeptTTL     *time.Duration `json:"kept_ttl_ns,omitempty"`
	KeptTTLFrom Source         `json:"kept_ttl_from,omitempty"`

	TTL     time.Duration `json:"ttl_ns,omitempty"` // counted from Renewed or the last use, whichever is later; 0 = for ever
	TTLFrom Source        `json:"ttl_from,omitempty"`
	Renewed time.Time     `json:"renewed,omitzero"` // when the state last changed
}

// Job is the process that holds a disk until it ends.
type Job struct {
	Process       process.ID `json:"process"`
	KeepOnFailure bool       `json:"keep_on_failure"`
	Found         *State     `json:"found,omitempty"` // the disk before the job resumed it; nil if the job made it
	// Pending is set until the job says that it has begun to use the disk that it found.
	Pending bool `json:"pending,omitempty"`
	// Unsynced is only in records from 0.5.0 and 0.6.0, which never synced the disk of a plain job. What they wrote is whole only
	// while the page cache lasts: in the job's boot, and under this Mounting of the file system. See journal/every-disk-is-synced.md.
	Unsynced bool   `json:"unsynced,omitempty"`
	Mounting string `json:"mounting,omitempty"`
	// HostPID is only in records from before Process had a namespace. It says that the PID is of the host's own.
	HostPID bool `json:"host_pid,omitempty"`
}

// Commit is a job's hold on a disk until it has published it.
type Commit struct {
	Process process.ID `json:"process"`
	// Wanted says that the disk must outlast the commit, since the job resumed it or somebody else has asked to keep it.
	Wanted bool `json:"wanted,omitempty"`
}

// Holder returns the process of the job that holds the disk, or nil.
func (s State) Holder() *process.ID {
	switch {
	case s.Job != nil:
		return &s.Job.Process
	case s.Commit != nil:
		return &s.Commit.Process
	default:
		return nil
	}
}

// Inherited reports whether the disk has been resumed from an earlier tenant.
func (s State) Inherited() bool { return !s.Resumed.IsZero() || s.found() != nil }

// found returns the disk as it was before its job resumed it, or nil.
func (s State) found() *State {
	if s.Job == nil {
		return nil
	}
	return s.Job.Found
}

// Step is what must happen to a VM's disk.
type Step struct {
	Do   Action
	Next State // for Make and Change
	// IfUnused has the step refused while a process uses the disk.
	IfUnused bool
}

// Action is a kind of step.
type Action uint8

// The actions.
const (
	Nothing Action = iota
	Make           // a new disk, in place of the old one if there is one
	Change
	Delete
)

const nameLength = 8 // characters of 5 random bits

// NewName returns a name for a tenancy or a socket.
func NewName() string { return strings.ToLower(rand.Text()[:nameLength]) }

// change moves to s, and starts its time to live again.
func change(s State) Step {
	s.Renewed = time.Now()
	return Step{Do: Change, Next: s}
}

// Fenced reports whether a process that is not yet a client must be kept out. Anyone may read a kept disk, which has other sockets.
func (s State) Fenced(id process.ID) bool {
	return s.Fence != process.Moment{} && !s.Kept && !id.StartedAfter(s.Fence)
}

// Unsynced reports whether an earlier release has left writes on the disk that may not be on the device.
func (s State) Unsynced() bool { return s.Job != nil && s.Job.Unsynced }

// keep ends the tenancy and keeps the disk. cutOff says that a process may still be using it, so that it needs a new socket.
func (s State) keep(cutOff bool) Step {
	if s.Job != nil || cutOff && !s.Kept {
		s.Socket = NewName()
	}
	s.Kept, s.Job, s.KeptTTL, s.KeptTTLFrom = true, nil, nil, Chosen
	return change(s)
}

// end ends the tenancy, and deletes the disk unless it is kept, or its job did not make it.
func (s State) end() Step {
	if s.Kept || s.found() != nil {
		return s.keep(false)
	}
	return Step{Do: Delete}
}
