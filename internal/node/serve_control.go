package node

import (
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"swarmboot/internal/node/datadir"
	"swarmboot/internal/node/disks"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
)

// serveControl opens the control socket, and starts the sweep of the disks.
func (n *Node) serveControl() error {
	listener, err := datadir.ListenRenewably(nodeapi.Socket(n.config.Data), n.listenForCommands)
	if vfs.NoRoom(err) { // guests whose sockets systemd has kept can still be served
		n.log.Error("no command can reach the node until its disk has room", "err", err)
	} else if err != nil {
		return err
	}
	n.disks.BeginRun()
	n.tasks.Go(func() {
		for retry.Sleep(n.ctx, time.Second) {
			_ = listener.Renew() // it is tried again
		}
	})
	server, done := nodeapi.NewServer(n.API(), n.log), make(chan struct{})
	go func() {
		defer close(done)
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.log.Error("the control socket failed", "err", err)
		}
	}()
	n.onClose(func() error {
		err := server.Close()
		<-done
		_ = os.Remove(nodeapi.Socket(n.config.Data)) // a leftover is replaced by the next run
		return err
	})
	n.tasks.Go(n.disks.Sweep)
	return nil
}

// listenForCommands makes the socket under another name and then renames it. A member of the control group
// who found it before its permissions were set would be refused, and give up.
func (n *Node) listenForCommands() (net.Listener, error) {
	staging := n.path("control.new")
	listener, err := n.dir.Listen(staging, n.config.Controllers)
	if err != nil {
		return nil, err
	}
	if err := n.dir.Reserve.Do(func() error { return os.Rename(staging, nodeapi.Socket(n.config.Data)) }); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// API returns what the control socket serves.
func (n *Node) API() nodeapi.Node {
	if !n.isHost() {
		return disksOnly{n.disks}
	}
	api := struct {
		*Node
		*disks.Table
	}{n, n.disks}
	if len(n.config.GroupPrefixes) > 0 {
		return teamsAPI{api, api, n.config.GroupPrefixes}
	}
	return api
}
