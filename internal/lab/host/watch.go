package host

import (
	"context"
	"math"
	"sync"
	"time"

	"swarmboot/internal/lab/probe"
	"swarmboot/internal/lab/record"
	"swarmboot/internal/platform/retry"
)

const (
	// Lead is how long before the start Boot should be called, to read the node's counters first.
	Lead = 500 * time.Millisecond

	minInterval   = 250 * time.Millisecond
	maxSamples    = 100 // keeps a record small however long the run
	sampleTimeout = 2 * time.Second
)

// watcher samples a node, and adds up its counters over restarts.
// What a node did between its last sample and its death is lost.
type watcher struct {
	node Server
	stop func() // nil unless watching

	mu     sync.Mutex
	record record.Host   // only the fields about the node
	last   probe.Reading // zero before the first
}

func (w *watcher) begin(ctx context.Context, start time.Time, interval time.Duration) {
	running, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	w.stop = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		retry.SleepUntil(running, start.Add(-Lead))
		if before, err := w.read(running); err == nil && before.Started.Before(start) {
			w.last = before
		}
		for due := start; ; {
			due = due.Add(interval)
			if !retry.SleepUntil(running, due) {
				break
			}
			if w.sample(running, start) == maxSamples {
				w.thin()
				interval *= 2
			}
			due = due.Add(time.Since(due).Truncate(interval))
		}
		w.sample(ctx, start)
	}()
}

func (w *watcher) end() {
	if w.stop != nil {
		w.stop()
		w.stop = nil
	}
}

func (w *watcher) read(ctx context.Context) (probe.Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	return w.node.Read(ctx)
}

// sample adds a sample unless the node is down, and returns how many there are.
func (w *watcher) sample(ctx context.Context, start time.Time) int {
	now, err := w.read(ctx)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		if w.last.Started.IsZero() && now.Started.Before(start.Add(-Lead)) {
			w.last = now // it was silent at the start, and its counters hold earlier work
		}
		w.add(now, time.Since(start))
	}
	return len(w.record.Samples)
}

func (w *watcher) add(now probe.Reading, at time.Duration) {
	r := &w.record
	if !w.last.Started.IsZero() && !w.last.Started.Equal(now.Started) {
		r.Restarts, w.last = r.Restarts+1, probe.Reading{}
	}
	sum := r.Last()
	r.Samples = append(r.Samples, record.Sample{
		At:       at.Milliseconds(),
		Counters: sum.Plus(1, now.Plus(-1, w.last.Counters)),
		CPU:      math.Round((sum.CPU+now.CPU-w.last.CPU)*100) / 100,
		RSS:      now.RSS, Descriptors: now.Descriptors,
	})
	r.Links, r.PeakRSS, w.last = max(r.Links, now.Links), max(r.PeakRSS, now.PeakRSS), now
}

// thin drops every other sample, and keeps the newest.
func (w *watcher) thin() {
	w.mu.Lock()
	defer w.mu.Unlock()
	samples := w.record.Samples
	for i := range len(samples) / 2 {
		samples[i] = samples[2*i+1]
	}
	w.record.Samples = samples[:len(samples)/2]
}

func (w *watcher) moved() probe.Counters {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.record.Last().Counters
}
