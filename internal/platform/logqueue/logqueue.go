// Package logqueue keeps whoever reads a log from holding up those who write it.
package logqueue

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxBytes of lines wait for a reader that is behind. Later ones are dropped.
	maxBytes = 1 << 20
	// A line with none before it is waited for this long. So a reader that keeps up has it before its writer goes on, or crashes.
	lineTimeout = 50 * time.Millisecond
)

// Queue is a writer of whole lines that never fails, and never waits for longer than a moment.
type Queue struct {
	out       io.Writer
	onDropped func(lines int)

	mu      sync.Mutex
	lines   []line // the first is being written, by a goroutine that exists only while there is one
	bytes   int
	dropped int
}

type line struct {
	text []byte
	done chan struct{}
}

// New returns a queue in front of out. Once out has caught up after lines were lost, it calls onDropped, which may write to the queue.
func New(out io.Writer, onDropped func(lines int)) *Queue {
	return &Queue{out: out, onDropped: onDropped}
}

func (q *Queue) Write(p []byte) (int, error) {
	if first, done := q.add(p); first {
		go q.drain()
		await(done, lineTimeout)
	}
	return len(p), nil
}

func (q *Queue) add(p []byte) (first bool, done chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	first = len(q.lines) == 0
	if !first && q.bytes+len(p) > maxBytes {
		q.dropped++
		return false, nil
	}
	done = make(chan struct{})
	q.lines, q.bytes = append(q.lines, line{bytes.Clone(p), done}), q.bytes+len(p)
	return first, done
}

func (q *Queue) drain() {
	for current, more := q.oldest(); more; {
		_, err := q.out.Write(current.text)
		done := current.done
		var dropped int
		current, more, dropped = q.finish(err == nil)
		close(done)
		if dropped > 0 {
			q.onDropped(dropped)
		}
	}
}

// finish takes the oldest line out. It gives up the count of dropped lines only when there is a reader to tell, and room.
func (q *Queue) finish(written bool) (next line, more bool, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.bytes -= len(q.lines[0].text)
	q.lines[0], q.lines = line{}, q.lines[1:]
	if !written {
		q.dropped++
	}
	if len(q.lines) > 0 {
		return q.lines[0], true, 0
	}
	if written {
		dropped, q.dropped = q.dropped, 0
	}
	return line{}, false, dropped
}

func (q *Queue) oldest() (line, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.lines) == 0 {
		return line{}, false
	}
	return q.lines[0], true
}

// Flush waits until the queue is empty, but no longer than timeout.
func (q *Queue) Flush(timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	for oldest, ok := q.oldest(); ok && await(oldest.done, time.Until(deadline)); {
		oldest, ok = q.oldest()
	}
}

func await(done <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-done:
		return true
	case <-time.After(timeout):
		return false
	}
}
