// Package memnet is a network for daemons that run in a synctest bubble. All of its waits count as idle there, so the clock can move.
//
// TCP is in memory. Its addresses belong to the process, and bytes arrive in no time. Unix sockets are the kernel's, since a node
// needs their files, their permissions and their peers' IDs. Only the waiting for them is done here.
//
// A process can use it in only one bubble, which package bubble arranges.
package memnet

import (
	"context"
	"net"
	"syscall"
)

// Network implements network.Network.
type Network struct{}

// Listen takes an IP address for TCP. A listener is reached only at that very address.
func (Network) Listen(ctx context.Context, config net.ListenConfig, network, address string) (net.Listener, error) {
	if network == "tcp" {
		return listenTCP(address)
	}
	return listenUnix(config.Listen(ctx, network, address))
}

// Dial never waits: a connection is made or refused at once.
func (Network) Dial(ctx context.Context, dialer net.Dialer, network, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	if network == "tcp" {
		return dialTCP(address)
	}
	defer stir()
	return adopt(dialer.DialContext(context.WithoutCancel(ctx), network, address)) // the kernel's clock is not that of ctx
}

// LookupHost knows only localhost.
func (Network) LookupHost(_ context.Context, host string) ([]string, error) {
	if host != "localhost" {
		return nil, &net.DNSError{Err: "no such host", Name: host, IsNotFound: true}
	}
	return []string{"127.0.0.1"}, nil
}

// Waitable polls a descriptor.
func (Network) Waitable(raw syscall.RawConn) syscall.RawConn { return polled{raw} }

// Filled has the readers look at once. The writer may hold a mutex that others want, and then no pause would end.
func (Network) Filled() { stir() }
