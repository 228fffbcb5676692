package link

import (
	"testing"
	"testing/synctest"
	"time"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/swarm/wire"
)

// origin is the far end of an outbox that gathers.
type origin struct {
	*outbox
	written chan int // how many messages each write had
	asked   byte
}

func newOrigin() *origin {
	o := &origin{outbox: newOutbox(), written: make(chan int, 1)}
	o.batcher = &batcher{send: o.write}
	return o
}

func (o *origin) write() {
	frames, _ := o.take(nil)
	o.written <- len(frames) / wire.HeaderSize
}

func (o *origin) send(kind wire.Kind) piece.Name {
	o.asked++
	if o.put(&wire.Message{Kind: kind, Name: piece.Name{o.asked}}) {
		o.write()
	}
	return piece.Name{o.asked}
}

// fetch asks for a piece that spends so long on the way and at the origin's disk, and returns how long the request was held.
func (o *origin) fetch(onTheWay, atDisk time.Duration) time.Duration {
	start, name := time.Now(), o.send(wire.Ask)
	<-o.written
	held := time.Since(start)
	time.Sleep(onTheWay + atDisk)
	o.received(&wire.Message{Kind: wire.Piece, Name: name, Time: atDisk})
	return held
}

func TestRequestsWaitOnlyWhileTheWayToTheOriginHasAQueue(t *testing.T) {
	const ms, distance = time.Millisecond, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		for _, step := range []struct {
			after                        string
			pause, queued, atDisk, wants time.Duration
		}{
			{"nothing", 0, 0, 0, 0},
			{"an answer from afar", 0, 0, 50 * ms, 0},
			{"a slow disk", 0, 3 * ms, 0, 0},
			{"a short queue", 0, 20 * ms, 0, 0},
			{"a queue", 0, 20 * ms, 0, 10 * ms},
			{"the same queue", 0, 4000 * ms, 0, 10 * ms},
			{"a pause of the origin", 0, 0, 0, longestBatchWait},
			{"the queue's end", 0, 20 * ms, 0, 0},
			{"a queue long ago", time.Second, 0, 0, 0},
		} {
			time.Sleep(step.pause)
			if held := o.fetch(distance+step.queued, step.atDisk); held != step.wants {
				t.Errorf("after %s a request was held for %v, want %v", step.after, held, step.wants)
			}
		}
	})
}

func TestGatheredRequestsLeaveTogetherAndAtOnceWithATimedMessage(t *testing.T) {
	for _, last := range []wire.Kind{wire.Ask, wire.Ping, wire.Got} {
		synctest.Test(t, func(t *testing.T) {
			o := newOrigin()
			o.fetch(time.Millisecond, 0)
			o.fetch(21*time.Millisecond, 0)
			start := time.Now()
			o.send(wire.Ask)
			o.send(wire.Promote)
			o.send(last)
			if n, atOnce := <-o.written, time.Since(start) == 0; n != 3 || atOnce != (last != wire.Ask) {
				t.Errorf("kind %d: %d messages left after %v", last, n, time.Since(start))
			}
		})
	}
}
