package nodeapi

import (
	"context"
	"net"
	"os"

	"swarmboot/internal/platform/process"
)

// Caller is who has dialled one of the node's sockets, by the kernel's word.
type Caller struct {
	Process process.ID
	UID     int
}

// Operator reports whether the caller is root or the node's own user, who could change the node's files anyway.
func (c Caller) Operator() bool { return c.UID == 0 || c.UID == os.Geteuid() }

// May refuses a caller who is neither an operator nor a disk's user. That is nil for a disk from before users were recorded.
func (c Caller) May(vm string, user *int) error {
	if user == nil || *user == c.UID || c.Operator() {
		return nil
	}
	return Forbidden.Errorf("the disk of VM %s belongs to user %d, and not to user %d", vm, *user, c.UID)
}

// CheckVisible refuses a caller whose end the node could not notice. The kernel gives it no PID.
func (c Caller) CheckVisible() error {
	if c.Process.PID != 0 {
		return nil
	}
	return Forbidden.Errorf("the node serves only processes that it can see, and this one is outside its PID namespace: " +
		"give the node's container the host's namespace (`--pid=host`, or `hostPID: true`), or run guests and commands in that container")
}

// Peer identifies a connection's caller. With an error, that is nobody's user and no live process.
func Peer(conn net.Conn) (Caller, error) {
	id, uid, err := process.Peer(conn)
	if err != nil {
		return Caller{UID: -1}, err
	}
	return Caller{id, uid}, nil
}

type (
	callerKey struct{}
	connKey   struct{}
)

// ConnOf returns the connection that a call came through, or nil.
func ConnOf(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	return conn
}

// WithCaller marks calls as someone's.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// CallerOf returns who made a call. One that came through no socket is the node's own user's.
func CallerOf(ctx context.Context) Caller {
	if c, ok := ctx.Value(callerKey{}).(Caller); ok {
		return c
	}
	return Caller{UID: os.Geteuid()}
}
