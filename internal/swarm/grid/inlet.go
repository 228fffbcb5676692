package grid

// An origin's costs are by the packet and by the peer, so in a large farm only a few hosts, the inlets, ask it.
// Each has one stretch of the key line, for which it is its own row's delegate. journal/inlets.md has the figures.
const (
	// Each of two origins then has 20 busy links, which sent more than 40 did. An inlet carries 250 Mb/s of their 10 Gb/s.
	// It is a multiple of two origins' stretches, so that an inlet asks only one of them.
	inlets = 40
	// Inlets were shown to pay where an origin has 100 busy links, which two origins have from this many hosts on.
	mostWithoutInlets = 200
)

// inletPod returns the pod that has a key's inlet, or nil if the farm is too small to have inlets.
// Neighbouring stretches go to different pods, so that no host is the inlet of two.
func (g *Grid) inletPod(key uint64) *pod {
	if len(g.members) <= mostWithoutInlets {
		return nil
	}
	return g.pods[pick(hostPoint(key, 0), inlets)%len(g.pods)]
}

// Inlet returns the address of a key's inlet, or "" if it has none.
func (v View) Inlet(key uint64) string {
	if p := v.grid.inletPod(key); p != nil {
		return p.delegate(key, 0, 0).Addr
	}
	return ""
}
