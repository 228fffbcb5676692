package store

import (
	"context"
	"sync"
)

// rereadBatch pieces fill about a pack. Smaller batches would read many windows twice.
const rereadBatch = 4096

// A backlog has pieces that wait to be read. It is safe for concurrent use.
type backlog struct {
	mu      sync.Mutex
	keys    []key
	batched chan struct{} // has a token once they make a batch
}

func newBacklog() *backlog { return &backlog{batched: make(chan struct{}, 1)} }

func (b *backlog) add(keys []key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.keys = append(b.keys, keys...)
	if len(b.keys) >= rereadBatch && len(b.batched) == 0 {
		b.batched <- struct{}{}
	}
}

// drain passes take each batch, until ctx ends.
func (b *backlog) drain(ctx context.Context, take func([]key)) {
	for {
		select {
		case <-b.batched:
		case <-ctx.Done():
			return
		}
		b.mu.Lock()
		batch := b.keys
		b.keys = nil
		b.mu.Unlock()
		take(batch)
	}
}

// Reread gives the Proof a head start on what FindUnread finds, until ctx ends. No answer waits for it.
// What other origins have read is read too, for the image to be safe, but only when nothing urgent needs the device.
func (l *Lease) Reread(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	later := newBacklog()
	reading.Go(func() { later.drain(ctx, func(batch []key) { l.Proof.readAhead(ctx, batch, demand{}) }) })
	l.unread.drain(ctx, func(batch []key) {
		l.Proof.readAhead(ctx, batch, l.Proof.headStart())
		later.add(batch)
	})
}

// readAhead leaves any failure to the reading that asks for a verdict.
func (p *Proof) readAhead(ctx context.Context, keys []key, d demand) {
	defer p.store.rereader.enrol(p)()
	t := p.store.recent()
	if rows, _, err := p.store.rowsOf(t, len(keys), func(i int) key { return keys[i] }); err == nil {
		_, _ = p.read(ctx, t, rows, d)
	}
}
