package cache

import (
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/test/must"
)

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStorm is one host's storm: it takes in 11,000 pieces at 1 Gb/s, reads each twice,
// and restarts. TMPDIR chooses the disk.
func BenchmarkStorm(b *testing.B) {
	const count, size = 11000, 31000
	noise := randomBytes(1, size+count)
	names := make([]piece.Name, count)
	for i := range names {
		names[i] = piece.Sum(noise[i : i+size])
	}
	timed := func(unit string, clock func() time.Duration, work func()) {
		start := clock()
		work()
		b.ReportMetric(float64((clock() - start).Milliseconds()), unit)
	}
	wall := func() time.Duration { return time.Duration(time.Now().UnixNano()) }
	for b.Loop() {
		config := Config{Dir: b.TempDir(), Limit: 20 << 30}
		c, err := Open(config)
		must.Pass(b, err)
		durable := func() {
			for len(c.Durable(count)) < int(c.Stats().Pieces) {
				time.Sleep(20 * time.Millisecond)
			}
		}
		timed("put-cpu-ms", cpuTime, func() {
			for i, name := range names {
				worth := Used
				if i%20 == 0 {
					worth = Share
				}
				if c.Put(name, noise[i:i+size], worth); i%100 == 0 {
					time.Sleep(25 * time.Millisecond)
				}
			}
			durable()
		})
		b.ReportMetric(float64(c.Stats().Dropped), "dropped")
		timed("get-cpu-ms", cpuTime, func() {
			buf := make([]byte, size)
			for i := range 2 * count {
				c.Get(names[i*7919%count], buf)
			}
		})
		must.Pass(b, c.Close())
		timed("open-ms", wall, func() { c, err = Open(config) })
		must.Pass(b, err)
		timed("reverify-ms", wall, durable)
		must.Pass(b, c.Close())
	}
}
