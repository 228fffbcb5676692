package host

import (
	"testing"
	"time"

	"swarmboot/internal/lab/probe"
)

func TestCountersAddUpOverARestartAndSurviveThinning(t *testing.T) {
	reading := func(started, sent int64) probe.Reading {
		return probe.Reading{Started: time.Unix(started, 0), Status: probe.Status{Counters: probe.Counters{Sent: sent}}, Usage: probe.Usage{CPU: float64(sent)}}
	}
	w := watcher{last: reading(1, 1000)}
	for i, r := range []probe.Reading{reading(1, 1010), reading(1, 1030), reading(2, 5), reading(2, 12)} {
		w.add(r, time.Duration(i)*time.Second)
	}
	w.thin()
	if r := w.record; len(r.Samples) != 2 || r.Samples[0].Sent != 30 || r.Last().Sent != 42 || r.Last().CPU != 42 || r.Restarts != 1 {
		t.Errorf("got %+v", r)
	}
}
