// Package leases lists the mounted files whose kernel may have cached pages of a disk, so that a change can wait until those are gone.
//
// No time ends a lease, nor does a restart of the node or of the file's server. It lasts until it is released, or the kernel lets go of the file.
package leases

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/clients"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/vfs"
)

const (
	filePrefix, fileSuffix = "lease-v1-", ".json"
	lookEvery              = 100 * time.Millisecond
	lateAfter              = 5 * time.Second
)

// Set is a node's leases. Each has a file, which needs no sync, since pages do not outlast the kernel either.
type Set struct {
	mu  sync.Mutex               // orders the changes to all
	all atomic.Pointer[[]*lease] // every write reads it, so a change replaces it
}

type lease struct {
	nodeapi.Lease
	Server process.ID `json:"server"`
	Holder process.ID `json:"holder"` // it leads the session of all the file's servers
	// Superblock is as superblockOf gave it at the grant.
	Superblock uint64 `json:"superblock"`

	path     string
	recall   func() // can be repeated
	recalled chan struct{}
	ended    chan struct{}
}

// isServedBy reports whether a process serves the lease's file. The kernel keeps the pages true to that one's writes.
func (l *lease) isServedBy(pid int) bool {
	if l.Holder.OutOfSight() {
		return process.Of(pid).Name() == clients.FileServer
	}
	session, err := unix.Getsid(pid)
	return pid == l.Server.PID || err == nil && session == l.Holder.PID
}

func (s *Set) list() []*lease {
	if all := s.all.Load(); all != nil {
		return *all
	}
	return nil
}

// add can be repeated.
func (s *Set) add(l *lease) *lease {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.list(), func(known *lease) bool { return known.path == l.path }); i >= 0 {
		return s.list()[i]
	}
	l.recalled, l.ended = make(chan struct{}), make(chan struct{})
	l.recall = sync.OnceFunc(func() { close(l.recalled) })
	s.all.Store(new(append(slices.Clip(s.list()), l)))
	return l
}

// end can be repeated. A lease lasts as long as its file, or the node's next run would wait for a release that has already come.
func (s *Set) end(disk vfs.FS, l *lease) error {
	if err := disk.Remove(l.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.Index(s.list(), l); i >= 0 {
		s.all.Store(new(slices.Delete(slices.Clone(s.list()), i, i+1)))
		close(l.ended)
	}
	return nil
}

// Load takes over the leases in a VM's folder. It can be repeated.
func (s *Set) Load(disk vfs.FS, folder string) error {
	entries, err := disk.ReadDir(folder)
	for _, entry := range entries {
		if matches, _ := filepath.Match(filePrefix+"*"+fileSuffix, entry.Name()); !matches { // the pattern is sound
			continue
		}
		l := &lease{path: filepath.Join(folder, entry.Name())}
		text, err := vfs.ReadFile(disk, l.path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if json.Unmarshal(text, l) == nil && l.binds() { // only a crash of the host cuts it short
			l = s.add(l)
			if _, err := disk.Stat(l.path); !errors.Is(err, fs.ErrNotExist) { // or it has just been released
				continue
			}
		}
		_ = s.end(disk, l) // a leftover binds nobody
	}
	return err
}

// In returns the text of each of a folder's leases, by the name of its file.
func (s *Set) In(folder string) map[string]json.RawMessage {
	texts := map[string]json.RawMessage{}
	for _, l := range s.list() {
		if filepath.Dir(l.path) == folder {
			texts[filepath.Base(l.path)], _ = json.Marshal(l) // it is plain data
		}
	}
	return texts
}

// Adopt takes over the leases that In gave, even if their files have gone. It can be repeated.
func (s *Set) Adopt(folder string, texts map[string]json.RawMessage) {
	for name, text := range texts {
		if l := (&lease{path: filepath.Join(folder, name)}); json.Unmarshal(text, l) == nil && l.binds() {
			s.add(l)
		}
	}
}

// Grant notes a lease in its VM's folder, and returns a channel that closes when a change waits for it.
func (s *Set) Grant(disk vfs.FS, folder string, asked nodeapi.Lease, server process.ID) (<-chan struct{}, error) {
	session, err := unix.Getsid(server.PID)
	if err != nil {
		return nil, err
	}
	for _, l := range s.list() {
		if !l.binds() {
			_ = s.end(disk, l) // a leftover binds nobody
		}
	}
	name := fmt.Sprint(filePrefix, asked.Mount, "-", asked.Number, fileSuffix)
	l := &lease{Lease: asked, Server: server, Holder: process.Of(session), Superblock: superblockOf(asked.Device), path: filepath.Join(folder, name)}
	text, _ := json.Marshal(l) // it is plain data
	if err := vfs.ReplaceFile(vfs.WithoutSyncs(disk), l.path, text, 0o600); err != nil {
		return nil, err
	}
	l = s.add(l)
	if !server.Alive() { // its successor's release may have come first
		return nil, errors.Join(errors.New("the file's server has ended"), s.end(disk, l))
	}
	return l.recalled, nil
}

// Release ends a mount's leases, up to the one with that number.
func (s *Set) Release(disk vfs.FS, last nodeapi.Lease) (err error) {
	for _, l := range s.list() {
		if l.Socket == last.Socket && l.Mount == last.Mount && l.Number <= last.Number {
			err = errors.Join(err, s.end(disk, l))
		}
	}
	return err
}

// Recall waits for the end of a disk's leases, but for the writer's own, and fails only if ctx ends.
// The change must be readable by then, so that a later lease has it. late hears of a lease that holds it up.
func (s *Set) Recall(ctx context.Context, disk vfs.FS, socket string, writer int, late func(nodeapi.Lease)) error {
	var due []*lease
	for _, l := range s.list() {
		if l.Socket == socket && !l.isServedBy(writer) {
			l.recall()
			due = append(due, l)
		}
	}
	for _, l := range due {
		if err := l.await(ctx, late); err != nil {
			return err
		}
		_ = s.end(disk, l) // a leftover binds nobody
	}
	return nil
}

func (l *lease) await(ctx context.Context, late func(nodeapi.Lease)) error {
	for waited := time.Duration(0); l.binds(); waited += lookEvery {
		if waited == lateAfter {
			late(l.Lease)
		}
		select {
		case <-l.ended:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookEvery):
		}
	}
	return nil
}
