package origin

import (
	"bytes"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/store"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

func TestContentIsFoundOnlyIfEveryOriginHasThoseVeryBytes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		other := bytes.Repeat(randomImage(1, 512), 8)
		r.publish("rc", tinyImage)
		theirs := piece.LZ4.Encode(nil, other)
		w, err := r.origins[1].store.NewWriter()
		must.Pass(t, err)
		must.Pass(t, w.Add(piece.Sum(theirs), theirs))
		must.Pass(t, w.Commit())

		u, err := upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{})
		must.Pass(t, err)
		defer u.Close()
		finds := u.Find(store.Describe(tinyImage), store.Describe(other), store.Content{Hint: store.Describe(tinyImage).Hint})
		if !finds[0].Held || !r.origins[1].store.Has(finds[0].Ref.Name) || finds[1].Held || finds[1].Ref.Name != piece.Sum(theirs) || finds[2].Held {
			t.Errorf("found %v", finds)
		}
	})
}
