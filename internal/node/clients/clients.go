// Package clients knows which processes use one disk, and lets one of them write at a time.
//
// A process uses a disk from its first connection until it closes its last. One that the node cut off goes on
// using it for as long as it lives, because QEMU reconnects only when its guest next needs the disk.
// In doubt, a disk is in use: a client that the node cannot name, whose PID is 0, lives until the host restarts.
package clients

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/platform/process"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// PartingTime is how long a client that has just hung up gets to be noticed as gone.
const PartingTime = time.Second

// Role is what a process may do to the disk.
type Role string

// A process that has seen the disk while another wrote to it never writes: what it has cached may be out of date.
const (
	Open   Role = "open"   // it becomes the writer with its first write
	Writer Role = "writer" // at most one process
	Reader Role = "reader" // it came while another was the writer, and was offered a read-only disk
	Barred Role = "barred" // it was open when another became the writer
)

// Client describes a process that uses the disk.
type Client struct {
	PID  int  `json:"pid"`
	Role Role `json:"role"`
	// Connections is 0 for a process that has not reconnected since the node restarted.
	Connections int `json:"connections"`
}

type client struct {
	marker
	passes []*Pass // one for each connection
	cutOff bool    // by an earlier run of the node, and it has not hung up since
}

// Set is the clients of one disk.
type Set struct {
	folder folder

	mu      sync.Mutex
	clients []*client
	visits  int
	visited bool // the folder has their marker
	closed  bool
	lastUse time.Time
	noted   chan struct{} // closed once the folder has every change so far
	notedAt time.Time     // when the last of them was made
}

// Load finds the clients that an earlier run of the node left in dir, whose parent must exist.
// Those that dir cannot take are noted in the folder refugeDir of the real file system, unless that is "".
// onDebt hears of the debt now and at each change, before a client that adds to it is let in.
func Load(disk vfs.FS, dir, refugeDir string, onDebt func(Debt), log *slog.Logger) *Set {
	s := &Set{folder: folder{disk: disk, dir: dir, log: log, owed: map[marker]bool{}, refuge: refuge{dir: refugeDir}, onDebt: onDebt}, noted: make(chan struct{})}
	close(s.noted)
	s.lastUse = s.folder.changed()
	markers, err := s.folder.load()
	onDebt(s.folder.debt) // in place of an earlier set's
	if err != nil {
		markers = append(markers, unnamed())
	}
	for _, m := range markers {
		known := m.fromHere()
		if known != m {
			s.folder.replace(m, known)
		}
		s.clients = append(s.clients, &client{marker: known, cutOff: true})
	}
	return s
}

// PresumeOne is for a disk that was served from a time on by a node that noted no clients. It counts one that it cannot name,
// unless the host has restarted since, or a later node has taken notes.
func (s *Set) PresumeOne(since time.Time) {
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	if s.lastUse.IsZero() && len(s.clients) == 0 && !process.HostRestartedSince(since) {
		s.clients = append(s.clients, &client{marker: unnamed(), cutOff: true})
		s.note(s.folder.add, s.clients[0].marker)
	}
}

// NoteUse counts the disk as used until now, though by no client.
func (s *Set) NoteUse() { s.countVisits(0) }

// Visit counts the disk as used until end is called. It keeps no client out, and holds up no command.
func (s *Set) Visit() (end func()) {
	s.countVisits(1)
	return func() { s.countVisits(-1) }
}

func (s *Set) countVisits(change int) {
	s.mu.Lock()
	defer s.unlockPromptly()
	s.visits, s.lastUse = s.visits+change, time.Now()
	if !s.closed {
		s.note(s.folder.add, pastUse)
		s.noteVisits()
	}
}

// noteVisits needs s.mu.
func (s *Set) noteVisits() {
	if visited := s.visits > 0; visited && !s.visited {
		s.note(s.folder.add, visitor)
	} else if !visited && s.visited {
		s.note(s.folder.remove, visitor)
	}
	s.visited = s.visits > 0
}

// Close must come before the node drops the connections, so that their processes are remembered.
func (s *Set) Close() {
	defer s.NoteAgain()
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	s.closed = true
}

// Reopen undoes Close, if the node has dropped no connection.
func (s *Set) Reopen() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = false
	s.noteVisits()
}

// Unnoted reports whether the disk's folder lacks some client's use. It never waits.
func (s *Set) Unnoted() bool { return s.folder.behind.Load() }

// NoteAgain tries to end that.
func (s *Set) NoteAgain() {
	if s.Unnoted() {
		_ = s.folder.catchUp() // the first failure was logged
	}
}

// UnusedSince says when the last client went, or the zero time if there never was one.
func (s *Set) UnusedSince() (since time.Time, unused bool) {
	s.mu.Lock()
	defer s.unlockPromptly()
	s.prune()
	return s.lastUse, len(s.clients)+s.visits == 0
}

// CloseIfUnused closes the set if it has had no client since a time, and admits none in between.
func (s *Set) CloseIfUnused(since time.Time) bool {
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	s.prune()
	unused := len(s.clients)+s.visits == 0 && !s.lastUse.After(since)
	s.closed = s.closed || unused
	return unused
}

// Forget must follow Close, if the clients have lost the disk for good.
func (s *Set) Forget() {
	s.folder.clear()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.clients = slices.DeleteFunc(s.clients, (*client).presumedReader)
}

