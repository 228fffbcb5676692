package origin

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/publish"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAnUploadReadsTheFarmWithEitherOriginDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestAnUploadThatCanSpareNoOriginWaitsForASlowDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		s, u := r.origins[0], must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{Least: 2}))
		s.hangOn(func(op crashfs.Op) bool { return strings.HasSuffix(op.Path, "probe") })
		eventually(t, "the probe is overdue", func() bool { return s.condition.disk.Hung() != nil })
		_, err := publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(tinyImage), Name: "rc",
			To: func(context.Context) (publish.Destination, error) { return u, nil }})
		must.Pass(t, err)
	})
}
