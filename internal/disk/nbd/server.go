// Package nbd serves a disk over the Network Block Device protocol, and has a client for it.
package nbd

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxClients       = 64
	handshakeTimeout = 10 * time.Second
	acceptPause      = 50 * time.Millisecond
)

// Disk is what a server exports. Its methods are called concurrently, with non-empty ranges inside the disk.
// An error that matches ENOSPC, EDQUOT or EFBIG reaches the client as ENOSPC, and any other as EIO.
type Disk interface {
	Size() int64
	// TryReadAt fills p only if that needs no network and no device wait.
	TryReadAt(p []byte, off int64) bool
	ReadAt(ctx context.Context, p []byte, off int64) error
	// WriteAt never waits for the network, and does not keep p.
	WriteAt(p []byte, off int64) error
	// Zero makes a range read as zeros. It serves both TRIM and WRITE_ZEROES.
	Zero(off, length int64) error
	// Flush makes every completed WriteAt and Zero durable.
	Flush() error
	// Extents yields consecutive runs covering [off, off+length), in order, until yield returns false.
	Extents(ctx context.Context, off, length int64, yield func(length int64, zero bool) bool) error
}

// Export is a disk under a name. Clients may also ask for it by the empty name.
type Export struct {
	Name     string
	Disk     Disk
	ReadOnly bool
	// OnRead, if set, hears of each read of the disk, concurrently, unless its client left meanwhile.
	OnRead func(bytes int, took time.Duration, err error)
	// Admit, if set, says what a client may do, before its handshake. An error turns it away, and net.ErrClosed does so quietly.
	Admit func(ctx context.Context, peer net.Conn) (Pass, error)
	// Budget is shared with the host's other exports. If nil, this one has a small one of its own.
	Budget *Budget
	Log    *slog.Logger // nil logs nothing
}

// Pass is one connection's right to the disk.
type Pass interface {
	// ReadOnly has the disk offered as read-only.
	ReadOnly() bool
	// MayWrite is asked before each change to the disk. An error reaches the client as EPERM.
	MayWrite() error
	// Leave is called once no request is in progress. served says whether the handshake was completed.
	Leave(served bool)
}

type freePass struct{}

func (freePass) ReadOnly() bool  { return false }
func (freePass) MayWrite() error { return nil }
func (freePass) Leave(bool)      {}

// Server serves one export on one listener.
type Server struct {
	export   Export
	listener net.Listener
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc
	running  sync.WaitGroup
	clients  atomic.Int32
	warnings rate.Sometimes
}

// Serve starts serving e on l, which must yield real sockets, and takes l over.
func Serve(l net.Listener, e Export) *Server {
	e.Log = cmp.Or(e.Log, slog.New(slog.DiscardHandler))
	e.Budget = cmp.Or(e.Budget, NewBudget(2*maxPayload))
	if e.Admit == nil {
		e.Admit = func(context.Context, net.Conn) (Pass, error) { return freePass{}, nil }
	}
	s := &Server{export: e, listener: l, warnings: rate.Sometimes{First: 10, Interval: time.Second}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.running.Go(s.accept)
	return s
}

// Clients is the number of open connections.
func (s *Server) Clients() int { return int(s.clients.Load()) }

// Close closes the listener, drops the connections and waits until nothing uses the disk. It can be repeated.
// Requests that it cuts short get no reply, so that a client which reconnects sends them again.
func (s *Server) Close() error {
	s.cancel()
	err := s.listener.Close()
	s.running.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (s *Server) accept() {
	for s.ctx.Err() == nil {
		peer, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			s.warn("cannot accept an NBD client", "err", err)
			time.Sleep(acceptPause)
		case s.Clients() >= maxClients:
			s.warn("refused an NBD client: too many connections", "limit", maxClients)
			peer.Close()
		default:
			s.clients.Add(1)
			s.running.Go(func() { s.serve(peer) })
		}
	}
}

func (s *Server) serve(peer net.Conn) {
	c, err := s.open(peer)
	if err == nil {
		defer c.close() // after the count has fallen: a client that said goodbye and sees the end is not counted
		err = c.run()
		c.pass.Leave(true)
	}
	if err != nil && !isDeparture(err) && s.ctx.Err() == nil {
		s.warn("dropped an NBD client", "err", err)
	}
	s.clients.Add(-1)
}

// open negotiates with peer, and closes it in favour of the returned connection's socket.
func (s *Server) open(peer net.Conn) (_ *connection, err error) {
	defer peer.Close()
	defer context.AfterFunc(s.ctx, func() { peer.Close() })()
	if err := peer.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	pass, err := s.export.Admit(s.ctx, peer)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			pass.Leave(false)
		}
	}()
	offered := s.export
	offered.ReadOnly = offered.ReadOnly || pass.ReadOnly()
	agreed, err := negotiate(peer, &offered)
	if err != nil {
		return nil, err
	}
	agreed.pass = pass
	socket, err := newSocket(peer)
	if err != nil {
		return nil, err
	}
	return newConnection(s, socket, agreed), nil
}

// warn logs at a bounded rate, since a guest can make requests fail as fast as it likes.
func (s *Server) warn(message string, args ...any) {
	s.warnings.Do(func() { s.export.Log.Warn(message, append(args, "export", s.export.Name)...) })
}

// isDeparture tells whether err only says that the client has gone, as a killed VM's does at any moment.
func isDeparture(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, net.ErrClosed)
}
