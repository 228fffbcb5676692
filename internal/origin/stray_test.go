package origin

import (
	"errors"
	"strings"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/retry"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestAnEmptyOriginThatAHostHasWarnedRebindsNoName(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	emptied, other := r.origins[0], r.origins[1]
	h := r.joined(1)
	r.publish("rc", tinyImage)
	eventually(t, "the host hears that there are two", func() bool { return h.ledger.Page().Peered })
	other.stop()
	emptied.stop()
	emptied.disk, emptied.peers = crashfs.New(2), nil
	emptied.start()
	eventually(t, "the origin says that it is not ready", func() bool { return emptied.Ready() != nil })

	rebind := func() error {
		_, _, err := upload(t.Context(), r.client(keys.Publisher, emptied), "rc", randomImage(1, 4096))
		return err
	}
	if err := rebind(); !retry.Worthwhile(err) || !strings.Contains(err.Error(), "--peers") {
		t.Fatalf("a publish that names only the empty origin ended with %v", err)
	}
	other.start()
	eventually(t, "it catches up", func() bool { return emptied.Ready() == nil })
	wantPeersNamed(t, rebind())
	emptied.peers = other.peers
	emptied.restart()
	eventually(t, "it copies the image", func() bool { return emptied.has("rc") })
	if _, _, err := upload(t.Context(), r.client(keys.Publisher), "rc", randomImage(1, 4096)); !errors.Is(err, store.ErrTaken) {
		t.Errorf("the name is not taken: %v", err)
	}
}

func TestAnOriginThatKnowsNoOtherBindsOnlyOnceItsFarmHasHadTimeToCall(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	record := r.publish("rc", tinyImage)
	if waited := time.Since(r.origins[0].started); waited < returnTime {
		t.Errorf("it bound a name %v after its start", waited)
	}
	must.Get(r.origins[0].catalog.Image(record.Name))
}

func TestAnEmptyOriginThatIsToldItIsAloneHeedsAHostOfSeveral(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	emptied, h := r.origins[0], r.joined(1)
	r.publish("rc", tinyImage)
	eventually(t, "the host hears of the farm", func() bool { page := h.ledger.Page(); return page.Peered && page.Farm != "" })
	r.origins[1].stop()
	emptied.stop()
	emptied.disk, emptied.peers = crashfs.New(2), []string{emptied.addr}
	emptied.start()
	rebind := func(hosts int) error {
		eventually(t, "the origin counts its hosts", func() bool { return len(emptied.visits.up()) == hosts })
		_, _, err := upload(t.Context(), r.client(keys.Publisher, emptied), "rc", randomImage(1, 4096))
		return err
	}
	eventually(t, "the host calls", func() bool { return len(emptied.visits.up()) == 1 })
	if _, err := emptied.forget(t.Context(), catalog.Quorum{}, originapi.Forgetting{Hosts: []string{"dead"}}); err == nil {
		t.Error("a forget has founded a farm")
	}
	if err := rebind(1); !retry.Worthwhile(err) || !strings.Contains(err.Error(), h.addr) {
		t.Fatalf("the publish ended with %v", err)
	}
	h.leave()
	must.Pass(t, rebind(0))
}
