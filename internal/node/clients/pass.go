package clients

import (
	"errors"
	"slices"
	"sync/atomic"

	"swarmboot/internal/disk/device"
	"swarmboot/internal/platform/process"
)

var errOtherWriter = errors.New("another process has written to this disk")

// Pass is one connection's right to use the disk. It implements device.Pass.
type Pass struct {
	set      *Set
	client   *client
	readOnly bool
	refusal  func() error // see Restrict
	wrote    atomic.Bool
	disk     uint64                 // its bit in the marker; guarded by set.mu
	claimed  bool                   // it has asked to write; guarded by set.mu
	dropped  bool                   // the node has ended it; guarded by set.mu
	presence func() device.Presence // nil until Follow; guarded by set.mu
}

// remark needs set.mu.
func (p *Pass) remark() {
	if !p.set.closed && slices.Contains(p.set.clients, p.client) {
		p.set.remark(p.client, p.client.role)
	}
}

// Follow lets the set see that the peer has hung up, while its last requests are still under way.
func (p *Pass) Follow(presence func() device.Presence) {
	p.set.mu.Lock()
	defer p.set.mu.Unlock()
	p.presence = presence
}

// connected and open need set.mu.
func (p *Pass) connected() bool { return p.presence == nil || p.presence() == device.Connected }
func (p *Pass) open() bool      { return p.presence == nil || p.presence() != device.Closed }

// ReadOnly reports whether the process must be offered a read-only disk. A file server never is, since its file has a mode of its own.
func (p *Pass) ReadOnly() bool { return !p.client.server && p.readOnly }

// Wrote reports whether MayWrite has succeeded. Neither it nor Claim can wait or fail after that.
func (p *Pass) Wrote() bool { return p.wrote.Load() }

// Claim makes the process the writer, or says why not.
func (p *Pass) Claim() error {
	if p.Wrote() {
		return nil
	}
	return p.claim()
}

// MayWrite is Claim, but also fails while the writer's marker cannot be made.
func (p *Pass) MayWrite() error {
	if err := p.Claim(); err != nil || p.Wrote() {
		return err
	}
	if err := p.set.folder.catchUp(); err != nil { // without the marker, the next run could let another process write, or delete the disk
		return err
	}
	p.wrote.Store(true)
	return nil
}

// claim returns once the folder has the process's role.
func (p *Pass) claim() error {
	s := p.set
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	s.prune()
	if err := p.checkFiles(); err != nil {
		return err
	}
	p.claimed = true
	if p.readOnly {
		return errOtherWriter
	}
	if p.client.role == Open && s.sharedWithWriter(p.client, p.disk) {
		s.remark(p.client, Barred)
	}
	for _, other := range s.clients { // bar the others first, so that a crash leaves no open client beside a writer
		if p.client.role != Barred && other.role == Open && p.client.rivals(other) {
			s.remark(other, Barred)
		}
	}
	if p.client.role == Open {
		s.remark(p.client, Writer)
		s.note(s.folder.sync)
		s.endDoubt()
	}
	if p.client.role != Writer {
		return errOtherWriter
	}
	return nil
}

// Drop keeps the process a client, as a restart of the node would.
func (p *Pass) Drop() {
	p.set.mu.Lock()
	defer p.set.mu.Unlock()
	p.dropped, p.client.cutOff = true, true
	p.client.cutFrom |= p.disk
}

// Vanish does nothing, since a client leaves in the same way with and without a goodbye.
func (p *Pass) Vanish() {}

// Leave ends the connection. One that was never served is only an attempt, after which the process may try again.
func (p *Pass) Leave(served bool) {
	p.set.mu.Lock()
	defer p.set.unlockAndAwaitNotes()
	p.client.passes = slices.DeleteFunc(p.client.passes, func(other *Pass) bool { return other == p })
	for _, c := range p.set.clients { // a sick disk may have left two markers of one process
		if served && !p.dropped && c.id.PID == p.client.id.PID {
			c.cutFrom &^= p.disk
			c.cutOff = c.cutFrom != 0
		}
	}
	p.set.prune()
	p.remark()
}

// Process returns the client that made the connection.
func (p *Pass) Process() process.ID { return p.client.id }
