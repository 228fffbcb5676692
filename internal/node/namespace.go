package node

import (
	"os"

	"swarmboot/internal/platform/process"
)

// hostPIDsFile says that the PIDs of the disks' clients are of the host's own namespace.
const hostPIDsFile = "host-pids"

// noteNamespace comes last in a start, since sockets have the first call on a full host's inodes.
func (n *Node) noteNamespace() {
	if !process.Confined() {
		_ = os.WriteFile(n.path(hostPIDsFile), nil, 0o600) // only a move into a container needs it
	}
}

func (n *Node) enteredContainer() bool {
	_, err := os.Stat(n.path(hostPIDsFile))
	return err == nil && process.Confined()
}
