package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/swarm/grid"
)

// A crowd is what the stand-ins share. Thousands of rosters would not fit in one process, so one stand-in keeps the roster for all.
type crowd struct {
	sums       atomic.Value // of that roster
	checkIns   atomic.Int64
	received   atomic.Int64 // bytes
	lastRoster atomic.Int64 // when any stand-in last heard of members, in Unix nanoseconds
}

func (c *crowd) Sums() originapi.RosterSums {
	sums, _ := c.sums.Load().(originapi.RosterSums)
	return sums
}

func (c *crowd) Skim(updates io.Reader) io.Reader {
	c.checkIns.Add(1)
	return &skimmer{crowd: c, from: bufio.NewReader(updates)}
}

// A skimmer counts the bytes of a check-in, and empties the list of members with which an update begins.
type skimmer struct {
	*crowd
	from              *bufio.Reader
	out               []byte
	midLine, skipping bool
}

func (s *skimmer) Read(p []byte) (int, error) {
	for len(s.out) == 0 {
		end := byte('\n')
		if s.skipping {
			end = ']'
			s.lastRoster.Store(time.Now().UnixNano())
		} else if !s.midLine {
			switch head, _ := s.from.Peek(3); string(head) {
			case `{"m`:
				s.skipping, s.midLine, s.out = true, true, []byte(`{"members":[]`)
				continue
			case `{"k`:
				s.lastRoster.Store(time.Now().UnixNano())
			}
		}
		chunk, err := s.from.ReadSlice(end)
		s.received.Add(int64(len(chunk)))
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return 0, err
		}
		if s.skipping {
			s.skipping = err != nil
		} else {
			s.out, s.midLine = chunk, err != nil
		}
	}
	n := copy(p, s.out)
	s.out = s.out[n:]
	return n, nil
}

// A standIn runs a node's own check-in, identity and lookup. It has no pieces and no disks.
type standIn struct {
	addr    string
	started time.Time
	client  *originclient.Client
	ring    *keys.Ring
	vanish  func()
	booting atomic.Pointer[originclient.Image]
}

func (f *farm) join(number int, silence time.Duration) *standIn {
	quiet := slog.New(slog.DiscardHandler)
	ring := must(f.ring.Trusting()) // Each has a copy, and so must learn of a revocation by itself.
	s := &standIn{ring: ring, addr: fmt.Sprintf("127.251.%d.%d:7401", number/250, 1+number%250), started: time.Now(), client: must(originclient.NewClient(origins, ring, keys.Node))}
	config := identity.Config{FS: vfs.OS, Path: fmt.Sprint(f.identities, "/", number), Location: identity.Location{Addr: s.addr}, Log: quiet, VMs: s.digests, Ephemeral: silence}
	s.client.SpeakFor(identity.Open(config))
	follower := originclient.Follower{Self: grid.Member{Addr: s.addr, Rack: fmt.Sprint("rack", number/20)}, Log: quiet, Report: s.report, StandIn: &f.crowd}
	follower.OnAsk = func(context.Context, originapi.Ask) originapi.Reply { return originapi.Reply{Hot: &originapi.HotSet{}} }
	follower.OnRevocation = s.client.ReportNow
	if number == 0 {
		follower.StandIn = nil
		follower.OnRoster = func(roster []grid.Member) { f.sums.Store(originapi.SumRoster(roster)) }
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.vanish = func() { cancel(); s.client.Close() }
	go s.client.Follow(ctx, follower)
	return s
}

func (s *standIn) digests() []piece.Name {
	if image := s.booting.Load(); image != nil {
		return []piece.Name{image.Digest}
	}
	return nil
}

// report has guests whose figures keep changing, once the host has attached.
func (s *standIn) report() originapi.Report {
	report := originapi.Report{Hostname: s.addr, Started: s.started, Revoked: s.ring.RevocationSum()}
	if image := s.booting.Load(); image != nil {
		boot := time.Since(s.started)
		reads := boot.Milliseconds()
		report.Busy, report.FromPeers, report.Reads.ByLatency[1] = true, reads<<10, 2*reads
		for i := range *guests {
			report.VMs = append(report.VMs, originapi.VM{Name: fmt.Sprint("job", i, "-", s.addr), Image: image.Name, Tag: image.Tag,
				Digest: image.Digest, Attached: s.started, Booting: true, Reads: reads, Boot: boot,
				Spent: originapi.Spent{Origins: boot / 3, Peers: boot / 5, Disk: boot / 7, Processors: boot / 11}})
		}
	}
	return report
}

// attach looks a tag up with the timeout of a node's resolver.
func (s *standIn) attach() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	for backoff := (retry.Backoff{Pause: 50 * time.Millisecond, Max: 500 * time.Millisecond}); ; {
		image, err := s.client.Resolve(ctx, catalog.Ref{Name: "latest"})
		if err == nil {
			s.booting.Store(&image)
			s.client.Release(image)
		}
		if !retry.Worthwhile(err) || !retry.Sleep(ctx, backoff.Next()) {
			return err
		}
	}
}
