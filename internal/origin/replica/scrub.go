package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/dashboard"
)

const (
	// scrubRate is about a tenth of a spinning disk, and 1% of a core. It keeps up with a store of 4 TB.
	scrubRate = 16 << 20
	// defaultScrubPause is the wait between looks for work, and before a failed repair is tried again.
	defaultScrubPause = time.Minute
	// packsPerPause take 50 ms to look through. For so many more, the scrub waits another pause when it has no work.
	packsPerPause = 5000
)

// scrubState is what the scrub has found.
type scrubState struct {
	unchecked atomic.Int64 // bytes that are due
	damaged   atomic.Int64 // pieces that no origin has supplied
	mended    atomic.Int64 // pieces
}

// Describe adds what the scrub, the census and the copier have found. It waits for no disk.
func (r *Replica) Describe(h *dashboard.Health) {
	s := &r.scrubbed
	h.Lacking = int(r.lackingSpared.Load())
	h.UncheckedBytes, h.MendedPieces = s.unchecked.Load(), s.mended.Load()
	if damaged := s.damaged.Load(); damaged > 0 {
		h.Problems = append(h.Problems, fmt.Sprintf("the store has damaged pieces (%d) that no other origin has supplied: "+
			"run `swarmboot verify`, and publish those images again", damaged))
	}
}

// A scrub finds rot while another origin still has a sound copy.
type scrub struct {
	*Replica
	reader *store.Scrubber
	due    []store.Scrubbing // for the next round
	rested int               // the rounds that have been left out since the last listing
}

func (r *Replica) scrubStore(pause time.Duration) {
	s := &scrub{Replica: r, reader: r.config.Store.NewScrubber(rate.NewLimiter(scrubRate, scrubRate/8).WaitN)}
	_ = s.listDue() // the first round logs any failure
	r.config.Tasks.Every(pause, "scrub the store", s.round)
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
	if len(s.due) == 0 && s.rested < s.reader.Packs()/packsPerPause {
		s.rested++
		return nil
	}
	s.rested = 0
	for _, job := range s.due {
		lost, err := s.reader.Scrub(s.ctx, job)
		if s.ctx.Err() != nil {
			return errs
		}
		errs = errors.Join(errs, err)
		if lost > 0 {
			s.takeCensus()
		}
		if err == nil { // only now, or the store would look sound while its damage is neither mended nor reported
			s.scrubbed.unchecked.Add(-job.Bytes)
		}
	}
	return errors.Join(errs, s.listDue())
}
