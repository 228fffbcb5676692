package store

import (
	"slices"
	"testing"
)

func TestASeatTakesItsOwnStretchesAndThenTheNewestOfTheOthers(t *testing.T) {
	for seat, want := range map[Seat][]byte{{0, 2}: {0, 2, 4, 3, 1}, {1, 2}: {1, 3, 4, 2, 0}, {2, 3}: {2, 4, 3, 1, 0}} {
		b := newBacklog()
		for number := range byte(5) {
			keys := slices.Repeat([]key{{number}}, stretchPieces)
			b.add(keys[:7])
			b.add(keys[7:])
		}
		b.add([]key{{9}}) // which waits for the verdict
		var got []byte
		for len(b.waiting) > 0 {
			<-b.waiting
			keys := b.take(seat)
			if len(keys) != stretchPieces || keys[0] != keys[len(keys)-1] {
				t.Fatalf("seat %v took %d pieces, from %v to %v", seat, len(keys), keys[0], keys[len(keys)-1])
			}
			got = append(got, keys[0][0])
		}
		if !slices.Equal(got, want) {
			t.Errorf("seat %v took the stretches %v, not %v", seat, got, want)
		}
	}
}
