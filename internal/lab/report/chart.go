package report

import (
	"bufio"
	"cmp"
	"fmt"
	"html"
	"io"
	"math"
	"slices"

	"swarmboot/internal/lab/record"
)

const (
	chartLeft, chartWidth = 70.0, 800.0
	chartBins             = 200

	blue, orange, green, red = "#2166ac", "#d97706", "#1b7837", "#c1121f"
)

// chart draws panels that share a time axis.
type chart struct {
	out     *bufio.Writer
	seconds float64
}

// WriteChart draws, as SVG, every guest's boot and the farm's traffic over time.
func (r *Report) WriteChart(w io.Writer) error {
	type boot struct {
		from, to float64
		colour   string
	}
	var boots []boot
	c := chart{bufio.NewWriter(w), 0.1}
	for _, h := range r.hosts {
		for _, g := range h.Guests {
			from := g.Start.Sub(h.Start).Seconds()
			b := boot{from, from + g.Boot.Seconds(), blue}
			if g.Err() != nil {
				b.colour = red
			} else if r.faulted[h.Index] {
				b.colour = orange
			}
			boots, c.seconds = append(boots, b), max(c.seconds, 1.03*b.to)
		}
	}
	slices.SortFunc(boots, func(a, b boot) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })

	fmt.Fprint(c.out, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 700" width="900" height="700" font-family="sans-serif" font-size="12">`,
		`<rect width="900" height="700" fill="white"/>`, "\n")
	c.text(chartLeft, 24, `font-size="16"`, fmt.Sprintf("%d guests on %d hosts: slowest boot %.2f s, median %.2f s",
		r.Workload.Hosts*r.Workload.Guests, r.Workload.Hosts, r.Guests.Boot.Max, r.Guests.Boot.Median))
	y := c.panel("Guests, each a line from start to finish (orange: on a faulted host; red: failed)", 60, 240, float64(len(boots)))
	for i, b := range boots {
		fmt.Fprintf(c.out, `<path d="M%.1f %.2fH%.1f" stroke="%s" stroke-width="%.2f"/>`+"\n",
			c.x(b.from), y(float64(i)+0.5), c.x(b.to), b.colour, max(0.4, 0.7*(y(0)-y(1))))
	}
	c.area("From origins, Mb/s", 350, orange, r.rates(c.seconds, func(s record.Sample) int64 { return s.FromOrigins }))
	c.area("From peers, Mb/s", 530, green, r.rates(c.seconds, func(s record.Sample) int64 { return s.FromPeers }))
	c.text(chartLeft+chartWidth/2, 695, `text-anchor="middle"`, "seconds since the start")
	fmt.Fprintln(c.out, "</svg>")
	return c.out.Flush()
}

// rates spreads what each host counted between two samples evenly over that time, in Mb/s.
func (r *Report) rates(seconds float64, counter func(record.Sample) int64) []float64 {
	rates, width := make([]float64, chartBins), seconds*1000/chartBins
	for _, h := range r.hosts {
		var before record.Sample
		for _, s := range h.Samples {
			from, to := max(0, float64(before.At)/width), float64(s.At)/width
			for bin := math.Floor(from); bin < min(to, chartBins) && from < to; bin++ {
				share := (min(to, bin+1) - max(from, bin)) / (to - from)
				rates[int(bin)] += share * float64(counter(s)-counter(before)) * 8 / 1000 / width
			}
			before = s
		}
	}
	return rates
}

func (c chart) x(seconds float64) float64 { return chartLeft + chartWidth*seconds/c.seconds }

func (c chart) area(title string, top float64, colour string, values []float64) {
	y := c.panel(title, top, 130, max(1, slices.Max(values)))
	fmt.Fprintf(c.out, `<path fill="%s" d="M%.1f %.1f`, colour, c.x(0), y(0))
	for i, value := range values {
		fmt.Fprintf(c.out, "V%.1fH%.1f", y(value), c.x(c.seconds*float64(i+1)/chartBins))
	}
	fmt.Fprintf(c.out, `V%.1fZ"/>`+"\n", y(0))
}

// panel draws a title and axes for values from 0 to most, and returns the vertical scale.
func (c chart) panel(title string, top, height, most float64) (y func(float64) float64) {
	y = func(value float64) float64 { return top + height*(1-value/most) }
	c.text(chartLeft, top-8, `font-weight="bold"`, title)
	for _, value := range ticks(most) {
		fmt.Fprintf(c.out, `<path d="M%.0f %.1fh%.0f" stroke="#ddd"/>`, chartLeft, y(value), chartWidth)
		c.text(chartLeft-6, y(value)+4, `text-anchor="end"`, fmt.Sprintf("%.6g", value))
	}
	for _, second := range ticks(c.seconds) {
		fmt.Fprintf(c.out, `<path d="M%.1f %.0fv%.0f" stroke="#ddd"/>`, c.x(second), top, height+4)
		c.text(c.x(second), top+height+17, `text-anchor="middle"`, fmt.Sprintf("%.6g", second))
	}
	return y
}

func (c chart) text(x, y float64, attributes, text string) {
	fmt.Fprintf(c.out, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
}

// ticks is up to 8 round numbers from 0 to most.
func ticks(most float64) (values []float64) {
	step := math.Pow(10, math.Floor(math.Log10(most/7)))
	for _, factor := range []float64{2, 2.5, 2} {
		if most/step > 7 {
			step *= factor
		}
	}
	for i := 0.0; i*step <= most; i++ {
		values = append(values, i*step)
	}
	return values
}
