package speed

import (
	"context"
	"crypto/tls"
	"net/netip"
	"slices"
	"sync"
	"time"

	"swarmboot/internal/swarm/link"
)

const (
	// trialTime outlasts TCP's slow start within a site, and the burst that a traffic shaper allows.
	trialTime = 60 * time.Millisecond
	// trialBytes, for each receiver, ends a trial early on a fast link.
	trialBytes = 8 << 20
	// dialTime is how long a trial waits for its receivers. It then goes on with those that have answered.
	dialTime = 500 * time.Millisecond
	// topMbit is the highest speed that is told apart. Above it, processors matter more than links.
	topMbit = 10000
)

// Sender makes trials on the real network.
type Sender struct {
	TLS *tls.Config
}

// flow is what one receiver was sent.
type flow struct {
	bytes           int64
	onNetwork, took time.Duration
}

// Trial is a Config.Trial.
func (s Sender) Trial(ctx context.Context, addrs []string) int {
	probes := s.dial(ctx, addrs)
	flows, start := make([]flow, len(probes)), time.Now()
	var all sync.WaitGroup
	for i, p := range probes {
		all.Go(func() {
			defer p.Close()
			bytes, onNetwork := p.Send(start.Add(trialTime), trialBytes)
			flows[i] = flow{bytes, onNetwork, time.Since(start)}
		})
	}
	all.Wait()
	return judge(flows)
}

// dial leaves out loopback addresses, behind which there is no link to measure.
func (s Sender) dial(ctx context.Context, addrs []string) []*link.Probe {
	ctx, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	probes := make([]*link.Probe, len(addrs))
	var all sync.WaitGroup
	for i, addr := range addrs {
		if parsed, _ := netip.ParseAddrPort(addr); !parsed.Addr().IsLoopback() {
			all.Go(func() { probes[i], _ = link.DialProbe(ctx, addr, s.TLS) }) // the scheduler reports a peer that cannot be reached
		}
	}
	all.Wait()
	return slices.DeleteFunc(probes, func(p *link.Probe) bool { return p == nil })
}

// judge returns the speed that a trial shows, or 0 if something other than this host's link may have been the limit.
func judge(flows []flow) int {
	if len(flows) < 2 {
		return 0
	}
	bytes, took, linkLimited := int64(0), time.Duration(0), true
	for _, f := range flows {
		bytes, took = bytes+f.bytes, max(took, f.took)
		linkLimited = linkLimited && f.took >= trialTime/4 && f.onNetwork > f.took*3/4
	}
	mbit := int(8 * bytes / max(1, took.Microseconds()))
	if !linkLimited && mbit <= topMbit/2 {
		return 0
	}
	return min(max(mbit, 1), topMbit)
}
