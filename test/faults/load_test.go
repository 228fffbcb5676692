package faults

import (
	"testing"
	"time"

	"swarmboot/internal/lab/rig"
	"swarmboot/internal/lab/trace"
)

// spread has a guest read count times, each time from a place of its own.
func spread(from, step int64, count int, length int32) (t trace.Trace) {
	for i := range int64(count) {
		t = append(t, trace.Op{Kind: trace.Read, Offset: from + i*step, Length: length})
	}
	return t
}

func TestReadsOnACrawlingLinkOutlastTheirTimeout(t *testing.T) {
	t.Parallel()
	const timeout = time.Second
	f := newFarm(t, stormImage, rig.Config{Hosts: 5, Namespaces: true, NodeFlags: []string{noFill, "--read-patience=" + timeout.String()}})
	f.up()
	host := f.Hosts[:1]
	f.attach(host[0], "early")
	f.must(host.Slow(2))
	reads := f.launch(host, func(int) trace.Trace { return spread(0, 8*mib, depth, 128<<10) }).finish(host)
	if t.Log("reads:", reads.Summary()); reads.Max < timeout {
		t.Error("so nothing was tested")
	}
}

func TestAGuestKeepsItsDeadlineBesideScanners(t *testing.T) {
	const scanners, each = 6, 48 * mib
	f := newFarm(t, "gen:512MiB", rig.Config{Hosts: 4, Namespaces: true, HostMbit: 200, NodeFlags: []string{noFill}})
	f.up()
	host := f.Hosts[:1]
	var scans []*wave
	for i := range int64(scanners) {
		scans = append(scans, f.launch(host, func(int) trace.Trace { return spread(i*each, 3*mib, depth, 3*mib) }))
	}
	f.until("the scans are under way", func() bool { return f.fetched(host[0]) > 4*mib })
	f.launch(host, func(int) trace.Trace { return spread(scanners*each, 4*mib, 3*depth, 4096) }).finishInTime(host)
	for _, scan := range scans {
		scan.finish(host)
	}
}
