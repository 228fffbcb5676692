// Package latency counts durations in a form that is small as JSON and merges exactly.
package latency

import (
	"fmt"
	"math"
	"time"
)

const (
	// Limit is the longest that a read may take in a healthy farm.
	Limit = 2 * time.Second

	perDoubling = 16 // so a quantile is at most 4.4% too high
)

// Histogram counts durations. The zero value is empty.
type Histogram struct {
	Counts    []int64       `json:"counts"` // Counts[i]: at most 2^(i/16) µs, and above the bucket before
	Max       time.Duration `json:"max_ns"`
	OverLimit int64         `json:"over_2s"`
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	h.add(int(math.Ceil(perDoubling*math.Log2(max(1, float64(d)/1e3)))), 1)
	h.Max = max(h.Max, d)
	if d > Limit {
		h.OverLimit++
	}
}

// Merge adds another histogram's counts.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other.Counts {
		h.add(bucket, count)
	}
	h.Max, h.OverLimit = max(h.Max, other.Max), h.OverLimit+other.OverLimit
}

func (h *Histogram) add(bucket int, count int64) {
	for len(h.Counts) <= bucket {
		h.Counts = append(h.Counts, 0)
	}
	h.Counts[bucket] += count
}

// Summary is a histogram's usual figures, in milliseconds.
type Summary struct {
	Count     int64   `json:"count"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
	Max       float64 `json:"max_ms"`
	OverLimit int64   `json:"over_2s"`
}

// Summary computes the quantiles.
func (h Histogram) Summary() Summary {
	s := Summary{Max: h.Max.Seconds() * 1e3, OverLimit: h.OverLimit}
	for _, count := range h.Counts {
		s.Count += count
	}
	quantile := func(q float64) float64 {
		left := int64(math.Ceil(q * float64(s.Count)))
		for bucket, count := range h.Counts {
			left -= count
			if left <= 0 {
				return min(s.Max, math.Exp2(float64(bucket)/perDoubling)/1e3)
			}
		}
		return s.Max
	}
	s.P50, s.P99, s.P999 = quantile(0.5), quantile(0.99), quantile(0.999)
	return s
}

func (s Summary) String() string {
	return fmt.Sprintf("p50 %.2f, p99 %.1f, p99.9 %.1f, max %.0f ms; %d over 2 s", s.P50, s.P99, s.P999, s.Max, s.OverLimit)
}
