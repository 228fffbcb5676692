package diskfile

import (
	"errors"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"swarmboot/internal/disk/nbd"
)

// turns lets writers take turns between a file and its disk's sockets while readers keep the server connected.
// The server gives its role back to the node whenever no handle can write.
type turns struct {
	node    *connection
	handles *handles
	resign  func() error

	mu sync.Mutex // held from the look at the handles until the node has answered
}

var errStray = errors.New("a killed process's write is still under way")

func (t *turns) resignIfFree(*nbd.Client) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.handles.mayWrite() {
		return nil
	}
	if _, held := t.node.waiting.state(0); held {
		return errStray
	}
	return t.resign()
}

// begin comes before a handle for writing is added, since the server may be barred for a writer that has long gone.
func (t *turns) begin(id uint64) fuse.Status {
	if !t.node.isOpen() || t.handles.mayWrite() {
		return fuse.OK
	}
	t.node.countOpens(1)
	defer t.node.countOpens(-1)
	return t.node.do(id, t.resignIfFree)
}

// await comes after that handle is added, so that no resignation follows its first write.
func (t *turns) await() { _ = t.resignIfFree(nil) } // with that handle, it only waits for the lock

// end comes after a writer's handle is released.
func (t *turns) end() {
	for t.resignIfFree(nil) != nil && t.node.isOpen() {
		time.Sleep(watchEvery)
	}
}
