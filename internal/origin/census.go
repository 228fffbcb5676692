package origin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

const (
	// censusPeriod is how often every image is walked, although the store has shown no loss.
	censusPeriod = 24 * time.Hour
	// countTimeout is how long a list or a tag waits for the first count, which takes a moment unless the store is large.
	countTimeout = 3 * time.Second
)

// A census knows which images the store has whole, and fetches what the others lack. A record alone proves nothing:
// a backup can have it without the pieces.
type census struct {
	longestPause time.Duration // before a failed repair is tried again
	begun        chan struct{} // closed once the images that were there at the start are counted
	taking       sync.Mutex
	stranded     atomic.Pointer[[]string]
	unreadFile   unreadFile
	unread       sync.Map // the store.Record, by name, of each image that was recorded before it was reread

	mu     sync.Mutex
	counts map[piece.Name]count // by digest
}

// A count is the last walk of an image.
type count struct {
	lacking []piece.Ref
	failed  bool
	// What the store said just before.
	losses uint64
	bytes  int64
	due    time.Time
	pause  time.Duration // before due, unless it is whole
}

func (c count) whole() bool { return len(c.lacking) == 0 && !c.failed }

// A duty is an image that this origin must have whole.
type duty struct {
	store.Record
	recorded bool // otherwise only a VM tells of it, and no origin may have it
}

// duties lists the images that gc would keep, except the live ones that the copier has yet to bring.
func (o *Origin) duties() (duties []duty) {
	live, unheld := o.catalog.Live()
	spared, _ := o.catalog.Spared()
	known := map[piece.Name]bool{}
	for _, image := range slices.Backward(slices.Concat(spared, live)) { // the newest is likeliest to be booted
		duties, known[image.Digest] = append(duties, duty{image, true}), true
	}
	for _, digest := range o.catalog.Uses() {
		if !known[digest] && !slices.ContainsFunc(unheld, func(r store.Record) bool { return r.Digest == digest }) {
			duties = append(duties, duty{Record: store.Record{Name: digest.String()[:catalog.ShortDigest], Digest: digest, Size: index.AnySize}})
		}
	}
	return duties
}

func (o *Origin) keepCensus() {
	for o.takeCensus(); retry.Sleep(o.ctx, min(lookPeriod, o.census.longestPause)); {
		o.takeCensus()
	}
}

// takeCensus counts the images that are due, and then mends them.
func (o *Origin) takeCensus() {
	c := &o.census
	c.taking.Lock()
	defer c.taking.Unlock()
	var incomplete []duty
	losses, bytes, duties := o.store.Losses(), o.store.Size(), o.duties()
	defer o.findStranded(duties)
	for _, image := range duties {
		last := c.last(image.Digest)
		due := last.losses != losses || time.Now().After(last.due) || !last.whole() && last.bytes != bytes
		if due && o.ctx.Err() == nil && !o.count(image.Record).whole() {
			incomplete = append(incomplete, image)
		}
	}
	if !c.hasBegun() {
		close(c.begun)
	}
	if len(incomplete) > 0 {
		o.mendAll(incomplete)
	}
	if len(incomplete) > 0 || o.scrubbed.damaged.Load() > 0 {
		o.reportDamage()
	}
}

// mendAll can take long, so meanwhile it counts any whole image that may have lost pieces. The next census mends those.
func (o *Origin) mendAll(images []duty) {
	var counting sync.WaitGroup
	defer counting.Wait()
	mending, done := context.WithCancel(o.ctx)
	defer done()
	counting.Go(func() {
		for retry.Sleep(mending, lookPeriod) {
			for _, image := range o.duties() {
				if last := o.census.last(image.Digest); last.whole() && last.losses != o.store.Losses() && mending.Err() == nil {
					o.count(image.Record)
				}
			}
		}
	})
	for _, image := range images {
		o.mend(o.ctx, image, len(o.census.last(image.Digest).lacking))
	}
}

