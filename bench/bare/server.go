package main

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	workers   = 4
	blockSize = 4096
	writeRoom = 4 << 30 // for all guests

	optionGo, replyAck, replyInfo, optionReplyMagic = 7, 1, 3, 0x3e889045565a9
	commandRead, commandWrite, commandDisconnect    = 0, 1, 2
	replyMagic                                      = 0x67446698
)

var be = binary.BigEndian

// host has the image, and room for the blocks that its guests write.
type host struct {
	image, blocks []byte
	used          atomic.Int64
}

// guest is a trusted client that has one request in flight.
type guest struct {
	*host
	socket  *os.File
	fd      int
	pipe    [2]int
	written map[int][]byte // by block

	request [28]byte
	header  [16]byte
	payload []byte
	reply   []unix.Iovec
}

func serveGuests(listener *net.UnixListener, h *host) error {
	runtime.GOMAXPROCS(workers + 1)
	epoll, err := unix.EpollCreate1(0)
	if err != nil {
		return err
	}
	var guests sync.Map
	arm := func(op, fd int) error {
		return unix.EpollCtl(epoll, op, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(fd)})
	}
	for range workers {
		go func() {
			for events := make([]unix.EpollEvent, 1); ; {
				if n, _ := unix.EpollWait(epoll, events, -1); n == 1 {
					found, _ := guests.Load(int(events[0].Fd))
					if g := found.(*guest); g.answer() != nil || arm(unix.EPOLL_CTL_MOD, g.fd) != nil {
						g.socket.Close()
					}
				}
			}
		}()
	}
	for {
		conn, err := listener.AcceptUnix()
		if err != nil {
			return err
		}
		if g, err := greet(conn, h); err == nil { // The lab also connects only to see who listens.
			guests.Store(g.fd, g)
			if err := arm(unix.EPOLL_CTL_ADD, g.fd); err != nil {
				return err
			}
		}
	}
}

// greet takes the client's first option for NBD_OPT_GO.
func greet(conn *net.UnixConn, h *host) (*guest, error) {
	defer conn.Close()
	var option [20]byte
	_, _ = io.WriteString(conn, "NBDMAGICIHAVEOPT\x00\x01") // The next call meets any error again.
	_, _ = io.ReadFull(conn, option[:])
	_, _ = io.CopyN(io.Discard, conn, int64(be.Uint32(option[16:])))
	type optionReply struct {
		magic                uint64
		option, kind, length uint32
	}
	const canFlush = 1 | 4
	if err := binary.Write(conn, be, struct {
		info  optionReply
		kind  uint16
		size  uint64
		flags uint16
		ack   optionReply
	}{optionReply{optionReplyMagic, optionGo, replyInfo, 12}, 0, uint64(len(h.image)), canFlush, optionReply{optionReplyMagic, optionGo, replyAck, 0}}); err != nil {
		return nil, err
	}
	socket, err := conn.File()
	if err != nil {
		return nil, err
	}
	g := &guest{socket: socket, fd: int(socket.Fd()), host: h, written: map[int][]byte{}}
	be.PutUint32(g.header[:], replyMagic)
	err = errors.Join(unix.SetNonblock(g.fd, false), conn.SetWriteBuffer(2<<20), unix.Pipe(g.pipe[:]))
	_, _ = unix.FcntlInt(uintptr(g.pipe[1]), unix.F_SETPIPE_SZ, 1<<20)
	return g, err
}

func (g *guest) answer() error {
	if _, err := io.ReadFull(g.socket, g.request[:]); err != nil {
		return err
	}
	copy(g.header[8:], g.request[8:])
	g.reply = append(g.reply[:0], unix.Iovec{Base: &g.header[0], Len: uint64(len(g.header))})
	offset, length := int(be.Uint64(g.request[16:])), int(be.Uint32(g.request[24:]))
	switch be.Uint16(g.request[6:]) {
	case commandRead:
		return g.read(offset, offset+length)
	case commandWrite:
		return g.write(offset, length)
	case commandDisconnect:
		return io.EOF
	}
	return g.send()
}

func (g *guest) read(at, end int) error {
	const perSend = 128 // blocks, which the pipe holds however they lie
	for blocks, inImage := 0, false; at < end; blocks++ {
		if blocks == perSend {
			if err := g.send(); err != nil {
				return err
			}
			blocks, inImage = 0, false
		}
		n, own := min(end-at, blockSize-at%blockSize), g.written[at/blockSize]
		switch {
		case own != nil:
			g.reply = append(g.reply, unix.Iovec{Base: &own[at%blockSize]})
		case !inImage:
			g.reply = append(g.reply, unix.Iovec{Base: &g.image[at]})
		}
		g.reply[len(g.reply)-1].Len += uint64(n)
		at, inImage = at+n, own == nil
	}
	return g.send()
}

func (g *guest) write(at, length int) error {
	g.payload = slices.Grow(g.payload[:0], length)[:length]
	if _, err := io.ReadFull(g.socket, g.payload); err != nil {
		return err
	}
	for rest := g.payload; len(rest) > 0; {
		block := at / blockSize
		if g.written[block] == nil {
			g.written[block] = g.blocks[g.used.Add(blockSize):][:blockSize]
			copy(g.written[block], g.image[block*blockSize:])
		}
		n := copy(g.written[block][at%blockSize:], rest)
		at, rest = at+n, rest[n:]
	}
	return g.send()
}

// send passes the reply by reference.
func (g *guest) send() error {
	left, err := unix.Vmsplice(g.pipe[1], g.reply, 0)
	g.reply = g.reply[:0]
	for err == nil && left > 0 {
		var sent int64
		sent, err = unix.Splice(g.pipe[0], nil, g.fd, nil, left, 0)
		left -= int(sent)
	}
	return err
}
