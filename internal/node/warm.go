package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/node/boot"
	"swarmboot/internal/node/nodeapi"
	"swarmboot/internal/node/prefetch"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/swarm"
)

const (
	maxWarming = 16
	// maxExpected bounds what a host that was away catches up on: older candidates have been superseded.
	maxExpected = 2
	warmRetry   = 10 * time.Second
	// longestSparing ends the favour to a hot set while busy guests keep its image from being fetched whole.
	longestSparing = 10 * time.Minute
	sparingPoll    = 100 * time.Millisecond
)

// warmer fetches images' hot sets ahead of any guest.
type warmer struct {
	node   *Node
	listed []store.Record // the origins' last list; only published uses it

	mu      sync.Mutex
	running map[catalog.Ref]bool // in the background; true if somebody asked for it
}

func newWarmer(n *Node) *warmer { return &warmer{node: n, running: map[catalog.Ref]bool{}} }

// Warm fetches what most boots of an image read.
func (n *Node) Warm(ctx context.Context, w nodeapi.Warm) (out nodeapi.Warmed, err error) {
	ref, err := catalog.ParseRef(w.Image)
	if err != nil {
		return out, err
	}
	ctx, end, err := n.tasks.Begin(ctx)
	if err != nil {
		return out, err
	}
	defer end()
	image, err := n.resolveToWarm(ctx, ref, w.StaleOK)
	if err != nil {
		return out, err
	}
	defer n.origins.Release(image)
	out = nodeapi.Warmed{Image: image.Name, Digest: image.Digest, Profiled: image.Plan.Name != piece.Name{}, Done: w.Wait}
	if w.Wait {
		hot, err := n.warmer.fetch(ctx, image, boot.Eager)
		if err != nil {
			return out, err
		}
		n.placeAsTold(image.Record, time.Time{})
		return out, n.keepHot(ctx, image.Digest, hot)
	}
	return out, n.warmer.start(pinned(image.Record), boot.Eager, true)
}

// resolveToWarm goes by the host's memory only after the origins have had all their time, since a warming wants their latest plan.
func (n *Node) resolveToWarm(ctx context.Context, ref catalog.Ref, staleOK bool) (originclient.Image, error) {
	if !originclient.MayBeStale(ref, staleOK) {
		return n.resolver.resolve(ctx, ref, false)
	}
	image, err := n.resolver.resolveAfresh(ctx, ref)
	if retry.Worthwhile(err) && n.resolver.hasUsed(ref.Name) { // other hosts may hold what the last plan lists
		return n.resolver.resolve(ctx, ref, true)
	}
	return image, err
}

// placeAsTold places a warmed image whatever its use, also after a restart. ordered is when the farm's order came, or zero.
func (n *Node) placeAsTold(image store.Record, ordered time.Time) {
	n.placer.PlaceOrdered(releaseOf(image), ordered)
	n.resolver.placed(image.Digest, slices.Contains(n.placer.Evened(), image.Digest))
}

// tallied is the swarm as prefetch sees it. Only a warming waits for pieces in bulk, and those are its progress.
type tallied struct {
	*swarm.Swarm
	fetched *atomic.Int64
}

func (s tallied) Get(ctx context.Context, ref piece.Ref, need piece.Need) ([]byte, error) {
	stored, err := s.Swarm.Get(ctx, ref, need)
	if err == nil && need.Urgency == piece.Bulk {
		s.fetched.Add(1)
	}
	return stored, err
}

// keepHot returns when an image's hot set is on the disk. A full cache values it less than the shares of images long past,
// so the cache spares it, with the image's own share, until the host has fetched the rest of the image too.
func (n *Node) keepHot(ctx context.Context, digest piece.Name, hot []piece.Ref) error {
	releaseShare, releaseHot := n.placer.Spare(digest), n.swarm.SpareInCache(hot)
	err := prefetch.KeepHot(ctx, tallied{n.swarm, &n.hotFetched}, hot, n.config.CacheLimit)
	n.tasks.Go(func() {
		defer releaseShare()
		defer releaseHot()
		for began := time.Now(); err == nil && n.placer.Filling(digest) && time.Since(began) < longestSparing && retry.Sleep(n.ctx, sparingPoll); {
			continue
		}
	})
	return err
}

