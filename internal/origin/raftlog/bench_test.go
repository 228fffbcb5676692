package raftlog_test

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// BenchmarkReadStorm has two members confirm 16,000 reads in one second, and reports the waits.
func BenchmarkReadStorm(b *testing.B) {
	for name, c := range map[string]struct {
		members []string
		pause   bool // the leader, halfway
	}{"pair": {[]string{"a", "b"}, false}, "three": {[]string{"a", "b", "c"}, false}, "three lose their leader": {[]string{"a", "b", "c"}, true}} {
		b.Run(name, func(b *testing.B) {
			const reads = 16000
			var waits []time.Duration
			for b.Loop() {
				f := newFarm(b)
				f.startAll(c.members...)
				names, round := f.roles(c.members...), make([]time.Duration, reads)
				var readers sync.WaitGroup
				for i, began := 0, time.Now(); i < reads; i++ {
					due := began.Add(time.Duration(i) * time.Second / reads)
					time.Sleep(time.Until(due))
					f.pause(names[0], c.pause && i >= reads/2)
					readers.Go(func() {
						if err := f.get(names[len(names)-1-i%2]).Read(b.Context(), touching("tag")); err != nil {
							b.Error(err)
						}
						round[i] = time.Since(due)
					})
				}
				readers.Wait()
				waits = append(waits, round...)
				f.stop(names...)
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "slowest-ms")
		})
	}
}
