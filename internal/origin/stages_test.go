package origin

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/ingest"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/precedence"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// The staged tests publish firstRelease as rc1 with the tag latest, and then its next release as rc2.
var firstRelease = randomImage(1, 1<<20)

// publishInStages calls between once rc2 is bootable. kill ends the publisher.
func (r *rig) publishInStages(least int, between func(kill func())) error {
	ctx, kill := context.WithCancel(r.t.Context())
	defer kill()
	_, err := publish.Run(ctx, publish.Config{Stream: bytes.NewReader(nextRelease(firstRelease)), Name: "rc2",
		To: func(ctx context.Context) (publish.Destination, error) {
			u, err := upload.Start(ctx, r.client(keys.Publisher), upload.Options{Least: least, Name: "rc2", RereadLater: true, Bootable: func(store.Record) { between(kill) }})
			if err == nil {
				u.PlanTags([]string{"latest"})
			}
			return u, err
		}})
	return err
}

func (r *rig) tagged() string {
	return must.Get(r.client(keys.Reader).Resolve(r.t.Context(), catalog.Ref{Name: "latest"})).Name
}

func (r *rig) expectOnlyBootable() {
	r.t.Helper()
	all, _ := r.client(keys.Reader).List(r.t.Context()) // an origin may be down
	if newest := all.Images[len(all.Images)-1]; newest.Name != "rc2" || newest.Stage != catalog.Bootable || len(newest.Tags) > 0 {
		r.t.Errorf("the farm lists %+v", all.Images)
	}
}

func (r *rig) awaitSafe() {
	r.t.Helper()
	for _, s := range r.origins {
		if s.Origin != nil {
			eventually(r.t, "rc2 is safe", func() bool { image, _ := s.catalog.LookUp("latest"); return image.Name == "rc2" })
			if !s.has("rc2") || s.catalog.Pending("rc2") != nil {
				r.t.Errorf("the tag has moved, and rc2 is not safe on %s", s.addr)
			}
		}
	}
}

func expectUnknown(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, originapi.ErrUnknown) || !retry.Worthwhile(err) {
		t.Fatalf("the publish gives %v", err)
	}
}

func TestANameAttachesBeforeItsTagMoves(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publishTagged("rc1", firstRelease, "latest")
		h := r.joined(0)
		must.Pass(t, r.publishInStages(0, func(func()) {
			must.Pass(t, h.attach(t.Context(), "rc2"))
			r.expectOnlyBootable()
		}))
		if r.tagged() != "rc2" {
			t.Error("the tag has not moved")
		}
	})
}

func TestABootableImageThatWasNotEarlyIsOwed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publishTagged("rc1", firstRelease, "latest")
		owed := false
		must.Pass(t, r.publishInStages(0, func(func()) {
			r.expectOnlyBootable()
			owed = !r.origins[0].catalog.MayBeUploading("rc2")
		}))
		if !owed {
			t.Error("a backup would excuse a store that lacks the image")
		}
	})
}

func TestTheOriginsFinishForAKilledPublisherAndMendRot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		r.publishTagged("rc1", firstRelease, "latest")
		r.origins[1].rot()
		expectUnknown(t, r.publishInStages(0, func(kill func()) { kill() }))
		r.awaitSafe()
	})
}

func TestAnImageIsNotSafeWhileACountedOriginIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newFarm(t, 2, 1)
		r.publishTagged("rc1", firstRelease, "latest")
		expectUnknown(t, r.publishInStages(0, func(func()) { r.origins[1].stop() }))
		survivor := r.origins[0]
		eventually(t, "there is a majority", func() bool { return survivor.confirm(t.Context()) == nil })
		must.Pass(t, survivor.uploads.Finish(must.Get(survivor.catalog.Image("rc2"))))
		r.expectOnlyBootable()
		r.origins[1].start()
		r.awaitSafe()
	})
}

func TestMinOriginsDoesWithoutAnOriginThatDiesBetweenTheStages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, killed := range []bool{false, true} {
			r := newFarm(t, 2, 1)
			r.publishTagged("rc1", firstRelease, "latest")
			err := r.publishInStages(1, func(kill func()) {
				r.origins[1].stop()
				eventually(t, "there is a majority", func() bool { return r.origins[0].confirm(t.Context()) == nil })
				if killed {
					kill()
				}
			})
			if (err != nil) != killed {
				t.Errorf("killed is %v, and the publish gives %v", killed, err)
			}
			r.awaitSafe()
		}
	})
}

