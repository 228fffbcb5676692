package vfs

import (
	"io/fs"
	"sync/atomic"
)

// Unsynced is a file system whose syncs do nothing, until StartSyncing. What is written through it
// survives the death of the process, but after a power loss it may be in any state.
type Unsynced struct {
	FS
	syncing atomic.Bool
}

// WithoutSyncs returns an Unsynced view of disk.
func WithoutSyncs(disk FS) *Unsynced { return &Unsynced{FS: disk} }

// StartSyncing makes later syncs real, also those of files that are open.
func (u *Unsynced) StartSyncing() { u.syncing.Store(true) }

// SyncDir implements FS.
func (u *Unsynced) SyncDir(path string) error {
	if !u.syncing.Load() {
		return nil
	}
	return u.FS.SyncDir(path)
}

// OpenFile implements FS.
func (u *Unsynced) OpenFile(path string, flag int, perm fs.FileMode) (File, error) {
	file, err := u.FS.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file, u}, nil
}

type unsyncedFile struct {
	File
	disk *Unsynced
}

func (f unsyncedFile) Sync() error {
	if !f.disk.syncing.Load() {
		return nil
	}
	return f.File.Sync()
}

func (f unsyncedFile) StartSync() {
	if f.disk.syncing.Load() {
		f.File.StartSync()
	}
}
