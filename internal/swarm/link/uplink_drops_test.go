package link

import (
	"testing"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sendqueue"
)

// droppingCard is a slow card with a short queue. A socket whose packet finds that full tries again a while later, as TCP does.
type droppingCard struct {
	uplink
	now     time.Duration
	perPoll int
	window  int              // how much of one socket's bytes TCP gives it at a time
	waiting []*droppedSocket // once for each packet
	sockets []*droppedSocket
}

const (
	testPacket, cardPackets = 512, 160
	retryTime               = 200 * time.Millisecond
)

type droppedSocket struct {
	sender
	atCard, notSent int
	retryAt         time.Duration
	woken           bool
}

func (c *droppingCard) open(pieces int) {
	s := &droppedSocket{woken: true}
	s.sender = sender{
		queue:   sendqueue.New(false).Open(func() {}),
		backlog: func() (int, int) { return s.atCard, s.atCard + s.notSent },
		unsent:  func() int { return s.notSent },
		wake:    func() { s.woken = true },
	}
	for range pieces {
		s.queue.Push(sendqueue.Item{Ref: piece.Ref{Size: testPiece}, Urgency: piece.Demand})
	}
	c.sockets = append(c.sockets, s)
}

// write lets a socket take the pieces that are due, and gives the card what fits. While it has packets there, their acks drive it on.
func (c *droppingCard) write(s *droppedSocket) {
	for _, more := s.queue.Next(); s.woken && more && c.admits(&s.sender, testPiece, c.now); _, more = s.queue.Next() {
		s.queue.Pop()
		s.endBatch()
		s.notSent += testPiece
		c.transmit(s)
	}
	s.woken = false
	c.transmit(s)
}

func (c *droppingCard) transmit(s *droppedSocket) {
	if s.notSent == 0 || c.now < s.retryAt {
		return
	}
	for ; s.notSent > 0 && s.atCard < c.window && len(c.waiting) < cardPackets; s.notSent -= testPacket {
		s.atCard, c.waiting = s.atCard+testPacket, append(c.waiting, s)
	}
	if s.atCard == 0 {
		s.retryAt = c.now + retryTime
	}
}

// drain runs until every piece has left, and returns the most bytes that were in sockets at once.
func (c *droppingCard) drain() (most int) {
	for inSockets := 1; inSockets > 0 || len(c.held) > 0; c.now += uplinkPoll {
		if len(c.held) > 0 {
			c.poll(c.now)
		}
		inSockets = 0
		for _, s := range c.sockets {
			c.write(s)
			inSockets += s.atCard + s.notSent
		}
		most = max(most, inSockets)
		for range min(c.perPoll/testPacket, len(c.waiting)) {
			c.waiting[0].atCard -= testPacket
			c.waiting = c.waiting[1:]
		}
	}
	return most
}

// N213, N863: what is in a socket can be neither cancelled nor counted in the origin's word of its queue, so hosts asked for it again.
func TestACardThatDropsPacketsDoesNotDrawTheQueueIntoTheSockets(t *testing.T) {
	const links, pieces = 24, 4
	for _, c := range []*droppingCard{{perPoll: 512, window: testPiece}, {perPoll: 1 << 10, window: testPiece}, {perPoll: 1 << 10, window: 8 << 10}} {
		for range links {
			c.open(pieces)
		}
		most, least := c.drain(), time.Duration(links*pieces*testPiece/c.perPoll)*uplinkPoll
		if most > 3*testPiece || c.now > least+least/20 {
			t.Errorf("at %d bytes a poll, up to %d bytes were in sockets, and the card took %v for %v of work", c.perPoll, most, c.now, least)
		}
	}
}

func TestASlowCardThatRunsDryGetsNoLongerQueue(t *testing.T) {
	c := &droppingCard{perPoll: 512, window: testPiece}
	for range 8 {
		c.open(1)
	}
	c.drain()
	for range 4 { // the origin is short of processors, so those whose turn it is have yet to write
		c.poll(c.now)
	}
	if c.limit() != leastUplinkQueue {
		t.Errorf("%d bytes may wait for a card that sends %d in a poll", c.limit(), c.perPoll)
	}
}

// N1100: one caller is behind a slow queue that the kernel does not tell of, so its pieces take 300 ms each. The card itself is quick.
func TestPiecesThatAreOvertakenDoNotMakeACardSeemSlow(t *testing.T) {
	c := &card{perPoll: 64 << 10}
	slow := &sender{unsent: func() int { return 0 }}
	slow.backlog = func() (int, int) {
		if c.now-slow.admittedAt < 300*time.Millisecond {
			return testPiece, testPiece
		}
		return 0, 0
	}
	for range 3 {
		c.admits(slow, testPiece, c.now)
		slow.endBatch()
		c.link(piece.Demand, false, make([]time.Duration, 20)...)
		c.drain()
		for ; slow.passing; c.now += uplinkPoll {
			for _, waiting := range c.waiting {
				*waiting = 0
			}
			c.waiting = nil
			c.measure(c.now)
		}
		if c.patience() != stuckAfter {
			t.Fatalf("the slow caller's next piece may hold the others back for %v", c.patience())
		}
	}
}
