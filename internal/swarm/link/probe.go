package link

import (
	"context"
	"crypto/tls"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/platform/gate"
	"swarmboot/internal/swarm/wire"
)

// Probe is a connection on which a host sends filler, to see how fast it can send. The other end drops the filler.
type Probe struct {
	conn   *tls.Conn
	socket *socket
}

// DialProbe returns once the other end has answered the greeting. The caller must close the probe.
func DialProbe(ctx context.Context, addr string, config *tls.Config) (*Probe, error) {
	raw, err := gate.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	p := &Probe{socket: &socket{Conn: raw}}
	p.conn = clientOn(p.socket, config)
	if _, err := greet(p.conn, "", ""); err != nil {
		raw.Close()
		return nil, err
	}
	return p, nil
}

// Send sends filler until the deadline, or until it has sent the limit in bytes. It returns how many bytes the other end
// has acknowledged, and for how long the network alone held them up: some were waiting, and the other end had room for them.
func (p *Probe) Send(deadline time.Time, limit int) (bytes int64, onNetwork time.Duration) {
	filler := wire.Message{Kind: wire.Piece, Data: make([]byte, 64<<10)}
	frame := append(wire.Append(nil, &filler), filler.Data...)
	for sent, err := 0, p.conn.SetDeadline(deadline); err == nil && sent < limit; sent += len(frame) {
		_, err = p.conn.Write(frame)
	}
	p.socket.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			bytes, onNetwork = int64(info.Bytes_acked), time.Duration(info.Busy_time-info.Rwnd_limited)*time.Microsecond
		}
	})
	return bytes, onNetwork
}

// Close drops whatever has not been sent.
func (p *Probe) Close() {
	p.socket.control(func(fd int) { _ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) })
	p.socket.Close()
}
