package vhostuser

import "time"

const (
	// fullBatch answers share an interrupt. A guest needs as many requests in flight, which no boot keeps up for long.
	fullBatch = 8
	// longestGap is over twice what an emulated guest needs between two requests.
	longestGap = 250 * time.Microsecond
	// quickBatch is a quarter of the time in which an emulated guest fills one. A guest that is quicker has cheap interrupts,
	// so one gap in which it waits would cost it more than many batches save.
	quickBatch = 150 * time.Microsecond
	// missCost is how many full batches make up for one that the guest waited for. An emulated guest's timer spoils one in six.
	missCost = 2
	// firstCredit allows for two misses. maxCredit rides out a run of them, and costs a guest that has changed its ways 8 ms.
	firstCredit, maxCredit = 2 * missCost, 32 * missCost
	// rest leaves a guest whose batches never fill waiting for under a hundredth of its time.
	rest = 1000 * longestGap
)

// batcher holds a queue's interrupt back while the guest goes on sending small reads without it. The node answers faster than a guest
// can send, so each read would otherwise cost a kick and an interrupt. A guest that sends one request at a time never starts it.
// journal/vhost-user.md has the figures.
type batcher struct {
	on       bool
	credit   int
	position uint16    // of the ring, when it last moved
	until    time.Time // the end of the gap, or if it is off, of the rest
	filled   time.Time // the last full batch
}

// start is for a guest that has been seen with several requests in flight.
func (b *batcher) start(now time.Time) {
	if !b.on && now.After(b.until) {
		b.on, b.credit = true, firstCredit
	}
}

func (b *batcher) stop(now time.Time) { b.on, b.until = false, now.Add(rest) }

// holds reports whether so many answers should wait for more, with the ring at a position.
func (b *batcher) holds(answers int, position uint16, now time.Time) bool {
	switch {
	case !b.on:
	case answers >= fullBatch && now.Sub(b.filled) < quickBatch:
		b.stop(now)
	case answers >= fullBatch:
		b.credit, b.filled = min(b.credit+1, maxCredit), now
	case position != b.position:
		b.position, b.until = position, now.Add(longestGap)
		return true
	case now.Before(b.until):
		return true
	case b.credit < missCost:
		b.stop(now)
	default:
		b.credit -= missCost
	}
	return false
}
