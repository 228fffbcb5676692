package origin

import (
	"testing"

	"swarmboot/internal/platform/keys"
	"swarmboot/internal/upload"
	"swarmboot/test/must"
)

func TestAnUploadLooksUpANameWithEitherOriginDown(t *testing.T) {
	t.Parallel()
	r := newFarm(t, 2, 1)
	r.publish("rc", numbered(1))
	u := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{})) // which drops no origin
	defer u.Close()
	for _, s := range r.origins {
		s.stop()
		eventually(t, "a lookup through the other origin", func() bool {
			image, err := u.Image(t.Context(), "rc")
			return err == nil && image.Name == "rc"
		})
		s.start()
	}
}
