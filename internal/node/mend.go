package node

import (
	"errors"
	"syscall"

	"swarmboot/internal/disk/overlay"
)

// mayRecover reports whether a disk is refused for a failure of the host, which may pass. Files that are damaged or missing
// are tried again only by a command, since someone may be halfway through restoring them.
func (v *vm) mayRecover() bool {
	errno, failed := errors.AsType[syscall.Errno](v.refused)
	return failed && errno != syscall.ENOENT && !errors.Is(v.refused, overlay.ErrDamaged)
}

// mend tries again to serve a refused disk. It needs the VM's claim.
func (n *Node) mend(v *vm) *vm {
	if v == nil || v.refused == nil {
		return v
	}
	v.clients.Close()
	again := n.restore(n.load(v.record.Name))
	if again.unread && !v.unread { // what is known of its life still holds
		again.record, again.unread = v.record, false
	}
	if again.refused == nil {
		n.log.Info("a refused disk is served again", "vm", v.record.Name)
	}
	n.setVM(v.record.Name, again)
	return again
}
