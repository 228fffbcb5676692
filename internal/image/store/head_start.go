package store

import (
	"context"
	"slices"
	"sync"
)

const (
	// A stretch is so many pieces that were found one after another. They fill about a pack, and fewer would read many windows twice.
	stretchPieces = 4096
	// stretchesAtOnce keep the device busy while one ends and the next is looked up.
	stretchesAtOnce = 2
)

// A backlog has pieces that wait to be read. It is safe for concurrent use.
type backlog struct {
	mu        sync.Mutex
	filling   []key
	stretches []stretch     // the oldest first
	filled    int           // stretches so far
	waiting   chan struct{} // has a token if there are some
}

type stretch struct {
	number int
	keys   []key
}

func newBacklog() *backlog { return &backlog{waiting: make(chan struct{}, 1)} }

func (b *backlog) add(keys []key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.filling = append(b.filling, keys...)
	for ; len(b.filling) >= stretchPieces; b.filled++ {
		b.stretches, b.filling = append(b.stretches, stretch{b.filled, b.filling[:stretchPieces]}), b.filling[stretchPieces:]
	}
	b.signal()
}

// signal needs mu.
func (b *backlog) signal() {
	if len(b.stretches) > 0 && len(b.waiting) == 0 {
		b.waiting <- struct{}{}
	}
}

// take returns what a seat should read next. One that is alone takes everything.
//
// Origins are asked the same questions, so their stretches are nearly the same, and each is a few long runs in anyone's packs.
// They are dealt in turn. A seat that has read its own takes the newest of the others', which their owners would come to last.
// Meeting in the packs would not do for so few pieces, since each origin has spread them over its open packs in its own way.
func (b *backlog) take(seat Seat) (keys []key) {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.signal()
	if seat.Among <= 1 || len(b.stretches) == 0 {
		for _, s := range b.stretches {
			keys = append(keys, s.keys...)
		}
		b.stretches = nil
		return keys
	}
	at := slices.IndexFunc(b.stretches, func(s stretch) bool { return s.number%seat.Among == seat.Number })
	if at < 0 {
		at = len(b.stretches) - 1
	}
	keys = b.stretches[at].keys
	b.stretches = slices.Delete(b.stretches, at, at+1)
	return keys
}

// drain calls read whenever there is something to take, until ctx ends.
func (b *backlog) drain(ctx context.Context, read func()) {
	for {
		select {
		case <-b.waiting:
			read()
		case <-ctx.Done():
			return
		}
	}
}

// Reread gives the Proof a head start on what FindUnread finds, until ctx ends. No answer waits for it.
// What other origins have read is read too, for the image to be safe, but only when nothing urgent needs the device.
func (l *Lease) Reread(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	later := newBacklog()
	for range stretchesAtOnce {
		reading.Go(func() {
			l.unread.drain(ctx, func() {
				seat, d := l.Proof.headStart()
				keys := l.unread.take(seat)
				l.Proof.readAhead(ctx, keys, d)
				later.add(keys)
			})
		})
	}
	later.drain(ctx, func() { l.Proof.readAhead(ctx, later.take(Seat{}), demand{}) })
}

// readAhead leaves any failure to the reading that asks for a verdict.
func (p *Proof) readAhead(ctx context.Context, keys []key, d demand) {
	defer p.store.rereader.enrol(p)()
	t := p.store.recent()
	if rows, _, err := p.store.rowsOf(t, len(keys), func(i int) key { return keys[i] }); err == nil {
		_, _ = p.read(ctx, t, rows, d)
	}
}
