// Package salvage fetches the pieces that no origin has from the hosts that hold them. See journal/mending-from-hosts.md.
//
// An origin does not know what a host holds: its share, what its guests have read, and what it has prefetched. So it asks the hosts
// themselves, rack by rack, since a rack's shares make a whole copy. It asks only for what a host has, so no request comes back to an
// origin. A host is trusted with nothing: each piece is checked against its name.
package salvage

import (
	"cmp"
	"context"
	"crypto/tls"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/swarm/grid"
	"swarmboot/internal/swarm/link"
	"swarmboot/internal/swarm/wire"
)

const (
	// hostsAtOnce is more than a rack, so that a few silent hosts cost little.
	hostsAtOnce = 32
	// openRequests to one host keep its disk busy, and take at most 4 MB of its link from its guests.
	openRequests = 16
	// patience is how long a host may be silent.
	patience = 2 * time.Second
	// mostRefusals in a row end the search on a host. One that holds a share of a row of 64 has a piece among so many, but for 1 in 3,000.
	mostRefusals = 512
)

// A search is for some pieces. It is safe for concurrent use.
type search struct {
	ring  *keys.Ring
	tls   *tls.Config
	names []piece.Name
	keep  func(piece.Name, []byte) error
	end   context.CancelFunc

	mu     sync.Mutex
	wanted map[piece.Name]bool
}

// Fetch passes keep each of some pieces that a host supplies, once and verified, and returns how many those were.
// keep is called concurrently. It is no error if no host has a piece.
func Fetch(ctx context.Context, ring *keys.Ring, hosts []grid.Member, names []piece.Name, keep func(piece.Name, []byte) error) (int, error) {
	config, err := ring.Client(keys.Origin, keys.Node)
	if err != nil || len(names) == 0 {
		return 0, err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	s := &search{ring: ring, tls: config, names: slices.Clone(names), keep: keep, end: end, wanted: map[piece.Name]bool{}}
	rand.Shuffle(len(names), func(i, j int) { s.names[i], s.names[j] = s.names[j], s.names[i] })
	for _, name := range names {
		s.wanted[name] = true
	}
	count := len(s.wanted)
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(hostsAtOnce)
	for _, host := range byRack(hosts) {
		if ctx.Err() == nil {
			asking.Go(func() error { return s.ask(ctx, host.Addr) })
		}
	}
	err = asking.Wait()
	return count - len(s.wanted), err
}

// byRack puts the racks in a random order, so that no one of them bears every search.
func byRack(hosts []grid.Member) []grid.Member {
	seed := maphash.MakeSeed()
	place := func(m grid.Member) uint64 { return maphash.Comparable(seed, [2]string{m.Site, m.Rack}) }
	return slices.SortedFunc(slices.Values(hosts), func(a, b grid.Member) int { return cmp.Compare(place(a), place(b)) })
}

// ask fails only if keep does. Each host begins at another piece, so that few pieces come twice.
func (s *search) ask(ctx context.Context, addr string) (failure error) {
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	silence := time.AfterFunc(patience, leave)
	defer silence.Stop()
	caller, open, first, passed, refusals := link.NewCaller(), map[piece.Name]bool{}, rand.IntN(len(s.names)), 0, 0
	_ = caller.Run(ctx, "", addr, s.ring, s.tls, func(m *wire.Message) { // a host that fails is like one that has nothing
		switch {
		case ctx.Err() != nil || m.Kind != wire.Hello && !open[m.Name]:
			return
		case m.Kind == wire.Piece && piece.Sum(m.Data) == m.Name:
			silence.Stop() // the origin's disk may be slow
			refusals, failure = 0, s.take(m.Name, m.Data)
		case m.Kind == wire.Piece:
			caller.Send(&wire.Message{Kind: wire.Complain, Name: m.Name})
			fallthrough
		default:
			refusals++
		}
		delete(open, m.Name)
		silence.Reset(patience)
		for ; passed < len(s.names) && len(open) < openRequests; passed++ {
			if name := s.names[(first+passed)%len(s.names)]; s.wants(name) && !open[name] {
				open[name] = true
				caller.Send(&wire.Message{Kind: wire.Ask, Name: name, Urgency: piece.Bulk, Mode: wire.Held})
			}
		}
		if len(open) == 0 || refusals > mostRefusals || failure != nil {
			leave()
		}
	})
	return failure
}

func (s *search) wants(name piece.Name) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wanted[name]
}

// take keeps a piece, unless another host has supplied it.
func (s *search) take(name piece.Name, stored []byte) error {
	s.mu.Lock()
	wanted := s.wanted[name]
	delete(s.wanted, name)
	if len(s.wanted) == 0 {
		s.end()
	}
	s.mu.Unlock()
	if !wanted {
		return nil
	}
	return s.keep(name, stored)
}
