// Package network is the seam between the daemons and their sockets, as package vfs is for their files.
// It lets tests run whole daemons on a virtual clock, which cannot move while any goroutine waits in Go's poller.
// So code that such tests reach makes its sockets here, and asks a connection for methods and not for its type.
package network

import (
	"context"
	"net"
	"syscall"
)

// Network makes sockets, and decides how a goroutine waits for them.
type Network interface {
	Listen(ctx context.Context, config net.ListenConfig, network, address string) (net.Listener, error)
	Dial(ctx context.Context, dialer net.Dialer, network, address string) (net.Conn, error)
	LookupHost(ctx context.Context, host string) ([]string, error)
	// Waitable returns what to wait on for a descriptor that came from elsewhere.
	Waitable(raw syscall.RawConn) syscall.RawConn
	// Filled tells a socket's reader that someone who writes to the bare descriptor is about to wait for room.
	Filled()
}

// Current is the process's network. Only a test program replaces it, before its first test.
var Current Network = kernel{}

type kernel struct{}

func (kernel) Listen(ctx context.Context, config net.ListenConfig, network, address string) (net.Listener, error) {
	return config.Listen(ctx, network, address)
}

func (kernel) Dial(ctx context.Context, dialer net.Dialer, network, address string) (net.Conn, error) {
	return dialer.DialContext(ctx, network, address)
}

func (kernel) LookupHost(ctx context.Context, host string) ([]string, error) {
	return net.DefaultResolver.LookupHost(ctx, host)
}

func (kernel) Waitable(raw syscall.RawConn) syscall.RawConn { return raw }

func (kernel) Filled() {}

// Listen is net.Listen on the current network.
func Listen(network, address string) (net.Listener, error) {
	return Current.Listen(context.Background(), net.ListenConfig{}, network, address)
}

// Dial is a plain dialer's DialContext on the current network.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return Current.Dial(ctx, net.Dialer{}, network, address)
}
