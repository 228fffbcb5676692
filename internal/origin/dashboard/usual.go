package dashboard

import (
	"cmp"
	"slices"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
)

const (
	// usualOf is how many earlier storms, or publishes, make the usual.
	usualOf = 9
	// maxAncestors is how far back along an image's parents storms count as comparable.
	maxAncestors = 32
	// maxRecords bounds the records of storms, and separately those of flows, which would soon push them out.
	maxRecords = 500
	// recordPeriod is short enough that a storm is recorded before the next one pushes its VMs out.
	recordPeriod = 15 * time.Second
	maxHeadlines = 8
)

// StormRecord is what is kept of a storm for longer than its VMs, since one storm of a large farm has nearly all that an origin remembers.
type StormRecord struct {
	Digest piece.Name `json:"digest"`
	Began  time.Time  `json:"began"`
	Steady bool       `json:"steady,omitempty"`
	Split  Split      `json:"split"`
}

// recordStorms keeps the records up to date while nobody looks at the farm.
func (w *Watcher) recordStorms() {
	w.mu.Lock()
	news := w.total.Reads != w.recorded || w.unsettled
	w.recorded = w.total.Reads
	w.mu.Unlock()
	if !news {
		return
	}
	v, vms, _ := w.snapshot(originapi.WatchQuery{}, keys.Trust{})
	booted := map[store.Record]bool{} // a record needs no more of an image, and the catalogue may have 250,000
	var listings []catalog.Listing
	for _, vm := range vms {
		if image := (store.Record{Name: vm.Image, Digest: vm.Digest}); !booted[image] {
			booted[image], listings = true, append(listings, catalog.Listing{Record: image})
		}
	}
	w.record(sumImages(listings, slowestFirst(vms), nil, v.wholeSince), v.wholeSince)
}

// record replaces the records of the storms whose VMs are all known, since later boots may have joined or parted them.
// Those of an image that has been removed stay.
func (w *Watcher) record(images []Image, wholeSince time.Time) []StormRecord {
	var records []StormRecord
	known, unsettled := wholeSince.Add(stormGap), false
	listed := map[piece.Name]bool{}
	for _, image := range images {
		if len(image.Storms) > 0 {
			listed[image.Digest] = true
		}
		for _, storm := range image.Storms {
			unsettled = unsettled || storm.Booting > 0
			if storm.settled() {
				records = append(records, StormRecord{image.Digest, storm.Began, storm.Steady, storm.Split})
			}
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, old := range w.records {
		if old.Began.Before(known) || !listed[old.Digest] {
			records = append(records, old)
		}
	}
	slices.SortStableFunc(records, func(a, b StormRecord) int { return b.Began.Compare(a.Began) })
	records = slices.CompactFunc(records, func(a, b StormRecord) bool { return a.Digest == b.Digest && a.Began.Equal(b.Began) })
	counts := map[bool]int{}
	records = slices.DeleteFunc(records, func(r StormRecord) bool {
		counts[r.Steady]++
		return counts[r.Steady] > maxRecords
	})
	w.records, w.unsettled = slices.Clone(records), unsettled
	return w.records
}

// judgeStorms cuts each image's storms down to the latest and gives those their verdicts. It returns the ones with which a view begins:
// the latest storms, and of each flow the latest period and any that was slow.
func (w *Watcher) judgeStorms(listings []catalog.Listing, images []Image, wholeSince time.Time) []Storm {
	records, headlines := w.record(images, wholeSince), []Storm{}
	byDigest := make(map[piece.Name]*catalog.Listing, len(listings))
	for i := range slices.Backward(listings) { // of two names for one image, the older has the publish that made it
		byDigest[listings[i].Digest] = &listings[i]
	}
	for i := range images {
		counts := map[bool]int{}
		images[i].Storms = slices.DeleteFunc(images[i].Storms, func(s Storm) bool {
			counts[s.Steady]++
			return counts[s.Steady] > maxStorms
		})
		flows := 0
		for j := range images[i].Storms {
			storm := &images[i].Storms[j]
			storm.judge(usualFor(storm.Account, byDigest, records))
			if storm.Steady {
				flows++
			}
			if !storm.Steady || flows == 1 || storm.Cause != "" {
				headlines = append(headlines, *storm)
			}
		}
	}
	slices.SortFunc(headlines, latestStormFirst)
	// A slow storm of the last hour gives way only to another such, so that a few later jobs do not hide it.
	for i := len(headlines) - 1; i > 0 && len(headlines) > maxHeadlines; i-- {
		if headlines[i].Cause == "" || time.Since(headlines[i].Began) > troubleLife {
			headlines = slices.Delete(headlines, i, i+1)
		}
	}
	headlines = headlines[:min(len(headlines), maxHeadlines)]
	for i := range headlines {
		headlines[i].Slowest = headlines[i].Slowest[:1]
	}
	return headlines
}

// usualFor compares like with like: storms with storms and flows with flows, of the image and its ancestors. It returns nil if there are none,
// or if the publish took most of the time and has nothing to be compared with.
func usualFor(a Account, images map[piece.Name]*catalog.Listing, records []StormRecord) *Split {
	line := []piece.Name{a.digest}
	var publishes []time.Duration
	for image := images[a.digest]; image != nil && image.Parent != (piece.Name{}) && len(line) <= maxAncestors; {
		line, image = append(line, image.Parent), images[image.Parent]
		if image != nil && image.Publishing > 0 && len(publishes) < usualOf {
			publishes = append(publishes, image.Publishing)
		}
	}
	var earlier []Split
	for _, record := range records {
		if len(earlier) < usualOf && record.Began.Before(a.Began) && record.Steady == a.Steady && slices.Contains(line, record.Digest) {
			earlier = append(earlier, record.Split)
		}
	}
	if len(earlier) == 0 || len(publishes) == 0 && a.mostlyPublish() {
		return nil
	}
	// The median storm's own parts add up to a time that a storm has taken, which each party's median would not.
	boot := func(s Split) time.Duration { return s.Total() - s.Publish }
	slices.SortFunc(earlier, func(a, b Split) int { return cmp.Compare(boot(a), boot(b)) })
	usual := earlier[(len(earlier)-1)/2]
	usual.Publish = 0
	if a.Split.Publish > 0 {
		usual.Publish = cmp.Or(median(publishes), a.Split.Publish)
	}
	return &usual
}
