package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/platform/longlock"
	"swarmboot/internal/platform/retry"
)

const (
	// calmPeriod bounds the wait for what no change announces, such as a host's claim on a removed image.
	calmPeriod = time.Minute
	// censusPeriod is how often every image is walked, although the store has shown no loss.
	censusPeriod = 24 * time.Hour
)

// A census knows which images the store has whole, and fetches what the others lack. A record alone proves nothing:
// a backup can have it without the pieces.
type census struct {
	longestPause time.Duration // before a failed repair is tried again
	begun        chan struct{} // closed once the images that were there at the start are counted
	taking       longlock.Mutex
	stranded     atomic.Pointer[[]string]
	calm         calm // under taking

	mu     sync.Mutex
	counts map[piece.Name]count // by digest
}

// A calm is what the last census saw, if it found every image whole. While that holds, another would find nothing to do.
type calm struct {
	changed <-chan struct{} // the catalogue's
	uses    []piece.Name
	losses  uint64
	until   time.Time
}

func (c calm) holds(now calm) bool {
	return c.changed == now.changed && c.losses == now.losses && slices.Equal(c.uses, now.uses) && time.Now().Before(c.until)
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
func (r *Replica) duties() (duties []duty) {
	live, unheld := r.config.Catalog.Live()
	spared, _ := r.config.Catalog.Spared()
	uses, nameless := r.config.Catalog.Uses(), map[piece.Name]bool{}
	for _, digest := range uses {
		nameless[digest] = true
	}
	duties = make([]duty, 0, len(live)+len(spared))
	for _, images := range [][]store.Record{live, spared} {
		for _, image := range slices.Backward(images) { // the newest is likeliest to be booted
			duties = append(duties, duty{image, true})
			delete(nameless, image.Digest)
		}
	}
	for _, digest := range uses {
		if nameless[digest] && !slices.ContainsFunc(unheld, func(record store.Record) bool { return record.Digest == digest }) {
			duties = append(duties, duty{Record: store.Record{Name: digest.String()[:catalog.ShortDigest], Digest: digest, Size: index.AnySize}})
		}
	}
	return duties
}

func (r *Replica) keepCensus() {
	for r.takeCensus(); retry.Sleep(r.ctx, min(chores.LookPeriod, r.census.longestPause)); {
		r.takeCensus()
	}
}

// takeCensus counts the images that are due, and then mends them.
func (r *Replica) takeCensus() {
	c := &r.census
	c.taking.Lock()
	defer c.taking.Unlock()
	now := calm{r.config.Catalog.Changed(), r.config.Catalog.Uses(), r.config.Store.Losses(), time.Now().Add(min(calmPeriod, c.longestPause))}
	if c.calm.holds(now) {
		return
	}
	bytes, duties := r.config.Store.Size(), r.duties()
	defer r.findStranded(duties)
	incomplete := r.countAll(slices.DeleteFunc(slices.Clone(duties), func(image duty) bool {
		last := c.last(image.Digest)
		return last.losses == now.losses && !time.Now().After(last.due) && (last.whole() || last.bytes == bytes)
	}))
	c.calm = now
	if r.scrubbed.damaged.Load() > 0 || slices.ContainsFunc(duties, func(image duty) bool { return !c.last(image.Digest).whole() }) {
		c.calm = calm{}
	}
	if !c.hasBegun() {
		close(c.begun)
	}
	if len(incomplete) > 0 {
		r.mendAll(incomplete)
	}
	if len(incomplete) > 0 || r.scrubbed.damaged.Load() > 0 {
		r.reportDamage()
	}
}

// countAll counts a few images at once, and returns those that are not whole. It counts a digest once, whatever names it has.
func (r *Replica) countAll(images []duty) (incomplete []duty) {
	const together = 4
	var counting errgroup.Group
	counting.SetLimit(together)
	seen := map[piece.Name]bool{}
	images = slices.DeleteFunc(images, func(image duty) bool {
		again := seen[image.Digest]
		seen[image.Digest] = true
		return again
	})
	for _, image := range images {
		if r.ctx.Err() == nil {
			counting.Go(func() error {
				r.count(image.Record)
				return nil
			})
		}
	}
	_ = counting.Wait() // a count notes its own failure
	return slices.DeleteFunc(images, func(image duty) bool { return r.census.last(image.Digest).whole() })
}

// mendAll can take long, so meanwhile it counts any whole image that may have lost pieces. The next census mends those.
func (r *Replica) mendAll(images []duty) {
	var counting sync.WaitGroup
	defer counting.Wait()
	mending, done := context.WithCancel(r.ctx)
	defer done()
	counting.Go(func() {
		for retry.Sleep(mending, chores.LookPeriod) {
			for _, image := range r.duties() {
				if last := r.census.last(image.Digest); last.whole() && last.losses != r.config.Store.Losses() && mending.Err() == nil {
					r.count(image.Record)
				}
			}
		}
	})
	for _, image := range images {
		r.mend(r.ctx, image, len(r.census.last(image.Digest).lacking))
	}
}

func (c *census) last(digest piece.Name) count {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[digest]
}

// Counted is closed once the images that were there at the start are counted.
func (r *Replica) Counted() <-chan struct{} { return r.census.begun }

func (c *census) hasBegun() bool {
	select {
	case <-c.begun:
		return true
	default:
		return false
	}
}

// count walks an image.
func (r *Replica) count(image store.Record) {
	c := &r.census
	now := count{losses: r.config.Store.Losses(), bytes: r.config.Store.Size(), due: time.Now().Add(censusPeriod)}
	lacking, err := r.config.Store.Missing(r.ctx, image) // a store that cannot be listed is reported by its health check
	now.lacking, now.failed = lacking, err != nil
	c.mu.Lock()
	defer c.mu.Unlock()
	if !now.whole() {
		now.pause = min(max(chores.LookPeriod, 2*c.counts[image.Digest].pause), c.longestPause)
		now.due = time.Now().Add(now.pause)
	}
	c.counts[image.Digest] = now
}

// reportDamage counts the pieces that no origin has supplied, and forgets the images that gc has freed.
func (r *Replica) reportDamage() {
	c, damaged, kept := &r.census, map[piece.Name]bool{}, map[piece.Name]bool{}
	for _, image := range r.duties() {
		kept[image.Digest] = true
		for _, ref := range c.last(image.Digest).lacking {
			if image.recorded {
				damaged[ref.Name] = true
			}
		}
	}
	r.scrubbed.damaged.Store(int64(len(damaged)))
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.counts, func(digest piece.Name, _ count) bool { return !kept[digest] })
}

