package link

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sendqueue"
	"swarmboot/internal/swarm/wire"
)

// Store holds the pieces that a server sends. It may use buf for the bytes that it returns, which are nil for a miss.
type Store interface {
	// TryGet misses rather than wait for a disk.
	TryGet(name piece.Name, buf []byte) ([]byte, bool)
	Get(name piece.Name, buf []byte) ([]byte, bool)
	// Recheck says that a caller found a piece's bytes wrong.
	Recheck(name piece.Name)
}

// Server is the answering end of many links. It sends pieces in order of urgency; a Handler
// decides which. The goroutines that read and write a link never wait for the disk.
type Server struct {
	Site string // this machine's; set before Serve
	// Pull, if it is set before Serve, gets a piece that the store lacks from elsewhere, or returns nil. Idle requests are never pulled.
	Pull func(context.Context, piece.Name, piece.Urgency) []byte

	id atomic.Pointer[func() string] // see Identify

	store     Store
	courier   *Courier
	log       *slog.Logger
	diskReads *semaphore.Weighted

	born        time.Time
	bytes, sent atomic.Int64

	mu       sync.Mutex // guards the rest, and each Client's part of the queue
	queue    sendqueue.Sites
	uplinks  uplinks                           // nil unless paced
	checking bool                              // a stall check is scheduled
	lastRead struct{ took, end time.Duration } // of the disk, with the wait for a turn
}

// Handler takes one link's messages, in order, and then its end. It is called by the link's reader, under none of this package's locks.
// The message is reused for the next one.
type Handler interface {
	Opened(c *Client)
	Received(c *Client, m *wire.Message)
	Closed(c *Client)
}

// NewServer returns a server with no links. See sendqueue.Queue and uplink for paced.
func NewServer(paced bool, store Store, courier *Courier, log *slog.Logger) *Server {
	s := &Server{store: store, courier: courier, log: log, diskReads: semaphore.NewWeighted(maxDiskReads), born: time.Now(), queue: sendqueue.Sites{Paced: paced}}
	if paced {
		s.uplinks = uplinks{}
	}
	return s
}

// Sent returns the bytes and the number of the pieces sent so far.
func (s *Server) Sent() (bytes, pieces int64) { return s.bytes.Load(), s.sent.Load() }

// Backlogged reports whether pieces are waiting for the network. Only a paced server can tell.
func (s *Server) Backlogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, u := range s.uplinks {
		if u.backlogged(s.now()) {
			return true
		}
	}
	return false
}

func (s *Server) now() time.Duration { return time.Since(s.born) }

// Client is one link, as its server sees it.
type Client struct {
	*exchange
	server   *Server
	ctx      context.Context // ends with the link
	addr     string
	site     string
	queue    *sendqueue.Link // guarded by server.mu
	carried  bool            // the courier will write, so nobody is woken; guarded by server.mu
	route    route           // guarded by writing
	ended    bool            // guarded by server.mu
	uplink   *uplink         // nil unless paced; guarded by server.mu
	sender   sender          // guarded by server.mu
	rechecks atomic.Int32    // complaints that wait for the disk
	pulls    pulls
}

