package origin

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"swarmboot/internal/image/piece"
	"swarmboot/internal/image/profile"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

var someBoot = profile.Boot{Offsets: []int64{0}}

func wantRetry(t *testing.T, err error) {
	t.Helper()
	if !retry.Worthwhile(err) || errors.Is(err, originapi.ErrNotFound) {
		t.Fatalf("got %v, want an error worth retrying", err)
	}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) || retry.Worthwhile(err) {
		t.Fatalf("got %v, want the final error %q", err, want)
	}
}

func wantWords(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func TestResolve(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		record := r.origins[1].publishLocally("rc", randomImage(1, 1<<20))
		h := r.joined(0)
		for _, digest := range []string{"", record.Digest.String(), record.Digest.String()[:catalog.ShortDigest]} {
			ref := catalog.Ref{Name: "rc", Digest: digest}
			if image, err := h.ResolveStale(t.Context(), ref); err != nil || image.Digest != record.Digest {
				t.Fatalf("%s: got %v, %v", ref, image, err)
			}
		}
		if _, err := h.ResolveStale(t.Context(), catalog.Ref{Name: "rc", Digest: piece.Sum(nil).String()}); err == nil || retry.Worthwhile(err) {
			t.Fatalf("a wrong digest gave %v", err)
		}
		eventually(t, "not found is final", func() bool {
			_, err := h.ResolveStale(t.Context(), catalog.Ref{Name: "other"})
			return errors.Is(err, originapi.ErrNotFound) && !retry.Worthwhile(err)
		})
		r.origins[0].stop()
		r.origins[1].restart()
		_, err := h.ResolveStale(t.Context(), catalog.Ref{Name: "other"})
		wantRetry(t, err)
		_, err = h.ResolveStale(t.Context(), catalog.Ref{Name: "rc"})
		must.Pass(t, err)
	})
}

func TestManyResolveAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", randomImage(1, 1<<20))
		h := r.joined(0)
		var all errgroup.Group
		for range 800 {
			all.Go(func() error { return h.attach(t.Context(), "rc") })
		}
		must.Pass(t, all.Wait())
	})
}

func TestSilentOriginHoldsUpNeitherResolveNorHandIn(t *testing.T) {
	slow.Test(t)
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		record := r.publish("rc", randomImage(1, 1<<20))
		h := r.joined(0)
		r.origins[0].gate.pause()
		must.Pass(t, h.HandIn(t.Context(), record.Digest, "boot", someBoot))
		r.origins[1].restart()
		eventually(t, "the plan of the boot handed in", func() bool {
			image, err := h.ResolveStale(t.Context(), catalog.Ref{Name: "rc"})
			if err != nil || image.Plan == (piece.Ref{}) {
				return false
			}
			_, err = r.origins[1].replica.Read(image.Plan.Name)
			must.Pass(t, err)
			return true
		})
		r.origins[0].stop()
		r.origins[1].stop()
		wantRetry(t, h.HandIn(t.Context(), record.Digest, "boot", someBoot))
	})
}

func TestSilentOriginDoesNotHideARemoval(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		_, err := r.client(keys.Publisher).Remove(t.Context(), []string{"rc"})
		must.Pass(t, err)
		r.origins[0].gate.pause()
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // before the silent one's call fails
		defer cancel()
		_, err = r.client(keys.Node).ResolveStale(ctx, catalog.Ref{Name: "rc"})
		wantError(t, err, originapi.ErrRemoved)
	})
}

func TestAnAnnouncedImageHasItsInheritedPlanReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		data := randomImage(1, 1<<20)
		parent, h := r.publish("rc1", data), r.joined(0)
		must.Pass(t, h.HandIn(t.Context(), parent.Digest, "boot", someBoot))
		time.Sleep(300 * time.Millisecond) // lets the compiling that a hand-in causes pass
		child := r.publish("rc2", append(data, tinyImage...))
		eventually(t, "the announcement", func() (heard bool) {
			h.with(func() { heard = len(h.images) == 2 })
			return heard
		})
		impatient, cancel := context.WithCancel(t.Context())
		cancel()
		if plan, err := r.origins[0].library.Plan(impatient, child); err != nil || plan == (piece.Ref{}) {
			t.Fatalf("got the plan %v, %v", plan, err)
		}
	})
}

func TestWrongKeyIsNamed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		stranger, err := keys.Generate()
		must.Pass(t, err)
		trusting, err := stranger.Trusting(r.ring)
		must.Pass(t, err)
		for _, ring := range []*keys.Ring{stranger, trusting} {
			client, err := originclient.NewClient([]string{r.origins[0].addr}, ring, keys.Node)
			must.Pass(t, err)
			defer client.Close()
			for range 20 {
				_, err = client.ResolveStale(t.Context(), catalog.Ref{Name: "rc"})
				wantError(t, err, keys.ErrWrongKey)
			}
		}
	})
}
