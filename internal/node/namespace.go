package node

import (
	"os"

	"swarmboot/internal/node/records"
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

// doubtPIDs is for an upgrade that starts in a container. The earlier release did not say whose PIDs it knew, so a process that is
// older than the container may still run on the host. It returns the disk's record.
func (n *Node) doubtPIDs(v *vm) records.VM {
	v.clients.DoubtSight(process.ID.OlderThanNamespace)
	if job := v.record.Job; job == nil || !job.Process.OlderThanNamespace() {
		return v.record
	}
	return n.withHostsJob(v.record)
}

// withHostsJob notes that a disk's job, if any, has a PID of the host's own namespace, which an earlier release did not record.
func (n *Node) withHostsJob(record records.VM) records.VM {
	if record.Job == nil || record.Job.HostPID {
		return record
	}
	record.Job = new(*record.Job)
	record.Job.HostPID = true
	if err := n.save(record); err != nil {
		n.log.Warn("another restart may end a running job's disk", "vm", record.Name, "err", err)
	}
	return record
}
