// Package health is how a daemon notices that it cannot do its job: its disk fails, or it was not running.
package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/platform/retry"
)

const (
	beatPeriod = 200 * time.Millisecond
	// longestGap between two beats is no pause. Any stop that makes a read late is longer.
	longestGap = 2 * time.Second
	// ShortestStop is the least gap between two beats that Stopped counts.
	ShortestStop = 2*beatPeriod + beatPeriod/2
	maxPauses    = 64
)

// Pause is a time in which the process did not run, to within a beat.
type Pause struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// Length is how long the pause was.
func (p Pause) Length() time.Duration { return p.To.Sub(p.From) }

// Pauses notices when the process was stopped or frozen, for reports. Requests wait in sockets then, where nothing times them.
// A stopped process waits for no processor, so package pressure does not see it.
type Pauses struct {
	mu     sync.Mutex
	beaten time.Time
	latest []Pause // the oldest first
	stops  []Pause // likewise, with those that are too short to report
}

// Run keeps watch until ctx ends.
func (p *Pauses) Run(ctx context.Context) {
	for p.Last(); retry.Sleep(ctx, beatPeriod); {
		p.Last()
	}
}

// beat comes before every answer, since after a pause any goroutine may be the first to run. It needs p.mu.
func (p *Pauses) beat() {
	now := time.Now()
	note := func(list []Pause, least time.Duration) []Pause {
		if p.beaten.IsZero() || now.Sub(p.beaten) <= least {
			return list
		}
		return append(list[max(0, len(list)+1-maxPauses):], Pause{p.beaten.Add(beatPeriod / 2), now})
	}
	p.latest, p.stops = note(p.latest, longestGap), note(p.stops, ShortestStop)
	p.beaten = now
}

// Last returns the latest pause, or a zero one.
func (p *Pauses) Last() Pause {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beat()
	if len(p.latest) == 0 {
		return Pause{}
	}
	return p.latest[len(p.latest)-1]
}

// Between sums the pauses whose middles lie between two times.
func (p *Pauses) Between(from, to time.Time) (sum time.Duration) {
	for _, length := range p.lengths(from, to) {
		sum += length
	}
	return sum
}

// Stopped returns how much of the time between two moments the process did not run.
func (p *Pauses) Stopped(from, to time.Time) (sum time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beat()
	for _, stop := range p.stops {
		sum += max(0, min(stop.Length(), to.Sub(from), stop.To.Sub(from), to.Sub(stop.From)))
	}
	return sum
}

// LongestSince returns the longest of the pauses whose middles lie after a time, or 0.
func (p *Pauses) LongestSince(from time.Time) time.Duration {
	return slices.Max(append(p.lengths(from, time.Now()), 0))
}

func (p *Pauses) lengths(from, to time.Time) (lengths []time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beat()
	for _, pause := range p.latest {
		if middle := pause.From.Add(pause.Length() / 2); middle.After(from) && middle.Before(to) {
			lengths = append(lengths, pause.Length())
		}
	}
	return lengths
}
