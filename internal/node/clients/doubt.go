package clients

import (
	"os"
	"slices"

	"swarmboot/internal/platform/process"
)

// A marker with PID 0 stands for a process that the node cannot name. With no start time, it was outside the node's PID namespace.
// With one, it is only presumed, and is older than that time: so the first process of that age to connect is taken for it.

// unnamed presumes a client from before this process started.
func unnamed() marker {
	self := process.Of(os.Getpid())
	return marker{id: process.ID{Boot: self.Boot, Start: max(self.Start, 1)}, role: Open}
}

var confined = process.Confined // except in tests

// fromHere is what an earlier run's marker means to this one, which may have left a container.
func (m marker) fromHere() marker {
	if m.id.PID == 0 && !m.presumed() && !confined() && m.mayLive() { // it will have a name when it comes back
		return unnamed()
	}
	return m
}

// LoseSight is for a node that has entered a container, where its clients' PIDs mean nothing. It must come straight after Load.
func (s *Set) LoseSight() {
	s.renameEach(func(m marker) marker { return marker{process.ID{Boot: m.id.Boot}, m.role} })
}

// DoubtSight is LoseSight for a node that cannot tell whether it has entered its container, or that has restarted and ended the clients.
// So those that are older than it are only presumed, and keep no later guest from writing.
func (s *Set) DoubtSight(older func(process.ID) bool) {
	s.renameEach(func(m marker) marker {
		if older(m.id) {
			return unnamed()
		}
		return m
	})
}

// renameEach changes the markers that have a PID.
func (s *Set) renameEach(change func(marker) marker) {
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	for _, c := range s.clients {
		if named := c.marker; named.id.PID > 0 && change(named) != named {
			c.marker = change(named)
			s.note(func(m marker) { s.folder.replace(named, m) }, c.marker)
		}
	}
}

// PresumeReader is for a disk whose owed markers may be lost. No process wrote without its own, so List leaves this one out,
// and it only keeps the disk from being deleted.
func (s *Set) PresumeReader() {
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	reader := marker{unnamed().id, Reader}
	s.clients = append(s.clients, &client{marker: reader, cutOff: true})
	s.note(s.folder.add, reader)
}

// MayHaveReader reports whether one is still presumed.
func (s *Set) MayHaveReader() bool {
	s.mu.Lock()
	defer s.unlockPromptly()
	s.prune()
	return slices.ContainsFunc(s.clients, (*client).presumedReader)
}

func (m marker) presumedReader() bool { return m.presumed() && m.role == Reader }

func (m marker) presumed() bool { return m.id.PID == 0 && m.id.Start != 0 }

func (m marker) mayLive() bool {
	if m.id.PID == 0 { // it may for as long as the host runs, which is as long as its first process does
		return process.ID{Boot: m.id.Boot, PID: 1}.Alive()
	}
	return m.id.Alive()
}

// is reports whether a connection of a process is this client's. One that cannot be named takes the place of one that was cut off,
// unless that could not write: it may be the guest, which must. So all such connections share the place until one claims it.
func (c *client) is(id process.ID) bool {
	if id.PID == 0 {
		vacant := c.cutOff && !slices.ContainsFunc(c.passes, func(p *Pass) bool { return p.claimed })
		return c.id.PID == 0 && !c.presumed() && vacant && (c.role == Open || c.role == Writer)
	}
	return c.id.PID == id.PID && c.id.Alive()
}

// barSharers gives a connection that cannot be named its place to itself. It needs s.mu.
func (s *Set) barSharers(p *Pass) {
	c := p.client
	if c.id.PID != 0 {
		return
	}
	for _, other := range c.passes {
		if other != p {
			other.client = &client{marker: marker{c.id, Barred}, passes: []*Pass{other}}
			s.clients = append(s.clients, other.client)
			s.note(s.folder.add, other.client.marker)
		}
	}
	c.passes = []*Pass{p}
}
