package vhostuser

import (
	"fmt"
	"net"
	"slices"
	"sync"

	"swarmboot/internal/disk/device"
)

// maxFrontEnds bounds the descriptors and addresses that one disk's clients can take. A disk normally has one.
const maxFrontEnds = 4

// Serve starts serving d on l, which must be a Unix socket, and takes l over.
func Serve(l net.Listener, d *device.Device) *device.Server {
	return d.Serve(l, device.FrontEnd{Name: "vhost-user", Open: new(frontEnds).open})
}

// frontEnds are the connections to one socket.
type frontEnds struct {
	mu  sync.Mutex // guards all, and is held while a broken connection drains; no connection takes it
	all []*connection
}

// open takes the first message for the handshake. That has no deadline: the QEMU of a paused guest reconnects, but says
// nothing until the guest goes on, and it hangs for good if it finds itself disconnected then.
func (f *frontEnds) open(s *device.Session, peer net.Conn) (device.Connection, error) {
	socket, ok := peer.(*net.UnixConn)
	if !ok {
		return nil, fmt.Errorf("%T is not a Unix socket", peer)
	}
	first, err := nextMessage(s, socket)
	if err != nil {
		return nil, err
	}
	c, err := newConnection(s, socket, first)
	if err != nil {
		first.CloseFDs()
		return nil, err
	}
	if err := f.join(c); err != nil {
		first.CloseFDs()
		c.Close()
		return nil, err
	}
	return c, nil
}

// join waits for the connections that have broken. A front end that reconnects has its unfinished writes repeated,
// and the first attempt at one must not land after the guest has been told of the second.
func (f *frontEnds) join(c *connection) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all = slices.DeleteFunc(f.all, func(earlier *connection) bool {
		broken := earlier.broken()
		if broken {
			<-earlier.drained
		}
		return broken
	})
	if len(f.all) >= maxFrontEnds {
		return fmt.Errorf("the disk already has %d front ends", maxFrontEnds)
	}
	f.all = append(f.all, c)
	return nil
}