// Serve runs one link, accepted through Listen, until it breaks or ctx ends.
func (s *Server) Serve(ctx context.Context, conn *tls.Conn, handler Handler) {
	raw := conn.NetConn().(*socket)
	defer raw.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	raw.tuneForPieces()
	hello, err := greet(conn, s.identity(), s.Site)
	if err == nil {
		c := &Client{server: s, ctx: ctx, addr: hello.Addr, site: hello.Site, exchange: newExchange(conn, newOutbox()), pulls: newPulls()}
		c.writePieces = c.writeDue
		c.route = route{local: raw.LocalAddr(), remote: raw.RemoteAddr()}
		s.locked(func() {
			c.queue = s.queue.Open(c.site, c.wake)
			c.sender = sender{queue: c.queue, backlog: raw.backlog, unsent: raw.unsent, wake: c.out.wake}
		})
		handler.Opened(c)
		err = c.run(func(m *wire.Message) { c.receive(m, handler) })
		handler.Closed(c)
		s.locked(func() {
			c.queue.Close()
			c.sender.endBatch()
			c.leaveUplink()
			c.ended = true
		})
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
	switch m.Kind {
	case wire.Complain:
		c.recheck(m.Name)
	case wire.Piece: // a probe's filler
		piece.Recycle(m.Data)
	case wire.Got:
		c.apply(m)
	case wire.Promote, wire.Cancel:
		if m.Name == (piece.Name{}) { // the caller hears nothing, and is testing the path
			c.socket().resetIfBackedOff()
		}
		handler.Received(c, m) // first, or a piece could reach the queue just after its promotion
		c.apply(m)
	default:
		handler.Received(c, m)
	}
}

func (c *Client) apply(m *wire.Message) {
	c.server.locked(func() {
		c.queue.Apply(m, c.server.now())
		c.pulls.apply(m)
	})
}

// Addr is the address at which the caller says that it listens.
func (c *Client) Addr() string { return c.addr }

// Site is the site at which the caller says that it is.
func (c *Client) Site() string { return c.site }

// Queue is how long a guest's piece would now wait: for the disk, for the card, or behind this link's earlier pieces.
// Other links count only at the card, so one that crawls does not make the server seem full.
func (c *Client) Queue() (wait time.Duration) {
	s := c.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.now()-s.lastRead.end < s.lastRead.took {
		wait = s.lastRead.took
	}
	if c.uplink != nil {
		wait = max(wait, c.uplink.wait())
	}
	if bytes, since := c.queue.Demand(); bytes > 0 {
		wait = max(wait, s.now()-since)
	}
	return wait
}

// Send queues a small message, ahead of all pieces. It never blocks.
func (c *Client) Send(m *wire.Message) {
	c.out.put(m)
	c.out.wake()
}

// Upload queues a piece that was asked for some time ago. With nil data, it is read when its
// turn comes, and refused if that fails. It never blocks. It keeps data, which nobody may change or recycle.
func (c *Client) Upload(ref piece.Ref, urgency piece.Urgency, guest wire.Guest, data []byte, ago, forOrigin time.Duration) {
	s := c.server
	s.mu.Lock()
	defer s.mu.Unlock()
	// A piece that is asked for just now is written by the link's reader, with the others that it finds.
	c.carried = data != nil && s.courier.takes(c.exchange)
	c.push(sendqueue.Item{Ref: ref, Urgency: urgency, Guest: guest, Data: data, Asked: s.now() - ago, Origin: forOrigin})
	c.carried = false
}

// push queues a piece, or refuses it if the queue is full. It needs server.mu.
func (c *Client) push(item sendqueue.Item) {
	if !c.queue.Push(item) {
		c.refuse(item.Ref.Name)
	}
	c.server.watchStalls()
}

func (c *Client) refuse(name piece.Name) { c.Send(&wire.Message{Kind: wire.Refuse, Name: name}) }

// wake has somebody write what the queue holds. It needs server.mu.
func (c *Client) wake() {
	if !c.carried {
		c.out.wake()
	}
}

// writeDue writes the next few pieces. It needs c.writing. The socket copies each, so one buffer serves them all.
func (c *Client) writeDue() error {
	c.followRoute(c.server.now())
	buf := piece.NewBuffer(piece.MaxStored)
	defer piece.Recycle(buf)
	for written, urgent := 0, false; ; {
		// Demand does not wait for prefetch to be encrypted behind it.
		item, ok := c.pop(urgent)
		if !ok {
			break
		}
		if item.Data == nil && !item.Parked {
			var found bool
			item.Data, found = c.server.store.TryGet(item.Ref.Name, buf[:0])
			if !found {
				c.load(item)
				continue
			}
		}
		n, err := c.writePiece(item)
		if item.Buffer != nil {
			piece.Recycle(item.Buffer)
		}
		if err != nil {
			return err
		}
		urgent = urgent || n > 0 && item.Urgency == piece.Demand
		written += wire.HeaderSize + n
		if written >= sendqueue.BatchBytes {
			break
		}
	}
	if c.endBatch() {
		return c.write(&wire.Message{Kind: wire.Mark})
	}
	return nil
}

func (c *Client) pop(onlyDemand bool) (sendqueue.Item, bool) {
	s := c.server
	s.mu.Lock()
	defer s.mu.Unlock()
	item, ok := c.queue.Next()
	if !ok || onlyDemand && item.Urgency != piece.Demand {
		return sendqueue.Item{}, false
	}
	if c.uplink != nil && !c.uplink.admits(&c.sender, item.Size(), s.now()) {
		s.watchUplink(c.uplink)
		return sendqueue.Item{}, false
	}
	return c.queue.Pop()
}

// endBatch reports whether the batch needs an ack.
func (c *Client) endBatch() bool {
	s := c.server
	s.mu.Lock()
	defer s.mu.Unlock()
	c.sender.endBatch()
	if _, more := c.queue.Next(); more && !c.sender.held {
		c.out.wake()
	}
	return c.queue.Sent(s.now())
}

// watchStalls needs s.mu.
func (s *Server) watchStalls() {
	if !s.checking && s.queue.NeedsTick() {
		s.checking = true
		time.AfterFunc(sendqueue.TickInterval, s.checkStalls)
	}
}

func (s *Server) checkStalls() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checking = false
	s.queue.Tick(s.now())
	s.watchStalls()
}

// watchUplink needs s.mu.
func (s *Server) watchUplink(u *uplink) {
	if !u.polling && len(u.held) > 0 {
		u.polling = true
		time.AfterFunc(uplinkPoll, func() { s.pollUplink(u) })
	}
}

func (s *Server) pollUplink(u *uplink) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u.polling = false
	u.poll(s.now())
	s.watchUplink(u)
}

// writePiece returns the piece's length, or 0 if there is no copy and it is refused.
func (c *Client) writePiece(item sendqueue.Item) (int, error) {
	s, data := c.server, item.Data
	if data == nil {
		return 0, c.write(&wire.Message{Kind: wire.Refuse, Name: item.Ref.Name})
	}
	s.bytes.Add(int64(len(data)))
	s.sent.Add(1)
	return len(data), c.write(&wire.Message{Kind: wire.Piece, Name: item.Ref.Name, Data: data, Time: s.now() - item.Asked, Origin: item.Origin})
}

func (c *Client) write(m *wire.Message) error {
	c.frames = wire.Append(c.frames[:0], m)
	_, err := c.conn.Write(c.frames)
	if err == nil && len(m.Data) > 0 {
		_, err = c.conn.Write(m.Data)
	}
	return err
}
