package link

import (
	"net"
	"os"
	"slices"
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

// waits notices other traffic on a hidden card by how long the origin's own bytes wait there. Alone, they wait for about uplinkQueue.
// A hidden card of under about 500 Mb/s needs longer for its pieces, so it passes for a shared one.
type waits struct {
	polledAt time.Duration // or when polling began
	since    time.Duration
	byteTime time.Duration // the waits of all bytes since then, added up
	admitted int           // bytes since then
}

// overlong takes the bytes that a poll finds at the card. At the end of a span, it judges their mean wait, which Little's law gives.
func (w *waits) overlong(queued int, now time.Duration) bool {
	w.byteTime += time.Duration(queued) * (now - w.polledAt)
	w.polledAt = now
	if now-w.since < stuckAfter {
		return false
	}
	overlong := w.byteTime > time.Duration(w.admitted)*(uplinkQueue+uplinkPoll)
	*w = waits{since: now, polledAt: now}
	return overlong
}

// networkCard is what the kernel says of one interface.
type networkCard struct {
	sent      func() int64  // the bytes of all programs, on the card itself if this is a VLAN of one
	queueKind func() string // may wait

	askedAt time.Duration
	asking  atomic.Bool
	kind    atomic.Value // queueKind's latest answer
}

// kindsWithClasses sort traffic into queues that may each go at their own speed.
var kindsWithClasses = []string{"cbq", "drr", "ets", "hfsc", "htb", "mqprio", "prio", "qfq", "taprio"}

// divided reports that the card has several queues. A piece that waits in one is not in the way of another.
func (c *networkCard) divided(now time.Duration) bool {
	return slices.Contains(kindsWithClasses, c.latestKind(now))
}

// hidden reports that the interface has no queue, like a bridge or a container's. Pieces then wait at a card whose count cannot be read.
func (c *networkCard) hidden(now time.Duration) bool { return c.latestKind(now) == noQueue }

// latestKind asks the kernel again in the background, once in each cardSpan.
func (c *networkCard) latestKind(now time.Duration) string {
	if c == nil {
		return ""
	}
	if (c.askedAt == 0 || now-c.askedAt >= cardSpan) && c.asking.CompareAndSwap(false, true) {
		c.askedAt = now
		go func() {
			c.kind.Store(c.queueKind())
			c.asking.Store(false)
		}()
	}
	kind, _ := c.kind.Load().(string)
	return kind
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
	kind := func() string {
		if own := queueKind(index); own != noQueue {
			return own
		}
		return queueKind(card.Index)
	}
	return &networkCard{sent: func() int64 { return bytesSent(card.Name) }, queueKind: kind}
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
