package disks

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/node/nodeapi"
)

// recallPatience is how long a change waits for a lease to end, so that a file's server that is stopped cannot stop a socket's guest.
const recallPatience = 5 * time.Second

// leases lists who keeps bytes of a disk; see nodeapi.Lease.
type leases struct {
	mu  sync.Mutex               // orders the changes to all
	all atomic.Pointer[[]*lease] // every write reads it, so a change replaces it
}

type lease struct {
	socket string
	holder int    // a PID
	recall func() // can be repeated
	ended  chan struct{}
}

// Lease implements nodeapi.Node.
func (t *Table) Lease(ctx context.Context, l nodeapi.Lease) (nodeapi.Leased, error) {
	v, caller := t.vmNamed(l.VM), nodeapi.CallerOf(ctx)
	for slot := 0; v != nil && slot <= len(v.record.Disks); slot++ {
		if t.socket(v.record, slot) != l.Socket {
			continue
		}
		if err := caller.May(l.VM, v.record.User); err != nil {
			return nodeapi.Leased{}, err
		}
		return t.leases.grant(l.Socket, caller.Process.PID), nil
	}
	return nodeapi.Leased{}, nodeapi.NoDisk.Errorf("VM %s has no disk with that socket", l.VM)
}

func (s *leases) list() []*lease {
	if all := s.all.Load(); all != nil {
		return *all
	}
	return nil
}

func (s *leases) grant(socket string, holder int) nodeapi.Leased {
	l, recalled := &lease{socket: socket, holder: holder, ended: make(chan struct{})}, make(chan struct{})
	end := sync.OnceFunc(func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.all.Store(new(slices.DeleteFunc(slices.Clone(s.list()), func(other *lease) bool { return other == l })))
		close(l.ended)
	})
	l.recall = sync.OnceFunc(func() {
		close(recalled)
		time.AfterFunc(recallPatience, end)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all.Store(new(append(slices.Clip(s.list()), l)))
	return nodeapi.Leased{Recalled: recalled, End: end}
}

// recall ends the leases that others than the writer have on a disk. The change must be readable by then, so that a later lease has it.
func (s *leases) recall(socket string, writer int) {
	for _, l := range s.list() {
		if l.socket == socket && l.holder != writer {
			l.recall()
			<-l.ended
		}
	}
}
