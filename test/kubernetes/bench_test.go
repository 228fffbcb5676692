package kubernetes

import (
	"cmp"
	"os"
	"testing"
	"time"

	"swarmboot/test/must"
)

// BenchmarkVolume times a pod's volume from the kubelet's call until its first sector has been read, and then its end.
// The first volume is also reported by itself, since it finds the host empty.
func BenchmarkVolume(b *testing.B) {
	for _, size := range []string{"64MiB", "8GiB"} {
		h := newHost(b)
		h.start("hold")
		must.Get(h.Upload(b.Context(), "a-2", "gen:"+size))
		for _, form := range []string{"fresh", "read-only"} {
			b.Run(size+"/"+form, func(b *testing.B) {
				var first, ready, ended time.Duration
				for b.Loop() {
					v, sector := h.volume("image=a-2"), make([]byte, 512)
					v.Readonly = form == "read-only"
					began := time.Now()
					if v.publish(); v.Readonly {
						file := must.Get(os.Open(v.path("disk.img")))
						must.Get(file.Read(sector))
						must.Pass(b, file.Close())
					} else {
						disk := must.Get(v.dial())
						must.Pass(b, disk.ReadAt(sector, 0), disk.Close())
					}
					took := time.Since(began)
					v.unpublish()
					first, ready, ended = cmp.Or(first, took), ready+took, ended+time.Since(began)-took
				}
				b.ReportMetric(first.Seconds()*1000, "first-ms")
				b.ReportMetric(ready.Seconds()*1000/float64(b.N), "ready-ms")
				b.ReportMetric(ended.Seconds()*1000/float64(b.N), "end-ms")
			})
		}
	}
}
