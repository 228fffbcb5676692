// Package mounts knows which disks are mounted as writable files, so that each such file is its disk's only writer.
//
// The kernel caches a file's pages, and would not notice a write that came another way. A mount therefore counts for as long as
// the kernel may have pages of it: until it has been unmounted everywhere, and every process has closed and unmapped it. No restart of the
// node or of the file's server ends it. The node sees the end in /sys. Without /sys, a mount lasts until its holder reports the end.
// See journal/one-writer-for-a-file.md.
package mounts

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

// fileName is that of a VM's mounts, in its folder.
const fileName = "mounts-v1.json"

// Mount is one disk's writable file.
type Mount struct {
	Socket string `json:"socket"` // the disk's, for NBD
	Path   string `json:"path"`   // where it was mounted; only for messages
	Device string `json:"device"` // as MAJOR:MINOR
	// Superblock tells the device from later ones with its number. It is 0 if /sys was hidden.
	Superblock uint64 `json:"superblock"`
	// Holder is the process that mounted the file. It leads the session and the process group of all the file's servers, even once it has died.
	Holder process.ID `json:"holder"`
}

// New describes a file that a process has just mounted.
func New(socket, path, device string, holder process.ID) Mount {
	return Mount{Socket: socket, Path: path, Device: device, Superblock: superblockOf(device), Holder: holder}
}

// Peer is what tells whether a process serves a file. It must be noted when the process connects, since its requests can outlive it.
type Peer struct {
	Session  int // 0 if the process had gone
	IsServer bool
}

// PeerOf describes a process as it is now.
func PeerOf(id process.ID) Peer {
	session, _ := unix.Getsid(id.PID) // it is -1 on failure
	return Peer{Session: max(session, 0), IsServer: id.Name() == clients.FileServer}
}

// IsServedBy reports whether a process is one of the file's servers.
func (m Mount) IsServedBy(p Peer) bool {
	if m.Holder.OutOfSight() {
		return p.IsServer
	}
	return p.Session != 0 && p.Session == m.Holder.PID
}

// Set is a node's mounts. A disk has at most one. The zero value is empty.
type Set struct {
	mu       sync.Mutex
	bySocket map[string]Mount
}

// Of returns the mounts of the disks that have these sockets.
func (s *Set) Of(sockets ...string) (found []Mount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, socket := range sockets {
		if m, known := s.bySocket[socket]; known && m.Lasts() {
			found = append(found, m)
		}
	}
	return found
}

// Add takes over those of the mounts that last. It can be repeated.
func (s *Set) Add(found ...Mount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.bySocket == nil {
		s.bySocket = map[string]Mount{}
	}
	for _, m := range found {
		if m.Lasts() {
			s.bySocket[m.Socket] = m
		}
	}
}

// Remove forgets a mount whose holder has reported its end.
func (s *Set) Remove(socket string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.bySocket, socket)
}

// Prune forgets the mounts that have ended.
func (s *Set) Prune() {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.bySocket, func(_ string, m Mount) bool { return !m.Lasts() })
}

// Load adds the mounts that Save has noted in a VM's folder.
func (s *Set) Load(disk vfs.FS, folder string) error {
	found, err := read(disk, folder)
	s.Add(found...)
	return err
}

func read(disk vfs.FS, folder string) (found []Mount, _ error) {
	text, err := vfs.ReadFile(disk, filepath.Join(folder, fileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading which files the disk has: %w", err)
	}
	_ = json.Unmarshal(text, &found) // if it is damaged, the watermark still has the mounts
	return found, nil
}

// Save notes a mount in its VM's folder, beside the earlier ones that last. Calls for one folder must not overlap.
func Save(disk vfs.FS, folder string, m Mount) error { return replace(disk, folder, m.Socket, m) }

// Erase undoes Save.
func Erase(disk vfs.FS, folder, socket string) error { return replace(disk, folder, socket) }

func replace(disk vfs.FS, folder, socket string, with ...Mount) error {
	all, err := read(disk, folder)
	if err != nil {
		return err
	}
	all = slices.DeleteFunc(all, func(earlier Mount) bool { return earlier.Socket == socket || !earlier.Lasts() })
	text, _ := json.Marshal(append(all, with...)) // it is plain data
	return vfs.ReplaceFile(disk, filepath.Join(folder, fileName), text, 0o600)
}
