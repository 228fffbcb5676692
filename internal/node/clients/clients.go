package clients

import (
	"context"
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
	Reader Role = "reader" // it is a commit, or came while another was the writer, and was offered a read-only disk
	Barred Role = "barred" // it was open when another became the writer
)

// Client describes a process that uses the disk.
type Client struct {
	PID  int  `json:"pid"`
	Role Role `json:"role"`
	// Connections is 0 for a process that has not reconnected since the node restarted.
	Connections int `json:"connections"`
}

// MayWrite reports whether it is the writer, or can become that.
func (c Client) MayWrite() bool { return c.Role == Open || c.Role == Writer }

type client struct {
	marker
	passes  []*Pass // one for each connection
	cutOff  bool    // the node or an earlier run of it dropped its connection, and it has not reconnected and hung up since
	cutFrom uint64  // the disks to which that applies, as in marker
	copier  bool    // it stands for one connection; see ExpectCopier
	server  bool    // it is a FileServer
	only    uint64  // the disk that a file server's entry stands for; 0 for any other process, and if the VM has one disk
}

// FileServer is the name of a process that serves disks as files. It is a client of each disk separately, since the guest that it
// stands for may reach the VM's other disks by itself.
const FileServer = "serve-files"

func newClient(m marker) *client {
	c := &client{marker: m, server: m.id.Name() == FileServer}
	if c.server {
		c.only = m.disks
	}
	return c
}

// describe needs the set's lock.
func (c *client) describe() Client { return Client{c.id.PID, c.role, len(c.passes)} }

// rivals reports whether at most one of two clients may write. It needs the set's lock.
func (c *client) rivals(other *client) bool {
	return c != other && (c.only|other.only == 0 || c.disks&other.disks != 0)
}

// sharedWithWriter reports whether another process writes to one of these disks, where either of the two is a file server. It needs s.mu.
func (s *Set) sharedWithWriter(c *client, disks uint64) bool {
	return slices.ContainsFunc(s.clients, func(other *client) bool {
		return other.role == Writer && other.id.PID != c.id.PID && c.only|other.only != 0 && other.disks&disks != 0
	})
}

// Set is the clients of one disk.
type Set struct {
	folder   folder
	stranded []process.ID // never changes after Load

	mu      sync.Mutex
	clients []*client
	copiers []process.ID // see ExpectCopier
	doubt   doubt
	visits  int
	visited bool // the folder has the marker that stands for all visits
	closed  bool
	lastUse time.Time
	noted   chan struct{} // closed once the folder has every change so far
	notedAt time.Time     // when the last of them was made
}

// Load finds the clients that an earlier run of the node left in dir, whose parent must exist.
// Markers of version 1 are taken to be of v1Namespace.
func Load(disk vfs.FS, dir string, past Past, v1Namespace uint64, log *slog.Logger) *Set {
	s := &Set{folder: folder{disk: disk, dir: dir, log: log, owed: map[string]Role{}}, noted: make(chan struct{})}
	close(s.noted)
	s.doubt.since = s.folder.loadDoubt(past)
	markers, err := s.folder.load(v1Namespace)
	s.lastUse = s.folder.timeOf(dir)
	for _, m := range markers {
		if m.role != Reader {
			s.stranded = append(s.stranded, m.id)
		}
		if m.id.OutOfSight() {
			s.doubt.unseen = append(s.doubt.unseen, m)
		} else {
			c := newClient(m)
			c.cutOff, c.cutFrom = true, m.disks
			s.clients = append(s.clients, c)
		}
	}
	if err != nil || len(s.doubt.unseen) > 0 {
		s.doubt.since = time.Now()
		s.doubt.writer = err != nil || slices.ContainsFunc(s.doubt.unseen, func(m marker) bool { return m.role == Writer })
	}
	return s
}

// Stranded lists the processes that Load found, dead or alive, but for those that only looked on while another wrote.
func (s *Set) Stranded() []process.ID { return s.stranded }

// ExpectCopier makes the next connection of a process a reader's. That is no guest, so a restart under it does the disk no harm.
func (s *Set) ExpectCopier(id process.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copiers = append(slices.DeleteFunc(s.copiers, func(other process.ID) bool { return other.Is(id) || !other.Alive() }), id)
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
		s.note(s.folder.touch)
		s.noteVisits()
	}
}

// noteVisits needs s.mu.
func (s *Set) noteVisits() {
	if visited := s.visits > 0; visited && !s.visited {
		s.note(func() { s.folder.add(visitName, "") })
	} else if !visited && s.visited {
		s.note(func() { s.folder.remove(visitName) })
	}
	s.visited = s.visits > 0
}

// Close stops admitting and removing clients. It must come before the node drops the connections, so that their markers stay.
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

// Unnoted reports whether the disk's folder is owed a marker, the time of the last use, or the note of doubt. It never waits.
func (s *Set) Unnoted() bool { return s.folder.behind.Load() }

// NoteAgain tries again to write what the folder is owed.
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

// MayBeUsedUntil is UnusedSince, but a doubt counts as a use that lasts for DoubtDelay.
func (s *Set) MayBeUsedUntil() (until time.Time, unused bool) {
	s.mu.Lock()
	defer s.unlockPromptly()
	return s.mayBeUsedUntil()
}

// mayBeUsedUntil needs s.mu.
func (s *Set) mayBeUsedUntil() (until time.Time, unused bool) {
	s.prune()
	until = s.lastUse
	if end := s.doubt.since.Add(DoubtDelay); !s.doubt.since.IsZero() && end.After(until) {
		until = end
	}
	return until, len(s.clients)+s.visits == 0
}

