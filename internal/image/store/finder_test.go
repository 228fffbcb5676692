package store

import (
	"bytes"
	"slices"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func find(t *testing.T, s *Store, c Content) piece.Ref {
	finder, err := s.NewFinder(t.Context())
	must.Pass(t, err)
	defer finder.Close()
	if found := finder.Find(c)[0]; found.Held {
		return found.Ref
	}
	return piece.Ref{}
}

func TestFinderReturnsOnlySoundPieces(t *testing.T) {
	s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 5, 1)
	must.Pass(t, a.publish(s))
	flip(t, s, a.pieces[0])
	for i, stored := range a.pieces {
		name := piece.Sum(stored)
		if ref := find(t, s, Describe(stored[1:])); (ref.Name == name) != (i > 0) || s.Has(name) != (i > 0) {
			t.Errorf("piece %d: found %v; held: %v", i, ref, s.Has(name))
		}
	}
	forged := Content{Hint: Describe(a.pieces[1][1:]).Hint, Hash: Describe(a.pieces[2][1:]).Hash}
	if ref := find(t, s, forged); ref != (piece.Ref{}) || !s.Has(piece.Sum(a.pieces[1])) {
		t.Errorf("a hint alone found %v, or lost its piece", ref)
	}
}

func TestNoDamageToAPackMakesTheFinderWrong(t *testing.T) {
	s, plain := open(t, crashfs.New(1), "store"), []byte("plain bytes")
	stored := piece.Raw.Encode(nil, plain)
	must.Pass(t, testImage{pieces: [][]byte{stored}}.upload(s))
	path := s.path(packsDir, mustList(t, s, packsDir)[0])
	pack, err := vfs.ReadFile(s.fs, path)
	must.Pass(t, err)
	for at := range pack {
		damaged := bytes.Clone(pack)
		damaged[at] ^= 1
		must.Pass(t, vfs.ReplaceFile(s.fs, path, damaged, 0o666))
		want, attestationAt := piece.Ref{}, len(stored)+unattestedRowBytes
		if at >= attestationAt && at < len(stored)+rowBytes { // without its attestation, a piece is checked in full
			want = piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}
		}
		if got := find(t, open(t, s.fs, "store"), Describe(plain)); got != want {
			t.Errorf("with byte %d damaged it found %v", at, got)
		}
	}
}

func TestAnAttestedPieceIsNotDecodedAgain(t *testing.T) {
	s, undecodable, content := open(t, crashfs.New(1), "store"), []byte{200, 1, 2}, Describe([]byte("plain"))
	w, err := s.NewWriter()
	must.Pass(t, err)
	must.Pass(t, w.AddEncoded(piece.Sum(undecodable), undecodable, content), w.Commit())
	if ref := find(t, s, content); ref.Name != piece.Sum(undecodable) {
		t.Errorf("found %v", ref)
	}
}

func TestManyContentsAreFoundAtOnceAndPastADamagedCopy(t *testing.T) {
	s, a := open(t, crashfs.New(1), "store"), newImage("a", 0, 700, 1)
	s.packBytes = 300_000 // whose rows take more than one read
	must.Pass(t, a.publish(s))
	w, err := s.NewWriter()
	must.Pass(t, err)
	must.Pass(t, w.Add(piece.Sum(a.pieces[7]), a.pieces[7]), w.Commit())
	flip(t, s, a.pieces[7])
	flip(t, s, a.pieces[8])
	var contents []Content
	var want []Found
	for i := range 800 {
		n := i * 37 % 750 // out of order, some twice, and some unknown
		if n >= 700 {
			contents, want = append(contents, Describe([]byte{byte(n)})), append(want, Found{})
			continue
		}
		stored := a.pieces[n]
		contents = append(contents, Describe(stored[1:]))
		want = append(want, Found{piece.Ref{Name: piece.Sum(stored), Size: uint32(len(stored))}, n != 8})
	}
	finder, err := s.NewFinder(t.Context())
	must.Pass(t, err)
	defer finder.Close()
	if !slices.Equal(finder.Find(contents...), want) {
		t.Error("the answers differ")
	}
}
