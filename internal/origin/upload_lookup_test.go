package origin

import (
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/must"
)

func TestAnUploadReadsTheFarmWithEitherOriginDown(t *testing.T) {
	t.Parallel()
	r := newFarm(t, 2, 1)
	record := r.publish("rc", numbered(1))
	u := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{})) // which drops no origin
	defer u.Close()
	for _, s := range r.origins {
		s.stop()
		eventually(t, "the other origin gives the name and a piece", func() bool {
			image, _ := u.Image(t.Context(), "rc")
			_, err := u.Get(t.Context(), piece.Ref{Name: record.Digest}, piece.Need{})
			return err == nil && image.Name == "rc"
		})
		r.start() // It must vote again before the other stops, or there is no majority.
	}
}