// trustingUpload finds pieces as another upload does.
type trustingUpload struct {
	*upload.Upload
	finder *upload.Upload
}

func (u trustingUpload) Find(contents ...store.Content) []store.Found {
	return u.finder.Find(contents...)
}

func TestAnEarlyUploadBringsWhatHasRottedOnEveryOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		r.publishTagged("rc1", firstRelease, "latest")
		r.spoil(firstRelease[:512<<10])
		must.Pass(t, r.publishAs(upload.Options{Name: "rc2", RereadLater: true, Early: true}))
		r.awaitSafe()
	})
}

func TestRotOnEveryOriginKeepsAnImageFromBeingSafe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		r.publishTagged("rc1", firstRelease, "latest")
		r.spoil(firstRelease[:512<<10])
		// The early publisher of 0.5.0 takes the origins' word for the pieces that they hold. Any other would not bind the name.
		finder := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{Name: "rc2", RereadLater: true}))
		_, err := publish.Run(t.Context(), publish.Config{Stream: bytes.NewReader(nextRelease(firstRelease)), Name: "rc2",
			To: func(ctx context.Context) (publish.Destination, error) {
				u := must.Get(upload.Start(ctx, r.client(keys.Publisher), upload.Options{Name: "rc2", Early: true}))
				u.PlanTags([]string{"latest"})
				return trustingUpload{u, finder}, nil
			}})
		finder.Close()
		if expectUnknown(t, err); !errors.Is(err, store.ErrIncomplete) {
			t.Errorf("the publish gives %v", err)
		}
		for _, s := range r.origins {
			if err := s.uploads.Finish(must.Get(s.catalog.Image("rc2"))); !errors.Is(err, store.ErrIncomplete) {
				t.Errorf("an origin's own try gives %v", err)
			}
		}
		r.expectOnlyBootable()
		must.Pass(t, r.publishInStages(0, func(func()) {}))
		r.awaitSafe()
	})
}

func TestARemovalBetweenTheStagesFailsThePublish(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publishTagged("rc1", firstRelease, "latest")
		err := r.publishInStages(0, func(func()) { r.origins[0].order(catalog.Command{Remove: &catalog.Removal{Names: []string{"rc2"}}}) })
		if expectUnknown(t, err); !errors.Is(err, store.ErrRemoved) || r.tagged() != "rc1" {
			t.Errorf("the publish gives %v, and the tag is at %s", err, r.tagged())
		}
	})
}

func TestGCBetweenTheStagesSparesTheReusedPieces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc1", firstRelease)
		other := r.publish("other", randomImage(2, 1<<20))
		must.Pass(t, r.publishInStages(0, func(func()) {
			must.Pass(t, r.remove("rc1"), r.remove("other"))
			r.emptyTrash()
			r.wantData(other, false)
		}))
		r.awaitSafe()
		r.wantData(must.Get(r.origins[0].catalog.Image("rc2")), true)
	})
}

func TestOnlyALeaseThatHasRereadAnImageMakesItSafe(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.publishTagged("rc1", firstRelease, "latest")
		must.Pass(t, r.publishInStages(0, func(func()) {
			u := must.Get(upload.Start(t.Context(), r.client(keys.Publisher), upload.Options{}))
			defer u.Close()
			if _, err := u.Bind(t.Context(), must.Get(r.origins[0].catalog.Image("rc2"))); !errors.Is(err, originapi.ErrRefused) {
				t.Errorf("the binding gives %v", err)
			}
			r.expectOnlyBootable()
		}))
	})
}

func TestAnOriginsRereadingTakesItsTurnToYield(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const turn = 200 * time.Millisecond
		r := newRig(t, 1)
		s, record := r.origins[0], r.publish("rc", randomImage(1, 4<<20))
		config := s.ingestConfig()
		config.Guests = precedence.New(slowLoad(turn))
		began := time.Now()
		must.Pass(t, ingest.New(config).ReadWhole(record))
		if took := time.Since(began); took < turn {
			t.Errorf("the image was read in %v, without asking whether guests are waiting", took)
		}
	})
}

// slowLoad takes a while to say that no guest is waiting.
type slowLoad time.Duration

func (s slowLoad) SinceGuestAsked() time.Duration { time.Sleep(time.Duration(s)); return time.Hour }
func (slowLoad) Backlogged() bool                 { return false }
