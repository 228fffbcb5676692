package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"swarmboot/internal/farm"
)

// metrics takes the values of one scrape.
type metrics func(prometheus.Metric)

// collector is a prometheus.Collector whose metrics are not declared beforehand.
type collector func(metrics)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) { c(func(m prometheus.Metric) { out <- m }) }

func describe(name, help string, labels prometheus.Labels) *prometheus.Desc {
	return prometheus.NewDesc("swarmboot_"+name, help, nil, labels)
}

func (m metrics) counter(name, help string, value int64, labels prometheus.Labels) {
	m(prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.CounterValue, float64(value)))
}

func (m metrics) gauge(name, help string, value float64, labels prometheus.Labels) {
	m(prometheus.MustNewConstMetric(describe(name, help, labels), prometheus.GaugeValue, value))
}

// traffic gives what a node, or the whole farm, has received and read.
func (m metrics) traffic(scope string, fromPeers, fromOrigins int64, reads farm.Reads) {
	const received = "Bytes of pieces received, as stored."
	m.counter(scope+"_received_bytes_total", received, fromPeers, prometheus.Labels{"source": "peer"})
	m.counter(scope+"_received_bytes_total", received, fromOrigins, prometheus.Labels{"source": "origin"})
	m.counter(scope+"_failed_reads_total", "Guests' reads that failed.", reads.Failed, nil)
	m.counter(scope+"_slow_reads_total", "Guests' reads that took over 2 s.", reads.Slow(), nil)
	var count uint64
	buckets := map[float64]uint64{}
	for i, bound := range farm.LatencyBounds {
		count += uint64(reads.ByLatency[i])
		buckets[bound.Seconds()] = count
	}
	m(prometheus.MustNewConstHistogram(describe(scope+"_read_seconds", "The latency of guests' reads.", nil),
		count+uint64(reads.Slow()), reads.Seconds, buckets))
}
