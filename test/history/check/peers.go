package check

import "slices"

func set(keys []uint64) map[uint64]bool {
	members := make(map[uint64]bool, len(keys))
	for _, key := range keys {
		members[key] = true
	}
	return members
}

// peers checks what hosts advertised and served. Each host's lives are in order.
func (c *checker) peers() {
	bound := set(c.Pieces) // a guest's write may spread once it is part of an image that has a name
	private := set(slices.DeleteFunc(slices.Concat(c.Private, c.Abandoned), func(key uint64) bool { return bound[key] }))
	for key := range set(c.Abandoned) {
		if private[key] {
			c.Judged["pieces of failed commits"]++
		}
	}
	owed := map[string][]uint64{} // by host: advertised, and neither damaged nor evicted since
	for _, l := range c.Lives {
		evicted := set(l.Evicted)
		for _, key := range l.Adverts {
			if private[key] {
				c.violate(PrivateWrites, "%s (%v) advertised a guest's write as %016x", l.Host, l.Span, key)
			}
		}
		madeUp := map[uint64]int{} // the last answer that made up for a stall
		for i, a := range l.Answers {
			if a.Again && !a.Refused && !a.Wrong {
				madeUp[a.Key] = i
			}
		}
		for i, a := range l.Answers {
			if a.Refused && a.Stalled && madeUp[a.Key] > i { // a slow disk's reads are misses, though the piece is there
				c.Judged["pieces refused in a stall, and served after it"]++
				continue
			}
			a.Private = a.Private && (a.Wrong || !bound[a.Key])
			c.answer(l, a, private[a.Key], l.Crowded || evicted[a.Key])
		}
		if l.Tainted {
			owed[l.Host] = nil
		}
		owed[l.Host] = slices.DeleteFunc(append(owed[l.Host], l.Adverts...), func(key uint64) bool { return l.Crowded || evicted[key] })
		if l.PowerLost {
			c.survivors(l, owed[l.Host])
		}
	}
}

func (c *checker) answer(l *Life, a Answer, private, evicted bool) {
	if private {
		c.Judged["requests for guests' writes"]++
	} else if !a.Refused {
		c.Judged["pieces served"]++
	}
	switch {
	case a.Private || private && !a.Refused:
		c.violate(PrivateWrites, "%s (%v) served a guest's write as %016x", l.Host, l.Span, a.Key)
	case a.Wrong && !l.Lying:
		c.violate(HonestAdverts, "%s (%v) served wrong bytes for %016x", l.Host, l.Span, a.Key)
	case a.Wrong:
		c.Judged["lies heard"]++
	case a.Refused && a.Advertised && !evicted:
		c.violate(HonestAdverts, "%s (%v) advertised %016x, and then did not have it", l.Host, l.Span, a.Key)
	}
}

func (c *checker) survivors(l *Life, owed []uint64) {
	searched, found := set(c.Pieces[:l.Searched]), set(l.Survivors)
	for key := range set(owed) {
		if !searched[key] { // such as a prefetch plan's piece, whose name only the origins know
			continue
		}
		if len(l.Evicted) > 0 {
			c.Judged["advertised pieces that met a power loss in a full cache"]++
		}
		c.Judged["advertised pieces that met a power loss"]++
		if !found[key] {
			c.violate(HonestAdverts, "%s (%v) advertised %016x, which its power loss took", l.Host, l.Span, key)
		}
	}
}
