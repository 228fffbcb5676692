package crashfs

import (
	"slices"
)

// FailWriteBack is the kernel trying to write out every file by itself, while the device fails. As on Linux, the dirty sectors
// become clean, names and lengths are unharmed, and the next Sync of each such file fails, even in another process.
func (f *FS) FailWriteBack() { f.eachFile((*node).failWriteBack) }

// DropUnsynced makes sure that no write which is now unsynced survives a Crash.
func (f *FS) DropUnsynced() { f.eachFile(func(n *node) { n.dirty = nil }) }

// Evict drops clean sectors from memory, so those that the device failed to take read as they did before, or as zeros.
func (f *FS) Evict() { f.eachFile((*node).evict) }

// Remount unmounts the file system cleanly and mounts it again. No file may be open.
func (f *FS) Remount() {
	f.eachFile(func(n *node) {
		n.persist(func() bool { return true })
		n.evict()
		n.unreported = false
	})
	f.remounts++
}

// CrashAlone is Crash for a file system that loses its device, and is mounted again, while the host lives on.
func (f *FS) CrashAlone() *FS {
	after := f.Crash()
	after.crashes--
	after.remounts++
	return after
}

// Evict need write nothing out, since no sector here keeps another in memory.
func (f *file) Evict() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	f.node.evict()
	return nil
}

// Stored writes the file out, as a direct read does.
func (f *file) Stored(off, length int64) (stored bool) {
	_ = f.do(Read, anyAccess, func() error { // a failure leaves it in doubt
		n, end := f.node, int(off+length)
		n.persist(func() bool { return true })
		stored = end <= min(len(n.data), len(n.synced)) && slices.Equal(n.data[off:end], n.synced[off:end])
		return nil
	})
	return stored
}

func (f *FS) eachFile(visit func(*node)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.root.eachFile(visit)
}

func (n *node) eachFile(visit func(*node)) {
	if !n.mode.IsDir() {
		visit(n)
	}
	for _, child := range n.names {
		child.eachFile(visit)
	}
}

func (n *node) failWriteBack() {
	n.dirty = slices.DeleteFunc(n.dirty, func(c dataChange) bool {
		if c.sector != nil {
			n.failed, n.unreported = append(n.failed, c.off), true
		}
		return c.sector != nil
	})
}

func (n *node) evict() {
	for _, off := range n.failed {
		rewritten := slices.ContainsFunc(n.dirty, func(c dataChange) bool { return c.off == off && c.sector != nil })
		if !rewritten && off < len(n.data) {
			n.ownData()
			sector := n.data[off:min(off+SectorSize, len(n.data))]
			clear(sector)
			copy(sector, n.synced[min(off, len(n.synced)):])
		}
	}
	n.failed = nil
}
