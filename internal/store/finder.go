package store

import (
	"bytes"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/piece"
)

// Finder finds stored pieces by their plain bytes. Until it is closed, no process collects the store.
type Finder struct {
	store   *Store
	table   *table
	byHint  entries
	release func()
}

// NewFinder waits for any collection to end, and deletes what killed writers left behind.
func (s *Store) NewFinder(ctx context.Context) (*Finder, error) {
	release, err := s.lock(ctx, &s.content, shared)
	if err != nil {
		return nil, err
	}
	t, err := s.refresh()
	if err == nil {
		err = s.clearIncoming()
	}
	if err != nil {
		release()
		return nil, err
	}
	f := &Finder{store: s, table: t, byHint: make(entries, 0, len(t.entries)), release: release}
	for _, p := range t.packs {
		rows, _, _ := readPackTable(s.fs, p.path) // what is not found is only compressed again
		for _, row := range rows {
			f.byHint = append(f.byHint, entry{row.hint, location{p.number, row.offset, row.size}})
		}
	}
	f.byHint.sort()
	return f, nil
}

// Close lets collection go on.
func (f *Finder) Close() { f.release() }

// Find returns a stored piece that it has just read, verified, decoded and found equal to plain.
// It is safe for concurrent use.
func (f *Finder) Find(plain []byte) (piece.Ref, bool) {
	if len(f.byHint) == 0 {
		return piece.Ref{}, false
	}
	return f.find(hintOf(plain), func(decoded []byte) bool { return bytes.Equal(decoded, plain) })
}

// Content stands for plain bytes that are elsewhere.
type Content struct {
	Hint   []byte     `json:"hint"`
	SHA256 piece.Name `json:"sha256"`
}

// Describe hashes plain bytes for FindContent.
func Describe(plain []byte) Content {
	hint := hintOf(plain)
	return Content{hint[:], piece.Sum(plain)}
}

// FindContent is Find with the plain bytes' SHA-256 in their place.
func (f *Finder) FindContent(c Content) (piece.Ref, bool) {
	var hint key
	copy(hint[:], c.Hint)
	return f.find(hint, func(decoded []byte) bool { return piece.Sum(decoded) == c.SHA256 })
}

func (f *Finder) find(hint key, matches func(decoded []byte) bool) (piece.Ref, bool) {
	storedBuf, plainBuf := buffers.Get().(*buffer), buffers.Get().(*buffer)
	defer buffers.Put(storedBuf)
	defer buffers.Put(plainBuf)
	for _, e := range f.byHint.find(hint) {
		stored, err := f.store.files.read(f.store.fs, f.table.packs[e.pack], e.location, storedBuf[:])
		if err != nil {
			continue
		}
		name := piece.Sum(stored)
		if !slices.Contains(f.table.entries.find(keyOf(name)), entry{keyOf(name), e.location}) {
			continue
		}
		if decoded, err := piece.Decode(plainBuf[:], stored); err == nil && matches(decoded) {
			f.store.bad.Delete(e.location) // or it would be neither sent again nor counted as held
			return piece.Ref{Name: name, Size: e.size}, true
		}
	}
	return piece.Ref{}, false
}

// Closest returns the digest of the image that shares most bytes with r, which must be whole,
// or zero if none shares any. Of equals it takes the newest. A second name for the same bytes
// gets the first one's parent, so that parents form no loop.
func (s *Store) Closest(ctx context.Context, r Record) (piece.Name, error) {
	others, err := s.Images()
	if twin := slices.IndexFunc(others, func(other Record) bool { return other.Digest == r.Digest }); twin >= 0 {
		return others[twin].Parent, nil
	}
	if err != nil || len(others) == 0 {
		return piece.Name{}, err
	}
	own := map[uint64]int{} // numbers r's pieces
	err = s.walk(ctx, r.Digest, r.Size, func(ref piece.Ref, _ bool) {
		if _, known := own[ref.Name.Key()]; !known {
			own[ref.Name.Key()] = len(own)
		}
	})
	if err != nil {
		return piece.Name{}, err
	}
	sharedBytes := make([]int64, len(others))
	var group errgroup.Group
	group.SetLimit(min(8, runtime.GOMAXPROCS(0)))
	for i, other := range others {
		group.Go(func() error {
			counted := make([]bool, len(own))
			_ = s.walk(ctx, other.Digest, other.Size, func(ref piece.Ref, _ bool) { // a damaged image only scores less
				if number, ok := own[ref.Name.Key()]; ok && !counted[number] {
					counted[number] = true
					sharedBytes[i] += int64(ref.Size)
				}
			})
			return ctx.Err()
		})
	}
	err = group.Wait()
	var closest piece.Name
	most := int64(1)
	for i, other := range others {
		if sharedBytes[i] >= most {
			closest, most = other.Digest, sharedBytes[i]
		}
	}
	return closest, err
}
