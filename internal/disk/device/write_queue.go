package device

import (
	"sync"
	"time"
)

// batchBytes bounds the writes that are acknowledged together. A larger batch would let a client's queue run dry.
const batchBytes = 32 << 10

// Batcher is a Disk on which several writes can share the cost of being acknowledged.
type Batcher interface {
	// StageAt is WriteAt, except that the client must not hear of its success until a later Acknowledge has succeeded.
	StageAt(p []byte, off int64) error
	Acknowledge() error
}

// Queueable reports whether r can be given to QueueWrite. Requests that sync cannot, since those that run at once share one sync.
func (r Request) Queueable() bool { return r.Op == Write && !r.FUA }

// QueuedWrite is a front end's part in a write that waits its turn.
type QueuedWrite struct {
	Length uint64
	// Do passes the write to Session.Do, as Staged, and reports whether that succeeded.
	Do func() (staged bool)
	// Reply answers it, with a failure if Do had one or the write could not be acknowledged. After the batch's last, the replies must leave.
	// It must not wait for the client to take them.
	Reply func(unacknowledged error, last bool)

	queued time.Duration
}

// writeQueue does a session's writes in order on one goroutine, which runs only while there are any. A disk takes one write
// at a time anyway, and a goroutine for each would spend longer waking the next than writing.
type writeQueue struct {
	mu      sync.Mutex
	waiting []QueuedWrite
	running bool
}

// QueueWrite never blocks.
func (s *Session) QueueWrite(write QueuedWrite) {
	write.queued = s.now()
	q := &s.writes
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, write)
	if !q.running {
		q.running = true
		go s.doQueuedWrites()
	}
}

// HasQueuedWrites reports whether any is waiting or in progress.
func (s *Session) HasQueuedWrites() bool {
	s.writes.mu.Lock()
	defer s.writes.mu.Unlock()
	return s.writes.running
}

func (s *Session) doQueuedWrites() {
	for batch := s.writes.nextBatch(); len(batch) > 0; batch = s.writes.nextBatch() {
		s.doBatch(batch)
		clear(batch)
	}
}

// doBatch asks for an acknowledgement once for each staged write, until one succeeds and so covers the rest.
// The disk thus sees exactly one failure for each write that fails.
func (s *Session) doBatch(batch []QueuedWrite) {
	staged := make([]bool, len(batch))
	for i, write := range batch {
		staged[i] = write.Do()
	}
	s.config.OnTurn(s.now() - batch[0].queued)
	disk, due := s.config.Disk.(Batcher)
	for i, write := range batch {
		var err error
		if due && staged[i] {
			err = s.noteFailure(Request{Op: Write, Length: write.Length}, s.AwaitDescriptors(disk.Acknowledge))
			due = err != nil
		}
		write.Reply(err, i == len(batch)-1)
	}
}

func (q *writeQueue) nextBatch() (batch []QueuedWrite) {
	q.mu.Lock()
	defer q.mu.Unlock()
	count, bytes := 0, uint64(0)
	for count < len(q.waiting) && (count == 0 || bytes+q.waiting[count].Length <= batchBytes) {
		bytes += q.waiting[count].Length
		count++
	}
	batch, q.waiting, q.running = q.waiting[:count], q.waiting[count:], count > 0
	return batch
}
