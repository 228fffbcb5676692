package ingest

import (
	"net/http"
	"slices"
	"sync"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/serve"
)

// keptMisses covers the end of an upload, and a root page is the last thing that it asks about.
const keptMisses = 4096

// shown has the root pages that a team's publish is known to have, since it has asked for them by their contents.
// A page's name does not give its content's hash. See package teams. A nil one notes nothing.
type shown struct {
	isRoot func(piece.Name) bool

	mu     sync.Mutex
	roots  map[piece.Name]bool
	misses []store.Content // the latest that were no image's root then; another team's upload may bring the same
}

func (s *shown) note(contents []store.Content, finds []store.Found) []store.Found {
	if s == nil {
		return finds
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, found := range finds {
		if found.Held && s.isRoot(found.Ref.Name) {
			s.roots[found.Ref.Name] = true
		} else {
			s.misses = append(s.misses[max(0, len(s.misses)+1-keptMisses):], contents[i])
		}
	}
	return finds
}

func (s *shown) has(page []byte) bool {
	plain, err := piece.Decode(nil, page)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.roots[piece.Sum(page)] || err == nil && slices.Contains(s.misses, store.Describe(plain))
}

// Find is the lease's, and notes what the publisher has shown.
func (p *publish) Find(contents ...store.Content) []store.Found {
	return p.shown.note(contents, p.Lease.Find(contents...))
}

// FindUnread is the lease's, and notes what the publisher has shown.
func (p *publish) FindUnread(contents ...store.Content) []store.Found {
	return p.shown.note(contents, p.Lease.FindUnread(contents...))
}

// newShown returns nil for a key with no prefix.
func (u *Uploads) newShown(r *http.Request) *shown {
	if serve.CallerOf(r.Context()).Prefix == "" {
		return nil
	}
	return &shown{isRoot: func(name piece.Name) bool { return len(u.config.Catalog.NamesOf(name)) > 0 }, roots: map[piece.Name]bool{}}
}

// Shown returns a function that says whether the team's publish whose lease a request names has a stored page itself.
func (u *Uploads) Shown(r *http.Request) (has func(page []byte) bool, _ error) {
	lease, err := u.leases.of(r)
	if err != nil {
		return nil, err
	}
	return func(page []byte) bool { return lease.shown != nil && lease.shown.has(page) }, nil
}
