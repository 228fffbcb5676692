package cache

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"swarmboot/internal/platform/vfs"
)

const (
	// The cache leaves this much of its disk free, or a sixteenth if that is less, so that guests can write while it makes way.
	maxReserve   = 256 << 20
	claimTimeout = 30 * time.Second // long, since the claimant is a guest's write, which would otherwise fail
	maxClaims    = 64               // that are queued; further ones wait for a place
)

// Precedence lets data that cannot be fetched again take disk space from a cache.
// The zero value is ready for use, and has no effect until a Config names it.
type Precedence struct{ cache atomic.Pointer[Cache] }

// Do runs an operation, and repeats it for as long as it finds the disk full and the cache can give way.
func (p *Precedence) Do(operation func() error) error {
	err := operation()
	for before := int64(-1); vfs.NoRoom(err); err = operation() {
		c := p.cache.Load()
		if c == nil {
			break
		}
		discarded := c.giveWay(errors.Is(err, syscall.EDQUOT))
		if discarded == before {
			break
		}
		before = discarded
	}
	return err
}

// Spare returns the bytes that the cache could give up.
func (p *Precedence) Spare() int64 {
	if c := p.cache.Load(); c != nil {
		return c.spare()
	}
	return 0
}

func (c *Cache) spare() int64 { return c.Stats().Bytes + c.othersBytes.Load() }

// claim asks the writer for disk space.
type claim struct {
	overQuota bool // which the disk's free space does not show
	served    chan struct{}
}

// giveWay waits for the writer to free its reserve, and returns how many segments it has ever discarded.
func (c *Cache) giveWay(overQuota bool) int64 {
	if c.spare() > 0 {
		request := claim{overQuota, make(chan struct{})}
		timedOut := time.After(claimTimeout)
		for claims, waiting := c.claims, true; waiting; claims = nil {
			select {
			case claims <- request:
				c.queued.raise()
				c.hurry.raise()
			case <-request.served:
				waiting = false
			case <-c.stop:
				waiting = false
			case <-timedOut:
				waiting = false
			}
		}
	}
	return c.discarded.Load()
}

func (w *writer) serveClaims() {
	for range len(w.claims) {
		request := <-w.claims
		if request.overQuota {
			w.evict()
		}
		_ = w.makeRoom(0, 0) // the claimant finds out whether that was enough
		if w.config.Shared {
			w.trimFolder()
		}
		close(request.served)
	}
}

// leavesReserve reports whether that many more bytes would leave the reserve free.
// So a cache on a disk of its own loses nothing when another disk is full.
func (c *Cache) leavesReserve(bytes int64) bool {
	free, size, err := c.space()
	return err != nil || free-bytes >= reserveOf(size)
}

// space measures the cache's disk, also while its folder is missing: the next write makes that.
func (c *Cache) space() (free, size int64, err error) {
	free, size, err = c.config.FS.Space(c.config.Dir)
	if err != nil {
		return c.config.FS.Space(filepath.Dir(filepath.Clean(c.config.Dir)))
	}
	return free, size, nil
}

func reserveOf(diskSize int64) int64 { return min(diskSize/16, maxReserve) }
