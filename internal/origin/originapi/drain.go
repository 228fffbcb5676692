package originapi

import (
	"fmt"
	"strings"

	"swarmboot/internal/swarm/grid"
)

// The paths by which a host is taken out.
const (
	PathNamed = "/named" // a host name or an address -> the addresses of the listed hosts that have it
	PathDrain = "/drain" // RemoteDrain -> Drained
	PathLeave = "/leave" // a catalog.Caller that has left; the reply comes once the log has that
)

// Drain takes a host out of service. At most one of its fields is set.
type Drain struct {
	Undo  bool `json:"undo,omitempty"`  // put it back instead
	Leave bool `json:"leave,omitempty"` // if it has no guests, it also leaves the farm
	Look  bool `json:"look,omitempty"`  // change nothing
	// ID, from an earlier Drained, keeps a command with its host while addresses change.
	ID string `json:"id,omitempty"`
}

// Drained is the outcome of a Drain.
type Drained struct {
	State grid.Drain `json:"state"`
	VMs   []string   `json:"vms"`   // whose disks are not kept
	Heard bool       `json:"heard"` // the origins that answer know the state, and at least one does
	// Unsaved says why the drain would not last over a restart of the node, which goes on trying to save it.
	Unsaved string `json:"unsaved,omitempty"`
	Left    bool   `json:"left,omitempty"` // and the log has that
	ID      string `json:"id,omitempty"`   // the host's, if an origin has passed the command on
}

// Departure is the outcome of a Drain by which the host has left.
func Departure() Drained {
	return Drained{State: grid.Drained, VMs: []string{}, Heard: true, Left: true}
}

// RemoteDrain is a Drain for an origin to pass on.
type RemoteDrain struct {
	Host string `json:"host"` // its address, host name or ID
	Drain
}

// SeveralHosts refuses a name that does not single out one host.
func SeveralHosts(name string, hosts []string) error {
	return fmt.Errorf("%w: %.80q fits several hosts, such as %s: give an address or an ID", ErrRefused, name, strings.Join(hosts[:min(len(hosts), 5)], ", "))
}
