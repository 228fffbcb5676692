package node

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"swarmboot/internal/platform/vfs"
)

// stoppedFile is left by a node that stops with every use of its disks noted in their folders.
const stoppedFile = "stopped"

// noteStop must follow closeVMs.
func (n *Node) noteStop() error {
	if !slices.ContainsFunc(n.allVMs(), func(v *vm) bool { return v.clients.Unnoted() }) {
		_ = os.WriteFile(n.path(stoppedFile), nil, 0o600) // without it, disks only stay longer
	}
	return nil
}

// takeStopNote reports whether the last run left that file, which must not speak for this one.
func (n *Node) takeStopNote() bool {
	err := os.Remove(n.path(stoppedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	return errors.Join(err, vfs.OS.SyncDir(n.path())) == nil
}
