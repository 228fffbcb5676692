// Package awake shortens wake-ups. A request wakes the node and its reply wakes the guest, and either can cost more than the
// request itself: an idle processor must come out of its sleep, and a busy one must finish its turn. journal/awake.md has the figures.
package awake

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"swarmboot/internal/platform/retry"
)

// The limit keeps every idle processor of the machine awake, so its cost grows with them, and its gain with the requests.
// With few of them it is held from 500 requests a second, below which wake-ups take under a twentieth of the guests' time.
// Each further one needs as many again. See journal/round-trips.md.
// The period is also the longest that processors stay awake for nothing.
const fewIdle, busyRequests, period = 8, 50, 100 * time.Millisecond

// SleepInhibitor holds idle processors out of deep sleep while requests come fast. The kernel does the waiting, in its idle loop,
// so no task loses time to it. Nothing runs while no requests come.
type SleepInhibitor struct {
	idle     func() int
	requests atomic.Int64  // in this period
	enough   chan struct{} // has a token once they have reached busyRequests
}

// New returns an inhibitor that does nothing until Run. Only that calls idle, which counts the machine's idle processors.
func New(idle func() int) *SleepInhibitor {
	return &SleepInhibitor{idle: idle, enough: make(chan struct{}, 1)}
}

// IdleProcessors returns a call that says how many have lately been idle. It says 0 if the kernel does not tell.
func IdleProcessors() func() int {
	idle, at, latest := 0.0, time.Time{}, 0
	count := func() int {
		if time.Since(at) < period { // the kernel counts in ticks of 10 ms
			return latest
		}
		was, since := idle, at
		uptime, _ := os.ReadFile("/proc/uptime") // /proc/stat has the same sum, but lists every processor and interrupt with it
		if _, err := fmt.Sscan(string(uptime), new(float64), &idle); err != nil {
			return 0
		}
		at = time.Now()
		latest = int(max(0, idle-was) / at.Sub(since).Seconds())
		return latest
	}
	count()
	return count
}

// pays reports whether so many requests in a period are worth what the limit now costs.
func (s *SleepInhibitor) pays(requests int64) bool {
	return requests >= busyRequests && requests >= int64(1+s.idle()-fewIdle)*busyRequests
}

// Count notes one request. It never blocks.
func (s *SleepInhibitor) Count() {
	if s.requests.Add(1) == busyRequests {
		select {
		case s.enough <- struct{}{}:
		default:
		}
	}
}

// Run returns when ctx ends, or when hold fails. While starved reports true, it leaves idle processors to sleep:
// they are of no use to this process then, and may share a core or a quota with those that are.
func (s *SleepInhibitor) Run(ctx context.Context, hold func() (io.Closer, error), starved func() bool, log *slog.Logger) {
	for {
		s.requests.Store(0)
		since := time.Now()
		select {
		case <-ctx.Done():
			return
		case <-s.enough:
		}
		if time.Since(since) > period || starved() {
			continue
		}
		// With many idle processors, the rest of the period must show how fast the requests really come.
		if !s.pays(busyRequests) && (!retry.Sleep(ctx, period-time.Since(since)) || !s.pays(s.requests.Load())) {
			continue
		}
		held, err := hold()
		if err != nil {
			log.Info("cannot keep idle processors awake, so guests' requests take longer", "err", err)
			return
		}
		for busy := true; busy; {
			s.requests.Store(0)
			busy = retry.Sleep(ctx, period) && s.pays(s.requests.Load()) && !starved()
		}
		held.Close()
		select {
		case <-s.enough: // drop a token from a period that is over
		default:
		}
	}
}

// Hold limits how long an idle processor may take to wake, until the result is closed or the process ends.
func Hold() (io.Closer, error) {
	// Two microseconds allow a real processor its lightest sleep, which leaves the core to its other thread.
	// In a VM any sleep is dear, because the processor goes back to the hypervisor, and only 0 forbids that.
	micros := uint32(2)
	driver, _ := os.ReadFile("/sys/devices/system/cpu/cpuidle/current_driver") // with no driver, no limit has any effect
	if strings.TrimSpace(string(driver)) == "haltpoll" {
		micros = 0
	}
	limit, err := os.OpenFile("/dev/cpu_dma_latency", os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	if err := binary.Write(limit, binary.NativeEndian, micros); err != nil {
		limit.Close()
		return nil, err
	}
	return limit, nil
}
