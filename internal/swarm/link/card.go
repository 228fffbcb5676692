package link

import (
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// cardSpan is how often the card's count is read. It holds a few pieces even on a slow link.
	cardSpan = 250 * time.Millisecond
	// Headers and the origin's other messages add under a quarter to its pieces, and cardSlack in a burst.
	cardSlack = 256 << 10
	// sharedTime outlasts another program's pause.
	sharedTime = 4 * cardSpan
)

// rivals notices other traffic on a network card. Its queue is then not the uplink's to keep short, and
// holding pieces back would only hand the link to the others.
type rivals struct {
	since       time.Duration // 0 until the count has been read
	sent        int64         // the card's count then
	own         int64         // the bytes let through since, or that had not left by then
	sharedUntil time.Duration
}

// shared takes the size of a piece that is let through, and reports whether others have lately sent much on its card.
func (r *rivals) shared(card *networkCard, size int, now time.Duration) bool {
	if card != nil && now-r.since >= cardSpan {
		sent := card.sent()
		left, waiting := sent-r.sent, int64(0)
		if r.since != 0 && now-r.since < sharedTime {
			waiting = max(r.own-left, 0)
			if left > r.own+r.own/4+cardSlack {
				r.sharedUntil = now + sharedTime
			}
		}
		r.since, r.sent, r.own = now, sent, waiting
	}
	r.own += int64(size)
	return now < r.sharedUntil
}

// networkCard is what the kernel says of one interface.
type networkCard struct {
	sent       func() int64 // the bytes of all programs, on the card itself if this is a VLAN of one
	hasClasses func() bool  // may wait

	askedAt          time.Duration
	asking, withMany atomic.Bool
}

// divided reports that the card had several queues when the kernel was last asked. A piece that waits in one is not in the way of another.
func (c *networkCard) divided(now time.Duration) bool {
	if c == nil {
		return false
	}
	if (c.askedAt == 0 || now-c.askedAt >= cardSpan) && c.asking.CompareAndSwap(false, true) {
		c.askedAt = now
		go func() {
			c.withMany.Store(c.hasClasses())
			c.asking.Store(false)
		}()
	}
	return c.withMany.Load()
}

// findCard takes an interface's index. It returns nil for the loopback, and if there is no such interface.
func findCard(index int) *networkCard {
	card, err := net.InterfaceByIndex(index)
	if err != nil || card.Flags&net.FlagLoopback != 0 {
		return nil
	}
	if below, err := net.InterfaceByIndex(lowest(index)); err == nil {
		card = below
	}
	return &networkCard{sent: func() int64 { return bytesSent(card.Name) }, hasClasses: func() bool { return hasClasses(index) }}
}

// bytesSent returns 0 if the kernel does not say.
func bytesSent(card string) int64 {
	table, _ := os.ReadFile("/proc/self/net/dev")
	return sentColumn(string(table), card)
}

func sentColumn(table, card string) (sent int64) {
	const column = 8
	for line := range strings.Lines(table) {
		name, rest, _ := strings.Cut(line, ":")
		if counts := strings.Fields(rest); strings.TrimSpace(name) == card && len(counts) > column {
			sent, _ = strconv.ParseInt(counts[column], 10, 64)
		}
	}
	return sent
}
