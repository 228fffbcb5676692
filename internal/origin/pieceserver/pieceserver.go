// Package pieceserver is an origin's piece service: sched.Origin on real links.
package pieceserver

import (
	"context"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/recent"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/sched"
	"swarmboot/internal/swarm/wire"
)

// maxPlainReads is how many pieces are read through the page cache at once. Each such read holds a thread, and costs
// twice the processor time of a direct one, so in a storm the others are direct. journal/cold-store.md has the figures.
const maxPlainReads = 4

const (
	// maxWaiting is how many pieces may wait for the disk. It leaves the device a queue while finished reads are handed on.
	maxWaiting = 512
	// maxThreads bounds the calls of Read, and so the threads that a hung disk can hold.
	maxThreads = 128
)

// DirectReader reads pieces past the page cache. Like TryRead, it does not check them.
type DirectReader interface {
	// Uncached reports at once whether ReadDirect would read a piece.
	Uncached(name piece.Name) bool
	ReadDirect(name piece.Name, buf []byte) ([]byte, bool)
}

// Config says where the pieces are.
type Config struct {
	// Read returns a verified piece. Any error makes the caller look elsewhere.
	Read func(piece.Name) ([]byte, error)
	// TryRead, if set, returns a piece that takes no waiting, unchecked: its host checks it anyway.
	// If the host complains, Read is called for that piece. It may use buf.
	TryRead func(name piece.Name, buf []byte) ([]byte, bool)
	// Direct, if set, serves the pieces that wait for the disk while Read has enough to do.
	Direct DirectReader
	// Pull, if set, returns a verified piece that Read lacks, or nil.
	Pull func(context.Context, piece.Name, piece.Urgency) []byte
	// Promote, if set, hears that a guest now waits for a piece that was asked for as prefetch. It must not block.
	Promote func(piece.Name)
	Site    string
	Log     *slog.Logger
}

// Stats counts what an origin has sent since it started.
type Stats struct {
	Bytes  int64 `json:"bytes"`
	Pieces int64 `json:"pieces"`
	// DistinctBytes counts a piece once, unless a million others were sent in between.
	DistinctBytes int64 `json:"distinct_bytes"`
	Links         int64 `json:"links"`
}

// Server serves pieces to hosts.
type Server struct {
	config     Config
	links      *link.Server
	ctx        context.Context
	stop       context.CancelFunc
	doubted    atomic.Bool  // a host has complained
	waiting    atomic.Int32 // pieces that wait for the disk
	plainReads atomic.Int32 // those of them that are in Read
	threads    *semaphore.Weighted

	mu            sync.Mutex // guards the rest; never held while the store is read
	origin        *sched.Origin
	sent          recent.Map[struct{}]
	distinctBytes int64
	guestAsked    time.Time
}

// New returns a server with no links.
func New(config Config) *Server {
	s := &Server{config: config, threads: semaphore.NewWeighted(maxThreads), origin: sched.NewOrigin(), sent: recent.Map[struct{}]{Limit: 1 << 20}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.links = link.NewServer(true, store{s}, nil, config.Log)
	s.links.Site = config.Site
	s.links.AllowDiskReads(maxWaiting)
	if config.Pull != nil {
		s.links.Pull = s.pull
	}
	return s
}

// ServeConn runs one link, accepted through link.Listen, until it ends.
func (s *Server) ServeConn(conn *tls.Conn) { s.ServeOnly(conn, func(piece.Name) bool { return true }) }

// ServeOnly is ServeConn for a caller that may have only some pieces. It is told of the others what it would be told of missing ones.
func (s *Server) ServeOnly(conn *tls.Conn, mayHave func(piece.Name) bool) {
	s.links.Serve(s.ctx, conn, handler{s, mayHave})
}

// Close ends all links.
func (s *Server) Close() { s.stop() }

// Stats returns the counts so far.
func (s *Server) Stats() Stats {
	bytes, pieces := s.links.Sent()
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{Bytes: bytes, Pieces: pieces, DistinctBytes: s.distinctBytes, Links: int64(s.origin.Links())}
}

// SinceGuestAsked is how long ago a host last asked for a piece that a guest was waiting for, or was about to read.
func (s *Server) SinceGuestAsked() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.guestAsked)
}

// Backlogged reports whether pieces are waiting for the network.
func (s *Server) Backlogged() bool { return s.links.Backlogged() }

// store is the link.Store of an origin.
type store struct{ *Server }

func (s store) TryGet(name piece.Name, buf []byte) (stored []byte, ok bool) {
	if s.waiting.Load() >= maxPlainReads && s.mayReadDirectly() && s.config.Direct.Uncached(name) {
		return nil, false // TryRead would start a read of the device too
	}
	if s.config.TryRead != nil {
		stored, ok = s.config.TryRead(name, buf)
	}
	if !ok || s.doubted.Load() && piece.Sum(stored) != name {
		return nil, false
	}
	s.count(name, stored)
	return stored, true
}

func (s store) Get(name piece.Name, buf []byte) ([]byte, bool) {
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	if s.plainReads.Load() >= maxPlainReads && s.mayReadDirectly() {
		if stored, ok := s.config.Direct.ReadDirect(name, buf); ok {
			s.count(name, stored)
			return stored, true
		}
	}
	s.plainReads.Add(1)
	defer s.plainReads.Add(-1)
	stored, err := s.read(name)
	if err != nil {
		s.config.Log.Debug("refused a piece", "piece", name, "err", err)
		return nil, false
	}
	s.count(name, stored)
	return stored, true
}

// read calls Read once it may take a thread for that.
func (s store) read(name piece.Name) ([]byte, error) {
	if err := s.threads.Acquire(s.ctx, 1); err != nil {
		return nil, err
	}
	defer s.threads.Release(1)
	return s.config.Read(name)
}

func (s store) mayReadDirectly() bool { return s.config.Direct != nil && !s.doubted.Load() }

// Recheck has the store find the damage. Where there is some there may be more, so from now on every piece is checked.
func (s store) Recheck(name piece.Name) {
	s.doubted.Store(true)
	if _, err := s.read(name); err != nil {
		s.config.Log.Warn("a host was sent a damaged piece", "piece", name, "err", err)
	}
}

func (s *Server) pull(ctx context.Context, name piece.Name, urgency piece.Urgency) []byte {
	stored := s.config.Pull(ctx, name, urgency)
	if stored != nil {
		s.count(name, stored)
	}
	return stored
}

func (s *Server) count(name piece.Name, stored []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, again := s.sent.Get(name.Key()); !again {
		s.sent.Set(name.Key(), struct{}{})
		s.distinctBytes += int64(len(stored))
	}
}

type handler struct {
	*Server
	mayHave func(piece.Name) bool
}

func (h handler) Opened(c *link.Client) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.origin.Opened(c, c.Site())
}

func (h handler) Received(c *link.Client, m *wire.Message) {
	if m.Kind == wire.Ask && !h.mayHave(m.Name) {
		c.Send(&wire.Message{Kind: wire.Refuse, Name: m.Name})
		return
	}
	if m.Kind == wire.Promote && m.Urgency == piece.Demand && h.config.Promote != nil {
		h.config.Promote(m.Name)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if (m.Kind == wire.Ask || m.Kind == wire.Promote) && (m.Urgency == piece.Demand || m.Urgency == piece.Soon) {
		h.guestAsked = time.Now()
	}
	h.origin.Received(c, m)
}

func (h handler) Closed(c *link.Client) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.origin.Closed(c)
}
