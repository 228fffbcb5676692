package origin

import (
	"context"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/retry"
)

const (
	// lookPeriod is how soon hosts hear of an image that another process published into the store.
	lookPeriod = time.Second
	// announcePause gathers the catalogue's changes into one announcement.
	announcePause = 30 * time.Millisecond
	// announced is how many of the newest releases hosts hear of, and how many of the newest commits.
	announced = 64
	// plannedAhead is how many of those releases get their plans compiled before anyone asks.
	plannedAhead = 4
)

// followCatalog passes each change on to the hosts.
func (o *Origin) followCatalog() {
	for retry.Sleep(o.ctx, announcePause) {
		changed := o.catalog.Changed()
		o.announce()
		select {
		case <-changed:
		case <-o.ctx.Done():
		}
	}
}

// announce tells the hosts of any change to the catalogue's images and tags.
func (o *Origin) announce() {
	o.announcing.Lock()
	defer o.announcing.Unlock()
	receipt := o.receipt() // It is read first, since it vouches that the rest comes from the log.
	live, _ := o.catalog.Live()
	tags, trash := o.catalog.Pointers(), o.catalog.Trash()
	if receipt.Farm == "" { // hosts keep removals for good, and this store may be from before a rebuild
		tags, trash = nil, nil
	}
	o.roster.SetImages(append(o.withPlans(newest(live, false, tags)), newest(live, true, nil)...), tags, trash, receipt)
}

// newest returns the commits to announce, or the releases. They are counted apart, so that no number of commits hides a release.
// An older image that a tag leads to is announced too, since jobs may boot it every day.
func newest(live []store.Record, commits bool, tags []catalog.Pointer) []store.Record {
	tagged := map[string]bool{}
	for _, tag := range tags {
		tagged[tag.Image.Name] = true
	}
	kind := slices.DeleteFunc(slices.Clone(live), func(r store.Record) bool { return r.Commit != commits })
	older := max(0, len(kind)-announced)
	return append(slices.DeleteFunc(kind[:older], func(r store.Record) bool { return !tagged[r.Name] }), kind[older:]...)
}

// isRelease asks the catalogue, since a tag makes a release of a commit and the store's record does not change.
func (o *Origin) isRelease(r store.Record) bool {
	known, err := o.catalog.Image(r.Name)
	return err == nil && !known.Commit
}

// withPlans leaves out the new images whose plans are still being compiled, and starts on those.
// A host that knows an image waits for a plan only briefly. The caller holds announcing.
func (o *Origin) withPlans(images []store.Record) (ready []store.Record) {
	before := o.planned
	o.planned = map[string]bool{}
	for i, image := range images {
		done, started := before[image.Name]
		if !started {
			done = i < len(images)-plannedAhead
			if !done && o.enter() {
				go o.planAhead(image)
			}
		}
		o.planned[image.Name] = done
		if done {
			ready = append(ready, image)
		}
	}
	return ready
}

func (o *Origin) planAhead(image store.Record) {
	defer o.tasks.Done()
	for {
		// Any other failure is reported to whoever needs the plan.
		if _, err := o.library.Plan(o.ctx, image); !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	o.announcing.Lock()
	o.planned[image.Name] = true
	o.announcing.Unlock()
	o.announce()
}

// checkDigest fails unless a live image has a digest, or the store has a removed one with it.
func (o *Origin) checkDigest(digest piece.Name) error {
	if slices.ContainsFunc(slices.Concat(o.catalog.Live()), func(r store.Record) bool { return r.Digest == digest }) {
		return nil
	}
	_, err := o.store.ByDigest(digest)
	return err
}
