package link

import (
	"fmt"
	"sync"
	"time"

	"swarmboot/internal/swarm/wire"
)

// maxOutbox bounds the small messages waiting for one link. Past it, the link is closed.
// That is several times the inventory that a new subscriber is sent at once.
const maxOutbox = 2 << 20

// outbox holds encoded small messages until they are written, and knows who must write next.
type outbox struct {
	mu       sync.Mutex // guards all but ready
	bytes    []byte
	overflow bool
	held     bool          // the link's reader is at work, and will write when it has done
	due      bool          // it has something to write
	ready    chan struct{} // holds a token while the writer has something to look at
	batcher  *batcher      // nil unless the link leads to an origin
}

func newOutbox() *outbox { return &outbox{ready: make(chan struct{}, 1)} }

// put reports whether the message is due now. Then somebody must be woken to write it.
func (o *outbox) put(m *wire.Message) (due bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.overflow = o.overflow || len(o.bytes) > maxOutbox
	if !o.overflow {
		o.bytes = wire.Append(o.bytes, m)
	}
	return o.batcher == nil || !o.batcher.holds(m, time.Now())
}

// received takes each message that arrives on a caller's link.
func (o *outbox) received(m *wire.Message) {
	if o.batcher != nil {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.batcher.received(m, time.Now())
	}
}

// wake has the reader write if it is at work, and otherwise the writer.
func (o *outbox) wake() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.due = o.held
	if !o.held {
		o.wakeWriter()
	}
}

func (o *outbox) wakeWriter() {
	select {
	case o.ready <- struct{}{}:
	default:
	}
}

// hold says whether the reader is now at work, and reports whether it has been given something to write.
func (o *outbox) hold(held bool) (due bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	due, o.held, o.due = o.due, held, false
	return due
}

// take appends the waiting messages to buf.
func (o *outbox) take(buf []byte) ([]byte, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.overflow {
		return buf, fmt.Errorf("the other end has left over %d bytes unread", maxOutbox)
	}
	if o.batcher != nil {
		o.batcher.sent(time.Now())
	}
	buf, o.bytes = append(buf, o.bytes...), o.bytes[:0]
	return buf, nil
}
