package device

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// MaxClients is the most connections that a device has at once. A hypervisor needs a few, and each takes descriptors.
	MaxClients = 64

	acceptPause = 50 * time.Millisecond // after a failed Accept, and whenever descriptors have run out
)

var errTooManyClients = fmt.Errorf("the disk already has %d connections", MaxClients)

// FrontEnd is a protocol in which clients reach a device.
type FrontEnd struct {
	Name string
	// Open does the handshake, and leaves peer open. The server closes it when the session ends.
	Open func(s *Session, peer net.Conn) (Connection, error)
}

// Connection serves one client after the handshake.
type Connection interface {
	// Run returns once the client has gone or the session has ended, and no request is in progress.
	Run() error
	// Presence tells whether the client has gone, even while Run is busy with its requests. It may be called until Close.
	Presence() Presence
	// Close follows Run, and the end of the session.
	Close()
}

// Server serves a device on one listener.
type Server struct {
	device   *Device
	frontEnd FrontEnd
	listener net.Listener
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

// Serve starts serving the device on l, and takes l over.
func (d *Device) Serve(l net.Listener, f FrontEnd) *Server {
	s := &Server{device: d, frontEnd: f, listener: l}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.running.Go(s.accept)
	return s
}

// Close closes the listener, drops the connections and waits until they no longer use the disk. It can be repeated.
// Requests that it cuts short get no reply, so that a client which reconnects has them done again.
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
	d := s.device
	for s.ctx.Err() == nil {
		peer, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			d.warn("cannot accept a client", "protocol", s.frontEnd.Name, "err", err)
			time.Sleep(acceptPause)
		case d.Clients() >= MaxClients:
			d.warn("refused a client: too many connections", "protocol", s.frontEnd.Name, "limit", MaxClients)
			d.config.OnDrop(errTooManyClients, false)
			peer.Close()
		default:
			d.clients.Add(1)
			s.running.Go(func() { s.serve(peer) })
		}
	}
}

func (s *Server) serve(peer net.Conn) {
	session := s.device.newSession(s.ctx)
	context.AfterFunc(session.ctx, func() { peer.Close() })
	c, err := s.open(session, peer)
	if err == nil {
		err = c.Run()
		session.DoneWriting()
	}
	if err != nil && !IsDeparture(err) && s.ctx.Err() == nil {
		s.device.warn("dropped a client", "protocol", s.frontEnd.Name, "err", err)
		s.device.config.OnDrop(err, c != nil)
		if c != nil {
			session.pass.Drop()
		}
	}
	if c != nil {
		if err != nil {
			session.pass.Vanish()
		}
		session.pass.Leave(true)
	}
	s.device.clients.Add(-1) // first: a client that said goodbye and sees the end is not counted
	session.End()
	peer.Close()
	if c != nil {
		c.Close()
	}
}

func (s *Server) open(session *Session, peer net.Conn) (Connection, error) {
	pass, err := s.device.config.Admit(s.ctx, peer)
	if err != nil {
		return nil, err
	}
	session.pass = pass
	s.device.writers.follow(session, func() Presence { return PresenceOf(peer) }) // a client can send requests before Open returns
	c, err := s.frontEnd.Open(session, peer)
	if err != nil {
		session.DoneWriting()
		pass.Leave(false)
		return nil, err
	}
	s.device.writers.follow(session, c.Presence)
	pass.Follow(c.Presence)
	return c, nil
}

// IsDeparture tells whether err only says that the client has gone, as a killed VM's does at any moment.
func IsDeparture(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, net.ErrClosed)
}
