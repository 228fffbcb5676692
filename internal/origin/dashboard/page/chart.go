package page

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"swarmboot/internal/origin/dashboard"
	"swarmboot/internal/origin/originapi"
)

// A chart's plot, in the units of the viewBoxes in page.html.
const (
	plotWidth  = 500
	plotHeight = 120
	minSamples = 30
)

// traffic is two lines of bytes a second, ending now.
type traffic struct {
	Peers, Origins string // SVG points
	Peak           int64
	Span           time.Duration
}

// trafficChart leaves out the quiet time before the first traffic, so that a short storm is not a sliver.
func trafficChart(samples []dashboard.Sample) traffic {
	shown := minSamples
	if first := slices.IndexFunc(samples, func(s dashboard.Sample) bool { return s.FromPeers+s.FromOrigins > 0 }); first >= 0 {
		shown = max(shown, len(samples)-first+2)
	}
	samples = samples[max(0, len(samples)-shown):]
	chart := traffic{Peak: 1e6, Span: time.Duration(shown) * dashboard.Period}
	for _, s := range samples {
		chart.Peak = max(chart.Peak, s.FromPeers, s.FromOrigins)
	}
	var peers, origins strings.Builder
	y := func(bytes int64) float64 { return plotHeight * (1 - float64(bytes)/float64(chart.Peak)) }
	for i, s := range samples {
		x := plotWidth * float64(shown-len(samples)+i) / float64(shown-1)
		fmt.Fprintf(&peers, "%.1f,%.1f ", x, y(s.FromPeers))
		fmt.Fprintf(&origins, "%.1f,%.1f ", x, y(s.FromOrigins))
	}
	chart.Peers, chart.Origins = peers.String(), origins.String()
	return chart
}

// bar is the reads of one class of latency.
type bar struct {
	Label        string
	Count        string
	X, Y, Height int
	Slow         bool
}

// latencyChart has a logarithmic scale, since the few slow reads matter most.
func latencyChart(samples []dashboard.Sample) (bars []bar) {
	var sum originapi.Reads
	for _, s := range samples {
		sum = sum.Plus(1, s.Reads)
	}
	scale := plotHeight / math.Log1p(float64(max(1, slices.Max(sum.ByLatency[:]))))
	for i, count := range sum.ByLatency {
		b := bar{Label: "over 2 s", Count: brief(count), X: i * 52, Height: int(scale * math.Log1p(float64(max(0, count))))}
		b.Y, b.Slow = plotHeight-b.Height, i == len(originapi.LatencyBounds)
		if !b.Slow {
			b.Label = fmt.Sprint("≤", originapi.LatencyBounds[i])
		}
		bars = append(bars, b)
	}
	return bars
}

// brief spells a count in the width of a bar.
func brief(count int64) string {
	if count < 100_000 {
		return humanize.Comma(count)
	}
	return humanize.SIWithDigits(float64(count), 1, "")
}
