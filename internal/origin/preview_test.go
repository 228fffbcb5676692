package origin

import (
	"bytes"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
)

func TestArrivalsAreServedOnlyIfSoundAndRecent(t *testing.T) {
	var a arrivals
	end := a.begin()
	add := func(number int) (piece.Name, []byte) {
		stored := randomImage(byte(number), piece.MaxPlain)
		stored[0] = byte(number >> 8)
		a.add(piece.Sum(stored), stored)
		return piece.Sum(stored), stored
	}
	serves := func(name piece.Name, want []byte) bool {
		got, ok := a.read(name)
		return ok && bytes.Equal(got, want)
	}
	first, stored := add(0)
	a.add(piece.Name{1}, stored)
	if _, served := a.read(piece.Name{1}); served {
		t.Error("bytes were served under another name")
	}
	const generation = generationBytes / piece.MaxPlain
	for number := 1; number < 2*generation; number++ {
		if add(number); number == generation && !serves(first, stored) {
			t.Error("a recent piece was not served")
		}
	}
	last, lastStored := add(2 * generation)
	if a.has(first) || !serves(last, lastStored) {
		t.Error("the oldest pieces did not make way")
	}
	if end(); a.has(last) {
		t.Error("a piece outlived the uploads")
	}
}

func TestNoNumberOfCommitsHidesAReleaseFromTheHosts(t *testing.T) {
	live := []store.Record{{Name: "rc"}}
	for range 2 * announced {
		live = append(live, store.Record{Commit: true})
	}
	if releases, commits := newest(live, false), newest(live, true); len(releases) != 1 || len(commits) != announced {
		t.Errorf("hosts hear of %d releases and %d commits", len(releases), len(commits))
	}
}
