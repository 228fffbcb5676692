package origin

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"swarmboot/internal/image/publish"
	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/upload"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
)

// publishAs publishes the release after firstRelease, with the tag latest.
func (r *rig) publishAs(options upload.Options) error {
	_, err := publish.Run(r.t.Context(), publish.Config{Stream: bytes.NewReader(nextRelease(firstRelease)), Name: options.Name,
		To: func(ctx context.Context) (publish.Destination, error) {
			u, err := upload.Start(ctx, r.client(keys.Publisher), options)
			if err == nil {
				u.PlanTags([]string{"latest"})
			}
			return u, err
		}})
	return err
}

func TestNoTagMovesToAnImageThatNoOriginCanRecord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, staged := range []bool{false, true} {
			r := newRig(t, 1)
			r.publishTagged("rc1", firstRelease, "latest")
			mend := r.origins[0].failOn(writesRecord)
			for range 2 {
				err := r.publishAs(upload.Options{Name: "rc2", RereadLater: staged, Bootable: func(store.Record) { t.Error("it is called bootable") }})
				if !retry.Worthwhile(err) || r.tagged() != "rc1" {
					t.Fatalf("the publish gives %v, and the tag is at %s", err, r.tagged())
				}
			}
			mend()
			r.awaitSafe()
		}
	})
}

func TestRotOnEveryOriginSpendsNoName(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := rigOnRealDisks(t, 2)
		r.publishTagged("rc1", firstRelease, "latest")
		r.spoil(firstRelease[:512<<10])
		err := r.publishInStages(0, func(func()) { t.Error("it is called bootable") })
		if _, unbound := r.origins[0].catalog.Image("rc2"); !errors.Is(err, store.ErrIncomplete) || !errors.Is(unbound, store.ErrNotFound) {
			t.Errorf("the publish gives %v, and the name %v", err, unbound)
		}
		must.Pass(t, r.publishInStages(0, func(func()) {}))
		r.awaitSafe()
	})
}

func TestTheLogHasTheTagsOfAReleaseThatWaitsForWarmHosts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, staged := range []bool{false, true} {
			r := newRig(t, 1)
			r.publishTagged("rc1", firstRelease, "latest")
			must.Pass(t, r.publishAs(upload.Options{Name: "rc2", RereadLater: staged, Audience: originapi.Everyone}))
			newest := r.publish("nightly", tinyImage)
			retired := r.origins[0].order(catalog.Command{Retire: &catalog.Retention{KeepLast: 1, Newest: newest.Seq}}).Retired
			if !slices.Contains(retired.Tagged, "rc2") || r.tagged() != "rc1" {
				t.Errorf("gc gives %+v, and the tag is at %s", retired, r.tagged())
			}
		}
	})
}

func TestATagCountsOnlyTheOriginsThatHoldItsImage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		client, tagging := r.client(keys.Publisher), catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc1"}}
		r.origins[1].failOn(writesRecord)
		_, u, err := uploadTagged(t.Context(), client, 1, "rc1", tinyImage)
		must.Pass(t, err)
		if copies, _ := u.Copies(); copies != 1 {
			t.Errorf("the publish counts %d copies", copies)
		}
		if _, err := client.Tag(t.Context(), tagging, 2); !retry.Worthwhile(err) || len(r.origins[0].catalog.Pointers()) > 0 {
			t.Errorf("a move that needs two copies gives %v, or is made", err)
		}
		if done := must.Get(client.Tag(t.Context(), tagging, 0)); done.Copies != 1 {
			t.Errorf("the move counts %d copies", done.Copies)
		}
	})
}

func TestOnlyAnAcknowledgedRollbackLetsAPlainOneFollow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		client, back := r.client(keys.Publisher), catalog.Tagging{Tag: "latest", Back: true}
		r.publishTagged("rc1", numbered(1), "latest")
		r.publishTagged("rc2", numbered(2), "latest")
		must.Get(client.Tag(t.Context(), back, 0))
		client.Acknowledge(t.Context(), "latest")
		r.publishTagged("rc3", numbered(3), "latest")
		_, err := client.Tag(t.Context(), back, 0)
		must.Pass(t, err)
		r.publishTagged("rc4", numbered(4), "latest")
		_, err = client.Tag(t.Context(), back, 0)
		wantWords(t, err, "--if rc4")
		r.wantTag("latest", "rc4")
	})
}
