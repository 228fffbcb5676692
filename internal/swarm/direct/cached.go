package direct

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm/cache"
	"swarmboot/internal/swarm/pace"
)

// Cached is a Source behind a cache, with the prefetch that a guest needs.
//
// It asks for all that the origins hold at the idle urgency, so they serve the farm's own guests first. They then cannot tell a read
// from a guess, so a window keeps the prefetch that a read may have to wait behind to a few milliseconds of the link.
type Cached struct {
	*cache.Cache
	source  *Source
	onPiece func(name piece.Name, stored []byte)
	born    time.Time
	tasks   sync.WaitGroup

	mu       sync.Mutex
	queues   [piece.Urgencies][]queued
	inFlight map[piece.Name]bool
	bytes    int // of the pieces in flight
	window   pace.Window
	path     pace.Path
	closed   bool
}

type queued struct {
	ref piece.Ref
	tag uint64
	at  time.Time
}

// speculationLife is how long a piece.Speculative may wait for the window. After that its guest has moved on.
const speculationLife = time.Second

// NewCached takes the source and the cache over. onPiece sees each piece that arrives, and must not change the bytes.
func NewCached(source *Source, held *cache.Cache, onPiece func(name piece.Name, stored []byte)) *Cached {
	return &Cached{
		Cache: held, source: source, onPiece: onPiece, born: time.Now(), inFlight: map[piece.Name]bool{},
		window: pace.Window{Bytes: 1 << 20, Min: 128 << 10, Max: 16 << 20, Target: 5 * time.Millisecond},
	}
}

// Close ends every fetch, and writes out the cache.
func (c *Cached) Close() error {
	c.mu.Lock()
	c.closed = true
	c.mu.Unlock()
	c.source.Close()
	c.tasks.Wait()
	return c.Cache.Close()
}

// Cached returns a piece from the cache, perhaps in buf.
func (c *Cached) Cached(name piece.Name, buf []byte) ([]byte, bool) { return c.Cache.Get(name, buf) }

// Get implements piece.Source.
func (c *Cached) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	if stored, held := c.Cached(ref.Name, nil); held {
		return stored, nil
	}
	asked := time.Now()
	stored, err := c.fetchForGuest(ctx, ref)
	if need.Guest != nil {
		need.Guest.WaitOrigin.Add(int64(time.Since(asked)))
	}
	return stored, err
}

// fetchForGuest outwaits the origins' refusals, as a host does, since an early publish may have yet to upload the piece.
// It repeats the request as bulk, which is the lowest urgency for which an origin asks that publisher.
func (c *Cached) fetchForGuest(ctx context.Context, ref piece.Ref) ([]byte, error) {
	stored, err := c.fetch(ctx, ref, piece.Idle)
	backoff := retry.Backoff{Pause: time.Millisecond, Max: time.Second, Growth: 4}
	for left := c.source.config.Timeout; left > 0 && errors.Is(err, ErrNoCopy); left -= backoff.Next() {
		if !retry.Sleep(ctx, backoff.Pause) {
			break
		}
		stored, err = c.fetch(ctx, ref, piece.Bulk)
	}
	return stored, err
}

func (c *Cached) fetch(ctx context.Context, ref piece.Ref, urgency piece.Urgency) ([]byte, error) {
	stored, err := c.source.Get(ctx, ref, piece.Need{Urgency: urgency})
	if err == nil {
		c.Put(ref.Name, stored, cache.Used)
		c.onPiece(ref.Name, stored)
	}
	return stored, err
}

// Prefetch queues pieces behind others of the same urgency. It never waits for them.
func (c *Cached) Prefetch(tag uint64, refs []piece.Ref, urgency piece.Urgency) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, ref := range refs {
		c.queues[urgency] = append(c.queues[urgency], queued{ref, tag, now})
	}
	c.fillWindow()
}

// Forget drops the queued prefetch that has a tag.
func (c *Cached) Forget(tag uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for urgency, queue := range c.queues {
		c.queues[urgency] = slices.DeleteFunc(queue, func(q queued) bool { return q.tag == tag })
	}
}

// Distance is the least time that a prefetched piece has taken.
func (c *Cached) Distance() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.path.Shortest()
}

// fillWindow starts the most urgent prefetch that is still of use. It needs c.mu.
func (c *Cached) fillWindow() {
	for urgency := range c.queues {
		for queue := &c.queues[urgency]; len(*queue) > 0 && !c.closed; *queue = (*queue)[1:] {
			next := (*queue)[0]
			stale := next.tag&piece.Speculative != 0 && time.Since(next.at) > speculationLife
			if stale || c.inFlight[next.ref.Name] || c.Has(next.ref.Name) {
				continue
			}
			if c.bytes >= c.window.Bytes {
				c.window.Limited()
				return
			}
			c.inFlight[next.ref.Name] = true
			c.bytes += charge(next.ref)
			c.tasks.Go(func() { c.prefetch(next.ref) })
		}
	}
}

// charge is what a piece takes of the window. The floor keeps the widest window within the requests that an origin queues for one link.
func charge(ref piece.Ref) int { return max(int(ref.Size), 8<<10) }

func (c *Cached) prefetch(ref piece.Ref) {
	asked := time.Now()
	_, err := c.fetch(context.Background(), ref, piece.Idle) // a read of the piece would meet the error too
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.window.Observe(time.Since(c.born), c.path.Queued(time.Since(asked)), c.path.Shortest())
	}
	delete(c.inFlight, ref.Name)
	c.bytes -= charge(ref)
	c.fillWindow()
}
