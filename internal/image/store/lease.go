package store

import (
	"context"
	"sync"

	"swarmboot/internal/image/index"
	"swarmboot/internal/image/piece"
)

// A Lease lets a publish rely on stored pieces while this Store is collected. It is safe for concurrent use.
//
// A collection spares all that an open lease has been asked about, and a lease answers nothing during one.
// Another process cannot see a lease, so a publisher with a Store of its own needs a KeepingFinder.
type Lease struct {
	// Proof began with the lease, and does not read again what Find has read.
	Proof *Proof

	store  *Store
	finder *Finder  // guarded by store.collecting
	unread *backlog // what FindUnread has counted as held, for Reread
	leave  func()   // ends the Proof's share in others' readings

	mu     sync.Mutex
	pieces map[key]struct{}
	images []piece.Name
}

// NewLease waits for any collection to end, and deletes what killed writers left behind.
func (s *Store) NewLease(ctx context.Context) (*Lease, error) {
	finder, err := s.NewFinder(ctx)
	if err != nil {
		return nil, err
	}
	defer finder.Close()
	l := &Lease{Proof: finder.proof, store: s, finder: finder, pieces: map[key]struct{}{}, unread: newBacklog(), leave: s.rereader.enrol(finder.proof)}
	s.leases.Store(l, nil)
	return l, nil
}

// Close leaves the pieces to the next collection.
func (l *Lease) Close() {
	l.store.leases.Delete(l)
	l.leave()
}

// Find is a Finder's. The pieces that are held stay.
func (l *Lease) Find(contents ...Content) []Found { return l.find(contents, false) }

// FindUnread is Find without the reading, as far as the packs have sums. A piece that it counts as held had the content
// when it was written. It may have rotted since, which the Proof would show.
func (l *Lease) FindUnread(contents ...Content) []Found { return l.find(contents, true) }

func (l *Lease) find(contents []Content, byAttestation bool) []Found {
	l.store.collecting.RLock()
	defer l.store.collecting.RUnlock()
	finds := l.finder.find(contents, byAttestation)
	l.mu.Lock()
	defer l.mu.Unlock()
	var unread []key
	for _, found := range finds {
		if found.Held {
			l.pieces[keyOf(found.Ref.Name)] = struct{}{}
		}
		if found.Held && byAttestation {
			unread = append(unread, keyOf(found.Ref.Name))
		}
	}
	l.unread.add(unread)
	return finds
}

// Lacks is a Store's. The pieces stay, also those that are added later.
func (l *Lease) Lacks(ctx context.Context, refs []piece.Ref) ([]bool, error) {
	l.store.collecting.RLock()
	defer l.store.collecting.RUnlock()
	l.mu.Lock()
	for _, ref := range refs {
		l.pieces[keyOf(ref.Name)] = struct{}{}
	}
	l.mu.Unlock()
	return l.store.Lacks(ctx, refs)
}

// Keep makes all that the store has of an image stay.
func (l *Lease) Keep(digest piece.Name) {
	l.store.collecting.RLock()
	defer l.store.collecting.RUnlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.images = append(l.images, digest)
}

// pauseLeases keeps them from answering until resume, which shows them where the pieces have moved.
func (s *Store) pauseLeases() (resume func()) {
	s.collecting.Lock()
	return func() {
		defer s.collecting.Unlock()
		t, err := s.refresh()
		if err != nil {
			return // an old table only finds less
		}
		for l := range s.leases.Range {
			l.(*Lease).finder = s.finderOf(t)
		}
	}
}

// markLeased notes the pieces that publishes rely on.
func (c *collection) markLeased(ctx context.Context) error {
	mark := func(k key) {
		if i, present := c.table.entries.index(k); present {
			c.leased[i] = true
		}
	}
	markImage := func(digest piece.Name) { // one whose index is damaged cannot be bound
		_ = c.walk(ctx, digest, index.AnySize, func(ref piece.Ref, _ bool) { mark(keyOf(ref.Name)) })
	}
	for open := range c.leases.Range {
		l := open.(*Lease)
		l.mu.Lock()
		for k := range l.pieces {
			mark(k)
		}
		images := l.images
		l.mu.Unlock()
		for _, digest := range images {
			markImage(digest)
		}
	}
	return c.readKeepFiles(mark, markImage)
}
