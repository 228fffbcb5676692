package disks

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
func (t *Table) mend(v *vm) *vm {
	if v == nil || v.refused == nil {
		return v
	}
	v.clients.Close()
	var again *vm
	if v.unsaved {
		again = t.restore(t.open(v.record))
		again.unsaved = true
	} else {
		again = t.restore(t.load(v.record.Name))
	}
	if again.unread && !v.unread { // the record that was read earlier is still valid
		again.record, again.unread = v.record, false
	}
	if again.refused == nil {
		t.log.Info("a refused disk is served again", "vm", v.record.Name)
	}
	t.setVM(v.record.Name, again)
	return again
}

// saveAgain tries to save a record that fallBack could not. It needs the VM's claim.
func (t *Table) saveAgain(v *vm) *vm {
	if v == nil || !v.unsaved || t.save(v.record) != nil { // the first failure was logged
		return v
	}
	v = new(*v)
	v.unsaved = false
	t.setVM(v.record.Name, v)
	return v
}
