package origin

import (
	"context"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAnUploadLooksUpANameThoughEitherOriginHasJustFailed(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		for i := range 2 {
			r := newFarm(t, 2, 1)
			r.publish("rc", numbered(1))
			s := r.origins[i]
			u := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{Least: 1}))
			s.gate.pause() // so its lease has yet to end
			_, err := u.Image(t.Context(), "rc")
			s.gate.resume()
			u.Close()
			must.Pass(t, err)
		}
	})
}

func TestATagMovesThoughEitherOriginHangsOverIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newFarm(t, 2, 1)
		r.publish("rc", numbered(1))
		for _, s := range r.origins {
			release := must.Get(s.store.LockNames(t.Context()))
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // less than a call's own limit
			_, err := r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0)
			cancel()
			release()
			must.Pass(t, err)
		}
	})
}

func TestAStoreWithNoLogWaitsForASlowMembersWordOnAName(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		record := r.publish("rc", numbered(1))
		far, s := r.origins[0], r.origins[1]
		s.stop()
		s.disk = crashfs.New(2)
		s.seed("rc", numbered(2))
		far.gate.pause()
		s.start()
		time.AfterFunc(briefTimeout+3*passTimeout, far.gate.resume)
		answer, err := s.lookUpWord(t.Context(), originapi.Confirmation{Name: "rc"}, true)
		if must.Pass(t, err); answer.Record.Digest != record.Digest {
			t.Errorf("it gave its own store's bytes: %+v", answer)
		}
	})
}
