package monitor

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"swarmboot/internal/origin/originapi"
)

// metrics writes Prometheus's text format. Prometheus's own library would add half to every command's start-up.
type metrics struct {
	w      io.Writer
	family string // the last one declared; a family's samples must be consecutive
}

var escapeLabel = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`)

func label(name, value string) string { return "{" + name + `="` + escapeLabel.Replace(value) + `"}` }

func (m *metrics) declare(kind, name, help string) {
	if name != m.family {
		m.family = name
		fmt.Fprintf(m.w, "# HELP swarmboot_%s %s\n# TYPE swarmboot_%[1]s %[3]s\n", name, help, kind)
	}
}

// sample takes a number of any type.
func (m *metrics) sample(name string, value any, labels ...string) {
	fmt.Fprintf(m.w, "swarmboot_%s%s %v\n", name, strings.Join(labels, ""), value)
}

func (m *metrics) counter(name, help string, value any, label ...string) {
	m.declare("counter", name, help)
	m.sample(name, value, label...)
}

func (m *metrics) gauge(name, help string, value any, label ...string) {
	m.declare("gauge", name, help)
	m.sample(name, value, label...)
}

// traffic gives what a node, or the whole farm, has received and read.
func (m *metrics) traffic(scope string, fromPeers, fromOrigins int64, reads originapi.Reads, failedWrites int64) {
	const received = "Bytes of pieces received, as stored."
	m.counter(scope+"_received_bytes_total", received, fromPeers, label("source", "peer"))
	m.counter(scope+"_received_bytes_total", received, fromOrigins, label("source", "origin"))
	m.counter(scope+"_failed_reads_total", "Guests' reads that failed.", reads.Failed)
	m.counter(scope+"_failed_writes_total", "Guests' writes, trims and flushes that failed.", failedWrites)
	m.counter(scope+"_slow_reads_total", "Guests' reads that took over 2 s.", reads.Slow())
	m.counter(scope+"_unanswered_reads_total", "Guests' reads whose client left before the answer. The latencies include their waits.", reads.Unanswered)
	name := scope + "_read_seconds"
	m.declare("histogram", name, "The latency of guests' reads.")
	var count int64
	for i, bound := range originapi.LatencyBounds {
		count += reads.ByLatency[i]
		m.sample(name+"_bucket", count, label("le", fmt.Sprint(bound.Seconds())))
	}
	count += reads.Slow()
	m.sample(name+"_bucket", count, label("le", "+Inf"))
	m.sample(name+"_sum", reads.Seconds)
	m.sample(name+"_count", count)
}

// inProgress gives the reads that no counter has yet.
func (m *metrics) inProgress(scope string, reads int, longest time.Duration) {
	m.gauge(scope+"_reads_in_progress", "Guests' reads that are waiting for a piece.", reads)
	m.gauge(scope+"_oldest_read_seconds", "How long the oldest of those reads has waited.", longest.Seconds())
}

// process gives what the daemon uses of its machine, if /proc tells.
func (m *metrics) process() {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	if stat, err := self.Stat(); err == nil {
		m.counter("process_cpu_seconds_total", "CPU time used.", stat.CPUTime())
		m.gauge("process_resident_bytes", "Memory in use.", stat.ResidentMemory())
	}
	if open, err := self.FileDescriptorsLen(); err == nil {
		m.gauge("process_open_fds", "Open file descriptors.", open)
	}
}
