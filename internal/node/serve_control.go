package node

import (
	"errors"
	"net/http"

	"swarmboot/internal/node/nodeapi"
)

// serveControl takes commands, and does those that time and the end of a job imply.
func (n *Node) serveControl() error {
	listener, err := n.listenFor(nodeapi.Socket(n.config.Data), n.config.Controllers)
	if err != nil {
		return err
	}
	server, done := nodeapi.NewServer(n, n.log), make(chan struct{})
	go func() {
		defer close(done)
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.log.Error("the control socket failed", "err", err)
		}
	}()
	n.onClose(func() error {
		err := server.Close()
		<-done
		return err
	})
	n.tasks.Go(n.sweep)
	return nil
}
