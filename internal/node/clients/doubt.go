package clients

import (
	"os"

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

// markerOf is for a newcomer. Nothing may follow an empty boot ID in a marker's name.
func markerOf(id process.ID) marker {
	return marker{id: id, role: Open, host: id.PID > 0 && id.Boot != "" && !confined()}
}

// fromHere is what an earlier run's marker means to this one, which may have moved into a container or out of one.
func (m marker) fromHere() marker {
	switch {
	case m.host && confined():
		return marker{id: process.ID{Boot: m.id.Boot}, role: m.role}
	case m.id.PID == 0 && !m.presumed() && !confined() && m.mayLive(): // it will have a name when it comes back
		return unnamed()
	}
	return m
}

func (m marker) presumed() bool { return m.id.PID == 0 && m.id.Start != 0 }

func (m marker) mayLive() bool {
	if m.id.PID == 0 { // it may for as long as the host runs, which is as long as its first process does
		return process.ID{Boot: m.id.Boot, PID: 1}.Alive()
	}
	return m.id.Alive()
}

// is reports whether a connection of a process is this client's. One that cannot be named takes the place of one that was cut off.
func (c *client) is(id process.ID) bool {
	if id.PID == 0 {
		return c.id.PID == 0 && !c.presumed() && len(c.passes) == 0
	}
	return c.id.PID == id.PID && c.id.Alive()
}
