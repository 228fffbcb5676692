package origin

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/must"
)

func TestAttachNeedsNoWriteAtAnOrigin(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	h := r.joined(0)
	eventually(t, "both origins list the host", func() bool { return len(r.origins[0].Hosts())+len(r.origins[1].Hosts()) == 2 })
	r.publish("rc", tinyImage)
	for _, s := range r.origins {
		s.disk.(*crashfs.FS).SetHook(func(op crashfs.Op) error {
			if op.Changes() {
				return syscall.EROFS
			}
			return nil
		})
	}
	must.Pass(t, h.attach(t.Context(), "rc"))
	wantRetry(t, r.joined(1).attach(t.Context(), "rc")) // gc could come to overlook a host that no origin has saved
}

func TestAnIdleOriginDoesNoWorkForRemovedNames(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.publish("rc", tinyImage)
	names := make([]string, 2000)
	for i := range names {
		names[i] = fmt.Sprint("old", i)
	}
	first, second := r.origins[0], r.origins[1]
	must.Pass(t, first.store.Remove(names...))
	first.restart()
	eventually(t, "the other origin has them", func() bool {
		_, err := second.catalog.Image(names[len(names)-1])
		return errors.Is(err, originapi.ErrRemoved)
	})
	var touches atomic.Int64
	second.disk.(*crashfs.FS).SetHook(func(op crashfs.Op) error {
		if !op.Changes() && strings.Contains(op.Path, "/removed") && !strings.HasSuffix(op.Path, "/rc") {
			touches.Add(1)
		}
		return nil
	})
	farm := catalog.Facts{Farm: catalog.Farm{ID: second.catalog.Farm(), Founded: true}}
	before, err := second.catalog.Serve(catalog.Exchange{Facts: farm})
	must.Pass(t, err)
	time.Sleep(2*maxSyncPause + lookPeriod)
	since, err := second.catalog.Serve(catalog.Exchange{Facts: farm, Run: before.Run, Change: before.Change})
	if err != nil || len(since.Names) > 0 || touches.Load() > 0 {
		t.Errorf("it would send %d names again, and went to the tombstones %d times (%v)", len(since.Names), touches.Load(), err)
	}
}

func TestCopiesOfAWholeDiskBecomeTwoHosts(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	record := r.publish("rc", tinyImage)
	disk := crashfs.New(1)
	first := r.hostOn(disk, 0)
	first.await(t, 1, 0)
	copied, page := disk.Crash(), first.ledger.Page()
	page.Addr = "" // as the second release left it, so that only the origins can tell
	must.Pass(t, statefile.Write(copied, "/host.json", 1, page))
	shared, second := page.ID, r.hostOn(copied, 1)
	eventually(t, "each has an ID of its own at both origins", func() bool {
		a, b := first.ledger.Page().ID, second.ledger.Page().ID
		one, other := r.origins[0].visits.up(), r.origins[1].visits.up()
		return a != shared && b != shared && one[a] && one[b] && other[a] && other[b]
	})
	operator := r.client(keys.Publisher)
	eventually(t, "the shared ID is forgotten", func() bool { _, err := operator.Forget(t.Context(), shared, false); return err == nil })
	must.Pass(t, first.attach(t.Context(), "rc"))
	first.leave()
	_, err := operator.Remove(t.Context(), []string{"rc"})
	must.Pass(t, err)
	r.collect(originapi.Retention{})
	r.wantData(record, true)
}

func TestAForgottenHostThatReturnsLosesWhatWasFreed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	record, operator, disk := r.publish("rc", tinyImage), r.client(keys.Publisher), crashfs.New(1)
	h := r.hostOn(disk, 0)
	must.Pass(t, h.attach(t.Context(), "rc"))
	h.leave()
	eventually(t, "it is forgotten", func() bool { was, _ := operator.Forget(t.Context(), h.addr, true); return was.Host })
	_, err := operator.Remove(t.Context(), []string{"rc"})
	must.Pass(t, err)
	r.collect(originapi.Retention{})
	r.wantData(record, false)

	h = r.hostOn(disk, 0)
	eventually(t, "it will not attach the image from memory", func() bool { _, err := h.ledger.Recall("rc"); return errors.Is(err, originapi.ErrRemoved) })
	eventually(t, "it is a host again", func() bool { return len(r.origins[0].catalog.Hosts()) == 1 })
}

func TestAnUpgradedHostLeavesNoIDBehind(t *testing.T) {
	t.Parallel()
	r, disk := newRig(t, 2), crashfs.New(1)
	record := r.publish("rc", tinyImage)
	const former = "AAAAAAAAAAAAAAAA"
	must.Pass(t, statefile.Write(disk, "/host.json", 1, catalog.Page{ID: former}))
	r.origins[1].catalog.Hear(catalog.Caller{ID: former, Statement: catalog.Statement{Version: 1, Addr: "host0000.invalid:1"}})
	h := r.hostOn(disk, 0, r.origins[0])
	eventually(t, "both origins know it by its new ID alone", func() bool {
		a, b, id := r.origins[0].catalog.Hosts(), r.origins[1].catalog.Hosts(), h.ledger.Page().ID
		return id != former && len(a) == 1 && len(b) == 1 && b[id].Addr == h.addr
	})
	must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"rc"}))
	eventually(t, "it releases the image", func() bool { return len(r.origins[0].catalog.Host(h.ledger.Page().ID).Released) == 1 })
	r.collect(originapi.Retention{})
	r.wantData(record, false)
}
