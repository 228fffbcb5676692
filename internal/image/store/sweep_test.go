package store

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestGCLeavesAPackWithAnotherNameWhole(t *testing.T) {
	s, a := open(t, vfs.OS, t.TempDir()), newImage("a", 0, 8, 1)
	must.Pass(t, a.publish(s), s.Remove("a"))
	names, elsewhere := mustList(t, s, packsDir), t.TempDir()
	var want [][]byte
	for i, name := range names {
		pack, other := s.path(packsDir, name), filepath.Join(elsewhere, name)
		want = append(want, must.Get(os.ReadFile(pack)))
		must.Pass(t, os.Link(pack, other))
		if i == 0 {
			must.Pass(t, os.Remove(pack), os.Symlink(other, pack))
		}
	}
	if report := collect(t, s); report.Deleted != len(names) {
		t.Fatalf("of %d packs, gc deleted %d", len(names), report.Deleted)
	}
	for i, name := range names {
		if !bytes.Equal(must.Get(os.ReadFile(filepath.Join(elsewhere, name))), want[i]) {
			t.Errorf("gc has changed the copy of pack %d", i)
		}
	}
}

// meddling acts when an inspection has opened a pack, and is about to read it.
type meddling struct {
	context.Context
	act func()
}

func (m meddling) Err() error {
	m.act()
	return m.Context.Err()
}

func TestAPieceThatGCMovesWhileItIsCheckedIsNotLacking(t *testing.T) {
	dir := t.TempDir()
	s, a, b := open(t, vfs.OS, dir), newImage("a", 0, 20, 1), newImage("b", 0, 20, 2)
	must.Pass(t, a.publish(s), b.publish(s), s.Remove("a"))
	var refs []piece.Ref
	for _, stored := range b.pieces {
		refs = append(refs, piece.Ref{Name: piece.Sum(stored)})
	}
	ctx := meddling{t.Context(), sync.OnceFunc(func() { collect(t, s) })}
	if lacks := must.Get(open(t, vfs.OS, dir).Lacks(ctx, refs)); slices.Contains(lacks, true) {
		t.Errorf("a whole image lacks %v", lacks)
	}
}