// CloseIfUnused closes the set if it has had no client since a time, and admits none in between.
func (s *Set) CloseIfUnused(since time.Time) bool {
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	until, unused := s.mayBeUsedUntil()
	unused = unused && !until.After(since)
	s.closed = s.closed || unused
	return unused
}

// Forget deletes the markers and ends any doubt, for when the clients have lost the disk for good. It must follow Close.
func (s *Set) Forget() {
	s.folder.clear()
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	s.doubt = doubt{}
	s.note(s.folder.dropDoubt)
}

// Excuse takes a process's own word that it no longer counts on the connections from which it was cut off.
func (s *Set) Excuse(id process.ID) {
	s.mu.Lock()
	defer s.unlockPromptly()
	for _, c := range s.clients {
		if c.id.Is(id) {
			c.cutOff, c.cutFrom = false, 0
		}
	}
	s.prune()
}

// List returns the clients in the order of their arrival.
func (s *Set) List() []Client {
	s.mu.Lock()
	defer s.unlockPromptly()
	s.prune()
	list := make([]Client, 0, len(s.clients))
	for _, c := range s.clients {
		list = append(list, c.describe())
	}
	return list
}

// Processes identifies the clients, and may include some that have exited. It never waits for the folder.
func (s *Set) Processes() (ids []process.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.clients {
		ids = append(ids, c.id)
	}
	return ids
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
	if left[0].Connections > 0 {
		return fmt.Errorf("process %d is connected to it", left[0].PID)
	}
	return fmt.Errorf("process %d had it open when the node restarted, and still runs", left[0].PID)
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

// Admit counts a connection of a process, and returns nil after Close. A new process waits up to PartingTime for the writer to go,
// and otherwise becomes a reader. It waits longer for a client that has hung up, until that client's last requests are done.
func (s *Set) Admit(ctx context.Context, id process.ID) *Pass { return s.admitPatiently(ctx, id, 0) }

// AdmitTo is Admit for one of a VM's several disks. A client that is cut off must come back to each.
func (s *Set) AdmitTo(ctx context.Context, id process.ID, slot int) *Pass {
	return s.admitPatiently(ctx, id, 1<<slot)
}

func (s *Set) admitPatiently(ctx context.Context, id process.ID, disk uint64) *Pass {
	var pass *Pass
	for !await(ctx, func() bool { pass = s.admit(id, disk, false); return pass != nil }) {
		if ctx.Err() != nil || !s.has((*client).leaving) {
			return s.admit(id, disk, true)
		}
	}
	return pass
}

// AwaitFirstWrite waits until no client that has hung up has requests left that could make it the writer.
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

func (s *Set) admit(id process.ID, disk uint64, asReader bool) *Pass {
	c := newClient(marker{id: id, role: Open, disks: disk})
	s.mu.Lock()
	defer s.unlockAndAwaitNotes()
	if s.closed {
		return nil
	}
	s.prune()
	i := slices.IndexFunc(s.clients, func(known *client) bool {
		return known.id.PID == id.PID && known.id.Alive() && !known.copier && (known.only == 0 || known.only&disk != 0)
	})
	if i < 0 {
		if !asReader && slices.ContainsFunc(s.clients, (*client).goneUndecided) {
			return nil
		}
		if slices.ContainsFunc(s.copiers, id.Is) {
			c.role, c.copier, s.copiers = Reader, true, slices.DeleteFunc(s.copiers, id.Is)
		} else if slices.ContainsFunc(s.clients, func(other *client) bool { return other.role == Writer && c.rivals(other) }) {
			if !asReader {
				return nil
			}
			c.role = Reader
			s.folder.log.Warn("a process gets the disk read-only, because another is writing to it", "pid", id.PID)
		}
		s.noteMarker(c.marker)
		i, s.clients = len(s.clients), append(s.clients, c)
	}
	c = s.clients[i]
	shared := s.sharedWithWriter(c, disk)
	if shared && !asReader && c.role != Reader {
		return nil
	}
	pass := &Pass{set: s, client: c, disk: disk, readOnly: c.role == Reader || shared}
	c.passes = append(c.passes, pass)
	s.remark(c, c.role)
	return pass
}

// prune drops the processes that no longer use the disk. It needs s.mu.
func (s *Set) prune() {
	var gone []marker
	s.clients = slices.DeleteFunc(s.clients, func(c *client) bool {
		if s.closed || len(c.passes) > 0 || c.cutOff && c.id.Alive() {
			return false
		}
		gone, s.lastUse = append(gone, c.marker), time.Now()
		return true
	})
	for _, m := range gone {
		if !s.marked(m) {
			s.note(func() { s.folder.remove(m.name()) })
		}
	}
}

// marked reports whether a client has a marker. Two entries of one process may share theirs, after a failed rename. It needs s.mu.
func (s *Set) marked(m marker) bool {
	return slices.ContainsFunc(s.clients, func(c *client) bool { return c.marker == m })
}

// noteMarker needs s.mu.
func (s *Set) noteMarker(m marker) { s.note(func() { s.folder.add(m.name(), m.role) }) }

// remark gives a client a role, and brings the disks in its marker up to date. It needs s.mu.
func (s *Set) remark(c *client, role Role) {
	old := c.marker
	c.role, c.disks = role, c.cutFrom|c.only
	for _, p := range c.passes {
		c.disks |= p.disk
	}
	if next := c.marker; next != old {
		s.note(func() { s.folder.replace(old.name(), next) })
	}
}
