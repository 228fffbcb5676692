package vhostuser

import (
	"slices"
	"time"

	"swarmboot/internal/disk/await"
	"swarmboot/internal/disk/device"
	"swarmboot/internal/disk/vhostuser/protocol"
	"swarmboot/internal/platform/goruntime"
	"swarmboot/internal/platform/pressure"
)

const (
	// slowWeight bounds a guest's goroutines to one for so many bytes of its part.
	slowWeight = 4 << 10
	// smallRead is cheaper to answer than to hand to another core, and too short to be worth an interrupt of its own.
	smallRead = 16 << 10
	// After briefRounds through its rings, a guest may keep its worker busy for any time, so the pool must do without that one.
	briefRounds = 2
)

// fastPath is the state of a request that is answered as it is taken. A slow one gets a copy, since the next reuses it.
type fastPath struct {
	current  request
	last     bool             // no other request waits behind it
	borrower *device.Borrower // calls copyLoan
	loanErr  error
}

// interruptIsDue reports whether the current request ends a batch of answers.
func (f *fastPath) interruptIsDue() bool {
	return f.last && !f.current.queue.batch.on || f.current.Length > smallRead
}

// serveRings answers at once the reads whose bytes are at hand. It gives each request that may block a goroutine,
// except one, which it does itself once another worker can take over the rings.
func (c *connection) serveRings(worker *await.Worker) {
	for round := 0; !c.ended() && !c.watched.Swap(true); round++ {
		if round == briefRounds {
			worker.Leave()
		}
		slow := c.takeAll()
		held := c.interruptOrHold()
		c.watched.Store(false) // before the last look, which finds whatever a worker that turned away was kicked for
		more := held || c.askForKicks()
		for _, r := range slow[min(1, len(slow)):] {
			c.handOff(r)
		}
		switch {
		case len(slow) == 0:
		case more || c.session.HasQueuedWrites():
			c.handOff(slow[0])
		default:
			c.performOn(worker, slow[0])
		}
		if !more {
			return
		}
	}
}

func (c *connection) performOn(worker *await.Worker, r *request) {
	worker.Leave()
	done := c.perform(r)
	worker.Return() // before the answer, which brings the next request
	c.finish(r, done)
}

// maySpin reports whether there is a processor to spare for watching the rings.
func maySpin() bool { return goruntime.Dedicated() > 0 && !pressure.Contended() }

// handOff has another goroutine do a request that may block.
func (c *connection) handOff(r *request) {
	if !r.Queueable() {
		c.working.Go(func() { c.finish(r, c.perform(r)) })
		return
	}
	c.working.Add(1)
	r.Staged = true
	var done outcome
	c.session.QueueWrite(device.QueuedWrite{Length: r.Length, Do: func() bool {
		done = c.perform(r)
		if done.buffer != nil { // the batch's next write may need its memory
			done.buffer.Release()
		}
		return done.ok
	}, Reply: func(err error, _ bool) { // a batch may span rings, so each write asks for its interrupt
		defer c.working.Done()
		c.finish(r, outcome{ok: done.ok && err == nil})
	}})
}

// locked runs a step that uses the guest's memory, unless the connection has ended. An error ends it.
func (c *connection) locked(step func() error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended() {
		return
	}
	if err := step(); err != nil {
		c.end(err)
	}
}

// hasPlace reports whether another slow request may start. If not, the rest stay in the guest's memory until one has finished. It needs the lock.
func (c *connection) hasPlace() bool {
	c.crowded = c.slow >= min(c.session.Part()/slowWeight, device.MaxRequests) // any more would only wait for a buffer
	return !c.crowded
}

// anyWaiting reports whether there is a request that can be taken.
func (c *connection) anyWaiting() (found bool) {
	c.locked(func() error {
		for _, q := range c.serving {
			waiting, err := q.ring.Waiting()
			if err != nil || waiting > 0 {
				found = c.hasPlace()
				return err
			}
		}
		return nil
	})
	return found
}

// askForKicks reports whether a request came too early to bring one.
func (c *connection) askForKicks() bool {
	c.locked(func() error {
		for _, q := range c.serving {
			if err := q.ring.AskForKick(); err != nil {
				return err
			}
		}
		return nil
	})
	return c.anyWaiting()
}

// takeAll goes once through what waits in the rings, and returns the requests that it could not answer.
func (c *connection) takeAll() (slow []*request) {
	c.locked(func() error {
		served := 0 // the queues up to the last that got a place
		for i, q := range c.serving {
			waiting, err := q.ring.Waiting()
			if waiting > 1 {
				q.batch.start(time.Now())
			}
			for ; err == nil && waiting > 0 && c.hasPlace(); waiting-- {
				var answered bool
				c.last = waiting == 1
				answered, err = c.take(q)
				if err == nil && !answered {
					slow = append(slow, &request{Request: c.current.Request, chain: c.current.chain.Clone(), queue: q})
					q.slow++
					c.slow++
					served = i + 1
				}
				if err == nil && c.interruptIsDue() {
					err = q.interrupt()
				}
			}
			if err != nil {
				return err
			}
		}
		if c.crowded { // they go last, so that a busy queue starves no other
			c.serving = slices.Concat(c.serving[served:], c.serving[:served])
		}
		return nil
	})
	return slow
}

// interruptOrHold tells the guest of the answers that takeAll left unannounced, and reports whether it held any back for more.
// The rings must then be looked at again without a wait, so it holds none if a request is slow or no processor is spare.
func (c *connection) interruptOrHold() (held bool) {
	c.locked(func() error {
		for _, q := range c.serving {
			switch answers := q.ring.Unannounced(); {
			case answers == 0:
			case c.slow == 0 && maySpin() && q.batch.holds(answers, q.ring.Position(), time.Now()):
				held = true
			default:
				if err := q.interrupt(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return held
}

// take makes the queue's next request the current one, and answers it if that needs no wait.
func (c *connection) take(q *queue) (answered bool, err error) {
	r := &c.current
	r.queue = q
	if err := q.ring.Take(&r.chain); err != nil {
		return false, err
	}
	c.session.CountRequest()
	status, data, err := c.parse(r)
	switch {
	case err != nil:
		return false, err
	case r.Op == 0:
		return true, c.answer(r, status, data)
	case r.Op != device.Read || r.Length > uint64(c.session.Longest()):
		return false, nil
	}
	if code, _ := c.session.Check(r.Request); code != 0 {
		return true, c.answer(r, protocol.StatusError)
	}
	if c.borrower.TryRead(r.Request) {
		return true, c.loanErr
	}
	if r.Length > smallRead && !c.last {
		return false, nil // it may have to be decoded, which other cores can do meanwhile
	}
	buffer := c.session.TryReserve(int(r.Length))
	if buffer == nil {
		return false, nil
	}
	defer buffer.Release()
	if !c.session.TryRead(buffer.Payload(), r.Offset) {
		return false, nil
	}
	return true, c.answer(r, protocol.StatusOK, buffer.Payload())
}

// copyLoan interrupts the guest before the loan ends, so that the disk keeps its books while the guest wakes.
// A front end that makes the interrupt wait keeps one read's pieces in memory meanwhile, and holds no lock but its own.
func (c *connection) copyLoan(parts [][]byte, _ bool) {
	c.loanErr = c.answer(&c.current, protocol.StatusOK, parts...)
	if c.loanErr == nil && c.interruptIsDue() {
		c.loanErr = c.current.queue.interrupt()
	}
}