// published warms the newest releases whose parents this host has booted, or whose line it follows.
// A commit is fetched only by hosts that ask for it.
func (w *warmer) published(all []store.Record) {
	w.node.followList(w.listed, all)
	w.node.earned.followList(all)
	w.listed = all
	if w.node.drain.on.Load() {
		return
	}
	all = slices.DeleteFunc(slices.Clone(all), func(r store.Record) bool {
		return r.Commit || !w.node.resolver.succeeds(r) && !w.node.earned.includes(r.Digest)
	})
	slices.SortFunc(all, func(a, b store.Record) int { return store.OldestFirst(b, a) })
	pace := boot.Eager
	if w.node.config.BackgroundRate > 0 {
		pace = boot.Idle
	}
	for _, record := range all[:min(len(all), maxExpected)] {
		if w.node.resolver.cold(record.Digest) {
			_ = w.start(pinned(record), pace, false) // if refused, the next list brings it up again
		}
	}
}

// start warms an image in the background, until it is done or the origins refuse it. If somebody asked, the image is then placed.
func (w *warmer) start(ref catalog.Ref, pace boot.Pace, asked bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if askedBefore, running := w.running[ref]; running {
		w.running[ref] = asked || askedBefore
		return nil
	}
	if len(w.running) >= maxWarming {
		return retry.Later(errors.New("too many images are being warmed"))
	}
	ctx, end, err := w.node.tasks.Begin(context.Background())
	if err != nil {
		return err
	}
	w.running[ref] = asked
	go func() {
		defer end()
		image, _, err := w.persist(ctx, ref, pace) // it logs its failures
		w.mu.Lock()
		defer w.mu.Unlock()
		if err == nil && w.running[ref] {
			w.node.placeAsTold(image, time.Time{})
		}
		delete(w.running, ref)
	}()
	return nil
}

func (w *warmer) persist(ctx context.Context, ref catalog.Ref, pace boot.Pace) (_ store.Record, hot []piece.Ref, _ error) {
	backoff := retry.Backoff{Pause: warmRetry}
	for {
		image, err := w.node.resolver.resolveAfresh(ctx, ref)
		if err == nil {
			hot, err = w.fetch(ctx, image, pace)
			w.node.origins.Release(image)
		}
		if err == nil || ctx.Err() != nil {
			return image.Record, hot, err
		}
		w.node.log.Warn("warming failed", "image", ref.Name, "err", err)
		if !retry.Worthwhile(err) || backoff.Pause > 10*time.Minute || !retry.Sleep(ctx, backoff.Next()) {
			return image.Record, hot, err
		}
	}
}

// fetch returns the hot pieces, which may not all have been fetched, or have reached the disk.
func (w *warmer) fetch(ctx context.Context, image originclient.Image, pace boot.Pace) ([]piece.Ref, error) {
	start := time.Now()
	use := w.node.images.Use(image, pace)
	defer use.Release()
	hot, err := use.Prefetch.Warm(ctx)
	if err != nil {
		return nil, retry.Later(fmt.Errorf("warming %s: %w", image.Name, err))
	}
	if image.Plan.Name != (piece.Name{}) { // with no plan there was nothing to fetch, but there may be later
		w.node.resolver.warmed(image.Digest)
		w.node.log.Info("warmed", "image", image.Name, "took", time.Since(start))
	}
	return hot, nil
}

func (w *warmer) names() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	names := []string{}
	for ref := range w.running {
		names = append(names, ref.Name)
	}
	slices.Sort(names)
	return names
}
