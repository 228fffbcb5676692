package link

import (
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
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
	card        *networkCard // as of since
	since       time.Duration
	sent        int64 // the card's count then
	own         int64 // the bytes let through since, or that had not left by then
	sharedUntil time.Duration
}

// shared takes the size of a piece that is let through, and reports whether others have lately sent much on its card.
func (r *rivals) shared(card *networkCard, size int, now time.Duration) bool {
	if card != nil && now-r.since >= cardSpan {
		sent := card.sent()
		left, waiting := sent-r.sent, int64(0)
		if card == r.card && now-r.since < sharedTime {
			waiting = max(r.own-left, 0)
			if left > r.own+r.own/4+cardSlack {
				r.sharedUntil = now + sharedTime
			}
		}
		r.card, r.since, r.sent, r.own = card, now, sent, waiting
	}
	r.own += int64(size)
	return now < r.sharedUntil
}

// networkCard counts the bytes that all programs have sent on one interface.
type networkCard struct{ sent func() int64 }

// cards finds the interface that has a local address, once for each.
type cards struct{ byIP sync.Map }

// of returns nil for the loopback, and if the interface cannot be found.
func (c *cards) of(local net.Addr) *networkCard {
	addr, ok := local.(*net.TCPAddr)
	if !ok || addr.IP.IsLoopback() {
		return nil
	}
	card, known := c.byIP.Load(addr.IP.String())
	if !known {
		card, _ = c.byIP.LoadOrStore(addr.IP.String(), findCard(addr.IP))
	}
	return card.(*networkCard)
}

func findCard(ip net.IP) *networkCard {
	all, _ := net.Interfaces()
	for _, card := range all {
		addrs, _ := card.Addrs()
		for _, addr := range addrs {
			if own, ok := addr.(*net.IPNet); ok && own.IP.Equal(ip) {
				return &networkCard{sent: func() int64 { return bytesSent(card.Name) }}
			}
		}
	}
	return nil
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
