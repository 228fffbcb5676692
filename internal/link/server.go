package link

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/piece"
	"swarmboot/internal/upload"
	"swarmboot/internal/wire"
)

// Server is the answering end of many links. It sends pieces in order of urgency, and
// answers pings; a Handler decides what to send.
type Server struct {
	read func(name piece.Name, buf []byte) ([]byte, bool)
	log  *slog.Logger

	born        time.Time
	bytes, sent atomic.Int64

	mu       sync.Mutex
	queue    *upload.Queue
	checking bool // a stall check is scheduled
}

// Handler takes one link's messages, in order, and then its end.
type Handler interface {
	Opened(c *Client)
	Received(c *Client, m *wire.Message)
	Closed(c *Client)
}

// NewServer returns a server that gets pieces from read, which may use buf.
// See upload.Queue for paced.
func NewServer(paced bool, read func(name piece.Name, buf []byte) ([]byte, bool), log *slog.Logger) *Server {
	return &Server{read: read, log: log, born: time.Now(), queue: upload.New(paced)}
}

// Sent returns the bytes and the number of the pieces sent so far.
func (s *Server) Sent() (bytes, pieces int64) { return s.bytes.Load(), s.sent.Load() }

func (s *Server) now() time.Duration { return time.Since(s.born) }

// Client is one link, as its server sees it.
type Client struct {
	server *Server
	addr   string
	conn   *tls.Conn
	out    *outbox
	queue  *upload.Link // guarded by server.mu
	frames []byte       // the writer's scratch space
}

// Serve runs one link, accepted through Listen, until it breaks or ctx ends.
func (s *Server) Serve(ctx context.Context, conn *tls.Conn, handler Handler) {
	raw := conn.NetConn().(*batchingConn)
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	raw.limitUnsent()
	addr, err := greet(conn, "")
	if err == nil {
		c := &Client{server: s, addr: addr, conn: conn, out: newOutbox()}
		s.locked(func() { c.queue = s.queue.Open(c.out.wake) })
		handler.Opened(c)
		err = exchange(conn, c.out, func() error { return raw.gather(c.writeBatch) }, func(m *wire.Message) { c.receive(m, handler) })
		handler.Closed(c)
		s.locked(c.queue.Close)
	}
	if errors.Is(err, wire.ErrMalformed) || errors.As(err, new(*VersionError)) {
		s.log.Warn("closed a link", "from", conn.RemoteAddr(), "err", err)
	}
}

func (s *Server) locked(call func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	call()
}

func (c *Client) receive(m *wire.Message, handler Handler) {
	if m.Kind == wire.Ping {
		c.Send(&wire.Message{Kind: wire.Pong})
		return
	}
	handler.Received(c, m) // first, or a piece could reach the queue just after its promotion
	if m.Kind != wire.Ask {
		c.server.locked(func() { c.queue.Apply(m, c.server.now()) })
	}
}

// Addr is the address at which the caller says that it listens.
func (c *Client) Addr() string { return c.addr }

// Send queues a small message, ahead of all pieces. It never blocks.
func (c *Client) Send(m *wire.Message) { c.out.put(m) }

// Upload queues a piece that was asked for some time ago. With nil data, it is read when its
// turn comes, and refused if that fails. It never blocks.
func (c *Client) Upload(ref piece.Ref, urgency piece.Urgency, data []byte, ago time.Duration) {
	s := c.server
	s.mu.Lock()
	queued := c.queue.Push(upload.Item{Ref: ref, Urgency: urgency, Data: data, Asked: s.now() - ago})
	s.mu.Unlock()
	if !queued {
		c.Send(&wire.Message{Kind: wire.Refuse, Name: ref.Name})
	}
}

var pieceBuffers = sync.Pool{New: func() any { return new([piece.MaxStored]byte) }}

// writeBatch writes the small messages and the next few pieces.
func (c *Client) writeBatch() (err error) {
	if c.frames, err = c.out.take(c.frames[:0]); err != nil {
		return err
	}
	if _, err = c.conn.Write(c.frames); err != nil {
		return err
	}
	buf := pieceBuffers.Get().(*[piece.MaxStored]byte)
	defer pieceBuffers.Put(buf)
	for written := 0; written < batchBytes; {
		item, ok := c.pop()
		if !ok {
			return nil
		}
		n, err := c.writePiece(item, buf[:0])
		if err != nil {
			return err
		}
		if written += n; n == 0 || item.Urgency == piece.Demand {
			break // a guest is waiting, or the disk is in trouble: send what there is
		}
	}
	c.out.wake()
	return nil
}

func (c *Client) pop() (upload.Item, bool) {
	s := c.server
	s.mu.Lock()
	defer s.mu.Unlock()
	item, ok := c.queue.Pop(s.now())
	if ok && s.queue.Paced() && !s.checking {
		s.checking = true
		time.AfterFunc(upload.TickInterval, s.checkStalls)
	}
	return item, ok
}

func (s *Server) checkStalls() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checking = s.queue.Tick(s.now()); s.checking {
		time.AfterFunc(upload.TickInterval, s.checkStalls)
	}
}

// writePiece returns the piece's length, or 0 if it had to be refused.
func (c *Client) writePiece(item upload.Item, buf []byte) (int, error) {
	s, data, found := c.server, item.Data, true
	if data == nil {
		data, found = s.read(item.Ref.Name, buf)
	}
	if !found {
		s.locked(c.queue.Unsent)
		c.Send(&wire.Message{Kind: wire.Refuse, Name: item.Ref.Name})
		return 0, nil
	}
	m := wire.Message{Kind: wire.Piece, Name: item.Ref.Name, Data: data, Receipt: s.queue.Paced(), Time: s.now() - item.Asked}
	c.frames = wire.Append(c.frames[:0], &m)
	if _, err := c.conn.Write(c.frames); err != nil {
		return 0, err
	}
	s.bytes.Add(int64(len(data)))
	s.sent.Add(1)
	return c.conn.Write(data)
}
