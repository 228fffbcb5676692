package store

import (
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// uploadSome stores an image's index, and the pieces that keep chooses.
func (m testImage) uploadSome(t *testing.T, s *Store, keep func(number int) bool) (left []piece.Name) {
	s.packBytes = 1 << 30
	w, err := s.NewWriter()
	must.Pass(t, err)
	for i, stored := range m.pieces {
		if isPiece := len(stored) == len(m.pieces[0]) && stored[1] == '0'; isPiece && !keep(i) {
			left = append(left, piece.Sum(stored))
		} else {
			must.Pass(t, w.Add(piece.Sum(stored), stored))
		}
	}
	must.Pass(t, w.Commit())
	return left
}

func TestClosestAndMissingOnLargeImages(t *testing.T) {
	const count = 5 * maxSample / 4
	s, next := open(t, crashfs.New(1), "store"), newImage("next", 0, count, 1)
	near, far := newImage("near", count/2, count, 1), newImage("far", 0, count*2/5, 1)
	for _, m := range []testImage{near, far} {
		m.uploadSome(t, s, func(int) bool { return true })
		must.Pass(t, s.Bind(m.Record))
	}
	want := slices.DeleteFunc(next.uploadSome(t, s, func(i int) bool { return i%100 > 0 }), s.Has)
	if got := s.Closest(t.Context(), next.Record); got != near.Digest {
		t.Errorf("the closest is %s", got)
	}
	missing, err := s.Missing(t.Context(), next.Record)
	if err != nil || len(want) == 0 || !slices.EqualFunc(missing, want, func(ref piece.Ref, name piece.Name) bool { return ref.Name == name }) {
		t.Errorf("%d pieces are missing, not %d: %v", len(missing), len(want), err)
	}
}

func TestAReleaseWithACommitsBytesGetsAReleaseAsItsParent(t *testing.T) {
	s := open(t, crashfs.New(1), "store")
	base, first, second := newImage("base", 0, 20, 1), newImage("first", 0, 21, 1), newImage("second", 0, 22, 1)
	first.Commit, first.Parent, second.Commit, second.Parent = true, base.Digest, true, first.Digest
	must.Pass(t, base.publish(s), first.publish(s), second.publish(s))
	if got := s.Closest(t.Context(), newImage("release", 0, 22, 1).Record); got != base.Digest {
		t.Errorf("got %v; want %v", got, base.Digest)
	}
}