// StrandedProblem names the hosts whose disks stand on an image that neither the log nor the store has.
func (r *Replica) StrandedProblem() error {
	if hosts := r.census.stranded.Load(); hosts != nil && len(*hosts) > 0 {
		return fmt.Errorf("a disk stands on an image that the farm has lost (on %.300s): publish that image again, or detach the disk", strings.Join(*hosts, ", "))
	}
	return nil
}

// findStranded follows a census, which has asked the other origins for those images.
func (r *Replica) findStranded(duties []duty) {
	var hosts []string
	duties = slices.DeleteFunc(duties, func(image duty) bool { return image.recorded || len(r.census.last(image.Digest).lacking) == 0 })
	if len(duties) > 0 && r.config.Member.Status().Awake && r.config.Member.Confirm(r.ctx) == nil { // or the log may only be behind
		nameless := r.config.Catalog.Nameless()
		for _, image := range duties {
			hosts = append(hosts, nameless[image.Digest]...)
		}
	}
	r.census.stranded.Store(new(slices.Compact(slices.Sorted(slices.Values(hosts)))))
}

// sawWhole takes the word of a check that has just passed.
func (c *census) sawWhole(digest piece.Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last, counted := c.counts[digest]; !counted || !last.whole() {
		c.counts[digest] = count{}
	}
}

// Whole judges a recorded image. One that has come since the start was checked as it was recorded.
func (r *Replica) Whole(digest piece.Name) bool {
	c := &r.census
	c.mu.Lock()
	defer c.mu.Unlock()
	last, counted := c.counts[digest]
	return last.whole() && (counted || c.hasBegun())
}

// NotWhole lists the digests for which Whole is false. It cannot before the first count has ended.
func (r *Replica) NotWhole() (digests []piece.Name, known bool) {
	c := &r.census
	c.mu.Lock()
	defer c.mu.Unlock()
	for digest, last := range c.counts {
		if !last.whole() {
			digests = append(digests, digest)
		}
	}
	return digests, c.hasBegun()
}

// Correct leaves Held only on the images that are whole.
func (r *Replica) Correct(images []catalog.Listing) []catalog.Listing {
	for i, image := range images {
		images[i].Held = image.Held && r.Whole(image.Digest)
	}
	return images
}
