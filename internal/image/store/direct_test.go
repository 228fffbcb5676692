package store

import (
	"bytes"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/test/must"
)

func TestOnlyASoundPieceThatThePageCacheLacksIsReadDirectly(t *testing.T) {
	s, image := open(t, vfs.OS, t.TempDir()), newImage("a", 0, 3, 1)
	must.Pass(t, image.upload(s))
	stored := image.pieces[1]
	name := piece.Sum(stored)
	must.Get(s.Read(name))
	if _, read := s.ReadDirect(name, nil); read || s.Uncached(name) {
		t.Error("a piece that was just read counts as uncached")
	}
	table := s.table.Load()
	at := must.Get(table.find(keyOf(name)))[0].location
	must.Pass(t, table.packs[at.pack].file.Evict())
	if !s.Uncached(name) {
		t.Skip("the temporary folder cannot be read directly")
	}
	if got, read := s.ReadDirect(name, nil); !read || !bytes.Equal(got, stored) {
		t.Errorf("got %q, %v", got, read)
	}
	s.suspect(at)
	if _, read := s.ReadDirect(name, nil); read {
		t.Error("a copy that is known to be bad was read")
	}
}