func (c *census) last(digest piece.Name) count {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[digest]
}

func (c *census) hasBegun() bool {
	select {
	case <-c.begun:
		return true
	default:
		return false
	}
}

// count walks an image.
func (o *Origin) count(image store.Record) count {
	c := &o.census
	now := count{losses: o.store.Losses(), bytes: o.store.Size(), due: time.Now().Add(censusPeriod)}
	lacking, err := o.store.Missing(o.ctx, image) // a store that cannot be listed is reported by its health check
	now.lacking, now.failed = lacking, err != nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if !now.whole() {
		now.pause = min(max(lookPeriod, 2*c.counts[image.Digest].pause), c.longestPause)
		now.due = time.Now().Add(now.pause)
	}
	c.counts[image.Digest] = now
	return now
}

// mend asks the other origins for the pieces that an image lacks.
func (o *Origin) mend(ctx context.Context, image duty, pieces int) {
	for _, peer := range o.others {
		if o.fetch(ctx, peer, image.Record) == nil {
			if image.recorded {
				o.scrubbed.mended.Add(int64(pieces))
				o.log.Warn("repaired damage from another origin; check this disk", "image", image.Name, "pieces", pieces)
			}
			o.count(image.Record)
			return
		}
	}
}

// reportDamage counts the pieces that no origin has supplied, and forgets the images that gc has freed.
func (o *Origin) reportDamage() {
	c, damaged, kept := &o.census, map[piece.Name]bool{}, map[piece.Name]bool{}
	for _, image := range o.duties() {
		kept[image.Digest] = true
		for _, ref := range c.last(image.Digest).lacking {
			if image.recorded {
				damaged[ref.Name] = true
			}
		}
	}
	o.scrubbed.damaged.Store(int64(len(damaged)))
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.counts, func(digest piece.Name, _ count) bool { return !kept[digest] })
}

// strandedProblem names the hosts whose disks stand on an image that neither the log nor the store has.
func (o *Origin) strandedProblem() error {
	if hosts := o.census.stranded.Load(); hosts != nil && len(*hosts) > 0 {
		return fmt.Errorf("a disk stands on an image that the farm has lost (on %.300s): publish that image again, or detach the disk", strings.Join(*hosts, ", "))
	}
	return nil
}

// findStranded follows a census, which has asked the other origins for those images.
func (o *Origin) findStranded(duties []duty) {
	var hosts []string
	duties = slices.DeleteFunc(duties, func(image duty) bool { return image.recorded || len(o.census.last(image.Digest).lacking) == 0 })
	if len(duties) > 0 && o.farm.Status().Awake && o.confirm(o.ctx) == nil { // or the log may only be behind
		nameless := o.catalog.Nameless()
		for _, image := range duties {
			hosts = append(hosts, nameless[image.Digest]...)
		}
	}
	o.census.stranded.Store(new(slices.Compact(slices.Sorted(slices.Values(hosts)))))
}

// sawWhole takes the word of a check that has just passed.
func (c *census) sawWhole(digest piece.Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last, counted := c.counts[digest]; !counted || !last.whole() {
		c.counts[digest] = count{}
	}
}

// whole judges a recorded image. One that has come since the start was checked as it was recorded.
func (c *census) whole(digest piece.Name) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	last, counted := c.counts[digest]
	return last.whole() && (counted || c.hasBegun())
}

// correct leaves Held only on the images that are whole.
func (c *census) correct(images []catalog.Listing) []catalog.Listing {
	for i, image := range images {
		images[i].Held = image.Held && c.whole(image.Digest) && (image.Stage != catalog.Safe || !c.isUnread(image.Name))
	}
	return images
}

func (o *Origin) awaitFirstCount() {
	for _, done := range []chan struct{}{o.census.begun, o.census.unreadFile.recalled} {
		select {
		case <-done:
		case <-time.After(time.Until(o.started.Add(countTimeout))):
		}
	}
}
