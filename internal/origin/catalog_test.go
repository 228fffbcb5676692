package origin

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"swarmboot/internal/image/store"
	"swarmboot/internal/node/identity"
	"swarmboot/internal/origin/catalog"
	"swarmboot/internal/origin/chores"
	"swarmboot/internal/origin/originapi"
	"swarmboot/internal/origin/originclient"
	"swarmboot/internal/platform/keys"
	"swarmboot/internal/platform/statefile"
	"swarmboot/internal/platform/vfs/crashfs"
	"swarmboot/test/bubble"
	"swarmboot/test/must"
	"swarmboot/test/slow"
)

func TestAttachNeedsNoWriteAtAnOrigin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		known, record := r.joined(0), r.publish("rc", tinyImage)
		must.Pass(t, r.tagLatest("rc", 0))
		r.awaitLatest("rc")
		mendFirst, mendSecond := r.origins[0].failWith(syscall.EROFS, crashfs.Op.Changes), r.origins[1].hangOn(crashfs.Op.Changes)
		must.Pass(t, known.attach(t.Context(), "latest"))
		known.detachAll()
		fresh := r.joined(1)
		must.Pass(t, fresh.attach(t.Context(), "latest"))
		fresh.leave()
		mendFirst()
		mendSecond()

		eventually(t, "the tag is deleted", func() bool { return r.tagLatest("", 0) == nil })
		must.Pass(t, r.remove("rc"))
		r.emptyTrash() // the log must have the new host by now
		r.wantData(record, true)
	})
}

func TestAnIdleOriginDoesNoWorkForRemovedNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		slow.Test(t)
		r := planFarm(t, 2, 0)
		first, second := r.origins[0], r.origins[1]
		names := make([]string, 2000)
		for i := range names {
			names[i] = fmt.Sprint("old", i)
		}
		folder := must.Get(store.Open(first.disk, first.dir))
		must.Pass(t, folder.Remove(names...), folder.Close())
		r.start()
		r.publish("rc", tinyImage)
		eventually(t, "the other origin has them", func() bool { return len(must.Get(second.store.Removed())) == len(names) })
		eventually(t, "it has been idle for two looks at its store", func() bool {
			var touches atomic.Int64
			second.failOn(func(op crashfs.Op) bool {
				if strings.Contains(op.Path, "/removed") && !strings.HasSuffix(op.Path, "/rc") && op.Kind != crashfs.Stat || writesLog(op) {
					touches.Add(1)
				}
				return false
			})
			time.Sleep(2*chores.LookPeriod + reportPause)
			return touches.Load() == 0
		})
	})
}

func TestCopiesOfAWholeDiskBecomeTwoHosts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		record := r.publish("rc", tinyImage)
		disk := crashfs.New(1)
		first := r.hostOn(disk, 0)
		first.await(t, 1, 0)
		copied, page := disk.Crash(), first.identity.State()
		page.Addr = "" // as 0.2.0 left it, so that only the origins can tell
		must.Pass(t, statefile.Write(copied, "/host.json", 1, page))
		shared, second := page.ID, r.hostOn(copied, 1)
		eventually(t, "each has an ID of its own at both origins", func() bool {
			a, b := first.identity.State().ID, second.identity.State().ID
			one, other := r.origins[0].fleet.IsUp, r.origins[1].fleet.IsUp
			return a != shared && b != shared && one(a) && one(b) && other(a) && other(b)
		})
		operator := r.client(keys.Publisher)
		eventually(t, "the shared ID is forgotten", func() bool { _, err := operator.Forget(t.Context(), shared, false); return err == nil })
		must.Pass(t, first.attach(t.Context(), "rc"))
		first.leave()
		_, err := operator.Remove(t.Context(), []string{"rc"})
		must.Pass(t, err)
		r.emptyTrash()
		r.wantData(record, true)
	})
}

func TestAForgottenHostThatReturnsLosesWhatWasFreed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		record, operator, disk := r.publish("rc", tinyImage), r.client(keys.Publisher), crashfs.New(1)
		h := r.hostOn(disk, 0)
		must.Pass(t, h.attach(t.Context(), "rc"))
		// A check-in that began or ended after the forgetting would make it a host again.
		eventually(t, "it checks in", func() bool { up, _ := h.count(); return up > 0 })
		h.leave()
		eventually(t, "it has left", func() bool { return r.origins[0].fleet.CheckIns() == 0 })
		eventually(t, "it is forgotten", func() bool { was, _ := operator.Forget(t.Context(), h.addr, true); return was.Host })
		_, err := operator.Remove(t.Context(), []string{"rc"})
		must.Pass(t, err)
		r.collect(originclient.Retention{})
		r.wantData(record, false)

		h = r.hostOn(disk, 0)
		eventually(t, "it will not attach the image from memory", func() bool { _, err := h.identity.Recall("rc"); return errors.Is(err, originapi.ErrRemoved) })
		eventually(t, "it is a host again", func() bool { return len(r.origins[0].catalog.Hosts()) == 1 })
	})
}

func TestAnUpgradedHostLeavesNoIDBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, disk := newRig(t, 2), crashfs.New(1)
		record := r.publish("rc", tinyImage)
		const former = "AAAAAAAAAAAAAAAA"
		must.Pass(t, statefile.Write(disk, "/host.json", 1, identity.State{ID: former}))
		must.Get(r.origins[1].propose(t.Context(), catalog.Command{Hear: catalog.News{former: {Statement: catalog.Statement{Version: 1, Addr: "host0000.invalid:1"}}}}))
		h := r.hostOn(disk, 0, r.origins[0])
		eventually(t, "both origins know it by its new ID alone", func() bool {
			a, b, id := r.origins[0].catalog.Hosts(), r.origins[1].catalog.Hosts(), h.identity.State().ID
			return id != former && len(a) == 1 && len(b) == 1 && b[id].Addr == h.addr
		})
		must.Get(r.client(keys.Publisher).Remove(t.Context(), []string{"rc"}))
		r.wantOnlyTheGraceToKeep(record)
	})
}

func TestAHostThatIsForgottenAsSoonAsItLeavesStaysForgotten(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, 2)
		r.publish("rc", tinyImage)
		h, late := r.joined(0), r.origins[1]
		r.awaitRow(h)
		eventually(t, "it has checked in with both", func() bool { return r.origins[0].fleet.CheckIns()+late.fleet.CheckIns() == 2 })
		late.awaitHosts(t.Context())
		must.Pass(t, late.farm.reporting.Acquire(t.Context(), 1)) // it is slow to report the departure
		time.AfterFunc(time.Second, func() { late.farm.reporting.Release(1) })
		h.leave()
		operator := r.client(keys.Publisher)
		eventually(t, "it is forgotten", func() bool { was, err := operator.Forget(t.Context(), h.addr, false); return err == nil && was.Host })
		must.Pass(t, late.report(t.Context()), late.confirm(t.Context()))
		if hosts := late.catalog.Hosts(); len(hosts) > 0 {
			t.Errorf("the farm has %+v again", hosts)
		}
	})
}
