package origin

import (
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/fleet"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAnOriginThatKnowsNoOtherBindsOnlyOnceItsFarmHasHadTimeToCall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		record := r.publish("rc", tinyImage)
		if waited := time.Since(r.origins[0].started); waited < fleet.ReturnTime {
			t.Errorf("it bound a name %v after its start", waited)
		}
		must.Get(r.origins[0].catalog.Image(record.Name))
	})
}

func TestAnEmptyOriginWithNoPeersHeedsAHostOfSeveral(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		emptied, h := r.origins[0], r.joined(1)
		r.publish("rc", tinyImage)
		eventually(t, "the host hears of the farm", func() bool { return h.identity.State().Farm != "" })
		r.stop()
		emptied.peers = nil
		emptied.startOn(crashfs.New(2))
		r.settle()
		eventually(t, "the host calls", func() bool { return emptied.fleet.CheckIns() == 1 })
		operator := r.client(keys.Publisher, emptied)
		_, _, err := uploadToAll(t.Context(), operator, "rc", numbered(1))
		wantRetry(t, err)
		wantWords(t, err, h.addr)
		wantRetry(t, operator.Pardon(t.Context()))

		r.start()
		eventually(t, "it copies the image", func() bool { return emptied.has("rc") })
		_, _, err = uploadToAll(t.Context(), operator, "rc", numbered(1))
		wantWords(t, err, "needs every origin")
		_, _, err = uploadTo(t.Context(), operator, 1, "rc", numbered(1))
		wantError(t, err, store.ErrTaken)
	})
}

func TestAnEmptyOriginBeginsNoFarmBesideTheOneThatACommandNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := newRig(t, 2)
		emptied, other := r.origins[0], r.origins[1]
		r.publish("rc", tinyImage)
		r.stop()
		emptied.peers = []string{emptied.addr}
		emptied.startOn(crashfs.New(2))
		configured := r.client(keys.Publisher, emptied)
		configured.Expect([]string{other.addr})
		for _, operator := range []*originclient.Client{r.client(keys.Publisher), configured} {
			_, _, err := uploadTo(t.Context(), operator, 1, "rc", numbered(1))
			wantRetry(t, err)
			wantWords(t, err, "would begin a new farm, and "+other.addr)
		}
		if farm := emptied.catalog.Farm(); farm != "" {
			t.Errorf("it has begun farm %s", farm)
		}
	})
}
