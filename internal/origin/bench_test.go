package origin

import (
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (r *rig) crowd(size int) []*host {
	hosts := make([]*host, size)
	var all sync.WaitGroup
	for i := range hosts {
		all.Go(func() { hosts[i] = r.host(i) })
	}
	all.Wait()
	for _, h := range hosts {
		h.await(r.t, size, 0)
	}
	return hosts
}

// CPU times are those of the hosts and both origins together. Run it with -benchtime 1x.
func BenchmarkJoin1000(b *testing.B) {
	r := newRig(b, 2)
	start, cpu := time.Now(), cpuTime()
	r.crowd(1000)
	b.ReportMetric(time.Since(start).Seconds(), "s-to-full-rosters")
	b.ReportMetric((cpuTime() - cpu).Seconds(), "cpu-s")
	time.Sleep(2 * time.Second)
	const idle = 10 * time.Second
	cpu = cpuTime()
	time.Sleep(idle)
	b.ReportMetric(100*(cpuTime()-cpu).Seconds()/idle.Seconds()/1000, "idle-%core/host")
}

// Two guests on each of 400 hosts attach at once, and the stores are under TMPDIR.
// Run it with -benchtime 1x.
func BenchmarkResolve800(b *testing.B) {
	r := rigOnRealDisks(b, 2)
	r.publish("rc", tinyImage)
	hosts := r.crowd(400)
	time.Sleep(time.Second)
	took := make([]time.Duration, 2*len(hosts))
	var all sync.WaitGroup
	start := time.Now()
	for i := range took {
		all.Go(func() {
			if err := hosts[i/2].attach(b.Context(), "rc"); err != nil {
				b.Error(err)
			}
			took[i] = time.Since(start)
		})
	}
	all.Wait()
	slices.Sort(took)
	b.ReportMetric(1000*took[len(took)/2].Seconds(), "median-ms")
	b.ReportMetric(1000*took[len(took)-1].Seconds(), "slowest-ms")
}

// An origin with an empty disk copies an image of 1 GiB, which does not compress.
func BenchmarkCatchUp(b *testing.B) {
	r := rigOnRealDisks(b, 2)
	const size = 1 << 30
	r.publish("rc", randomImage(1, size))
	b.SetBytes(size)
	cpu := cpuTime()
	for b.Loop() {
		empty := r.origins[1]
		empty.stop()
		empty.dir = b.TempDir()
		empty.start()
		eventually(b, "the copy", func() bool { _, err := empty.store.Image("rc"); return err == nil })
		empty.stop()
	}
	b.ReportMetric((cpuTime()-cpu).Seconds()/float64(b.N), "cpu-s/op")
}
