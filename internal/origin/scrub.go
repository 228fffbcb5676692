package origin

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/dashboard"
)

const (
	// scrubRate is about a tenth of a spinning disk, and 1% of a core. It keeps up with a store of 4 TB.
	scrubRate = 16 << 20
	// defaultScrubPause is the wait between looks for work, and before a failed repair is tried again.
	defaultScrubPause = time.Minute
	// censusPeriod is how often every image is walked, which finds the pieces of packs that have vanished.
	censusPeriod = 24 * time.Hour
)

// scrubState is what the scrub has found.
type scrubState struct {
	unchecked atomic.Int64 // bytes that are due
	damaged   atomic.Int64 // pieces that no origin has supplied
	mended    atomic.Int64 // pieces
}

func (s *scrubState) describe(h *dashboard.Health) {
	h.UncheckedBytes, h.MendedPieces = s.unchecked.Load(), s.mended.Load()
	if damaged := s.damaged.Load(); damaged > 0 {
		h.Problems = append(h.Problems, fmt.Sprintf("the store has damaged pieces (%d) that no other origin has supplied: "+
			"run `swarmboot verify`, and publish those images again", damaged))
	}
}

// A scrub finds rot, and repairs it from the other origins. That is what lets a publish rely on a recent check.
type scrub struct {
	copier
	reader *store.Scrubber
	census time.Time         // the last
	due    []store.Scrubbing // for the next round
}

func (o *Origin) scrubStore(pause time.Duration) {
	s := &scrub{copier: copier{Origin: o}, reader: o.store.NewScrubber(rate.NewLimiter(scrubRate, scrubRate/8).WaitN)}
	_ = s.listDue() // the first round logs any failure
	o.every(pause, "scrub the store", s.round)
}

// listDue finds the next round's work before the pause, so that the origin's health shows it from the start.
func (s *scrub) listDue() (err error) {
	s.due, err = s.reader.Due()
	var bytes int64
	for _, job := range s.due {
		bytes += job.Bytes
	}
	s.scrubbed.unchecked.Store(bytes)
	return err
}

func (s *scrub) round() (errs error) {
	if s.scrubbed.damaged.Load() > 0 || time.Since(s.census) >= censusPeriod {
		s.mendAll()
	}
	for _, job := range s.due {
		lost, err := s.reader.Scrub(s.ctx, job)
		if s.ctx.Err() != nil {
			return errs
		}
		errs = errors.Join(errs, err)
		if lost > 0 {
			s.mendAll()
		}
		if err == nil { // only now, or the store would look sound while its damage is neither mended nor reported
			s.scrubbed.unchecked.Add(-job.Bytes)
		}
	}
	return errors.Join(errs, s.listDue())
}

// mendAll fetches what the images lack.
func (s *scrub) mendAll() {
	damaged := map[piece.Name]bool{}
	for _, image := range slices.Concat(s.catalog.Held()) {
		for _, ref := range s.mend(image) {
			damaged[ref.Name] = true
		}
	}
	s.scrubbed.damaged.Store(int64(len(damaged)))
	s.census = time.Now()
}

// mend returns the pieces that an image still lacks.
func (s *scrub) mend(image store.Record) []piece.Ref {
	missing, _ := s.store.Missing(s.ctx, image) // a store that cannot be listed is reported by its health check
	if len(missing) == 0 {
		return nil
	}
	for _, peer := range s.others {
		if peer.CopyImage(s.ctx, s.store, image) == nil {
			s.scrubbed.mended.Add(int64(len(missing)))
			s.log.Warn("repaired damage from another origin; check this disk", "image", image.Name, "pieces", len(missing))
			return nil
		}
	}
	if !slices.Contains(slices.Concat(s.catalog.Held()), image) { // gc has freed it meanwhile
		return nil
	}
	missing, _ = s.store.Missing(s.ctx, image)
	return missing
}
