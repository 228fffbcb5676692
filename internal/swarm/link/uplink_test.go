package link

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/sendqueue"
)

const testPiece = 64 << 10

// card is a network card in front of an uplink, which sends so many bytes between two polls.
type card struct {
	uplink
	now                time.Duration
	perPoll            int
	others, othersKeep int    // the bytes that another program has at the card, and tops that up to
	waiting            []*int // a sender's count of bytes at the card, once for each KiB of them
	woken              []func()
	sent               []time.Duration // when each piece that was sent had been asked for
	longest            int             // the most bytes that waited
}

// link adds a caller that has asked for a piece at each of the times. What a stuck one is sent never leaves its socket.
func (c *card) link(urgency piece.Urgency, stuck bool, asked ...time.Duration) {
	var atCard, inSocket int
	s := &sender{queue: sendqueue.New(false).Open(func() {}), backlog: func() (int, int) { return atCard, inSocket }, unsent: func() int { return inSocket }}
	for _, at := range asked {
		s.queue.Push(sendqueue.Item{Ref: piece.Ref{Size: testPiece}, Urgency: urgency, Asked: at})
	}
	write := func() {
		for _, more := s.queue.Next(); more && c.admits(s, testPiece, c.now); _, more = s.queue.Next() {
			item, _ := s.queue.Pop()
			c.sent = append(c.sent, item.Asked)
			s.endBatch()
			if stuck {
				inSocket += testPiece
			} else {
				atCard, c.waiting = atCard+testPiece, append(c.waiting, slices.Repeat([]*int{&atCard}, testPiece>>10)...)
			}
		}
		c.longest = max(c.longest, len(c.waiting)<<10)
	}
	s.wake = func() { c.woken = append(c.woken, write) }
	write()
}

// drain runs until no sender is held.
func (c *card) drain() {
	for len(c.held) > 0 {
		c.now += uplinkPoll
		for range min(c.perPoll>>10, len(c.waiting)) {
			*c.waiting[0] -= 1 << 10
			c.waiting = c.waiting[1:]
		}
		for ; c.others < c.othersKeep; c.others += 1 << 10 {
			c.waiting = append(c.waiting, &c.others)
		}
		c.poll(c.now)
		for _, write := range c.woken {
			write()
		}
		c.woken = nil
	}
}

func TestAFullUplinkServesTheOldestDemandFirstAndQueuesLittle(t *testing.T) {
	c := &card{perPoll: 4 << 10}
	c.link(piece.Demand, false, 1, 5, 6, 7)
	c.link(piece.Bulk, false, 0)
	c.link(piece.Demand, false, 4, 8)
	c.link(piece.Demand, false, 2, 3)
	c.drain()
	if want := []time.Duration{1, 2, 3, 4, 5, 6, 7, 8, 0}; !slices.Equal(c.sent, want) || c.longest > 2*testPiece {
		t.Errorf("pieces left in the order %d, and up to %d bytes waited; want %d, and two pieces", c.sent, c.longest, want)
	}
}

func TestCallersThatTakeNothingHoldNobodyBack(t *testing.T) {
	c := &card{}
	for range 40 {
		c.link(piece.Demand, true, 1, 2, 3, 4)
	}
	c.link(piece.Demand, false, 5)
	if len(c.sent) != 161 {
		t.Errorf("%d pieces were sent at once, want all 161", len(c.sent))
	}
}

// The card needs 50 ms for these 64 MiB.
func TestAQuickUplinkIsSoonKeptBusy(t *testing.T) {
	c := &card{perPoll: 1280 << 10}
	for range 16 {
		c.link(piece.Demand, false, make([]time.Duration, 64)...)
	}
	if c.drain(); len(c.sent) != 1024 || c.now > 60*time.Millisecond {
		t.Errorf("%d pieces were sent in %v, want 1024 in 60 ms", len(c.sent), c.now)
	}
}

// The kernel charges a socket for what waits for its host's address just as for what waits for the card, and gives up after 3 s.
func TestAHostThatCannotBeResolvedHoldsNobodyBackForLong(t *testing.T) {
	c := &card{perPoll: 1 << 20}
	gone := &sender{unsent: func() int { return 0 }, backlog: func() (int, int) {
		if c.now < 3*time.Second {
			return testPiece, testPiece
		}
		return 0, testPiece
	}}
	c.admits(gone, testPiece, c.now)
	gone.endBatch()
	c.link(piece.Demand, false, 1, 2, 3, 4)
	if c.drain(); len(c.sent) != 4 || c.now > 120*time.Millisecond {
		t.Errorf("%d pieces were sent in %v, want 4 in 120 ms", len(c.sent), c.now)
	}
}

func TestAnUplinkHoldsNothingBackWhileOthersSendOnItsCard(t *testing.T) {
	const perPoll, pieces = 4 << 10, 200
	for others, wantHeld := range map[int64]bool{0: true, perPoll: false} {
		c := &card{perPoll: perPoll}
		c.card = &networkCard{sent: func() int64 { return (perPoll + others) * int64(c.now/uplinkPoll) }, queueKind: func() string { return "mq" }}
		c.link(piece.Demand, false, make([]time.Duration, pieces)...)
		c.drain()
		if held := c.longest <= 3*testPiece; held != wantHeld || len(c.sent) != pieces {
			t.Errorf("beside %d bytes a poll from others, %d pieces were sent, and up to %d bytes waited", others, len(c.sent), c.longest)
		}
	}
}

