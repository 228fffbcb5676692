package origin

import (
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/loopback"
	"swarmboot/test/must"
)

func wantPeersNamed(t *testing.T, err error) {
	t.Helper()
	if err == nil || retry.Worthwhile(err) || !strings.Contains(err.Error(), "only when each has --peers") {
		t.Errorf("the change ended with %v", err)
	}
}

func TestSeveralOriginsTakeChangesOnlyWhenEachHasPeers(t *testing.T) {
	t.Parallel()
	for _, lacking := range [][]int{{0}, {1}, {0, 1}} {
		r := newRig(t, 2)
		for _, i := range lacking {
			r.origins[i].peers = nil
			r.origins[i].restart()
		}
		_, _, err := upload(t.Context(), r.client(keys.Publisher), "rc", tinyImage)
		wantPeersNamed(t, err)
		if len(lacking) == 1 {
			peerless := r.origins[lacking[0]]
			eventually(t, "the other origin calls", func() bool { return !peerless.catalog.Solitary() })
			_, _, err = upload(t.Context(), r.client(keys.Publisher, peerless), "rc", tinyImage)
			wantPeersNamed(t, err)
		}
		if images := must.Get(r.client(keys.Publisher).List(t.Context())).Images; len(images) > 0 {
			t.Errorf("the farm has %+v", images)
		}
	}
}

// Earlier releases made members of the origins that a command named.
func TestAFarmThatWasFormedWithoutPeersStillBoots(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 2), t.Context()
	r.publish("rc", tinyImage)
	must.Get(r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
	for _, s := range r.origins { // all first, or one would meet the other's new identity
		s.stop()
	}
	for _, s := range r.origins {
		path := filepath.Join(s.dir, "catalog.json")
		facts := must.Get(statefile.Read[catalog.Facts](s.disk, path, 1))
		old := catalog.Facts{Names: facts.Names, Tags: facts.Tags, Members: map[string]catalog.Member{s.peers[0]: 0, s.peers[1]: 0}}
		must.Do(statefile.Write(s.disk, path, 1, old))
		asThirdRelease(s.disk)
		s.peers = nil
		s.start()
	}
	h := r.joined(0)
	eventually(t, "a host attaches the tag", func() bool { return h.attach(ctx, "latest") == nil })
	_, _, err := upload(ctx, r.client(keys.Publisher), "next", tinyImage)
	wantPeersNamed(t, err)
}

func TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 2), t.Context()
	a, b := r.origins[0], r.origins[1]
	tag := func(image string) {
		r.publish(image, tinyImage)
		must.Get(r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: image}}, 0))
	}
	tag("rc1")
	b.stop()
	must.Get(r.client(keys.Publisher, a).Forget(ctx, b.addr, false))
	backup := a.backup()
	b.start()
	eventually(t, "it is back", func() bool { return a.catalog.Origins() == 2 && b.Ready() == nil })
	tag("rc2")
	a.stop()
	b.stop()
	a.disk = backup
	a.start()
	if answer, err := a.catalog.Resolve("latest", nil); !retry.Worthwhile(err) {
		t.Errorf("for the tag it answered %+v (%v)", answer, err)
	}
	_, _, err := uploadTo(ctx, r.client(keys.Publisher), 1, "rc2", randomImage(1, 4096))
	wantRetry(t, err)
}

func TestOriginsThatRestartInTurnRememberThatAThirdIsForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	r.origins[2].stop()
	must.Get(r.client(keys.Publisher, r.origins[:2]...).Forget(t.Context(), r.origins[2].addr, false))
	for _, s := range r.origins[:2] {
		s.restart()
		eventually(t, "it is ready", func() bool { return s.Ready() == nil })
	}
}

func TestAnOriginThatAnswersWithAnotherKeyIsNotForgotten(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	other := r.origins[1]
	other.stop()
	running := must.Get(Start(Config{Store: "/store", FS: crashfs.New(1), Listener: must.Get(net.Listen("tcp", other.addr)),
		Keys: must.Get(keys.Generate()), Log: quiet}))
	defer running.Close()
	eventually(t, "it sees the key", func() bool {
		_, err := r.origins[0].catalog.Sync(t.Context(), other.addr)
		return err != nil && !retry.Worthwhile(err)
	})
	if _, err := r.client(keys.Publisher, r.origins[0]).Forget(t.Context(), other.addr, false); err == nil {
		t.Error("a running origin was forgotten")
	}
}

// The origin that stays was down during the attach, and last heard of the host before the image was published.
func TestAnImageThatAHostGotFromALostOriginIsSpared(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		r, ctx, disk := newRig(t, 2), t.Context(), crashfs.New(1)
		left, lost := r.origins[0], r.origins[1]
		r.publish("first", randomImage(1, 4096))
		h := r.hostOn(disk, 0)
		must.Pass(t, h.attach(ctx, "first"))
		left.heard("first")
		h.leave()
		eventually(t, "the host is down", func() bool { return len(left.visits.up())+len(lost.visits.up()) == 0 })
		r.publish("rc", tinyImage)
		must.Do(left.catalog.SaveHosts())
		left.stop()
		h = r.hostOn(disk, 0)
		must.Pass(t, h.attach(ctx, "rc"))
		h.leave()
		lost.stop()
		left.start()

		operator := r.client(keys.Publisher, left)
		if replaced {
			lost.disk = crashfs.New(2)
			lost.start()
			eventually(t, "it copies the image", func() bool { return lost.has("rc") })
			operator = r.client(keys.Publisher)
		} else {
			must.Get(operator.Forget(ctx, lost.addr, false))
		}
		must.Get(operator.Remove(ctx, []string{"rc"}))
		if freed := must.Get(operator.Collect(ctx, originapi.Retention{})).Origins[left.addr]; len(freed.SparedFor) == 0 {
			t.Errorf("with the origin replaced (%v), gc did %+v", replaced, freed)
		}
	}
}

func TestTagsAreAttachedWhileAnOriginIsAdded(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 2), t.Context()
	r.publish("rc", tinyImage)
	must.Get(r.client(keys.Publisher).Tag(ctx, catalog.Tagging{Tag: "latest", Image: catalog.Ref{Name: "rc"}}, 0))
	h := r.joined(0)
	added := &site{rig: r, addr: loopback.Own(), disk: crashfs.New(1), dir: "/store", peers: r.origins[0].peers}
	added.start()
	t.Cleanup(added.stop)
	for _, s := range r.origins {
		s.peers = append(slices.Clone(s.peers), added.addr)
		s.restart()
		eventually(t, "the restarted origin is ready", func() bool { return s.Ready() == nil })
		must.Pass(t, h.attach(ctx, "latest"))
	}
	r.origins = append(r.origins, added)
	r.publish("next", randomImage(1, 4096))
	eventually(t, "the new origin has every image", func() bool { return added.has("rc") && added.has("next") })
}

func TestAHostThatNamesARetiredOriginInPlaceOfAMemberFailsTheCheck(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc", tinyImage)
	r.joined(0, r.origins[0], &site{addr: "127.0.0.1:1"})
	all := must.Get(r.client(keys.Publisher).Survey(t.Context(), originapi.ListQuery{CatchUp: true}))
	if err := all.Replaceable(); err == nil || !strings.Contains(err.Error(), "would not call every origin") {
		t.Errorf("the check gave %v", err)
	}
}
