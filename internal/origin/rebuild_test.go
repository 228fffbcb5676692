package origin

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

// rebuild starts every origin on an empty disk.
func (r *rig) rebuild() {
	r.stop()
	for _, s := range r.origins {
		s.disk = crashfs.New(2)
	}
	r.start()
}

func (r *rig) publishAndRemove(name string) {
	r.publish(name, tinyImage)
	must.Get(r.client(keys.Publisher).Remove(r.t.Context(), []string{name}))
}

func TestABackupFromBeforeARebuildChangesNothing(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for name, files := range map[string][]string{"with its log": nil, "from before there were logs": {"log.json", "state.json", "catalog.json"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				r, ctx := newRig(t, 2), t.Context()
				old, sound := r.origins[0], r.origins[1]
				r.publishAndRemove("rc")
				r.publish("only-old", tinyImage)
				r.collect(originclient.Retention{}) // by then the folders are marked
				backup := old.backup()
				for _, file := range files {
					must.Pass(t, backup.Remove("/store/"+file))
				}
				r.rebuild()
				rc, h := r.publish("rc", randomImage(1, 4096)), r.joined(0)
				eventually(t, "the host hears of its farm", func() bool { return h.identity.State().Farm != "" })
				old.startOn(backup)

				eventually(t, "it says why", func() bool { return strings.Contains(fmt.Sprint(old.Health().Problems), "of another farm") })
				_, _, err := uploadToAll(ctx, r.client(keys.Publisher), "next", tinyImage)
				wantWords(t, err, "of another farm")
				for _, h := range []*host{h, r.joined(1)} {
					eventually(t, "the host is of the new farm", func() bool { return h.identity.State().Farm == sound.catalog.Farm() })
					if err := h.attach(ctx, "rc"); err != nil || h.vms[0].Digest != rc.Digest {
						t.Fatalf("a host attached %+v (%v)", h.vms, err)
					}
				}
				all, err := r.client(keys.Publisher).List(ctx)
				if wantWords(t, err, "of another farm"); len(all.Images) != 1 || all.Images[0].Digest != rc.Digest || !sound.has("rc") || !old.has("only-old") {
					t.Errorf("the farm has %+v, and the old origin %+v", all.Images, old.Images())
				}

				old.startOn(crashfs.New(3))
				eventually(t, "an empty folder cures it", func() bool { return old.has("rc") && len(sound.Health().Problems) == 0 })
			})
		})
	}
}

func TestAHostThatRunsThroughARebuildJoinsTheNewFarm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, origins := range []int{1, 2} {
			r, ctx := newRig(t, origins), t.Context()
			h := r.joined(0)
			r.publish("used", randomImage(3, 4096))
			must.Pass(t, h.attach(ctx, "used"))
			r.publishAndRemove("rc")
			eventually(t, "the host releases the name", func() bool { return len(h.identity.Statement().Heeded) > 0 })
			r.rebuild()
			r.publish("used", randomImage(1, 4096))
			r.publish("rc", randomImage(2, 4096))
			eventually(t, "it attaches the name that the old farm removed", func() bool { return h.attach(ctx, "rc") == nil })
			if err := h.attach(ctx, "used"); !errors.Is(err, catalog.ErrConflict) {
				t.Errorf("a name that it had used for other bytes gave %v", err)
			}
			for _, s := range r.origins {
				s.stop()
			}
			r.origins[0].start()
			eventually(t, "the old farm's removals do not count against an origin", func() bool { return h.attach(ctx, "rc") == nil })
		}
	})
}

func TestAnOriginThatStartsAFarmOfItsOwnGetsNoHosts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, ctx := newRig(t, 2), t.Context()
		r.publish("rc", tinyImage)
		disk := crashfs.New(1)
		h := r.hostOn(disk, 0)
		eventually(t, "the host hears of its farm", func() bool { return h.identity.State().Farm != "" })
		h.leave()
		lone := r.origins[0]
		r.origins[1].stop()
		lone.stop()
		lone.disk, lone.peers = crashfs.New(2), []string{lone.addr}
		lone.start()
		_, _, err := uploadToAll(ctx, r.client(keys.Publisher, lone), "rc", randomImage(1, 4096))
		must.Pass(t, err)
		wantWords(t, r.hostOn(disk, 0).attach(ctx, "rc"), "of another farm")
		if hosts := lone.catalog.Hosts(); len(hosts) > 0 {
			t.Errorf("it has taken in %+v", hosts)
		}
	})
}

func TestOriginsThatAreSeededApartAreOneFarm(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := planFarm(t, 2, 0)
		for i, s := range r.origins {
			s.seed("both", tinyImage)
			s.seed(fmt.Sprint("only", i), numbered(i+1))
		}
		r.start()
		r.publish("rc", tinyImage)
		r.awaitCopies("both", "only0", "only1")
		must.Pass(t, r.joined(0).attach(t.Context(), "both"))
	})
}

func TestTheCheckFailsWhileAHostLacksAnOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		client := r.client(keys.Publisher)
		check := func() (verdict error) {
			eventually(t, "both origins answer", func() bool {
				all, silent := client.Survey(t.Context(), originapi.ListQuery{CatchUp: true})
				verdict = all.Replaceable()
				return silent == nil
			})
			return verdict
		}
		h := r.joined(0, r.origins[0])
		if err := check(); err == nil || !strings.Contains(err.Error(), h.addr) {
			t.Errorf("the check ended with %v", err)
		}
		h.leave()
		r.joined(0)
		eventually(t, "the check passes", func() bool { return check() == nil })
	})
}

func TestANewHostTakesNoRemovalFromAStoreThatMayBeFromBeforeARebuild(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publishAndRemove("rc")
		r.publish("only-old", tinyImage)
		old, backup := r.origins[0], r.backup()[0]
		r.rebuild()
		r.publish("rc", numbered(1))
		old.startOn(backup)
		disk := crashfs.New(1)
		h := r.hostOn(disk, 0, old)
		eventually(t, "the host hears of the old store's images", func() (heard bool) {
			h.with(func() { heard = len(h.images) == 1 })
			return heard
		})
		h.leave()
		must.Pass(t, h.identity.Save())
		h = r.hostOn(disk, 0)
		eventually(t, "the host attaches the name", func() bool { return h.attach(t.Context(), "rc") == nil })
	})
}
