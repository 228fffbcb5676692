package workload

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"swarmboot/internal/lab/trace"
)

func full(t *testing.T, change func(*Spec)) *Workload {
	t.Helper()
	s := Small(8)
	s.Image, s.Scale = "gen:30GB", 1
	change(&s)
	w, err := New(s)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

// shape is the figures by which generated boots are compared with recorded ones.
func shape(w *Workload) map[string]float64 {
	const boots = 5
	s := map[string]float64{}
	for i := range boots {
		t, pieces := w.Trace(i), map[int64]bool{}
		var ends []int64
		count := func(name string, when bool, n float64) {
			if when {
				s[name] += n / boots
			}
		}
		for _, op := range t {
			count("writes", op.Kind == trace.Write, 1)
			count("MB written", op.Kind == trace.Write, float64(op.Length)/1e6)
			count("flushes", op.Kind == trace.Flush, 1)
			if op.Kind == trace.Read {
				count("reads", true, 1)
				count("MB read", true, float64(op.Length)/1e6)
				count("reads of 4 KiB", op.Length <= 4096, 1)
				count("reads over 64 KiB", op.Length > 64<<10, 1)
				count("reads that continue the last", slices.Contains(ends[max(0, len(ends)-1):], op.Offset), 1)
				count("reads that continue one of 16", slices.Contains(ends[max(0, len(ends)-16):], op.Offset), 1)
				ends = append(ends, op.End())
				for at := op.Offset >> 16; at <= (op.End()-1)>>16; at++ {
					pieces[at] = true
				}
			}
		}
		count("64 KiB pieces", true, float64(len(pieces)))
		count("think s", true, t.Think().Seconds())
	}
	return s
}

func TestGeneratedBootsAreShapedLikeRecordedOnes(t *testing.T) {
	generated := shape(full(t, func(*Spec) {}))
	for name, want := range shape(full(t, func(s *Spec) {
		s.Image, s.Traces, s.Think = "layout:../../../testdata/boots/layouts/rc1.csv.gz", "../../../testdata/boots/traces/rc1", 1.0/24
	})) {
		t.Logf("%-30s generated %8.1f recorded %8.1f", name, generated[name], want)
		if ratio := generated[name] / want; ratio < 0.8 || ratio > 1.25 {
			t.Errorf("%s is %.2f times the recorded figure", name, ratio)
		}
	}
}

func TestGuestsRepeatExactlyShareAHeadAndThenDiffer(t *testing.T) {
	w := full(t, func(*Spec) {})
	if !slices.Equal(w.Trace(7), full(t, func(s *Spec) { s.Hosts = 400 }).Trace(7)) {
		t.Error("guest 7 differs between two runs")
	}
	training, _ := w.Training(3)
	for _, other := range []trace.Trace{w.Trace(1), training.Trace(0)} {
		var head int64
		for i, op := range w.Trace(0) {
			if op.Offset != other[i].Offset {
				break
			}
			head += int64(op.Length)
		}
		if head < 49e6 || head > 60e6 {
			t.Errorf("two guests agree on their first %d bytes", head)
		}
	}
}

func TestANextReleaseReadsMostlyTheSameBytesElsewhere(t *testing.T) {
	old, next := full(t, func(*Spec) {}), full(t, func(s *Spec) { s.Image += ",release=2" })
	a, b := old.Trace(0), next.Trace(0)
	var reads, same, moved float64
	for i, op := range a {
		if op.Kind != trace.Read {
			continue
		}
		x, y := make([]byte, 64), make([]byte, 64)
		_, _ = old.Source.ReadAt(x, op.Offset)
		_, _ = next.Source.ReadAt(y, b[i].Offset)
		if reads++; bytes.Equal(x, y) {
			same++
		}
		if op.Offset != b[i].Offset {
			moved++
		}
	}
	if same/reads < 0.82 || same/reads > 0.94 || moved/reads < 0.9 {
		t.Errorf("%.2f of reads have the same bytes, and %.2f moved", same/reads, moved/reads)
	}
}

func TestEveryScaleFitsItsImageOrIsRefused(t *testing.T) {
	for image, scale := range map[string]float64{"gen:16MiB": 0.004, "gen:64MiB": 0.02, "gen:1GB,release=100": 0.0001, "gen:2GB": 1} {
		w := full(t, func(s *Spec) { s.Image, s.Scale = image, scale })
		for i := range 10 {
			if err := w.Trace(i).Fits(w.Source.Size()); err != nil {
				t.Errorf("%s: %v", image, err)
			}
		}
	}
	s := Small(1)
	s.Scale = 1
	if _, err := New(s); err == nil {
		t.Error("a full boot was accepted on a 64 MiB image")
	}
}

func TestStarts(t *testing.T) {
	s := Spec{Guests: 2, Spread: time.Minute, Waves: 3}
	if got := []time.Duration{s.Start(1), s.Start(2), s.Start(5), s.Start(6)}; !slices.Equal(got, []time.Duration{0, s.Spread / 2, s.Spread, 0}) {
		t.Errorf("waves start at %v", got)
	}
	s.Waves = 0
	var sum time.Duration
	for i := range 1000 {
		sum += s.Start(i)
	}
	if mean := sum / 1000; mean < 27*time.Second || mean > 33*time.Second {
		t.Errorf("the mean start is %v", mean)
	}
}
