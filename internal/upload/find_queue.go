package upload

import (
	"sync"

	"swarmboot/internal/image/store"
)

const (
	// findsInFlight is above one so that the origins work while an answer travels.
	findsInFlight = 2
	// maxFindBatch keeps a request well under MaxMessage.
	maxFindBatch = 8192
)

// A findQueue joins the questions that come while others are being answered, since a request costs more than its lookups.
type findQueue struct {
	ask   func([]store.Content) []store.Found
	turns chan struct{}

	mu   sync.Mutex
	open *findBatch // waiting for its turn
}

type findBatch struct {
	contents []store.Content
	answer   func() []store.Found
}

func newFindQueue(ask func([]store.Content) []store.Found) *findQueue {
	return &findQueue{ask: ask, turns: make(chan struct{}, findsInFlight)}
}

func (q *findQueue) find(contents []store.Content) []store.Found {
	if len(contents) == 0 {
		return nil
	}
	q.mu.Lock()
	b := q.open
	if b == nil || len(b.contents) >= maxFindBatch {
		b = new(findBatch)
		b.answer = sync.OnceValue(func() []store.Found { return q.send(b) })
		q.open = b
	}
	first := len(b.contents)
	b.contents = append(b.contents, contents...)
	q.mu.Unlock()
	return b.answer()[first:][:len(contents)]
}

func (q *findQueue) send(b *findBatch) []store.Found {
	q.turns <- struct{}{}
	defer func() { <-q.turns }()
	q.mu.Lock()
	if q.open == b {
		q.open = nil
	}
	q.mu.Unlock()
	return q.ask(b.contents)
}
