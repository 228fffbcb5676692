package overlay

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/lab/trace"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

// roundTrip stands for the time from one reply to the next request, beyond the guest's thinking.
const roundTrip = 60 * time.Microsecond

// BenchmarkBoot replays the writes and flushes of recorded boots at their real pace, and reports how long the guest waited for them.
func BenchmarkBoot(b *testing.B) {
	boots := must.Get(filepath.Glob("../../../testdata/boots/traces/*/*"))
	waited, before := map[byte]time.Duration{}, usage(b)
	for i := 0; b.Loop(); i++ {
		path := b.TempDir()
		must.Pass(b, Create(vfs.OS, path))
		d := must.Get(Open(vfs.OS, path, image, Options{Size: benchSize}))
		replay(b, d, must.Get(trace.Load(boots[i%len(boots)])), waited)
		must.Pass(b, d.Close())
	}
	after := usage(b)
	for unit, total := range map[string]float64{
		"write-ms": waited[trace.Write].Seconds() * 1e3, "flush-ms": waited[trace.Flush].Seconds() * 1e3,
		"kernel-ms": float64(after.Stime.Nano()-before.Stime.Nano()) / 1e6, "sleeps": float64(after.Nvcsw - before.Nvcsw),
	} {
		b.ReportMetric(total/float64(b.N), unit)
	}
}

func usage(b *testing.B) (u syscall.Rusage) {
	must.Pass(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return u
}

func replay(b *testing.B, d *Disk, boot trace.Trace, waited map[byte]time.Duration) {
	boot.ScaleThink(1.0 / 24)
	p, due := noise(1, 4<<20), time.Now()
	for _, op := range boot {
		if due = due.Add(op.Think + roundTrip); op.Kind == trace.Read {
			continue
		}
		time.Sleep(time.Until(due) - 2*time.Millisecond)
		for time.Now().Before(due) { // a sleep is too coarse
		}
		began := time.Now()
		if op.Kind == trace.Write {
			must.Pass(b, d.WriteAt(p[:op.Length], op.Offset))
		} else {
			must.Pass(b, d.Flush())
		}
		due = time.Now()
		waited[op.Kind] += due.Sub(began)
	}
}
