package origin

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs/crashfs"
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
	for _, s := range r.origins {
		s.stop()
		path := filepath.Join(s.dir, "catalog.json")
		facts := must.Get(statefile.Read[catalog.Facts](s.disk, path, 1))
		old := catalog.Facts{Names: facts.Names, Tags: facts.Tags, Members: map[string]catalog.Member{s.peers[0]: 0, s.peers[1]: 0}}
		must.Do(statefile.Write(s.disk, path, 1, old))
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
