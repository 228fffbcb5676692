package origin

import (
	"context"
	"errors"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

const (
	// lookPeriod is how soon hosts hear of an image that another process published into the store.
	lookPeriod = time.Second
	// savePause gathers hosts' statements into one write.
	savePause = 250 * time.Millisecond
	// announced is how many of the newest releases hosts hear of, and how many of the newest commits.
	announced = 64
	// plannedAhead is how many of those releases get their plans compiled before anyone asks.
	plannedAhead = 4
)

// look lists the store, and tells the hosts of any change.
func (o *Origin) look() error {
	o.looking.Lock()
	err := o.catalog.Look()
	o.looking.Unlock()
	o.announce()
	return err
}

// announce tells the hosts of any change to the catalogue's images.
func (o *Origin) announce() {
	o.announcing.Lock()
	defer o.announcing.Unlock()
	live, removed := o.catalog.Held()
	live = slices.DeleteFunc(live, o.catalog.Unfinished)
	if len(live) > 0 && live[len(live)-1].Seq > o.horizon {
		o.horizon = live[len(live)-1].Seq
		o.catalog.Hear(o.visits.callers()...) // so that their attaches will write nothing
	}
	images := append(o.withPlans(newest(live, false)), newest(live, true)...)
	o.roster.SetImages(images, append(removed, o.unreadable...), o.catalog.Hearsay())
}

// announceUnreadable has the hosts release removed names whose digests are lost. A host then says so even if it has a VM
// on the image, but that statement lists the VM's digest, which gc keeps with or without a record.
func (o *Origin) announceUnreadable(names []string) {
	o.announcing.Lock()
	o.unreadable = nil
	for _, name := range names {
		o.unreadable = append(o.unreadable, store.Record{Name: name})
	}
	o.announcing.Unlock()
	o.announce()
}

// newest returns the commits to announce, or the releases. They are counted apart, so that no number of commits hides a release.
func newest(live []store.Record, commits bool) []store.Record {
	kind := slices.DeleteFunc(slices.Clone(live), func(r store.Record) bool { return r.Commit != commits })
	return kind[max(0, len(kind)-announced):]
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

// checkDigest fails unless the store has an image with a digest, if only a removed one.
func (o *Origin) checkDigest(digest piece.Name) error {
	if live, _ := o.catalog.Held(); slices.ContainsFunc(live, func(r store.Record) bool { return r.Digest == digest }) {
		return nil
	}
	_, err := o.store.ByDigest(digest)
	return err
}
