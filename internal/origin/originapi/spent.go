package originapi

import "time"

// Spent says for how long each party kept a guest waiting during its boot, the attach included. The rest of the boot was the guest's own.
// A guest may wait for several at once, so they can add up to more than the boot.
type Spent struct {
	Origins    time.Duration `json:"origins_ns,omitempty"`
	Peers      time.Duration `json:"peers_ns,omitempty"`
	Disk       time.Duration `json:"disk_ns,omitempty"`       // the host's, for its cache and for the guest's writes
	Processors time.Duration `json:"processors_ns,omitempty"` // the guest was ready to run, and the host ran something else
	Node       time.Duration `json:"node_ns,omitempty"`       // it was paused or down
}

// Plus adds other.
func (s Spent) Plus(other Spent) Spent {
	return Spent{s.Origins + other.Origins, s.Peers + other.Peers, s.Disk + other.Disk, s.Processors + other.Processors, s.Node + other.Node}
}
