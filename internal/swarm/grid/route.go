package grid

import (
	"math"
	"math/bits"
	"slices"
)

// A key names several delegates at each level, so that everyone agrees on the alternates.
const (
	hostChoices = 4 // delegates in a row
	rowChoices  = 2 // delegate rows in a pod
	podChoices  = 3 // roots
)

// Rank orders the hosts for one key. A route names only hosts of a lower rank, so requests
// cannot wait for each other in a circle. The root has rank 1; 0 is never used.
type Rank uint8

// Route returns this host's rank for a key, and appends the live hosts that it may ask, best
// first. After them come the origins.
func (v View) Route(addrs []string, key uint64) (Rank, []string) {
	hostChoice := 0
	for ; hostChoice < hostChoices; hostChoice++ {
		delegate := pick(hostPoint(key, hostChoice), len(v.Row()))
		if delegate == v.self.host {
			break
		}
		addrs = appendLive(addrs, v.Row()[delegate])
	}
	if hostChoice == hostChoices {
		return rank(hostChoices, 0, 0), addrs
	}

	// This host is a delegate, so it may ask along its column.
	inColumn := func(r *row) Member { return r.members[pick(hostPoint(key, hostChoice), len(r.members))] }
	rows, rowChoice := v.self.pod.rows, 0
	for ; rowChoice < rowChoices; rowChoice++ {
		delegate := pick(rowPoint(key, rowChoice), len(rows))
		if delegate == v.self.row {
			break
		}
		addrs = appendLive(addrs, inColumn(rows[delegate]))
	}
	if rowChoice == rowChoices {
		return rank(hostChoice, rowChoices, 0), addrs
	}

	podChoice := 0
	for _, p := range v.grid.rootPods(key) {
		if p == v.self.pod {
			break
		}
		addrs = appendLive(addrs, inColumn(p.rows[pick(rowPoint(key, rowChoice), len(p.rows))]))
		podChoice++
	}
	return rank(hostChoice, rowChoice, podChoice), addrs
}

// Delegate returns the index in Row of the key's first delegate.
func (v View) Delegate(key uint64) int { return pick(hostPoint(key, 0), len(v.Row())) }

// originStretches is how many stretches of the key line each origin has. So even the hosts of the smallest row use all origins.
const originStretches = 4

// Origin returns which of n origins is a key's own. They have long stretches of the key line,
// so that most roots ask only one of them, in batches that are not split.
func Origin(key uint64, n int) int { return pick(hostPoint(key, 0), originStretches*n) % n }

// Share is the part of the key line for which a host is its row's first delegate, or the first that is not away.
// The zero Share is empty.
type Share struct {
	Position, Of int
	away         string // a byte for each position, which is 1 if its host is away; or ""
}

// Share returns this host's share. It includes its part of the shares of those hosts, among the given ones, that are down.
func (v View) Share(standingInFor ...string) Share {
	share, away := Share{Position: v.self.host, Of: len(v.Row())}, make([]byte, len(v.Row()))
	for i, m := range v.Row() {
		if m.Down && i != v.self.host && slices.Contains(standingInFor, m.Addr) {
			away[i] = 1
			share.away = string(away)
		}
	}
	return share
}

// StandsIn reports whether the share includes parts of others'.
func (s Share) StandsIn() bool { return s.away != "" }

// Holds reports whether a key is in the share. It goes on beyond the delegates of a route, so that every key is in one share.
func (s Share) Holds(key uint64) bool {
	for choice := 0; s.Of > 0; choice++ {
		if delegate := pick(hostPoint(key, choice), s.Of); s.away == "" || s.away[delegate] == 0 {
			return delegate == s.Position
		}
	}
	return false
}

func rank(host, row, pod int) Rank {
	return Rank(1 + (host*(rowChoices+1)+row)*(podChoices+1) + pod)
}

// rootPods ranks the pods for a key by rendezvous hashing, weighted by their sizes.
// The tail is nil if there are few pods, which is after the caller's own.
func (g *Grid) rootPods(key uint64) (best [podChoices]*pod) {
	var scores [podChoices]float64
	for _, p := range g.pods {
		score := -math.Log((float64(mix(key^p.seed)>>11)+1)/(1<<53)) / float64(p.hosts)
		for i := range best {
			if best[i] == nil || score < scores[i] {
				best[i], p = p, best[i]
				scores[i], score = score, scores[i]
			}
			if p == nil {
				break
			}
		}
	}
	return best
}

func appendLive(addrs []string, m Member) []string {
	if m.Down || slices.Contains(addrs, m.Addr) {
		return addrs
	}
	return append(addrs, m.Addr)
}

// golden spreads the choices for one key far apart (2^64 over the golden ratio).
const golden = 0x9e3779b97f4a7c15

func hostPoint(key uint64, choice int) uint64 { return mix(key + golden*uint64(2*choice+1)) }
func rowPoint(key uint64, choice int) uint64  { return mix(key + golden*uint64(2*choice+2)) }

// pick returns which of n equal ranges holds a point.
func pick(point uint64, n int) int {
	index, _ := bits.Mul64(point, uint64(n))
	return int(index)
}

// mix scrambles the bits of x.
func mix(x uint64) uint64 {
	high, low := bits.Mul64(x^x>>32, golden)
	high, low = bits.Mul64(high^low, golden)
	return high ^ low
}
