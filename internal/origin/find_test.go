package origin

import (
	"testing"

	"swarmboot/internal/keys"
	"swarmboot/internal/piece"
	"swarmboot/internal/store"
)

func TestContentIsFoundOnlyIfEveryOriginHasThoseVeryBytes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	other := randomImage(1, 4096)
	r.publish("rc", tinyImage)
	theirs := piece.Zstd.Encode(nil, other)
	w, err := r.origins[0].store.NewWriter()
	check(t, err)
	check(t, w.AddEncoded(piece.Sum(theirs), theirs, other))
	check(t, w.Commit())

	u, err := r.client(keys.Publisher).Upload(t.Context())
	check(t, err)
	defer u.Close()
	if refs := u.Find(tinyImage, other); !r.origins[1].store.Has(refs[0].Name) || refs[1] != (piece.Ref{}) {
		t.Errorf("found %v", refs)
	}
	finder, err := r.origins[0].store.NewFinder(t.Context())
	check(t, err)
	defer finder.Close()
	if ref, found := finder.FindContent(store.Content{Hint: store.Describe(tinyImage).Hint, SHA256: piece.Sum(other)}); found {
		t.Errorf("a hint alone found %v", ref)
	}
}
