package link

import (
	"golang.org/x/sync/semaphore"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sendqueue"
)

// maxDiskReads bounds the reads of all links that wait for the disk, and so the threads that a hung one can hold.
const maxDiskReads = 128

// AllowDiskReads replaces that bound, for a store that limits its threads itself. It must be called before Serve.
func (s *Server) AllowDiskReads(most int64) { s.diskReads = semaphore.NewWeighted(most) }

// load reads a piece from the disk while the link goes on.
func (c *Client) load(item sendqueue.Item) {
	s := c.server
	var p *pull
	began := s.now()
	s.locked(func() {
		c.queue.Park(item)
		p = c.foreseePull(item)
		if c.uplink != nil { // it is admitted again when it comes back
			c.uplink.rivals.own -= int64(item.Size())
		}
	})
	go c.atDisk(func() {
		loaded := item
		loaded.Buffer = piece.NewBuffer(item.Size())
		loaded.Data, _ = s.store.Get(item.Ref.Name, loaded.Buffer[:0])
		if loaded.Data == nil && p != nil {
			piece.Recycle(loaded.Buffer)
			go c.pull(p, item)
			return
		}
		s.locked(func() {
			s.lastRead.took, s.lastRead.end = s.now()-began, s.now()
			c.pulls.end(p)
			c.queue.Unpark(loaded)
		})
	})
}

func (c *Client) recheck(name piece.Name) {
	if c.rechecks.Load() < sendqueue.MaxOpen {
		c.rechecks.Add(1)
		go c.atDisk(func() {
			defer c.rechecks.Add(-1)
			c.server.store.Recheck(name)
		})
	}
}

// atDisk waits for a turn to use the disk, unless the link ends first.
func (c *Client) atDisk(use func()) {
	if c.server.diskReads.Acquire(c.ctx, 1) == nil {
		defer c.server.diskReads.Release(1)
		use()
	}
}
