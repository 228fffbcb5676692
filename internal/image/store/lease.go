package store

import (
	"context"
	"sync"

	"swarmboot/internal/image/piece"
)

// A Lease lets a publish rely on stored pieces while this Store is collected. It is safe for concurrent use.
//
// A collection spares all that an open lease has been asked about, and a lease answers nothing while one deletes.
// Another process cannot see a lease, so a publisher with a Store of its own needs a KeepingFinder.
type Lease struct {
	// Proof began with the lease, and does not read again what Find has read.
	Proof *Proof

	store  *Store
	finder *Finder  // guarded by store.collecting
	unread *backlog // what FindUnread has counted as held, for Reread
	leave  func()   // ends the Proof's share in others' readings

	mu     sync.Mutex
	pieces [][]key // for each answer; only appended to
	images []piece.Name
}

// NewLease waits for any deletion to end, and deletes what killed writers left behind.
func (s *Store) NewLease(ctx context.Context) (*Lease, error) {
	finder, err := s.NewFinder(ctx)
	if err != nil {
		return nil, err
	}
	defer finder.Close()
	l := &Lease{Proof: finder.proof, store: s, finder: finder, unread: newBacklog(), leave: s.rereader.enrol(finder.proof)}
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
	finds := l.finder.find(contents, byAttestation, nil)
	held := make([]key, 0, len(finds))
	for _, found := range finds {
		if found.Held {
			held = append(held, keyOf(found.Ref.Name))
		}
	}
	l.relyOn(held)
	if byAttestation {
		l.unread.add(held)
	}
	return finds
}

func (l *Lease) relyOn(pieces []key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(pieces) > 0 {
		l.pieces = append(l.pieces, pieces)
	}
}

// Lacks is a Store's. The pieces stay, also those that are added later.
func (l *Lease) Lacks(ctx context.Context, refs []piece.Ref) ([]bool, error) {
	l.store.collecting.RLock()
	defer l.store.collecting.RUnlock()
	l.relyOn(keysOf(refs))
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

// A reliance is what the publishes under way count on.
type reliance struct {
	pieces [][]key
	images []piece.Name
}

// reliances leaves out as many of each lease's answers as seen says, and counts the rest there.
func (s *Store) reliances(seen map[*Lease]int) (all reliance, _ error) {
	for open := range s.leases.Range {
		l := open.(*Lease)
		l.mu.Lock()
		all.pieces, all.images, seen[l] = append(all.pieces, l.pieces[seen[l]:]...), append(all.images, l.images...), len(l.pieces)
		l.mu.Unlock()
	}
	var kept []key
	err := s.readKeepFiles(func(k key) { kept = append(kept, k) }, func(digest piece.Name) { all.images = append(all.images, digest) })
	all.pieces = append(all.pieces, kept)
	return all, err
}