func TestAnUplinkHoldsNothingBackWhileItsCardHasSeveralQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieces = 20
		c := &card{perPoll: 4 << 10}
		c.card = &networkCard{sent: func() int64 { return 0 }}
		for _, divided := range []bool{false, true, false} {
			c.card.queueKind = func() string { return map[bool]string{false: "mq", true: "htb"}[divided] }
			c.now += cardSpan
			for _, count := range []int{1, 1, pieces} { // to ask the kernel, to take its answer in, and to use it
				c.longest = 0
				c.link(piece.Demand, false, make([]time.Duration, count)...)
				c.drain()
				synctest.Wait()
				for _, waiting := range c.waiting {
					*waiting = 0
				}
				c.waiting = nil
			}
			if held := c.longest < pieces*testPiece; held == divided {
				t.Errorf("with several queues: %v, up to %d bytes waited", divided, c.longest)
			}
		}
	})
}

// The card has 1 Gb/s. Another program keeps 15 ms of its own bytes waiting there, which the origin's interface does not count.
func TestAnUplinkBehindABridgeFindsOthersByItsOwnWait(t *testing.T) {
	const perPoll, pieces = 128 << 10, 1000
	for othersKeep, wantHeld := range map[int]bool{0: true, 15 * perPoll: false} {
		synctest.Test(t, func(t *testing.T) {
			c := &card{perPoll: perPoll, othersKeep: othersKeep}
			c.card = &networkCard{sent: func() int64 { return 0 }, queueKind: func() string { return noQueue }}
			c.card.hidden(c.now)
			synctest.Wait()
			c.link(piece.Demand, false, make([]time.Duration, pieces)...)
			c.drain()
			if held := c.longest < pieces*testPiece/4; held != wantHeld || len(c.sent) != pieces {
				t.Errorf("behind %d bytes of others, %d pieces were sent, and up to %d bytes waited", othersKeep, len(c.sent), c.longest)
			}
		})
	}
}

func TestAnUplinkIsBackloggedUntilItsLastPieceHasLeftTheCard(t *testing.T) {
	c := &card{perPoll: 4 << 10}
	c.link(piece.Demand, false, 1, 2)
	c.drain()
	if !c.backlogged(c.now) {
		t.Error("a piece at the card is no backlog")
	}
	*c.waiting[0] = 0
	if c.backlogged(c.now) {
		t.Error("an idle card has a backlog")
	}
}

func TestDemandBehindAFullSocketIsABacklogUntilThatIsStuck(t *testing.T) {
	var u uplink
	s := &sender{queue: sendqueue.New(false).Open(func() {}), backlog: func() (int, int) { return 0, testPiece }}
	u.admits(s, testPiece, 0)
	s.queue.Push(sendqueue.Item{Urgency: piece.Demand})
	if soon, later := u.backlogged(stuckAfter), u.backlogged(time.Second); !soon || later {
		t.Errorf("it is a backlog at first: %v, and after a second: %v", soon, later)
	}
}

func TestPrefetchFromTheDiskDoesNotPutALinksDemandLast(t *testing.T) {
	c := &card{perPoll: 4 << 10}
	c.link(piece.Demand, false, slices.Repeat([]time.Duration{time.Second}, 50)...)
	cold := &sender{queue: sendqueue.New(false).Open(func() {}), backlog: func() (int, int) { return 0, 0 }}
	ahead := sendqueue.Item{Ref: piece.Ref{Size: testPiece}, Urgency: piece.Demand + 1}
	cold.queue.Park(ahead)
	cold.queue.Unpark(ahead)
	cold.queue.Push(sendqueue.Item{Ref: piece.Ref{Size: testPiece}, Urgency: piece.Demand})
	before := -1
	cold.wake = func() { before = len(c.sent) }
	c.admits(cold, testPiece, c.now)
	if c.drain(); before < 0 || before > 3 {
		t.Errorf("the oldest demand waited for %d later pieces", before)
	}
}

type coldStore struct{ Store }

func (coldStore) Get(piece.Name, []byte) ([]byte, bool) { return nil, false }

func TestAPieceThatGoesToTheDiskIsNotCountedAsSent(t *testing.T) {
	s := NewServer(true, coldStore{}, nil, nil)
	c := &Client{server: s, ctx: t.Context(), queue: s.queue.Open("", func() {}), uplink: &uplink{}}
	c.sender = sender{queue: c.queue}
	c.queue.Push(sendqueue.Item{Ref: piece.Ref{Size: testPiece}, Urgency: piece.Demand})
	item, _ := c.pop(false)
	c.load(item)
	s.locked(func() {
		if own := c.uplink.rivals.own; own != 0 {
			t.Errorf("%d bytes of other programs' traffic would pass for the origin's", own)
		}
	})
}

// N863: an origin tells its callers of the demand that waits for its card. Prefetch, which demand overtakes, is no part of that.
func TestAnUplinkKnowsHowLongDemandWaits(t *testing.T) {
	const pieces, perPoll = 400, 128 << 10
	for urgency, want := range map[piece.Urgency]time.Duration{piece.Demand: 2 * pieces * testPiece / perPoll * uplinkPoll, piece.Bulk: 0} {
		c := &card{perPoll: perPoll}
		c.link(piece.Demand, false, make([]time.Duration, 2*pieces)...)
		if c.drain(); c.wait() != 0 {
			t.Errorf("with nothing held, the wait is %v", c.wait())
		}
		c.link(urgency, false, make([]time.Duration, pieces)...)
		c.link(urgency, false, make([]time.Duration, pieces)...)
		if got := c.wait(); got < want*3/4 || got > want*5/4 {
			t.Errorf("at urgency %d, the wait is %v, and not about %v", urgency, got, want)
		}
	}
}
