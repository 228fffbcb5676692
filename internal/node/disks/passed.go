package disks

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
)

// openPassed makes the folder for the notes of jobs that pass while the node is away, and clears those that name no disk.
// Without a note a job counts as failed, which deletes nothing more, so a failure is only logged.
func (t *Table) openPassed() {
	folder := nodeapi.PassedFolder(t.dir.Path())
	err := errors.Join(os.MkdirAll(folder, 0o700), os.Chmod(folder, 0o700))
	if group := t.config.Controllers; group != nil && group.GID >= 0 {
		err = errors.Join(err, os.Lchown(folder, -1, group.GID), os.Chmod(folder, 0o730|os.ModeSticky))
	}
	notes, listErr := os.ReadDir(folder)
	vms := t.allVMs()
	for _, note := range notes {
		if !slices.ContainsFunc(vms, func(v *vm) bool { return v.unread || v.record.ID == note.Name() }) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(folder, note.Name())))
		}
	}
	if err := errors.Join(err, listErr); err != nil {
		t.log.Warn("a job that passes while the node is away may count as failed", "err", err)
	}
}

// notedPassed reports whether someone who may end a disk has noted that its job passed.
func (t *Table) notedPassed(v *vm) bool {
	info, err := os.Lstat(filepath.Join(nodeapi.PassedFolder(t.dir.Path()), v.record.ID))
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	author := nodeapi.Caller{UID: int(info.Sys().(*syscall.Stat_t).Uid)}
	return author.May(v.record.Name, v.record.User) == nil
}

// owedDetach reports whether an attached disk's user was done with it while the node was away, and a plain detach would now end it.
// Only libvirt's hook leaves such a note, and its disks are fenced.
func (t *Table) owedDetach(v *vm) bool {
	r := v.record
	return r.Fence != process.Moment{} && !r.Kept && r.Holder() == nil && len(v.clients.List()) == 0 && !v.clients.InDoubt() && t.notedPassed(v)
}
