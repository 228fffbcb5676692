package sim

import (
	"container/heap"
	"math"
	"time"
)

const never = time.Duration(math.MaxInt64)

// clock runs events in order of time, and of scheduling among equals.
type clock struct {
	now    time.Duration
	serial uint64
	events events
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

func (c *clock) at(when time.Duration, run func()) {
	c.serial++
	c.events = append(c.events, event{max(when, c.now), c.serial, run})
	heap.Fix(&c.events, len(c.events)-1)
}

func (c *clock) after(delay time.Duration, run func()) { c.at(c.now+delay, run) }

// step runs the next event, unless there is none by the limit.
func (c *clock) step(limit time.Duration) bool {
	if len(c.events) == 0 || c.events[0].at > limit {
		return false
	}
	next := c.events[0]
	heap.Pop(&c.events)
	c.now = next.at
	next.run()
	return true
}

// events is a heap. The clock appends and reads directly, which saves boxing each event.
type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := len(*e) - 1
	(*e)[last], *e = event{}, (*e)[:last]
	return nil
}

// resource serves one thing at a time, in order of arrival.
type resource struct{ freeAt time.Duration }

// use returns when a job that arrives now is done.
func (r *resource) use(now, work time.Duration) time.Duration {
	r.freeAt = max(r.freeAt, now) + work
	return r.freeAt
}
