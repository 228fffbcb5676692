package sim

import (
	"time"

	"swarmboot/internal/lab/shape"
)

// trunkWindow is how many of a connection's bytes may wait at trunks before its writer is held back, as TCP would hold it.
const trunkWindow = 64 << 10

// trunk is one direction of a link that machines share: a rack's uplink, or a far site's link.
// It stands for TCP's sharing by self-clocked fair queueing, so each connection gets an equal part and nothing is lost.
type trunk struct {
	rate    float64       // bytes a second; 0 is no limit
	delay   time.Duration // one way
	carried int64

	busy    bool
	virtual clock                   // orders the waiting messages by when they would end, had each connection the whole rate
	last    map[*pipe]time.Duration // when each connection's latest message ends, by that clock
}

// duplex is both directions of a rack's or a site's link.
type duplex struct{ in, out trunk }

func newDuplex(mbit float64, roundTrip time.Duration) *duplex {
	half := func() trunk {
		return trunk{rate: bytesASecond(mbit), delay: roundTrip / 2, last: map[*pipe]time.Duration{}}
	}
	return &duplex{half(), half()}
}

func bytesASecond(mbit float64) float64 { return mbit * 1e6 / 8 }

// path lists the trunks between two machines. Far sites reach each other through the main one.
func (f *Farm) path(from, to shape.Machine) (trunks []*trunk) {
	if from.Rack != to.Rack && from.Rack != shape.NoRack {
		trunks = append(trunks, &f.uplinks[from.Rack].out)
	}
	if from.Site != to.Site {
		trunks = append(trunks, &f.siteLinks[from.Site].out, &f.siteLinks[to.Site].in)
	}
	if from.Rack != to.Rack && to.Rack != shape.NoRack {
		trunks = append(trunks, &f.uplinks[to.Rack].in)
	}
	return trunks
}

// cross takes a message over trunks, one after another. Those of no limit only count it.
func (p *pipe) cross(trunks []*trunk, bytes int, arrive func()) {
	for i, t := range trunks {
		t.carried += int64(bytes)
		if t.rate > 0 {
			t.enqueue(p, bytes, func() { p.cross(trunks[i+1:], bytes, arrive) })
			return
		}
	}
	arrive()
}

func (t *trunk) enqueue(p *pipe, bytes int, arrive func()) {
	f, took := p.from.farm, wireTime(bytes, t.rate)
	end := max(t.last[p], t.virtual.now) + took
	t.last[p], p.queued = end, p.queued+bytes
	t.virtual.at(end, func() {
		f.after(took, func() {
			p.dequeued(bytes)
			f.after(t.delay, arrive)
			t.serve()
		})
	})
	if !t.busy {
		t.serve()
	}
}

func (t *trunk) serve() { t.busy = t.virtual.step(never) }

func (p *pipe) dequeued(bytes int) {
	p.queued -= bytes
	if p.blocked != nil && p.queued < trunkWindow {
		p.from.farm.after(0, p.blocked)
		p.blocked = nil
	}
}

func (f *Farm) crossings() (c shape.Crossings) {
	for _, uplink := range f.uplinks {
		c.IntoRacks += uplink.in.carried
	}
	for i, link := range f.siteLinks[1:] {
		c.AddSite(f.config.Shape.Sites[i+1].Name, link.in.carried, link.out.carried)
	}
	return c
}