// List returns the clients in the order of their arrival.
func (s *Set) List() []Client {
	s.mu.Lock()
	defer s.unlockPromptly()
	s.prune()
	list := make([]Client, 0, len(s.clients))
	for _, c := range s.clients {
		if !c.presumedReader() {
			list = append(list, Client{c.id.PID, c.role, len(c.passes)})
		}
	}
	return list
}

// AwaitNone gives the clients a moment to go, and describes one that stays.
func (s *Set) AwaitNone(ctx context.Context) (err error) {
	await(ctx, func() bool { err = s.CheckNone(); return err == nil })
	return err
}

// CheckNone describes a client, if there is one.
func (s *Set) CheckNone() error {
	left := s.List()
	if len(left) == 0 {
		return nil
	}
	switch c := left[0]; {
	case c.Connections > 0:
		return fmt.Errorf("process %d is connected to it", c.PID)
	case c.PID == 0:
		return errors.New("a process that the node cannot name may have had it open when the node restarted")
	default:
		return fmt.Errorf("process %d had it open when the node restarted, and still runs", c.PID)
	}
}

func await(ctx context.Context, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, PartingTime)
	defer cancel()
	for !done() {
		if !retry.Sleep(ctx, 2*time.Millisecond) {
			return false
		}
	}
	return true
}

// Admit counts a connection of a process, and returns nil after Close. A newcomer first gives the writer a moment to go,
// and a client that is leaving as long as its last requests take.
func (s *Set) Admit(ctx context.Context, id process.ID) *Pass {
	var pass *Pass
	for !await(ctx, func() bool { pass = s.admit(id, false); return pass != nil }) {
		if ctx.Err() != nil || !s.has((*client).leaving) {
			return s.admit(id, true)
		}
	}
	return pass
}

// AwaitFirstWrite waits for the clients that have gone, until it is known whether their last requests make one the writer.
func (s *Set) AwaitFirstWrite(ctx context.Context) error {
	for !await(ctx, func() bool { return !s.has((*client).goneUndecided) }) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// Writing reports whether a write may be under way: the writer has asked for one on a connection, or has gone and left requests.
func (s *Set) Writing() bool {
	return s.has(func(c *client) bool {
		return c.role == Writer && (c.gone() || slices.ContainsFunc(c.passes, func(p *Pass) bool { return p.claimed }))
	})
}

func (s *Set) has(such func(*client) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.closed && slices.ContainsFunc(s.clients, such)
}

// leaving reports whether it has hung up, and its last requests may change the disk. It needs the set's lock.
func (c *client) leaving() bool {
	return c.goneUndecided() || c.role == Writer && len(c.passes) > 0 && !slices.ContainsFunc(c.passes, (*Pass).connected)
}

// goneUndecided reports whether it has gone, and its first write may be among the requests that it left. It needs the set's lock.
// One that still takes replies does not count, or a reader that stalls could keep every guest out.
func (c *client) goneUndecided() bool { return c.role == Open && c.gone() }

// gone reports whether it has closed every connection, and the node has yet to finish with one. It needs the set's lock.
func (c *client) gone() bool {
	return len(c.passes) > 0 && !slices.ContainsFunc(c.passes, (*Pass).open)
}

func (s *Set) admit(id process.ID, asReader bool) *Pass {
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	if s.closed {
		return nil
	}
	known := slices.ContainsFunc(s.clients, func(c *client) bool { return c.is(id) })
	s.stopPresuming(func(presumed process.ID) bool { return !known && id.Start != 0 && id.Start <= presumed.Start })
	i := slices.IndexFunc(s.clients, func(c *client) bool { return c.is(id) })
	if i < 0 {
		if !asReader && slices.ContainsFunc(s.clients, (*client).goneUndecided) {
			return nil
		}
		c := &client{marker: marker{id, Open}}
		if slices.ContainsFunc(s.clients, func(c *client) bool { return c.role == Writer }) {
			if !asReader {
				return nil
			}
			c.role = Reader
			s.folder.log.Warn("a process gets the disk read-only, because another is writing to it", "pid", id.PID)
		}
		s.note(s.folder.add, c.marker)
		i, s.clients = len(s.clients), append(s.clients, c)
	}
	c := s.clients[i]
	pass := &Pass{set: s, client: c, readOnly: c.role == Reader}
	c.passes = append(c.passes, pass)
	return pass
}

// stopPresuming forgets the client that was only presumed, if it has been accounted for, and prunes. It needs s.mu.
func (s *Set) stopPresuming(accountedFor func(presumed process.ID) bool) {
	for _, c := range s.clients {
		if c.presumed() && accountedFor(c.id) {
			c.cutOff = false
		}
	}
	s.prune()
}

// prune drops the processes that no longer use the disk. It needs s.mu.
func (s *Set) prune() {
	var gone []marker
	s.clients = slices.DeleteFunc(s.clients, func(c *client) bool {
		if s.closed || len(c.passes) > 0 || c.cutOff && c.mayLive() {
			return false
		}
		gone, s.lastUse = append(gone, c.marker), time.Now()
		return true
	})
	for _, m := range gone {
		if !s.marked(m) {
			s.note(s.folder.remove, m)
		}
	}
}

// marked reports whether a client has a marker. Those that cannot be named share theirs. It needs s.mu.
func (s *Set) marked(m marker) bool {
	return slices.ContainsFunc(s.clients, func(c *client) bool { return c.marker == m })
}

// setRole needs s.mu.
func (s *Set) setRole(c *client, role Role) {
	old := c.marker
	c.role = role
	if s.marked(old) {
		s.note(s.folder.add, c.marker)
	} else {
		s.note(func(m marker) { s.folder.replace(old, m) }, c.marker)
	}
}
