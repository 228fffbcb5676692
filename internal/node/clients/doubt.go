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
	return marker{process.ID{Boot: self.Boot, Start: max(self.Start, 1)}, Open}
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
