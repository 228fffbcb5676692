package replica

import (
	"maps"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/origin/originapi"
)

func TestAPeersProfilesAreFollowedThroughItsRestartsAndItsReleases(t *testing.T) {
	type versions = map[piece.Name]uint64
	a, b, c := piece.Name{1}, piece.Name{2}, piece.Name{3}
	known := &peerStock{versions: versions{}, uncopied: map[piece.Name]bool{}}
	for _, step := range []struct {
		what          string
		cursor        originapi.Cursor
		told, all     versions
		uncopiedCount int
	}{
		{"0.6.0 gives all", originapi.Cursor{}, versions{a: 1, b: 1}, versions{a: 1, b: 1}, 2},
		{"and all again", originapi.Cursor{}, versions{a: 1}, versions{a: 1}, 0},
		{"it is upgraded", originapi.Cursor{Run: "first", Change: 1}, versions{a: 1, c: 1}, versions{a: 1, c: 1}, 1},
		{"nothing changes", originapi.Cursor{Run: "first", Change: 1}, nil, versions{a: 1, c: 1}, 0},
		{"one changes, and one goes", originapi.Cursor{Run: "first", Change: 3}, versions{a: 2, c: 0}, versions{a: 2}, 1},
		{"it restarts on another disk", originapi.Cursor{Run: "second", Change: 1}, versions{b: 1}, versions{b: 1}, 1},
	} {
		known.take(originapi.Stock{Cursor: step.cursor, Profiles: step.told})
		if !maps.Equal(known.versions, step.all) || len(known.uncopied) != step.uncopiedCount {
			t.Errorf("%s: it has %v, and %v are to be copied", step.what, known.versions, known.uncopied)
		}
		clear(known.uncopied)
	}
}
