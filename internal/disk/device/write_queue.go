package device

import "sync"

// replyBatch is how many bytes may be written before their replies must leave. A larger batch would let a client's queue run dry.
const replyBatch = 32 << 10

// Queueable reports whether r belongs in a WriteQueue. Requests that sync do not, since they can share one sync.
func (r Request) Queueable() bool { return r.Op == Write && !r.FUA }

// WriteQueue does a connection's writes in order on one goroutine, which runs only while there are any. A disk takes one write
// at a time anyway, and a goroutine for each would spend longer waking the next than writing. Its zero value is ready for use.
type WriteQueue struct {
	mu      sync.Mutex
	waiting []queuedWrite
	running bool
}

type queuedWrite struct {
	length uint64
	do     func(mayHoldReply bool)
}

// Add queues a write. If do may hold its reply, another write follows at once, and the replies can leave together.
func (q *WriteQueue) Add(r Request, do func(mayHoldReply bool)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, queuedWrite{r.Length, do})
	if !q.running {
		q.running = true
		go q.run()
	}
}

// Busy reports whether a write is queued or in progress.
func (q *WriteQueue) Busy() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.running
}

func (q *WriteQueue) run() {
	for writes := q.takeAll(); len(writes) > 0; writes = q.takeAll() {
		var unanswered uint64
		for i, write := range writes {
			unanswered += write.length
			hold := i+1 < len(writes) && unanswered+writes[i+1].length <= replyBatch
			write.do(hold)
			if !hold {
				unanswered = 0
			}
		}
	}
}

func (q *WriteQueue) takeAll() (writes []queuedWrite) {
	q.mu.Lock()
	defer q.mu.Unlock()
	writes, q.waiting, q.running = q.waiting, nil, len(q.waiting) > 0
	return writes
}
