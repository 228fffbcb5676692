package nbd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

// MaxPipelined is the longest read or write that a Pipeline takes.
const MaxPipelined = 128 << 10

// Pipeline is a connection for an event loop. No call but DialPipeline waits, and one system call carries many requests or replies.
// It is not safe for concurrent use, and any error means that it has broken.
type Pipeline struct {
	fd       int
	unsent   []byte
	received []byte            // the start of a reply, in a buffer that holds the longest
	pending  map[uint64]uint32 // the payload that each cookie's reply has if it succeeds
}

// DialPipeline is like Dial.
func DialPipeline(ctx context.Context, uri string) (*Pipeline, error) {
	client, err := Dial(ctx, uri)
	if err != nil {
		return nil, err
	}
	defer client.conn.Close() // which takes the socket out of Go's poller
	raw, err := client.conn.(*net.UnixConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	p := &Pipeline{received: make([]byte, 0, 2*MaxPipelined), pending: map[uint64]uint32{}}
	closed := raw.Control(func(fd uintptr) { p.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(closed, err); err != nil {
		return nil, err
	}
	return p, nil
}

// QueueRead adds a read. No two unanswered requests may have one cookie.
func (p *Pipeline) QueueRead(cookie, off uint64, length uint32) {
	p.unsent, p.pending[cookie] = request{0, cmdRead, cookie, off, length}.append(p.unsent), length
}

// QueueWrite adds a write of a copy of data.
func (p *Pipeline) QueueWrite(cookie, off uint64, data []byte, durable bool) {
	r := request{0, cmdWrite, cookie, off, uint32(len(data))}
	if durable {
		r.flags = flagFUA
	}
	p.unsent, p.pending[cookie] = append(r.append(p.unsent), data...), 0
}

// QueueFlush adds a flush of the writes that have been answered.
func (p *Pipeline) QueueFlush(cookie uint64) {
	p.unsent, p.pending[cookie] = request{command: cmdFlush, cookie: cookie}.append(p.unsent), 0
}

// Awaited says what must happen before Send or Receive has more to do.
func (p *Pipeline) Awaited() unix.PollFd {
	if len(p.unsent) > 0 {
		return unix.PollFd{Fd: int32(p.fd), Events: unix.POLLIN | unix.POLLOUT}
	}
	return unix.PollFd{Fd: int32(p.fd), Events: unix.POLLIN}
}

// Send writes as many of the queued requests as the socket takes.
func (p *Pipeline) Send() error {
	if len(p.unsent) == 0 {
		return nil
	}
	sent, err := unix.SendmsgN(p.fd, p.unsent, nil, nil, unix.MSG_NOSIGNAL)
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	p.unsent = p.unsent[:copy(p.unsent, p.unsent[sent:])]
	return err
}

// Receive passes on the replies that have come whole. A payload is valid only during its call.
func (p *Pipeline) Receive(answer func(cookie uint64, payload []byte, code Errno)) error {
	count, err := unix.Read(p.fd, p.received[len(p.received):cap(p.received)])
	if errors.Is(err, unix.EAGAIN) {
		return nil
	} else if count <= 0 {
		return cmp.Or(err, io.EOF)
	}
	rest := p.received[:len(p.received)+count]
	for len(rest) >= simpleReplySize {
		magic, code, cookie := be.Uint32(rest), Errno(be.Uint32(rest[4:])), be.Uint64(rest[8:])
		length, asked := p.pending[cookie]
		if magic != simpleMagic || !asked {
			return fmt.Errorf("nbd: malformed reply (magic %#08x, cookie %d)", magic, cookie)
		}
		end := simpleReplySize
		if code == 0 {
			end += int(length)
		}
		if len(rest) < end {
			break
		}
		delete(p.pending, cookie)
		answer(cookie, rest[simpleReplySize:end], code)
		rest = rest[end:]
	}
	p.received = append(p.received[:0], rest...)
	return nil
}

// Close says goodbye if no request is in progress. It shuts the socket down first, which wakes a thread that polls it.
func (p *Pipeline) Close() error {
	if len(p.pending) == 0 {
		p.unsent = request{command: cmdDisconnect}.append(p.unsent)
		_ = p.Send() // the server may have gone
	}
	return errors.Join(unix.Shutdown(p.fd, unix.SHUT_RDWR), unix.Close(p.fd))
}
