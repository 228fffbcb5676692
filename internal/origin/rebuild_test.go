package origin

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

// rebuild starts every origin on an empty disk.
func (r *rig) rebuild() {
	for _, s := range r.origins {
		s.stop()
	}
	for _, s := range r.origins {
		s.disk = crashfs.New(2)
		s.start()
	}
}

func (r *rig) publishAndRemove(name string) {
	r.publish(name, tinyImage)
	must.Get(r.client(keys.Publisher).Remove(r.t.Context(), []string{name}))
}

// asThirdRelease leaves a stopped origin's catalogue as 352526e would have written it.
func asThirdRelease(disk vfs.FS) vfs.FS {
	path := filepath.Join("/store", "catalog.json")
	facts := must.Get(statefile.Read[map[string]any](disk, path, 1))
	delete(facts, "farm")
	must.Do(statefile.Write(disk, path, 1, facts))
	must.Do(disk.Remove("/store/farm.json"))
	return disk
}

func wantOtherFarm(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "of another farm") {
		t.Errorf("got %v, and no word of another farm", err)
	}
}

func TestABackupFromBeforeARebuildChangesNothing(t *testing.T) {
	t.Parallel()
	for _, age := range []func(vfs.FS) vfs.FS{func(disk vfs.FS) vfs.FS { return disk }, asThirdRelease} {
		r, ctx := newRig(t, 2), t.Context()
		old, sound := r.origins[0], r.origins[1]
		r.publishAndRemove("rc")
		r.publish("only-old", tinyImage)
		backup := age(old.backup())
		r.rebuild()
		rc := r.publish("rc", randomImage(1, 4096))
		old.stop()
		old.disk = backup
		old.start()

		_, err := old.catalog.Sync(ctx, sound.addr)
		wantOtherFarm(t, err)
		eventually(t, "both say why", func() bool { return len(old.Health().Problems) > 0 && len(sound.Health().Problems) > 0 })
		_, _, err = upload(ctx, r.client(keys.Publisher), "next", tinyImage)
		wantOtherFarm(t, err)
		h := r.joined(0)
		if err := h.attach(ctx, "rc"); err != nil || h.vms[0].Digest != rc.Digest {
			t.Fatalf("a host attached %+v (%v)", h.vms, err)
		}
		all, err := r.client(keys.Publisher).List(ctx)
		if wantOtherFarm(t, err); len(all.Images) != 1 || !sound.has("rc") || len(old.Images()) != 1 || len(old.Hosts()) > 0 {
			t.Errorf("the farm has %+v, and the old origin %+v", all.Images, old.Images())
		}

		old.stop()
		old.disk = crashfs.New(3)
		old.start()
		eventually(t, "an empty folder cures it", func() bool { return old.has("rc") && len(sound.Health().Problems) == 0 })
	}
}

func TestAHostThatRunsThroughARebuildJoinsTheNewFarm(t *testing.T) {
	t.Parallel()
	for _, origins := range []int{1, 2} {
		r, ctx := newRig(t, origins), t.Context()
		h := r.joined(0)
		r.publish("used", randomImage(3, 4096))
		must.Pass(t, h.attach(ctx, "used"))
		r.publishAndRemove("rc")
		eventually(t, "the host releases the name", func() bool { return len(h.ledger.Statement().Released) > 0 })
		r.rebuild()
		r.publish("used", randomImage(1, 4096))
		r.publish("rc", randomImage(2, 4096))
		eventually(t, "it attaches the name that the old farm removed", func() bool { return h.attach(ctx, "rc") == nil })
		if err := h.attach(ctx, "used"); !errors.Is(err, catalog.ErrDisputed) {
			t.Errorf("a name that it had used for other bytes gave %v", err)
		}
		for _, s := range r.origins {
			s.stop()
		}
		r.origins[0].start()
		eventually(t, "the old farm's removals do not count against an origin", func() bool { return h.attach(ctx, "rc") == nil })
	}
}

func TestAnOriginThatStartsAFarmOfItsOwnGetsNoHosts(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 2), t.Context()
	r.publish("rc", tinyImage)
	disk := crashfs.New(1)
	h := r.hostOn(disk, 0)
	eventually(t, "the host hears of its farm", func() bool { return h.ledger.Page().Farm != "" })
	h.leave()
	lone := r.origins[0]
	r.origins[1].stop()
	lone.stop()
	lone.disk, lone.peers = crashfs.New(2), []string{lone.addr}
	lone.start()
	_, _, err := upload(ctx, r.client(keys.Publisher, lone), "rc", randomImage(1, 4096))
	must.Pass(t, err)
	wantOtherFarm(t, r.hostOn(disk, 0).attach(ctx, "rc"))
	if hosts := lone.catalog.Hosts(); len(hosts) > 0 {
		t.Errorf("it has taken in %+v", hosts)
	}
}

func TestOriginsThatAreUpgradedOrSeededApartAreOneFarm(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	for _, s := range r.origins {
		s.stop()
		s.disk = crashfs.New(2)
		s.publishLocally("seed", tinyImage)
	}
	for _, s := range r.origins {
		s.start()
	}
	r.publish("rc1", tinyImage)
	for _, s := range r.origins {
		s.stop()
		asThirdRelease(s.disk)
	}
	for _, s := range r.origins {
		s.start()
	}
	r.publish("rc2", tinyImage)
	must.Pass(t, r.joined(0).attach(t.Context(), "seed"))
}

func TestTheCheckFailsWhileAHostLacksAnOrigin(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc", tinyImage)
	check := func() error {
		return must.Get(r.client(keys.Publisher).Survey(t.Context(), originapi.ListQuery{CatchUp: true})).Replaceable()
	}
	h := r.joined(0, r.origins[0])
	if err := check(); err == nil || !strings.Contains(err.Error(), h.addr) {
		t.Errorf("the check ended with %v", err)
	}
	h.leave()
	r.joined(0)
	eventually(t, "the check passes", func() bool { return check() == nil })
}

func TestAFarmOutlastsDamageToEveryCatalogue(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc", tinyImage)
	farm := r.origins[0].catalog.Farm()
	for _, s := range r.origins {
		s.stop()
		must.Do(vfs.ReplaceFile(s.disk, "/store/catalog.json", []byte("damaged"), 0o600))
	}
	for _, s := range r.origins {
		s.start()
		if now := s.catalog.Farm(); now != farm {
			t.Errorf("the farm %q has become %q, and would refuse its own backups", farm, now)
		}
	}
}
