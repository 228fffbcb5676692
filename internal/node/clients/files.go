package clients

import (
	"context"
	"errors"
	"fmt"
	"slices"
)

var errOpenAsFile = errors.New("the disk is open as a file, which is its only writer")

// sharesDisk reports whether it uses a disk, which is given as in marker. It needs the set's lock.
func (c *client) sharesDisk(disk uint64) bool { return disk == 0 || c.disks&disk != 0 }

// cachesDisk reports whether it is a file's server whose kernel may have pages of a disk. That would miss another process's write.
// One that could not write before the node restarted has no pages until it is served again. It needs the set's lock.
func (c *client) cachesDisk(disk uint64) bool {
	return c.server && c.sharesDisk(disk) && !c.gone() && (len(c.passes) > 0 || c.describe().MayWrite())
}

// Restrict has each attempt to become the writer ask refusal first. It must come before the connection is served.
func (p *Pass) Restrict(refusal func() error) { p.refusal = refusal }

// checkFiles refuses a write that would pass a file's cache by. It needs set.mu.
func (p *Pass) checkFiles() error {
	if p.refusal != nil {
		if err := p.refusal(); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(p.set.clients, func(other *client) bool { return other.id.PID != p.client.id.PID && other.cachesDisk(p.disk) }) {
		return errOpenAsFile
	}
	return nil
}

// IsFileBesideWriter reports whether this is a file's server, and another process is writing to its disk.
func (p *Pass) IsFileBesideWriter() bool {
	return p.client.server && p.set.has(func(other *client) bool {
		return other.id.PID != p.client.id.PID && other.role == Writer && other.sharesDisk(p.disk)
	})
}

// AwaitNoWriter gives the clients that may write to the disk in a slot a moment to go, and describes one that stays.
func (s *Set) AwaitNoWriter(ctx context.Context, slot int) (err error) {
	await(ctx, func() bool {
		s.mu.Lock()
		defer s.unlockPromptly()
		s.prune()
		i := slices.IndexFunc(s.clients, func(c *client) bool { return c.describe().MayWrite() && (c.disks == 0 || c.sharesDisk(1<<slot)) })
		err = nil
		if i >= 0 {
			err = fmt.Errorf("process %d has it open, and may write to it", s.clients[i].id.PID)
		}
		return err == nil
	})
	return err
}
