package probe

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"swarmboot/internal/node/nodeapi"
)

// Reading is a node at one moment.
type Reading struct {
	Status
	Usage
	Started time.Time // tells one process from the next
}

// Read asks the node's control socket itself: starting a command for every sample would take
// more CPU than the node does.
func (n Node) Read(ctx context.Context) (Reading, error) {
	s, err := nodeapi.Client{Data: n.Data, Protocol: "v1"}.Status(ctx)
	if err != nil {
		return Reading{}, err
	}
	pid, err := ListenerPID(ctx, nodeapi.Socket(n.Data))
	if err != nil {
		return Reading{}, err
	}
	usage, err := UsageOf(pid)
	return Reading{Status{Counters{s.FromPeers, s.FromOrigins, s.FromOtherRacks, s.Sent}, s.Rack, s.Members, s.Links, s.Placing}, usage, s.Started}, err
}

// ReadProcesses is a reading of processes that are not a node: their usage together, and no status.
func ReadProcesses(pids ...int) (r Reading, err error) {
	for _, pid := range pids {
		u, err := UsageOf(pid)
		if err != nil {
			return Reading{}, err
		}
		r.Usage = Usage{r.CPU + u.CPU, r.RSS + u.RSS, r.PeakRSS + u.PeakRSS, r.Descriptors + u.Descriptors}
		r.Started = time.Unix(int64(pid), 0) // it need only be past, and change with a restart
	}
	return r, nil
}

// ListenerPID is the process that listens on a Unix socket.
func ListenerPID(ctx context.Context, socket string) (pid int, err error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", socket)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	raw, err := conn.(*net.UnixConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(fd uintptr) {
		var peer *unix.Ucred
		peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err == nil {
			pid = int(peer.Pid)
		}
	})
	return pid, errors.Join(err, controlErr)
}
