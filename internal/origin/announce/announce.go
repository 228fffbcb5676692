// Package announce tells the hosts of the catalogue's newest images, its latest moves of tags and its removals.
//
// A new release is announced only once its prefetch plan is compiled. Tags and removals are announced only with a receipt, which
// vouches that they come from the farm's log.
package announce

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/image/profile"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/roster"
	"swarmboot/internal/platform/retry"
)

const (
	// gatherPause gathers the catalogue's changes into one announcement.
	gatherPause = 30 * time.Millisecond
	// announced is how many of the newest releases hosts hear of, and how many of the newest commits.
	announced = 64
	// plannedAhead is how many of those releases get their plans compiled before anyone asks.
	plannedAhead = 4
)

// Config is what an Announcer needs.
type Config struct {
	Catalog *catalog.Catalog
	Library *profile.Library
	Roster  *roster.Roster
	Receipt func() catalog.Receipt // zero until this member has woken
	// CheckRestored fails while the catalogue is a backup's.
	CheckRestored func() error
	Tasks         *chores.Group
}

// Announcer keeps the roster's list of images up to date.
type Announcer struct {
	config Config
	ctx    context.Context // ends when the origin stops

	announcing sync.Mutex      // held from listing the images to publishing the list
	planned    map[string]bool // under announcing: whether each announced image's first plan is done
}

// New announces nothing yet.
func New(config Config) *Announcer { return &Announcer{config: config, ctx: config.Tasks.Context()} }

// Follow passes each change on to the hosts.
func (a *Announcer) Follow() {
	for retry.Sleep(a.ctx, gatherPause) {
		changed := a.config.Catalog.Changed()
		a.Announce()
		select {
		case <-changed:
		case <-a.ctx.Done():
		}
	}
}

// Announce tells the hosts of any change to the catalogue's images and tags.
func (a *Announcer) Announce() {
	a.announcing.Lock()
	defer a.announcing.Unlock()
	receipt := a.config.Receipt() // It is read first, since it vouches that the rest comes from the log.
	tags, trash := a.config.Catalog.Pointers(), a.config.Catalog.Trash()
	if receipt.Farm == "" { // hosts keep removals for good, and this store may be from before a rebuild
		tags, trash = nil, nil
	}
	// Releases and commits are counted apart, so that no number of commits hides a release.
	releases, commits := a.withTagged(a.config.Catalog.Newest(false, announced), tags), a.config.Catalog.Newest(true, announced)
	if a.config.CheckRestored() != nil { // any host may check in, and its key may have been revoked
		releases, commits, tags, trash, receipt = nil, nil, nil, nil, catalog.Receipt{}
	}
	a.config.Roster.SetImages(append(a.withPlans(releases), commits...), tags, trash, receipt)
}

// withTagged adds the older releases that tags lead to, since jobs may boot them every day.
func (a *Announcer) withTagged(releases []store.Record, tags []catalog.Pointer) []store.Record {
	for _, tag := range tags {
		image, err := a.config.Catalog.Image(tag.Image.Name)
		listed := slices.ContainsFunc(releases, func(r store.Record) bool { return r.Name == image.Name })
		if err == nil && !listed && !image.Commit && a.config.Catalog.Holds(image.Name) {
			releases = append(releases, image)
		}
	}
	slices.SortFunc(releases, store.OldestFirst)
	return releases
}

// withPlans leaves out the new images whose plans are still being compiled, and starts on those.
// A host that knows an image waits for a plan only briefly. The caller holds announcing.
func (a *Announcer) withPlans(images []store.Record) (ready []store.Record) {
	before := a.planned
	a.planned = map[string]bool{}
	for i, image := range images {
		done, started := before[image.Name]
		if !started {
			done = i < len(images)-plannedAhead
			if !done && a.config.Tasks.Enter() {
				go a.planAhead(image)
			}
		}
		a.planned[image.Name] = done
		if done {
			ready = append(ready, image)
		}
	}
	return ready
}

func (a *Announcer) planAhead(image store.Record) {
	defer a.config.Tasks.Done()
	for {
		// Any other failure is reported to whoever needs the plan.
		if _, err := a.config.Library.Plan(a.ctx, image); !errors.Is(err, context.DeadlineExceeded) {
			break
		}
	}
	a.announcing.Lock()
	a.planned[image.Name] = true
	a.announcing.Unlock()
	a.Announce()
}
